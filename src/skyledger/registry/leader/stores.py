"""Follows the site's stores through their heartbeats, and tells them what they may delete (R8)."""

import asyncio
import bisect
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from functools import lru_cache
from typing import Any

import msgspec

from skyledger.config.cluster import Role
from skyledger.ledger.retention import build_retention_update, describe_retention
from skyledger.ledger.state import Ledger
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.storage import (
    HEARTBEAT_INTERVAL_S,
    MAX_MISSED_FILES,
    MAX_REQUESTED_BLOCKS,
    BlockKey,
    LedgerPosition,
    Retention,
    RetentionUpdate,
    StoreHeartbeat,
    compute_heartbeat_interval,
)
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.storage_binding import StorageBinding
from skyledger.registry.leader.store_incarnations import StoreIncarnations
from skyledger.registry.leader.store_isolation import StoreIsolation
from skyledger.registry.leader.store_list import StoreList
from skyledger.registry.leader.traffic import TrafficCounter
from skyledger.registry.scheduling.space import compute_usable_bytes
from skyledger.system.clock import get_time
from skyledger.system.errors import NodeReplacedError
from skyledger.system.events import EventSource

MAX_HEARTBEAT_DELAY_S = 2.5
# A store that restarts within this time costs no extra copies.
REPLACE_COPIES_AFTER_S = 20.0
FIRST_HEARTBEAT_POLL_INTERVAL_S = 0.1
MAX_CACHED_UPDATES = 4
MAX_LOGGED_UPDATES = 256  # About 25 s of ledger writes, which is many heartbeats.
MAX_NAMED_STORES = 5


def format_stores(stores: Collection[str]) -> str:
    names = ", ".join(sorted(stores)[:MAX_NAMED_STORES])
    return f"{names} and {len(stores) - MAX_NAMED_STORES} more" if len(stores) > MAX_NAMED_STORES else names


class RetentionLog:
    """Builds and encodes each change of the ledger once, although every store asks for another range."""

    def __init__(self, ledger: Ledger) -> None:
        self._ledger = ledger
        self._sequences = [ledger.sequence]
        # Item `i` has the encoded `Retention`s that changed between `_sequences[i]` and the next sequence.
        self._changes: list[list[Any]] = []
        self._build_update = lru_cache(MAX_CACHED_UPDATES)(
            lambda base, _: build_retention_update(ledger, base)
        )

    def get_update(self, base_sequence: int) -> RetentionUpdate:
        """A block may occur more than once in the result, with its current `Retention` last."""
        if (sequence := self._ledger.sequence) > self._sequences[-1]:
            update = self._build_update(self._sequences[-1], sequence)
            self._sequences.append(sequence)
            self._changes.append([msgspec.Raw(msgspec.msgpack.encode(item)) for item in update.blocks])
            kept_count = 0 if update.superseded_campaigns else MAX_LOGGED_UPDATES
            excess_count = max(0, len(self._changes) - kept_count)
            del self._sequences[:excess_count], self._changes[:excess_count]
        if (index := bisect.bisect_right(self._sequences, base_sequence) - 1) < 0:
            return self._build_update(base_sequence, sequence)
        return RetentionUpdate(sequence, list(itertools.chain.from_iterable(self._changes[index:])))


class StoreMonitor:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._last_report_times = dict.fromkeys(  # The oldest first.
            context.cluster.list_nodes(context.site, Role.STORE), get_time()
        )
        self._timeout_s = compute_heartbeat_interval(len(self._last_report_times)) + MAX_HEARTBEAT_DELAY_S
        self._busy_times: dict[str, float] = {}
        self._heartbeats: dict[str, StoreHeartbeat] = {}
        self._degraded: dict[str, StoreHeartbeat] = {}  # The heartbeats with a problem or an overload.
        self._unverified_counts: dict[str, int] = {}  # By store: its `unverified_file_count`, unless 0.
        # The tokens of replaced machines that were still serving.
        self._predecessor_tokens: dict[str, int] = {}
        self._retention_log = RetentionLog(context.machine.ledger)
        self.contents_changed: EventSource[()] = EventSource()  # A store has a new token, or has returned.
        self.file_missed: EventSource[FileRef] = EventSource()  # See `StoreHeartbeat.missed_files`.
        self.has_colocated_files = False  # Since the auditor last cleared it.
        self._binding = StorageBinding(context)
        self._incarnations = StoreIncarnations(context)
        self.store_list = StoreList(context)
        self.traffic = TrafficCounter(context)
        self._isolation = StoreIsolation(context.site, len(self._last_report_times))
        self._routes_reviewed_at = get_time()
        context.problem_sources += [self._find_disk_problems, self._find_route_problems]

    async def receive_heartbeat(self, _caller: Identity, heartbeat: StoreHeartbeat) -> RetentionUpdate:
        position = LedgerPosition(heartbeat.ledger_sequence, heartbeat.history_token)
        if replaces_facts := not self._context.machine.has_passed_position(position):
            await self._context.group.confirm_leadership()  # Otherwise this leader may be the outdated one.
        await self.store_list.admit_store(heartbeat)
        admitted_until = self._last_report_times[heartbeat.store] + REPLACE_COPIES_AFTER_S
        await self._incarnations.admit_replacement(heartbeat, admitted_until)
        previous = self._heartbeats.get(heartbeat.store, heartbeat)
        if heartbeat.incarnation < (incarnation := self._incarnations.get_latest(heartbeat.store)):
            # An audit may have counted its copies, so another must follow, but not after each restart.
            if heartbeat.ledger_sequence:
                self._predecessor_tokens[heartbeat.store] = heartbeat.contents_token
                self.contents_changed.emit()
            raise RpcError(ErrorCode.REVOKED, str(NodeReplacedError(heartbeat.store, incarnation)))
        may_create_marker = await self._binding.admit_store(heartbeat)
        was_expired = get_time() - self._last_report_times[heartbeat.store] >= REPLACE_COPIES_AFTER_S
        if was_expired or previous is heartbeat or previous.contents_token != heartbeat.contents_token:
            self.contents_changed.emit()
        if heartbeat.colocated_file_count > previous.colocated_file_count:
            self.has_colocated_files = True
            self.contents_changed.emit()
        if heartbeat.disk_failure is None:
            del self._last_report_times[heartbeat.store]
            self._last_report_times[heartbeat.store] = get_time()
        self._heartbeats[heartbeat.store] = heartbeat
        if heartbeat.unverified_file_count:
            self._unverified_counts[heartbeat.store] = heartbeat.unverified_file_count
        else:
            self._unverified_counts.pop(heartbeat.store, None)
        for file in heartbeat.missed_files[:MAX_MISSED_FILES]:
            self.file_missed.emit(file)
        self.traffic.record_heartbeat(heartbeat)
        if _find_store_problem(heartbeat) or heartbeat.has_refused_callers or not heartbeat.is_writable:
            self._degraded[heartbeat.store] = heartbeat
        else:
            self._degraded.pop(heartbeat.store, None)
        update = self._retention_log.get_update(0 if replaces_facts else heartbeat.ledger_sequence)
        self._review_routes()
        campaigns = self._context.machine.ledger.campaigns.values()
        update = msgspec.structs.replace(
            update,
            may_create_marker=may_create_marker,
            probed_sites=self._isolation.probed_sites,
            is_isolated=heartbeat.store in self._isolation.isolated_stores,
            has_open_campaign=not all(campaign.is_closed for campaign in campaigns),
            admission_s=REPLACE_COPIES_AFTER_S,
            storage_generation=self._context.machine.storage_generation,
            generation_change=self._binding.advance_generation(heartbeat),
            history_token=self._context.machine.history_token,
            replaces_facts=replaces_facts,
        )
        if requested := list(self._describe_blocks(heartbeat.requested_blocks[:MAX_REQUESTED_BLOCKS])):
            return msgspec.structs.replace(update, blocks=update.blocks + requested)
        return update

    def record_busy(self, store: str) -> None:
        """The store is slow and not down. Only a heartbeat admits it, so this helps until that expires."""
        if get_time() < self._last_report_times.get(store, -math.inf) + REPLACE_COPIES_AFTER_S:
            self._busy_times[store] = get_time()

    async def confirm_history(self, _caller: Identity, position: LedgerPosition) -> bool:
        """A leader that was suspended across a restore has the undone history, but no quorum."""
        await self._context.group.confirm_leadership()
        return self._context.machine.has_passed_position(position)

    def _review_routes(self) -> None:
        if (now := get_time()) - self._routes_reviewed_at >= HEARTBEAT_INTERVAL_S:
            self._routes_reviewed_at, unwritable = now, self._find_unwritable_stores()
            routes = {
                store: heartbeat.routes
                for store, heartbeat in self._heartbeats.items()
                if heartbeat.routes and store not in unwritable
            }
            self._isolation.update_routes(routes, now, can_store_packs=self.can_store_packs())

    def _find_route_problems(self) -> Iterator[Problem]:
        down_stores = set(self.list_down_stores())
        for site in self._isolation.probed_sites:
            if stores := set(self._isolation.list_failing_stores(site)) - down_stores:
                target = "enough other stores" if site == self._context.site else "any store"
                cause = f"{format_stores(stores)} cannot reach {target} of {site}"
                yield Problem(ProblemKind.LINK, cause, "check those machines' firewalls, routes and MTU")
        blocked_stores: defaultdict[tuple[str, ...], list[str]] = defaultdict(list)
        for store, heartbeat in self._heartbeats.items():
            if heartbeat.blocked_sites and store not in down_stores:
                blocked_stores[heartbeat.blocked_sites].append(store)
        for sites, names in blocked_stores.items():
            cause = f"the stores of {' and '.join(sites)} cannot dial {format_stores(names)}"
            yield Problem(ProblemKind.LINK, cause, "allow incoming connections to those stores' addresses")

    def _describe_blocks(self, blocks: Sequence[BlockKey]) -> Iterator[Retention]:
        """Skip blocks that are not in this site's copy of the ledger, which may lag behind the store."""
        for name, block in blocks:
            campaign = self._context.machine.ledger.campaigns.get(name)
            if campaign and block in campaign.records:
                yield describe_retention(self._context.machine.ledger, campaign, block)

    def list_down_stores(self) -> list[str]:
        """Return the stores that are silent, or whose disks have failed."""
        return self.list_silent_stores(get_time() - self._timeout_s) + self._list_failed_stores()

    def list_silent_stores(self, since: float) -> list[str]:
        """Omit the stores that have reported a disk failure, which is a problem of its own."""
        failed, times = set(self._list_failed_stores()), self._last_report_times
        silent = itertools.takewhile(lambda store: times[store] < since, times)
        return [
            store for store in silent if store not in failed and self._busy_times.get(store, since) <= since
        ]

    def _list_failed_stores(self) -> list[str]:
        return [store for store, heartbeat in self._degraded.items() if heartbeat.disk_failure]

    def list_unavailable_holders(self) -> list[str]:
        """Return the stores that are down, unless another store serves the same site storage."""
        stores = self.list_down_stores()
        return (
            [] if self._context.machine.storage.url and len(stores) < len(self._last_report_times) else stores
        )

    def count_unverified_files(self) -> dict[str, int]:
        """Return, by store that is up, how many files it has yet to reread since its start."""
        down_stores = set(self.list_down_stores())
        return {store: count for store, count in self._unverified_counts.items() if store not in down_stores}

    def _find_unwritable_stores(self) -> set[str]:
        stores = {store for store, heartbeat in self._degraded.items() if not heartbeat.is_writable}
        return stores | (self._heartbeats.keys() & self.list_down_stores())

    def count_writable_stores(self) -> int:
        return len(self._heartbeats) - len(self._find_unwritable_stores())

    def can_separate_copies(self) -> bool:
        """Return whether enough hosts have a writable store that no writer needs to colocate copies."""
        cluster, site = self._context.cluster, self._context.site
        hosts = {
            cluster.nodes[store].host for store in self._heartbeats.keys() - self._find_unwritable_stores()
        }
        return len(hosts) >= min(cluster.get_pack_copies(site), cluster.store_host_counts[site])

    async def wait_for_first_heartbeats(self) -> None:
        """Return once this leader has heard every store, or found the others down."""
        while self._last_report_times.keys() - self._heartbeats.keys() - set(self.list_down_stores()):
            await asyncio.sleep(FIRST_HEARTBEAT_POLL_INTERVAL_S)

    async def wait_for_expired_admissions(self) -> set[str]:
        """Outlast the previous leader's admissions, and return the stores that this one has not heard."""
        await asyncio.sleep(REPLACE_COPIES_AFTER_S)
        return self._last_report_times.keys() - self._heartbeats.keys()

    def can_store_packs(self) -> bool:
        return self.count_writable_stores() >= self._context.cluster.get_pack_copies(self._context.site)

    def are_stores_connected(self) -> bool:
        """Return False once no writable store has reached enough others to copy a file for a while."""
        cut_off_stores = self._isolation.list_failing_stores(self._context.site)
        if not cut_off_stores or self._context.machine.storage.url:
            return True
        return bool(self._heartbeats.keys() - self._find_unwritable_stores() - set(cut_off_stores))

    def knows_free_space(self) -> bool:
        """Return whether every store reports, and each that is not writable is full."""
        return (
            len(self._heartbeats) == len(self._last_report_times)
            and not self.list_down_stores()
            and all(item.is_writable or item.is_full for item in self._degraded.values())
        )

    def compute_free_bytes(self) -> float:
        """Return the size of the packs that the site can still store, or infinity if that is unknown."""
        cluster = self._context.cluster
        # If too few stores are writable, their last reports tell full disks from other faults.
        unwritable = self._find_unwritable_stores() if self.can_store_packs() else ()
        disks = [
            (
                math.inf if item.free_bytes is None else item.free_bytes,
                (cluster.nodes[store].host, item.device_id),
            )
            for store, item in self._heartbeats.items()
            if store not in unwritable
        ]
        if len(disks) < (copy_count := cluster.get_pack_copies(self._context.site)):
            return math.inf  # This leader has not yet heard enough stores.
        if self._context.machine.storage.url:
            return min(free_bytes for free_bytes, _ in disks)
        store_counts = Counter(device for _, device in disks)
        return compute_usable_bytes([size / store_counts[device] for size, device in disks], copy_count)

    def explain_slow_uploads(self, effect: str) -> Problem:
        if url := self._context.machine.storage.url:
            cause, remedy = f"the storage {url} is overloaded", "run fewer workers, or raise its capacity"
        elif stores := [store for store, heartbeat in self._heartbeats.items() if heartbeat.has_queue]:
            cause = f"the stores {format_stores(stores)} are overloaded"
            remedy = "add stores, or run fewer workers with more slots each"
        else:
            cause = f"uploads at {self._context.site} are slow, although no store has a queue"
            remedy = "check the workers' cores and network, and the stores' disks"
        return Problem(ProblemKind.OVERLOAD, f"{cause}: {effect}", remedy)

    def find_refusals(self) -> Iterator[Problem]:
        """A job whose reads are refused looks like a long job, so no stall would be reported."""
        stores = {store for store, heartbeat in self._degraded.items() if heartbeat.has_refused_callers}
        if stores := stores.difference(self.list_down_stores()):
            cause = f"the stores {format_stores(stores)} are overloaded: they refuse calls"
            yield Problem(ProblemKind.OVERLOAD, cause, "add stores, or run fewer workers")

    def _find_disk_problems(self) -> Iterator[Problem]:
        stores_by_problem: defaultdict[Problem, list[str]] = defaultdict(list)
        for store, heartbeat in self._degraded.items():
            if problem := _find_store_problem(heartbeat):
                stores_by_problem[problem].append(store)
        for problem, stores in stores_by_problem.items():
            yield Problem(problem.kind, f"{format_stores(stores)}: {problem.cause}", problem.remedy)
        if not self.count_writable_stores():
            statuses = (heartbeat.storage for heartbeat in self._degraded.values() if heartbeat.storage)
            if marker_key := next(filter(None, (status.adoptable_marker for status in statuses)), None):
                yield from self._binding.describe_adoption(marker_key)

    def count_refused_files(self) -> int:
        return sum(heartbeat.refused_file_count for heartbeat in self._heartbeats.values())

    def list_certificate_problems(self) -> set[str]:
        down_stores = set(self.list_down_stores())
        return {
            cause
            for store, heartbeat in self._heartbeats.items()
            if store not in down_stores
            for cause in heartbeat.certificate_problems
        }

    def has_audited_store(self) -> bool:
        """Whether a store has reported the token of the last complete audit, which no restore can follow."""
        tokens = self._context.machine.audited_tokens
        return any(tokens.get(store) == item.contents_token for store, item in self._heartbeats.items())

    def get_contents_tokens(self) -> dict[str, int]:
        """Return the token of each store whose copies still count."""
        tokens = self._context.machine.audited_tokens | {
            store: heartbeat.contents_token ^ self._predecessor_tokens.get(store, 0)
            for store, heartbeat in self._heartbeats.items()
        }
        oldest = get_time() - REPLACE_COPIES_AFTER_S
        if self._context.machine.storage.url and max(self._last_report_times.values()) > oldest:
            return tokens  # One store serves every file.
        return {
            store: token
            for store, token in tokens.items()
            if self._last_report_times.get(store, oldest) > oldest
        }

    def compute_expiry_delay(self) -> float | None:
        """Return the time until the next store's copies stop counting, unless it sends a heartbeat."""
        delays_s = (
            reported_at + REPLACE_COPIES_AFTER_S - get_time()
            for reported_at in self._last_report_times.values()
        )
        return min((delay_s for delay_s in delays_s if delay_s >= 0), default=None)


def _find_store_problem(heartbeat: StoreHeartbeat) -> Problem | None:
    storage, disk_remedy = heartbeat.storage, "repair the disk, or replace the store"
    if storage and storage.failure:
        return Problem(
            ProblemKind.STORAGE,
            storage.failure,
            "restore or mount the storage, or correct its path or credentials",
        )
    if heartbeat.disk_failure:
        return Problem(ProblemKind.DISK, f"out of service because {heartbeat.disk_failure}", disk_remedy)
    if storage and storage.write_failure:
        return Problem(
            ProblemKind.STORAGE,
            storage.write_failure,
            "check the storage's free space, quota and permissions",
        )
    if storage and heartbeat.unreadable_file_count:
        cause = f"reading some files of {storage.url} fails, or returns wrong bytes only there"
        return Problem(ProblemKind.DISK, cause, "check those hosts' mounts and caches, then the storage")
    if heartbeat.unreadable_file_count:
        return Problem(ProblemKind.DISK, "reading some files fails with an I/O error", disk_remedy)
    if storage and storage.versioning_failure:
        remedy = "allow the stores ListBucketVersions and DeleteObjectVersion"
        return Problem(ProblemKind.DISK, storage.versioning_failure, remedy)
    if heartbeat.cleanup_failure:
        remedy = "check that the store may list and delete those files; it retries by itself"
        return Problem(ProblemKind.DISK, heartbeat.cleanup_failure, remedy)
    return None
