"""Serves one replica of the ledger."""

import asyncio
import contextlib

from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.ledger.upgrade import ClusterUpgrader
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.control import CommitAction, SiteAction
from skyledger.protocol.ledger import (
    CONFIRM_POSITION,
    PROPOSE_COMMAND,
    READ_CHANGES,
    READ_SEQUENCE,
    CreateCampaign,
    Decision,
    HistoryPosition,
    LedgerChanges,
    Proposal,
    Reassign,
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
        network.register_handler(READ_SEQUENCE, self._read_sequence)
        network.register_handler(CONFIRM_POSITION, self._confirm_position)
        network.register_handler(READ_CHANGES, self._read_changes)
        machine.on_upgrade = lambda version: network.validator.update_hello(cluster_version=version)
        ClusterUpgrader(cluster, network, group, machine).register_handlers()

    async def run(self) -> None:
        """Keep the log short."""
        snapshot_index = 0
        while True:
            await asyncio.sleep(COMPACTION_CHECK_INTERVAL_S)
            if self._group.applied_index - snapshot_index >= ENTRIES_PER_SNAPSHOT:
                snapshot_index = self._group.applied_index
                with self._group.busy_marker:
                    snapshot = self._machine.take_snapshot()
                await self._group.compact(snapshot_index, snapshot)

    async def _propose_command(self, caller: Identity, proposal: Proposal) -> Decision:
        if proposal.site != caller.site:
            raise RpcError(ErrorCode.FORBIDDEN, f"site {caller.site} cannot propose as site {proposal.site}")
        match proposal.command:
            case CreateCampaign(owners=owners):
                self._check_sites(owners)
            case Reassign(moves=moves):
                self._check_sites([move.owner for move in moves])
            case CommitAction(record=record):
                if record.site != caller.site:
                    raise RpcError(ErrorCode.FORBIDDEN, f"site {caller.site} cannot act as {record.site}")
                if isinstance(record.action, SiteAction):
                    self._check_sites([record.action.site])
        proposal = replace(proposal, leader_token=self._group.leader_token)
        return await self._group.propose(PROPOSAL_CODEC.encode(proposal, self._machine.cluster_version))

    async def _read_sequence(self, _caller: Identity, _request: None) -> int:
        await self._group.confirm_leadership()
        return self._machine.ledger.sequence

    async def _confirm_position(self, caller: Identity, position: HistoryPosition) -> int:
        """R25: only a current leader has every position of the history."""
        await self._group.confirm_leadership()
        if not self._machine.history.contains_position(position, self._machine.ledger.sequence):
            raise RpcError(
                ErrorCode.REVOKED,
                f"the copy of the ledger at {caller.site} has diverged from the voting sites' ledger, which "
                f"lacks its entry {position.sequence} after a restore from a backup",
            )
        return self._machine.ledger.sequence

    async def _read_changes(self, caller: Identity, position: HistoryPosition) -> LedgerChanges:
        """Committed entries are final, so a delta needs no confirmed leadership, unlike a refusal."""
        machine = self._machine
        if not (
            self._group.is_leader and machine.history.contains_position(position, machine.ledger.sequence)
        ):
            await self._confirm_position(caller, position)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(CHANGES_HOLD_S):
                while machine.ledger.sequence <= position.sequence:
                    await self._group.wait_until_applied(self._group.applied_index + 1)
        if machine.ledger.sequence <= position.sequence:
            return LedgerChanges(None, machine.cluster_version)
        with self._group.busy_marker:
            return LedgerChanges(machine.ledger.build_delta(position.sequence), machine.cluster_version)

    def _check_sites(self, sites: list[str]) -> None:
        if unknown_sites := sorted(set(sites) - set(self._cluster.sites)):
            expected = ", ".join(self._cluster.sites)
            raise RpcError(ErrorCode.INVALID, f"site {unknown_sites[0]!r} is not one of {expected}")
