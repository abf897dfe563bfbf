"""Connects a core to the clock, the network and the disk. Only stopping blocks the event loop."""

import asyncio
import logging
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from random import Random
from typing import TypeVar, cast

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, Identity, Method, Network, RpcError
from skyledger.raft.core import RaftCore
from skyledger.raft.errors import CorruptionError, InvariantError, RestartRequiredError
from skyledger.raft.frames import read_payloads
from skyledger.raft.log import Location, Payload
from skyledger.raft.messages import WIRE_VERSION, Ack, Heartbeat, Message
from skyledger.raft.nonces import build_nonce
from skyledger.raft.quorum import Membership, Status
from skyledger.raft.replication import Transfer
from skyledger.raft.settings import Limits, Timing
from skyledger.raft.state import NodeState, RecoveredState
from skyledger.raft.storage import LogStorage
from skyledger.system.disk import Disk, is_out_of_descriptors
from skyledger.system.disk_retry import RETRY_INTERVAL_S, DiskRetrier, PersistentDiskError
from skyledger.system.errors import NodeReplacedError, unwrap_exception_groups

logger = logging.getLogger(__name__)

BULK_LANE = 1
IO_ERROR_TIMEOUT_S = 10.0  # Then a running node restarts, and a starting one becomes a learner (R22).
OWN_LOG_SCAN_INTERVAL_S = 2.0
KEEPALIVE_DELAY_TICKS = 1.5
SCRUB_BATCH_INTERVAL_S = 1.0
SCRUB_PASS_INTERVAL_S = 5.0

ValueT = TypeVar("ValueT")
Service = Callable[[], Coroutine[None, None, None]]


class Driver:
    def __init__(
        self,
        name: str,
        node: str,
        membership: Membership,
        timing: Timing,
        limits: Limits,
        network: Network,
        disk: Disk,
        runtime_disk: Disk,
        random: Random,
        incarnation: int,
        generation: int,
    ) -> None:
        self._name = name
        self._network = network
        self._disk = disk
        self._random = random
        self._incarnation = incarnation
        self._create_state = partial(NodeState, node, membership, timing, limits)
        self._storage = LogStorage(disk, runtime_disk, name, limits.segment_bytes)
        self.core = RaftCore(self._create_state(RecoveredState(nonce=0)), random)  # Empty until recovery.
        self.is_rolled_back_everywhere = False
        self._retrier = DiskRetrier(f"the log of group {name}", self._leave_role, IO_ERROR_TIMEOUT_S)
        self._repair_cause: str | None = None  # Set if the node has started as a learner.
        self._failed_read: Callable[[], object] | None = None
        self._is_running = False
        self._has_hung_write = False
        self._is_stopped = False
        self._failure: Exception | None = None  # Raised in a caller's task, and to be raised by `run`.
        self._changed = asyncio.Event()
        self._waiters: dict[asyncio.Future[None], Callable[[], bool]] = {}
        self._sending_peers: set[str] = set()
        self._keepalives: dict[str, Message] = {}  # The latest heartbeat or acknowledgement to each peer.
        roles, suffix = (Role.REGISTRY,), f".g{generation}" if generation else ""
        self._method = Method(f"raft.{name}.v{WIRE_VERSION}{suffix}", Message, type(None), roles, roles)
        network.register_receiver(self._method, self._receive_message)

    @property
    def pause_cause(self) -> str | None:
        return self._repair_cause or self._retrier.failure

    @property
    def is_repairing(self) -> bool:
        return self._repair_cause is not None

    @property
    def is_waiting_for_disk(self) -> bool:
        return self._retrier.failure is not None

    @property
    def has_failed_read(self) -> bool:
        return self._failed_read is not None

    @property
    def _is_paused(self) -> bool:
        """A paused core gets neither messages nor ticks."""
        return not self._is_running or self._has_hung_write or self.is_waiting_for_disk

    async def run(self, *services: Service) -> None:
        """Run the core, and `services` beside it. The first failure is raised without an exception group."""
        try:
            with unwrap_exception_groups():
                await self._run_tasks(services)
        except CorruptionError as error:
            # Without yielding, so that no caller's reaction to the stop can cancel this.
            self._storage.set_blank()
            raise RestartRequiredError(f"Raft group {self._name} must restart blank: {error}") from error
        except PersistentDiskError as error:
            raise RestartRequiredError(f"{error}, for {IO_ERROR_TIMEOUT_S:g} s") from error

    async def verify_repair(self) -> None:
        """Call before the promotion. A disk that fails every read would otherwise fill up with copies."""
        if self._repair_cause:
            await self._retrier.run_call(self._storage.verify_log)
            await self._prefer_own_log()

    def discard_nonce(self) -> None:
        self._storage.discard_nonce()

    def read_blank_flag(self) -> bool:
        return self._storage.read_blank_flag()

    def adopt_incarnation(self) -> None:
        self._storage.min_incarnation = self._incarnation

    def notify_change(self) -> None:
        """Schedule sending the core's output and testing the predicates of `wait_until`."""
        self._changed.set()

    async def wait_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            if self._is_stopped:
                raise RpcError(ErrorCode.UNAVAILABLE, f"Raft group {self._name} has stopped")
            future = asyncio.get_running_loop().create_future()
            self._waiters[future] = predicate
            try:
                await future
            finally:
                del self._waiters[future]

    async def load_payloads(self, payloads: Sequence[Payload], snapshot_index: int) -> list[bytes] | None:
        """Return the bytes of `payloads`, which were in the log when it began at `snapshot_index`.

        Return None if a later compaction may have removed their file, or after an I/O error, which sets
        `has_failed_read` until the read succeeds. Corruption ends `run`.
        """
        contents = [payload.content for payload in payloads]
        locations = [content for content in contents if isinstance(content, Location)]
        try:
            read = partial(read_payloads, self._disk, locations)
            loaded = iter(await _retry_read(read) if locations else ())
        except (CorruptionError, OSError) as error:
            if self.core.state.log.snapshot.index != snapshot_index:
                return None
            if isinstance(error, OSError):
                self._failed_read = self._failed_read or read
                self.notify_change()
            else:
                self._failure = error
                self.notify_change()
                await self.wait_until(lambda: False)  # Raises `RpcError` once `run` has ended.
            return None
        return [next(loaded) if isinstance(content, Location) else content for content in contents]

    def _receive_message(self, caller: Identity, message: Message) -> None:
        state = self.core.state
        is_authentic = (
            caller.role is Role.REGISTRY
            and state.membership.site_by_node.get(message.sender) == caller.site
            and message.sender != message.target == state.node
        )
        if not is_authentic:
            logger.warning("%s: dropped a message from %s with sender %r", self._name, caller, message.sender)
        elif not self._is_paused:
            try:
                self.core.handle_message(message)
            except (InvariantError, NodeReplacedError) as error:
                self._failure = error
            self.notify_change()

    async def _run_tasks(self, services: Sequence[Service]) -> None:
        try:
            recovered = await self._recover_state()
            self.core = RaftCore(self._create_state(recovered), self._random)
            self.core.state.is_rolled_back_everywhere = self.is_rolled_back_everywhere
            self.core.may_promote, self._is_running = False, True
            logger.info(
                "%s: started as %s in term %d", self._name, recovered.status.name, self.core.state.term
            )
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._run_ticks())
                tasks.create_task(self._run_writes())
                tasks.create_task(self._run_scrubber())
                tasks.create_task(self._run_read_retries())
                tasks.create_task(self._run_outputs(tasks))
                if self._repair_cause:
                    tasks.create_task(self._restart_after_promotion())
                    tasks.create_task(self._run_own_log_scans())
                for service in services:
                    tasks.create_task(service())
        finally:
            self._is_running = False
            self.core.step_down()
            self._renew_keepalives()
            self._storage.close()
            # The delay lets a parent task group cancel its own waiters, so that it sees only one failure.
            asyncio.get_running_loop().call_later(self.core.state.timing.heartbeat_s, self._fail_waiters)

    async def _recover_state(self) -> RecoveredState:
        nonce = build_nonce(self._incarnation, self._random.getrandbits(63))
        try:
            return await self._retrier.run_call(partial(self._storage.recover_state, nonce))
        except PersistentDiskError as error:
            self._repair_cause = (
                f"{error}. That log is set aside until it reads again or a quorum of peers repairs it. If "
                f"neither can happen, move {self._name}/ out of the data directory, which counts as its loss"
            )
            logger.error("%s", self._repair_cause)
        return await self._retrier.run_call(partial(self._storage.start_repair, nonce))

    async def _restart_after_promotion(self) -> None:
        await self.wait_until(lambda: self.core.state.status is Status.VOTER)
        raise RestartRequiredError(f"Raft group {self._name} has copied its log from its peers")

    async def _run_own_log_scans(self) -> None:
        while True:
            await asyncio.sleep(OWN_LOG_SCAN_INTERVAL_S)
            await self._prefer_own_log()

    async def _prefer_own_log(self) -> None:
        if await asyncio.to_thread(self._storage.can_recover_own_log):
            raise RestartRequiredError(f"Raft group {self._name} can read its own log again")

    def _fail_waiters(self) -> None:
        self._is_stopped = True
        self._wake_waiters()

    async def _run_ticks(self) -> None:
        heartbeat_s = self.core.state.timing.heartbeat_s
        await asyncio.sleep(self._random.uniform(0, heartbeat_s))  # Nodes that start together tick apart.
        while True:
            if not self._is_paused:
                self.core.handle_tick()
                self.notify_change()
            if self.core.is_leader_with_hung_write:
                logger.warning("%s: stepping down, and paused until a write to the disk returns", self._name)
                self._has_hung_write = True
                self._leave_role()
            self._renew_keepalives()
            await asyncio.sleep(heartbeat_s)

    def _record_keepalive(self, message: Message) -> None:
        previous, self._keepalives[message.target] = self._keepalives.get(message.target), message
        if previous is None or previous.term != message.term:  # A new leader is busy before its next tick.
            self._renew_keepalives()

    def _renew_keepalives(self) -> None:
        """Keepalives only duplicate sent messages, as a network may, so they cannot affect safety."""
        state, has_role = self.core.state, self.core.leader or self.core.follower
        messages = {
            peer: item for peer, item in self._keepalives.items() if has_role and item.term == state.term
        }
        self._network.set_keepalives(self._method, messages, KEEPALIVE_DELAY_TICKS * state.timing.heartbeat_s)

    async def _run_writes(self) -> None:
        while True:
            await self.wait_until(lambda: self.core.needs_write)
            write = self.core.start_write()
            stored = await self._retrier.run_call(partial(self._storage.store_write, write))
            self._has_hung_write = False
            self.core.finish_write(write, stored)
            self.notify_change()

    async def _run_scrubber(self) -> None:
        """Find corruption in unread frames before it accumulates on a majority of the nodes."""
        while True:
            await asyncio.sleep(SCRUB_PASS_INTERVAL_S)
            while not await self._scrub_batch():
                await asyncio.sleep(SCRUB_BATCH_INTERVAL_S)

    async def _scrub_batch(self) -> bool:
        with suppress(OSError):
            return await _retry_read(self._storage.scrub_batch)
        return await self._retrier.run_call(self._storage.scrub_batch)

    async def _run_read_retries(self) -> None:
        """The task in which a read has failed may be a caller's, which should ask another node instead."""
        while True:
            await self.wait_until(lambda: self.has_failed_read)
            with suppress(CorruptionError):  # Only `load_payloads` can tell it from a compaction.
                await self._retrier.run_call(cast(Callable[[], object], self._failed_read))
            self._failed_read = None
            self.notify_change()

    def _leave_role(self) -> None:
        self.core.step_down()
        self.notify_change()

    async def _run_outputs(self, tasks: asyncio.TaskGroup) -> None:
        while self._failure is None:
            self._changed.clear()
            self._wake_waiters()
            for message in self.core.take_messages():
                self._network.send(message.target, self._method, message)
                if isinstance(message.body, Heartbeat | Ack):
                    self._record_keepalive(message)
            for peer in self.core.state.peers:
                self._start_transfers(peer, tasks)
            await self._changed.wait()
        raise self._failure

    def _wake_waiters(self) -> None:
        for future, predicate in self._waiters.items():
            if not future.done() and (self._is_stopped or predicate()):
                future.set_result(None)

    def _start_transfers(self, peer: str, tasks: asyncio.TaskGroup) -> None:
        if peer not in self._sending_peers and (transfer := self._take_transfer(peer)):
            self._sending_peers.add(peer)
            tasks.create_task(self._run_transfers(peer, transfer))

    async def _run_transfers(self, peer: str, transfer: Transfer | None) -> None:
        """Fill the window of `peer` in order. A probe later detects any transfer that fails to load."""
        while transfer is not None:
            payloads = await self.load_payloads(transfer.payloads, transfer.snapshot_index)
            if payloads is not None:
                transfer.message.payloads = payloads
                self._network.send(peer, self._method, transfer.message, lane=BULK_LANE)
            if transfer := self._take_transfer(peer):
                await asyncio.sleep(0)  # Encrypting a whole window at once would delay heartbeats.
        self._sending_peers.remove(peer)

    def _take_transfer(self, peer: str) -> Transfer | None:
        return None if self.core.leader is None else self.core.leader.take_transfer(peer)


async def _retry_read(function: Callable[[], ValueT]) -> ValueT:
    """Run `function` in a thread, and repeat it while the process has no free descriptor."""
    while True:
        try:
            return await asyncio.to_thread(function)
        except OSError as error:
            if not is_out_of_descriptors(error):
                raise
        await asyncio.sleep(RETRY_INTERVAL_S)
