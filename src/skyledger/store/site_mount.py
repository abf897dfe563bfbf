"""R16.4: checks that a store can write to the same copy of the site's storage that other hosts use.

An old copy has the marker too. So each store keeps writing new probes, and reads those of its witnesses.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from random import Random

from msgspec.structs import replace

from skyledger.blobs.interface import ThrottledError
from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.site_storage import DESCRIBE_MOUNT, FIND_FILES, MountReport, Probe, StorageAddress
from skyledger.store.concurrency import split_batches
from skyledger.store.placement import Placement
from skyledger.store.server import validate_files
from skyledger.store.site_generation import GenerationTracker
from skyledger.store.site_monitor import MAX_WITNESSES, WITNESS_TIMEOUT_S, StorageMonitor
from skyledger.store.site_storage import THREAD_COUNT, report_throttling
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results, process_items
from skyledger.system.disk import is_disk_full

WRITE_INTERVAL_S = 5.0
RETRY_INTERVAL_S = 0.5
FIND_BATCH_FILES = 2  # Read in sequence, at one S3 round trip each, within `WITNESS_TIMEOUT_S`.


class MountVerifier:
    def __init__(
        self, monitor: StorageMonitor, placement: Placement, network: Network, random: Random
    ) -> None:
        self.write_failure: str | None = None
        self.is_full = False  # Lack of space is the cause of `write_failure`.
        self.versioning_failure: str | None = None
        self.generations = GenerationTracker(monitor, network)
        self._monitor = monitor
        self._storage = monitor.storage
        self._url = monitor.storage.address.url
        self._placement = placement
        self._network = network
        # The probe has been written once its `sequence` is above 0.
        self._probe = Probe(monitor.store, random.getrandbits(63), 0)
        self._is_verified = False  # See `MountReport`.
        self._needs_repair = False
        self._write_at = get_time()
        self._confirming_stores: list[str] = []  # The witnesses that answer and are not known to disagree.
        self._has_compared = asyncio.Event()
        self._check_lock = asyncio.Lock()

    def register_handlers(self, network: Network) -> None:
        self.generations.register_handlers(network)
        run_reads = self._monitor.run_unless_hung
        network.register_handler(DESCRIBE_MOUNT, lambda _, address: run_reads(self._describe_mount(address)))
        network.register_handler(FIND_FILES, lambda _, files: run_reads(self._find_files(files)))

    async def run(self, request_repair: Callable[[], None]) -> None:
        while True:
            if self._monitor.has_marker:
                await self.check_probes()
                if self._needs_repair:  # The storage was restored, or this store has used another copy.
                    self._needs_repair = False
                    request_repair()
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def check_probes(self, *, is_forced: bool = False) -> None:
        async with self._check_lock:  # An earlier comparison must not end after a later write.
            if (is_due := is_forced or get_time() >= self._write_at) or self.write_failure:
                await self._write_probe()
                self._write_at = get_time() + WRITE_INTERVAL_S
            if is_due or not self.generations.is_verified:
                await self._verify_generation()
            if is_due or not (self._is_verified and self._confirming_stores):
                await self._compare_probes()

    async def _verify_generation(self) -> None:
        had_failure = self._monitor.generation_failure is not None
        with suppress(RpcError, OSError):
            await self.generations.verify_storage()
            self._needs_repair |= had_failure

    async def _write_probe(self) -> None:
        probe = replace(self._probe, sequence=self._probe.sequence + 1)
        try:
            if self._probe.sequence and not await self._has_probe(self._probe):
                self._needs_repair |= self._is_verified
                self._is_verified = self.generations.is_verified = False
                self._has_compared.clear()  # A worker of this host would accept the next probe.
            await asyncio.to_thread(self._monitor.run_call, "sync", self._store_probe, probe)
            self._probe, self.write_failure, self.is_full = probe, None, False
        except ThrottledError:
            return
        except OSError as error:
            self.write_failure = f"{self._url} is not writable: {error.strerror}"
            self.is_full = is_disk_full(error)
        try:
            await asyncio.to_thread(self._storage.delete_old_probes, probe.store)
            self.versioning_failure = None
        except OSError as error:
            if isinstance(error, PermissionError):
                self.versioning_failure = f"{self._url} has versioning and frees no space: {error.strerror}"

    def _store_probe(self, probe: Probe) -> None:
        self._storage.write_probe(probe)
        self._storage.check_marker()

    async def _has_probe(self, probe: Probe) -> bool:
        return await self._storage.start_read(partial(self._storage.has_probe, probe))

    async def _compare_probes(self) -> None:
        witnesses, address = self._monitor.list_witnesses()[:MAX_WITNESSES], self._storage.address
        reports: dict[str, MountReport] = {}
        agreeing: dict[str, MountReport] = {}
        disagreeing: dict[str, MountReport] = {}

        async def collect_vote(store: str) -> None:
            with suppress(RpcError, OSError):
                report = await self._network.call(store, DESCRIBE_MOUNT, address, timeout_s=WITNESS_TIMEOUT_S)
                if report.probe.store != store:  # The cluster file has two spellings of one address.
                    return
                reports[store] = report
                (agreeing if await self._has_probe(report.probe) else disagreeing)[store] = report

        await gather_results(map(collect_vote, witnesses))
        self._confirming_stores = [store for store in witnesses if store in reports.keys() - disagreeing]
        own_report = MountReport(self._probe, self._is_verified, self._monitor.is_rejected)
        own_side = agreeing | {self._probe.store: own_report}
        own_weight, other_weight = self._weigh_votes(own_side), self._weigh_votes(disagreeing)
        if own_weight <= other_weight:
            self.generations.written_change = None  # It may be on a copy that only this host sees.
            self._monitor.mount_failure = (
                f"{self._url} lacks what {', '.join(sorted(disagreeing))} just wrote, "
                "so one side reads an old copy or a faulty cache"
            )
            if own_weight < other_weight and not self._monitor.is_rejected:
                self._needs_repair |= self._is_verified
                self._monitor.is_rejected = True
        # Rejected stores must not win only because the store that outvoted them is down.
        elif len(agreeing) == len(witnesses) or not all(report.is_rejected for report in own_side.values()):
            self._monitor.mount_failure, self._monitor.is_rejected = None, False
            self._is_verified |= bool(agreeing)
        self._has_compared.set()

    def _weigh_votes(self, reports: dict[str, MountReport]) -> tuple[int, int]:
        """Each host has one vote. A rejection leaves it unchanged, or the last store to compare would win."""
        get_mount = self._placement.get_mount
        verified_mounts = {get_mount(store) for store, report in reports.items() if report.is_verified}
        return len(verified_mounts), len(set(map(get_mount, reports)))

    async def _describe_mount(self, address: StorageAddress) -> MountReport:
        if address != self._storage.address:
            raise RpcError(
                ErrorCode.UNAVAILABLE, f"{self._probe.store} has another cluster id or storage URL"
            )
        if not self.generations.is_verified:  # An unrecorded copy has no vote.
            await self.generations.verify_storage()
        # A probe that this store cannot read would be a vote against every copy, including its own.
        if self._monitor.has_marker and (probe := self._probe).sequence:
            has_probe = True
            with suppress(ThrottledError):
                has_probe = await self._has_probe(probe)
            if has_probe:
                return MountReport(probe, self._is_verified, self._monitor.is_rejected)
        raise RpcError(ErrorCode.UNAVAILABLE, f"{self._probe.store} has no recent probe")

    async def check_mount(self) -> None:
        await self._has_compared.wait()
        if failure := self._monitor.view_failure:
            raise RpcError(ErrorCode.UNAVAILABLE, failure)

    def get_probe(self) -> Probe:
        if self.write_failure or not self._probe.sequence:
            raise RpcError(ErrorCode.UNAVAILABLE, self.write_failure or f"{self._url} has no probe yet")
        return self._probe

    async def _find_files(self, files: list[FileRef]) -> bool:
        """The probe shows that this host has not lost the mount, which the writer of `files` may share."""
        if not self.generations.is_verified:  # It may have written a new probe to an old copy.
            await self.generations.verify_storage()
        with report_throttling(self._url):
            if not await self.has_files(files):
                return False
            return not self._probe.sequence or await self._has_probe(self._probe)

    async def has_files(self, files: list[FileRef]) -> bool:
        validate_files(files)
        results = []

        async def find_batch(batch: list[FileRef]) -> None:
            results.append(await self._storage.start_read(partial(self._storage.has_files, batch)))

        with report_throttling(self._url):
            await process_items(find_batch, split_batches(files, FIND_BATCH_FILES), THREAD_COUNT)
        return all(results)

    async def confirm_files(self, files: list[FileRef]) -> bool:
        """Return whether another host sees `files` too. Without a witness, the registry's record decides."""
        await self.check_mount()
        if not self.generations.is_verified:
            await self.generations.verify_storage()
        failure, is_refused = None, False
        for store in self._confirming_stores:
            try:
                if await self._network.call(store, FIND_FILES, files, timeout_s=WITNESS_TIMEOUT_S):
                    return True
                is_refused, self._write_at = True, get_time()  # A comparison shows which side is wrong.
            except RpcError as error:
                if error.code != ErrorCode.UNREACHABLE:
                    failure = error
        if failure:
            raise failure
        if is_refused or not await self._find_files([]):
            return False
        self.generations.check_freshness()
        await self.generations.verify_storage()
        return True
