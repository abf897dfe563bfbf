"""One node's membership of a Raft group, as the application uses it."""

import asyncio
import logging
import time
from collections.abc import Awaitable, Callable, Mapping, Sequence
from functools import partial
from random import Random
from typing import Generic, Protocol, TypeVar

from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.raft.driver import Driver, Service
from skyledger.raft.errors import RestartRequiredError
from skyledger.raft.leader import Leader
from skyledger.raft.log import Entry, Log, Payload
from skyledger.raft.quorum import Membership, Status
from skyledger.raft.settings import Limits, Timing
from skyledger.raft.storage import initialize_group
from skyledger.system.disk import Disk

__all__ = ["Limits", "RaftGroup", "RestartRequiredError", "StateMachine", "Timing", "initialize_group"]

logger = logging.getLogger(__name__)

MAX_ENTRY_BYTES = 32 << 20
APPLY_SLICE_S = 0.01  # The event loop runs between slices, and between batches.
APPLY_BATCH_ENTRIES = 256
APPLY_BATCH_BYTES = 8 << 20
MAX_APPLY_BACKLOG_S = 0.5
TRANSFER_TIMEOUTS = 4  # For each step of a transfer, in units of `Timing.election_timeout_s`.
DEFAULT_LIMITS = Limits()

ResultT = TypeVar("ResultT")
ResultT_co = TypeVar("ResultT_co", covariant=True)


class StateMachine(Protocol[ResultT_co]):
    def apply(self, index: int, data: bytes) -> ResultT_co:
        """Apply a committed entry. Indexes ascend, with gaps for Raft's own entries."""

    def restore(self, snapshot: bytes) -> None:
        """Replace the whole state with one that some node passed to `RaftGroup.compact`."""


class RaftGroup(Generic[ResultT]):
    def __init__(
        self,
        *,
        name: str,
        node: str,
        sites: Mapping[str, Sequence[str]],
        state_machine: StateMachine[ResultT],
        timing: Timing,
        network: Network,
        disk: Disk,
        runtime_disk: Disk,
        random: Random,
        limits: Limits = DEFAULT_LIMITS,
        incarnation: int = 0,
        generation: int = 0,
    ) -> None:
        """`random` draws the nonce of R12, so it must not repeat its sequence after a restart.

        Nodes hear only those of their own `generation`, which identifies `sites` (R12.11).
        """
        self.applied_index = 0
        self.disk_failure: str | None = None
        self.name = name
        self._node = node
        self._state_machine = state_machine
        self._limits = limits
        self._mean_apply_s = 0.0
        self._transferring_role: Leader | None = None
        self._driver = Driver(
            name,
            node,
            Membership(sites),
            timing,
            limits,
            network,
            disk,
            runtime_disk,
            random,
            incarnation,
            generation,
        )
        self._proposals: dict[tuple[int, int], asyncio.Future[ResultT]] = {}  # By term and index.

    async def run(self, restore_data: Service | None = None) -> None:
        """Take part in the group until cancelled. Raise `RestartRequiredError` to repair the log.

        `restore_data` runs between applying the entry with a new nonce of this node and voting (R12.8).
        """
        allow_promotion = partial(self._allow_promotion, restore_data)
        try:
            await self._driver.run(
                self._run_state_machine, self._run_proposal_cleanup, self._log_leadership, allow_promotion
            )
        finally:
            self._fail_orphaned_proposals()

    @property
    def is_leader(self) -> bool:
        """Whether this node leads, is a voter, and has applied an entry of its term."""
        role = self._driver.core.leader
        return role is not None and self.is_voter and self.applied_index >= role.first_index

    @property
    def leader(self) -> str | None:
        core = self._driver.core
        if core.leader is not None:
            return self._node
        return None if core.follower is None else core.follower.leader

    @property
    def known_commit_index(self) -> int:
        """A follower learns it from heartbeats, even if the entries do not arrive."""
        core = self._driver.core
        return max(core.state.commit_index, core.follower.leader_commit_index if core.follower else 0)

    @property
    def term(self) -> int:
        return self._driver.core.state.term

    @property
    def nonce(self) -> int:
        return self._driver.core.state.nonce

    @property
    def leader_token(self) -> int:
        """Identifies this node's term. Two logs that have it at one index are equal up to that index."""
        return self.nonce ^ self.term

    @property
    def is_voter(self) -> bool:
        return self._driver.core.state.status is Status.VOTER

    @property
    def has_applied_own_nonce(self) -> bool:
        """Whether the state machine reflects every entry that was committed before this nonce was drawn."""
        return self._driver.core.has_own_nonce(self.applied_index)

    @property
    def peers(self) -> list[str]:
        return self._driver.core.state.peers

    @property
    def pause_cause(self) -> str | None:
        """Why this node has left the group until its disk works again, or its log is repaired."""
        return self._driver.pause_cause

    @property
    def log_bytes(self) -> int:
        """The size of the entries after the snapshot."""
        return self._log.count_bytes(0, self._log.last_index)

    def list_awaited_nodes(self) -> list[str]:
        """Return the nodes whose absence prevents an election. A paused node cannot tell."""
        return [] if self._driver.is_waiting_for_disk else self._driver.core.list_awaited_nodes()

    def list_diverged_nodes(self) -> list[str]:
        """Return the peers whose committed entries differ from this node's (R12.9)."""
        return self._driver.core.list_diverged_nodes()

    def compute_follower_lags(self) -> dict[str, int]:
        """Return the committed entries that each follower has not acknowledged, if this node leads."""
        role = self._driver.core.leader
        return role.compute_follower_lags() if role else {}

    def list_stale_nodes(self, nonces: Mapping[str, int]) -> list[str]:
        """R12.8: any other node's next nonce will enter the log after an entry that is proposed now."""
        role = self._require_leadership()
        return [node for node, nonce in nonces.items() if not role.is_current_nonce(node, nonce)]

    def get_known_incarnation(self, node: str) -> int:
        return self._driver.core.state.get_known_incarnation(node)

    def discard_nonce(self) -> None:
        """Call before `run` if data outside the log is lost, so that it is restored (R12.8). It blocks."""
        self._driver.discard_nonce()

    def read_blank_flag(self) -> bool:
        """Return whether the directory is marked as blank, or missing. Call before `run`. It blocks."""
        return self._driver.read_blank_flag()

    def adopt_incarnation(self) -> None:
        """Call before `run` if the directory may be the backup of a machine that this one has replaced."""
        self._driver.adopt_incarnation()

    def require_all_sites(self) -> None:
        """Call before `run` if every site starts on a backup. Until this node votes, it needs all to lead."""
        self._driver.is_rolled_back_everywhere = True

    def set_disk_failure(self, failure: str | None) -> None:
        """A leader steps down only if its followers outpace its own write, so an idle one starts a write."""
        self.disk_failure = failure
        if failure and (role := self._driver.core.leader):
            role.append_empty_entry()
            self._driver.notify_change()

    async def transfer_leadership(self, successor: str, notify: Callable[[], Awaitable[None]]) -> None:
        """Return once `successor` leads. `notify` makes it call `take_leadership`.

        Proposals are refused meanwhile. After `TimeoutError` or `RpcError`, this node may still lead,
        unless it can commit nothing. Its peers then elect one of them without its uncommitted entries.
        """
        core = self._driver.core
        if (role := core.leader) is None:
            raise self._build_not_leader_error()
        timeout_s = TRANSFER_TIMEOUTS * core.state.timing.election_timeout_s
        self._transferring_role = role
        try:
            await self._wait_for_whole_log(role, successor, timeout_s)
            core.postpone_candidacy()
            async with asyncio.timeout(timeout_s):
                await notify()
                await self._driver.wait_until(lambda: self.leader == successor)
        finally:
            self._transferring_role = None

    async def take_leadership(self, term: int) -> None:
        """Campaign although the leader of `term` is alive, because it has asked for that."""
        core = self._driver.core
        if self.term == term and core.follower:
            core.start_pre_vote()  # The peers refuse it, but their replies carry their nonces (R12.2).
            self._driver.notify_change()
            await asyncio.sleep(core.state.timing.election_timeout_s / 2)
        if self.term != term or self.pause_cause:
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} cannot succeed the leader of term {term}")
        core.start_election()
        self._driver.notify_change()

    async def wait_for_leadership(self) -> int:
        await self._driver.wait_until(lambda: self.is_leader)
        return self.term

    async def wait_for_step_down(self, term: int) -> None:
        await self._driver.wait_until(lambda: not self.is_leader or self.term != term)

    async def wait_until_applied(self, index: int) -> None:
        await self._driver.wait_until(lambda: self.applied_index >= index)

    async def wait_for_short_backlog(self) -> None:
        """Bulk proposers wait here, so that no other entry waits long behind theirs in the log (R15)."""
        await self._driver.wait_until(
            lambda: (
                (self._log.last_index - self.applied_index) * self._mean_apply_s < MAX_APPLY_BACKLOG_S
                or not self.is_leader
            )
        )

    def propose(self, data: bytes) -> asyncio.Future[ResultT]:
        """Append `data` now, and return the future result of applying it.

        If the call raises `RpcError`, nothing was appended. If the future does, the outcome is unknown.
        """
        role, log = self._require_leadership(), self._log
        if len(data) > MAX_ENTRY_BYTES:
            raise RpcError(ErrorCode.INVALID, f"entry of {len(data)} bytes exceeds {MAX_ENTRY_BYTES} bytes")
        if role is self._transferring_role:
            raise RpcError(
                ErrorCode.UNAVAILABLE, f"{self._node} is transferring the leadership of {self.name}"
            )
        backlog_bytes = log.count_bytes(min(self.applied_index, log.durable_index), log.last_index)
        if backlog_bytes >= self._limits.backlog_bytes:
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self.name} has a backlog of {backlog_bytes} bytes")
        future = asyncio.get_running_loop().create_future()
        self._proposals[self.term, role.append_data(data)] = future
        self._driver.notify_change()
        return future

    async def confirm_leadership(self) -> None:
        """Return once the state machine reflects every entry that was committed before this call."""
        role, core = self._require_leadership(), self._driver.core
        sequence, index = role.start_read()
        self._driver.notify_change()
        await self._driver.wait_until(lambda: core.leader is not role or role.is_read_confirmed(sequence))
        if core.leader is not role:
            raise self._build_not_leader_error()
        await self.wait_until_applied(index)

    async def read_entries(self, indexes: Sequence[int], max_bytes: int) -> list[bytes]:
        """Return the data of a non-empty prefix of `indexes`. Only its first entry may pass `max_bytes`."""
        while True:
            if self._driver.has_failed_read:
                raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} cannot read the log of {self.name}")
            payloads = self._select_payloads(indexes, max_bytes)
            if (loaded := await self._driver.load_payloads(payloads, self._log.snapshot.index)) is not None:
                return loaded

    async def compact(self, index: int, snapshot: bytes) -> None:
        """Durably replace the entries up to `index` with `snapshot`. Later entries stay readable."""
        self._driver.core.compact_log(index, snapshot)
        self._driver.notify_change()
        await self._driver.wait_until(lambda: self._log.durable_snapshot_index >= index)

    @property
    def _log(self) -> Log:
        return self._driver.core.state.log

    async def _wait_for_whole_log(self, role: Leader, successor: str, timeout_s: float) -> None:
        core = self._driver.core
        commit_index, last_index = core.state.commit_index, self._log.last_index
        try:
            async with asyncio.timeout(timeout_s):
                await self._driver.wait_until(lambda: role.has_whole_log(successor))
        except TimeoutError:
            if core.leader is role and commit_index == core.state.commit_index < last_index:
                logger.warning(
                    "%s: stepping down, because no entry was committed in %g s", self.name, timeout_s
                )
                core.step_down()
                core.postpone_candidacy()
                self._driver.notify_change()
            raise

    def _require_leadership(self) -> Leader:
        role = self._driver.core.leader
        if role is None or not self.is_leader:
            raise self._build_not_leader_error()
        return role

    def _build_not_leader_error(self) -> RpcError:
        return RpcError(ErrorCode.NOT_LEADER, f"{self._node} does not lead {self.name}", leader=self.leader)

    def _select_payloads(self, indexes: Sequence[int], max_bytes: int) -> list[Payload]:
        payloads: list[Payload] = []
        for index in indexes:
            if index <= self._log.snapshot.index:
                raise RpcError(ErrorCode.NOT_FOUND, f"{self._node} has compacted {self.name} index {index}")
            if index > self.applied_index:
                if payloads:
                    break
                raise RpcError(ErrorCode.UNAVAILABLE, f"{self._node} has not applied index {index}")
            payload = self._log.get_entry(index).payload
            max_bytes -= payload.size
            if payloads and max_bytes < 0:
                break
            payloads.append(payload)
        return payloads

    async def _allow_promotion(self, restore_data: Service | None) -> None:
        if not self.is_voter and (restore_data or self._driver.is_repairing):
            await self._driver.wait_until(lambda: self.has_applied_own_nonce)
            if restore_data:
                await restore_data()
            await self._driver.verify_repair()
        self._driver.core.may_promote = True
        self._driver.notify_change()

    async def _log_leadership(self) -> None:
        while True:
            term = await self.wait_for_leadership()
            logger.info("%s: %s leads term %d", self.name, self._node, term)
            await self.wait_for_step_down(term)
            logger.info("%s: %s no longer leads term %d", self.name, self._node, term)

    def _has_orphaned_proposal(self) -> bool:
        """Return whether the oldest pending proposal belongs to a leadership that has ended."""
        if not self._proposals:
            return False
        term, _ = next(iter(self._proposals))
        return not self.is_leader or term != self.term

    def _fail_orphaned_proposals(self) -> None:
        while self._has_orphaned_proposal():
            future = self._proposals.pop(next(iter(self._proposals)))
            if not future.done():
                future.set_exception(self._build_not_leader_error())
                future.exception()  # A proposer may ignore its future without a warning from asyncio.

    async def _run_proposal_cleanup(self) -> None:
        while True:
            await self._driver.wait_until(self._has_orphaned_proposal)
            self._fail_orphaned_proposals()

    async def _run_state_machine(self) -> None:
        while True:
            await self._driver.wait_until(lambda: self.applied_index < self._driver.core.state.commit_index)
            await self._driver.wait_until(lambda: not self._driver.has_failed_read)
            if self.applied_index < self._log.snapshot.index:
                await self._restore_snapshot()
            else:
                await self._apply_entries()
            self._driver.notify_change()
            await asyncio.sleep(0)

    async def _restore_snapshot(self) -> None:
        snapshot = self._log.snapshot
        chunks = await self._driver.load_payloads(snapshot.chunks, snapshot.index)
        if chunks is not None:
            self.applied_index = snapshot.index
            self._state_machine.restore(b"".join(chunks))

    async def _apply_entries(self) -> None:
        last_index = min(self._driver.core.state.commit_index, self.applied_index + APPLY_BATCH_ENTRIES)
        entries = self._log.list_entries(self.applied_index, last_index, APPLY_BATCH_BYTES)
        payloads = [entry.payload for entry in entries]
        loaded = await self._driver.load_payloads(payloads, self._log.snapshot.index)
        if loaded is None:
            return
        slice_s = 0.0
        for entry, data in zip(entries, loaded, strict=True):
            if slice_s > APPLY_SLICE_S:
                slice_s = 0.0
                self._driver.notify_change()
                await asyncio.sleep(0)
            started_at = time.monotonic()
            self._apply_entry(entry, data)
            slice_s += (duration_s := time.monotonic() - started_at)
            self._mean_apply_s += (duration_s - self._mean_apply_s) / APPLY_BATCH_ENTRIES

    def _apply_entry(self, entry: Entry, data: bytes) -> None:
        self.applied_index += 1
        if entry.nonces is None:
            result = self._state_machine.apply(self.applied_index, data)
            future = self._proposals.pop((entry.term, self.applied_index), None)
            if future is not None and not future.done():
                future.set_result(result)
