"""Copies the ledger into the site's log, and carries the site's commands to the ledger.

The site's leader copies from its own replica if it has one, and otherwise from the ledger's leader (R25).
"""

import asyncio
import math
import secrets
import time
from collections import deque
from collections.abc import Iterator
from functools import partial

from msgspec.structs import replace

from skyledger.ledger.machine import LedgerMachine
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Method, ReplyT, RequestT, RpcError
from skyledger.protocol.ledger import (
    CONFIRM_POSITION,
    PROPOSE_COMMAND,
    READ_CHANGES,
    Command,
    Decision,
    HistoryPosition,
    LedgerDelta,
    Proposal,
)
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.registry.entries import split_delta
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.system.clock import get_time, wait_for_event
from skyledger.system.events import EventSource

CONFIRM_INTERVAL_S = 0.25
MAX_COPY_AGE_S = 2.0  # With an older confirmation, the site freezes its view and proposes nothing.
COPY_AGE_MARGIN_S = 1.0
READ_SAMPLE_COUNT = 4
MAX_UNCOPIED_READS = 600
COMMIT_SAMPLE_COUNT = 4
MAX_COPY_DELAY_S = 15.0
MAX_READ_S = 4.0  # A read takes two round trips between sites.
COPY_TIMEOUT_S = 2.0
PROPOSAL_TIMEOUT_S = 15.0
TRANSFER_TIMEOUT_S = 120.0  # The first delta has every record, and may cross a slow link.
TRANSFER_LANE = 1


class LedgerLink:
    def __init__(self, context: LeaderContext, replica: LedgerMachine | None) -> None:
        self._context = context
        self._replica = replica
        nodes = context.cluster.list_ledger_nodes(context.site)
        self._client = LeaderClient(context.network, nodes, fallback=context.node if replica else None)
        self._read_at = (
            self._confirmed_at
        ) = -math.inf  # The latest read's start, and the latest copied one's.
        self._read_durations_s: deque[float] = deque([0.0], maxlen=READ_SAMPLE_COUNT)
        self._commit_durations_s: deque[float] = deque([0.0], maxlen=COMMIT_SAMPLE_COUNT)
        self._uncopied_reads: deque[tuple[int, float]] = deque(maxlen=MAX_UNCOPIED_READS)  # Sequence, start.
        self._copied = asyncio.Event()
        self.changed: EventSource[()] = EventSource()  # The site's copy has changed, or has become fresh.
        context.problem_sources.append(self._find_problems)

    def start(self) -> None:
        delta_applied = self._context.watch_entries(LedgerDelta)
        delta_applied.add_callback(self._record_copied_reads)
        delta_applied.add_callback(self._copied.set)
        delta_applied.add_callback(self.changed.emit)
        if self._replica:
            replica_changed: EventSource[()] = EventSource()
            self._replica.on_change = replica_changed.emit
            self._context.run_on_events(partial(self._copy_decisions, self._replica), replica_changed)
        else:
            self._context.run_on_events(self._fetch_decisions)
        self._context.run_on_events(self._renew_confirmation)

    @property
    def is_fresh(self) -> bool:
        """Whether the site has just read the ledger, and its own commits explain the lag of its copy."""
        max_age_s = self._max_age_s
        return get_time() - self._read_at <= max_age_s and self.age_s <= max_age_s + self._copy_delay_s

    @property
    def age_s(self) -> float:
        """The time since the site's copy was confirmed. It is infinite until that happens in this term."""
        return get_time() - self._confirmed_at

    @property
    def _position(self) -> HistoryPosition:
        return self._context.machine.ledger.position

    @property
    def _max_age_s(self) -> float:
        """A confirmation is two reads old when the next one arrives, so distant sites need a higher limit."""
        return max(MAX_COPY_AGE_S, 2 * min(self._read_durations_s) + COPY_AGE_MARGIN_S)

    @property
    def _copy_delay_s(self) -> float:
        """A decision waits for the delta in progress, and then for its own. The third commit is a margin."""
        return min(3 * max(self._commit_durations_s), MAX_COPY_DELAY_S)

    async def propose_command(self, command: Command) -> Decision:
        """Return the decision, normally once the site's copy has it. After an error it is unknown (R8)."""
        self._context.gate.admit(command)
        proposal = Proposal(
            self._context.site,
            time.time(),
            command,
            site_incarnation=self._context.site_incarnation,
            position=self._position,
        )
        decision = await self._call_ledger(PROPOSE_COMMAND, proposal, PROPOSAL_TIMEOUT_S)
        await self._wait_for_copy(decision.sequence)
        return decision

    async def commit_operator_command(self, command: Command) -> Decision:
        """Return only once the site's copy has the decision, which the operator's next query must see."""
        decision = await self.propose_command(command)
        if not await self._wait_for_copy(decision.sequence, PROPOSAL_TIMEOUT_S) and not decision.refusal:
            message = f"the ledger committed the command, but site {self._context.site} has not received it"
            raise RpcError(ErrorCode.UNAVAILABLE, message)
        if not self.is_fresh:  # As on a new leader. That query would report that the site has no quorum.
            await attempt_step(self.confirm_copy)
        return decision

    async def confirm_copy(self) -> bool:
        """Return whether the site's copy has caught up with a linearizable read of the ledger."""
        return await self._wait_for_copy(await self._read_ledger())

    async def _read_ledger(self) -> int:
        started_at = get_time()
        timeout_s = self._max_age_s if self.is_fresh else MAX_READ_S
        sequence = await self._call_ledger(CONFIRM_POSITION, self._position, timeout_s)
        was_fresh = self.is_fresh
        self._read_at = max(self._read_at, started_at)
        self._read_durations_s.append(get_time() - started_at)
        self._uncopied_reads.append((sequence, started_at))
        self._record_copied_reads()
        if self.is_fresh and not was_fresh:
            self.changed.emit()
        return sequence

    def _record_copied_reads(self) -> None:
        reads = self._uncopied_reads
        while reads and reads[0][0] <= self._context.machine.ledger.sequence:
            self._confirmed_at = max(self._confirmed_at, reads.popleft()[1])

    async def _renew_confirmation(self) -> float:
        await attempt_step(self._read_ledger)
        return CONFIRM_INTERVAL_S

    async def _copy_decisions(self, replica: LedgerMachine) -> None:
        base_sequence = self._context.machine.ledger.sequence
        # A rebuilt site's replica replays the ledger from its start, where old campaigns are still open.
        record = replica.ledger.site_modes.get_record(self._context.site)
        has_formed = record.incarnation >= self._context.site_incarnation and not record.awaits_formation
        is_extension = replica.ledger.sequence > base_sequence and replica.ledger.contains_position(
            self._position
        )
        if is_extension and has_formed:
            delta = replica.ledger.build_delta(base_sequence)
            await self._commit_delta(delta, replica.cluster_version)

    async def _fetch_decisions(self) -> float:
        changes = await self._call_ledger(READ_CHANGES, self._position, TRANSFER_TIMEOUT_S, TRANSFER_LANE)
        self._context.network.validator.update_hello(cluster_version=changes.cluster_version)
        if changes.delta:
            await self._commit_delta(changes.delta, changes.cluster_version)
        return 0.0

    async def _commit_delta(self, delta: LedgerDelta, version: int) -> None:
        """The first delta in a new cluster version switches the site's registry to that version (R14)."""
        site, incarnation = self._context.site, self._context.site_incarnation
        if delta.site_modes.get_record(site).has_ended_incarnation(incarnation):
            # The new epochs are not this registry's to work on. Its nodes are about to exit.
            raise RpcError(ErrorCode.REVOKED, f"incarnation {incarnation} of {site} has ended")
        entries = list(split_delta(replace(delta, history_token=secrets.randbits(63)), version))
        for entry in entries:
            started_at = get_time()
            await self._context.commit_entry(entry, version)
            self._commit_durations_s.append(get_time() - started_at)

    async def _call_ledger(
        self, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float, lane: int = CONTROL_LANE
    ) -> ReplyT:
        """`request` has the position of the site's copy."""
        try:
            reply = await self._client.call(method, request, timeout_s=timeout_s, lane=lane)
        except RpcError as error:
            if error.code != ErrorCode.REVOKED:
                raise
            remedy = "keep every data directory, and see 'Restore several sites' in the runbook"
            self._context.gate.divergence = Problem(ProblemKind.DIVERGED_LOG, str(error), remedy)
            self._confirmed_at = -math.inf
            self._uncopied_reads.clear()
            raise RpcError(ErrorCode.UNAVAILABLE, str(error)) from error
        self._context.gate.divergence = None
        return reply

    def _find_problems(self) -> Iterator[Problem]:
        if divergence := self._context.gate.divergence:
            yield divergence
        cluster, ledger = self._context.cluster, self._context.machine.ledger
        for site, config in cluster.sites.items() if self.is_fresh else ():
            known = ledger.site_modes.get_record(site).incarnation
            # Any other site with such a file may only be waiting for `site add`.
            if config.incarnation > known and (
                known or site in cluster.voting_sites or site in ledger.list_known_sites()
            ):
                yield Problem(
                    ProblemKind.SILENT_SITE,
                    f"the ledger lacks incarnation {config.incarnation} of {site}, which the cluster file "
                    "has, so that site cannot work. It was probably restored to before a `site rebuild`",
                    f"stop {site}, and run `skyledger site rebuild {site}`",
                )

    async def _wait_for_copy(self, sequence: int, timeout_s: float = COPY_TIMEOUT_S) -> bool:
        deadline = get_time() + timeout_s + self._copy_delay_s
        while self._context.machine.ledger.sequence < sequence:
            if get_time() >= deadline:
                return False
            await wait_for_event(self._copied, deadline - get_time())
        return True
