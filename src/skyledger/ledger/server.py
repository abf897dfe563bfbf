"""Serves one replica of the ledger."""

import asyncio
import contextlib
import time

from msgspec.structs import replace

from skyledger.config.cluster import MAX_SITE_INCARNATION, ClusterConfig
from skyledger.ledger import membership
from skyledger.ledger.actions import MAX_TEXT_LENGTH
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.ledger.upgrade import ClusterUpgrader
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.control import CommitAction, RebuildSite, SetReadable, SiteAction
from skyledger.protocol.ledger import (
    CHECK_SITE_CHANGE,
    COMMIT_SITE_CHANGE,
    CONFIRM_POSITION,
    PROPOSE_COMMAND,
    READ_CHANGES,
    READ_SITE_MODES,
    ChangeSite,
    CreateCampaign,
    Decision,
    HistoryPosition,
    LedgerChanges,
    Proposal,
    Reassign,
    SiteModes,
)
from skyledger.raft.group import RaftGroup

COMPACTION_CHECK_INTERVAL_S = 5.0
ENTRIES_PER_SNAPSHOT = 5000
CHANGES_HOLD_S = 1.0


class LedgerServer:
    def __init__(
        self, cluster: ClusterConfig, network: Network, group: RaftGroup[Decision], machine: LedgerMachine
    ) -> None:
        self._cluster = cluster
        self._group = group
        self._machine = machine
        network.register_handler(PROPOSE_COMMAND, self._propose_command)
        network.register_handler(CONFIRM_POSITION, self._confirm_position)
        network.register_handler(READ_CHANGES, self._read_changes)
        network.register_handler(READ_SITE_MODES, self._read_site_modes)
        network.register_handler(CHECK_SITE_CHANGE, self._check_site_change)
        network.register_handler(COMMIT_SITE_CHANGE, self._commit_site_change)
        machine.on_upgrade = lambda version: network.validator.update_hello(cluster_version=version)
        ClusterUpgrader(cluster, network, group, machine).register_handlers()

    async def run(self) -> None:
        """Keep the log short."""
        snapshot_index = 0
        while True:
            await asyncio.sleep(COMPACTION_CHECK_INTERVAL_S)
            if self._group.applied_index - snapshot_index >= ENTRIES_PER_SNAPSHOT:
                snapshot_index = self._group.applied_index
                snapshot = self._machine.take_snapshot()
                await self._group.compact(snapshot_index, snapshot)

    async def _propose_command(self, caller: Identity, proposal: Proposal) -> Decision:
        if proposal.site != caller.site:
            raise RpcError(ErrorCode.FORBIDDEN, f"site {caller.site} cannot propose as site {proposal.site}")
        match proposal.command:
            case ChangeSite():
                raise RpcError(ErrorCode.FORBIDDEN, "only an operator may add, rebuild or retire a site")
            case CreateCampaign(owners=owners):
                self._check_sites(owners)
            case Reassign(moves=moves):
                self._check_sites([move.owner for move in moves])
            case CommitAction(record=record):
                if record.site != caller.site:
                    raise RpcError(ErrorCode.FORBIDDEN, f"site {caller.site} cannot act as {record.site}")
                if isinstance(record.action, SiteAction):
                    self._check_sites([record.action.site])
                if isinstance(record.action, SetReadable):
                    self._check_sites(list(record.action.sites))
        await self._check_position(caller, proposal.position)
        return await self._append_proposal(replace(proposal, position=HistoryPosition()))

    async def _append_proposal(self, proposal: Proposal) -> Decision:
        proposal = replace(proposal, leader_token=self._group.leader_token)
        return await self._group.propose(PROPOSAL_CODEC.encode(proposal, self._machine.cluster_version))

    async def _read_site_modes(self, _caller: Identity, _request: None) -> SiteModes:
        await self._group.confirm_leadership()
        return self._machine.ledger.site_modes

    async def _check_site_change(self, _caller: Identity, command: ChangeSite) -> None:
        await self._group.confirm_leadership()
        self._validate_site_change(command)
        ledger, change = self._machine.ledger, command.change
        if not membership.is_applied(ledger.site_modes, change) and (
            refusal := membership.find_refusal(ledger, change)
        ):
            raise RpcError(ErrorCode.INVALID, refusal)

    async def _commit_site_change(self, caller: Identity, command: ChangeSite) -> None:
        await self._group.confirm_leadership()  # A proposal without a quorum could take effect much later.
        self._validate_site_change(command)
        if refusal := (await self._append_proposal(Proposal(caller.site, time.time(), command))).refusal:
            raise RpcError(ErrorCode.INVALID, refusal)

    def _validate_site_change(self, command: ChangeSite) -> None:
        """The conditions that depend on the cluster file, which no entry may read when it is applied."""
        change, voting_sites = command.change, self._cluster.voting_sites
        if change.site not in self._cluster.ledger_only_sites:
            self._check_sites([change.site])
        if change.site in voting_sites and not isinstance(change, RebuildSite):
            problem = f"{change.site} is one of ledger_sites, which are fixed; it can only be rebuilt"
        elif voting_sites == (change.site,):
            problem = f"{change.site} holds the only copies of the ledger; restore it from a backup instead"
        elif change.incarnation > MAX_SITE_INCARNATION:
            problem = f"incarnation {change.incarnation} of {change.site} exceeds {MAX_SITE_INCARNATION}"
        elif max(len(command.operator), len(command.reason)) > MAX_TEXT_LENGTH:
            problem = f"reason and operator may have at most {MAX_TEXT_LENGTH} characters"
        else:
            return
        raise RpcError(ErrorCode.INVALID, problem)

    async def _confirm_position(self, caller: Identity, position: HistoryPosition) -> int:
        """R25: only a current leader has every position of the history."""
        await self._group.confirm_leadership()
        if not self._machine.ledger.contains_position(position):
            raise RpcError(
                ErrorCode.REVOKED,
                f"the copy of the ledger at {caller.site} has diverged from the voting sites' ledger, which "
                f"lacks its entry {position.sequence} after a restore from a backup",
            )
        return self._machine.ledger.sequence

    async def _check_position(self, caller: Identity, position: HistoryPosition) -> None:
        """Committed entries are final, so only a refusal needs confirmed leadership."""
        if not (self._group.is_leader and self._machine.ledger.contains_position(position)):
            await self._confirm_position(caller, position)

    async def _read_changes(self, caller: Identity, position: HistoryPosition) -> LedgerChanges:
        machine = self._machine
        await self._check_position(caller, position)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CHANGES_HOLD_S):
                while machine.ledger.sequence <= position.sequence:
                    await self._group.wait_until_applied(self._group.applied_index + 1)
        if machine.ledger.sequence <= position.sequence:
            return LedgerChanges(None, machine.cluster_version)
        return LedgerChanges(machine.ledger.build_delta(position.sequence), machine.cluster_version)

    def _check_sites(self, sites: list[str]) -> None:
        if unknown_sites := sorted(set(sites) - set(self._cluster.sites)):
            expected = ", ".join(self._cluster.sites)
            raise RpcError(ErrorCode.INVALID, f"site {unknown_sites[0]!r} is not one of {expected}")
