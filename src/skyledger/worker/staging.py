"""Fetches each job's inputs shortly before it starts, and frees them when no staged job reads them.

A job is *staged* from the start of its fetch until it finishes. The slots limit the staged jobs, so the space
for inputs does not depend on the size of a lease. Consecutive jobs keep the inputs that they share.
An output with large values goes to the worker's cache, and any other to a spool of the lease.
If the large values of all staged jobs would not fit under TMPDIR, a function's jobs stream them instead.
"""

import asyncio
import bisect
import contextlib
import math
from collections.abc import Callable, Collection, Iterable, Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

import numpy as np

from skyledger.formats.manifest import OutputLocations
from skyledger.pipeline.columns import InputColumn
from skyledger.plan.arrays import BoolArray, IntArray
from skyledger.protocol.resources import Resources, count_concurrent_jobs
from skyledger.worker.cache import CacheWriter, InputCache
from skyledger.worker.fetching import ColumnFetcher, RangeReader, UnreadableInputError
from skyledger.worker.leases import LeaseState
from skyledger.worker.metering import FetchMeter
from skyledger.worker.spooling import SpoolWriter
from skyledger.worker.streaming import StreamServer, open_stream_server

MIN_CACHED_VALUE_BYTES = 256 << 10  # The mean of an output. Smaller values are worth no file or request each.
MAX_MEMORY_BYTES = 1 << 30  # The limit for all leases whose spools are in memory. Further leases use TMPDIR.
PREFETCH_SLOT_SHARE = 0.25  # Jobs that are staged beyond the slots.
PREFETCH_BYTES = 128 << 20  # In memory, this much may be fetched ahead, so that small jobs share reads.
MAX_STEP_BYTES = 256 << 20  # The jobs of one step wait for each other's inputs.
# A lease of values this small is fetched whole: their locations take about as much memory, and evicting one
# would free no page.
TINY_VALUE_BYTES = 512
MAX_CONCURRENT_FETCHES = 4
MAX_CONCURRENT_STREAMS = 16  # Each holds one chunk in memory.
MAX_STAGED_DISK_SHARE = 0.75  # Of the space that was free under TMPDIR. Jobs need the rest.

_OutputKey = tuple[int, str]  # The index of a source, and the name of one of its outputs.
FetchError = UnreadableInputError | OSError


class LocatedSource(NamedTuple):
    """What a lease reads from one source stage."""

    locations: OutputLocations  # One row for each of that stage's jobs that the lease reads.
    job_rows: Sequence[IntArray]  # The rows that each job of the lease reads.
    columns: dict[str, InputColumn]  # The columns that the lease's batch reads. Their writers add them.
    blocks: IntArray  # The block of each row.

    def create_fetcher(self, name: str, read_ranges: RangeReader, meter: FetchMeter) -> ColumnFetcher:
        return ColumnFetcher(
            read_ranges, meter, self.locations.packs, self.locations.outputs[name], self.blocks
        )

    def mark_rows(self, indexes: IntArray) -> BoolArray:
        """Return whether each row is read by one of the jobs at `indexes`."""
        is_needed = np.zeros(len(self.blocks), np.bool_)
        for index in indexes.tolist():
            is_needed[self.job_rows[index]] = True
        return is_needed

    def count_job_bytes(self) -> list[int]:
        row_bytes = np.sum([output.size for output in self.locations.outputs.values()], axis=0)
        return [row_bytes[rows].sum() for rows in self.job_rows]


class _CacheDemand(NamedTuple):
    """The most that a lease stages at once."""

    job_share: float  # Of the limit for the staged jobs of all leases.
    byte_count: int


def _sum_peak_bytes(demands: Iterable[_CacheDemand]) -> float:
    """Assume that the leases with the largest jobs fill the limit."""
    byte_count, free_share = 0.0, 1.0
    for demand in sorted(demands, key=lambda item: item.byte_count / item.job_share, reverse=True):
        job_share = min(demand.job_share, free_share)
        byte_count += demand.byte_count * job_share / demand.job_share
        free_share -= job_share
    return byte_count


@dataclass(slots=True, eq=False)
class _Staging:
    lease: LeaseState
    sources: Sequence[LocatedSource]
    on_ready: Callable[[int], None]
    on_error: Callable[[FetchError], None]
    writers: list[tuple[int, SpoolWriter | CacheWriter]] = field(default_factory=list)  # By source index.
    streams: list[StreamServer] = field(default_factory=list)
    job_count: int = 0  # Staged, or finished and not yet evicted.
    is_fetching: bool = False

    async def evict_other_jobs(self, indexes: IntArray) -> list[BoolArray]:
        """Return `mark_rows` of each source."""
        is_needed = await asyncio.to_thread(list, (source.mark_rows(indexes) for source in self.sources))
        for source_index, writer in self.writers:
            await writer.evict_images(is_needed[source_index])
        return is_needed

    def check_inputs(self, indexes: IntArray) -> bool:
        return all(stream.is_intact() for stream in self.streams) and all(
            writer.check_images(self.sources[source_index].job_rows[index])
            for source_index, writer in self.writers
            if isinstance(writer, CacheWriter)
            for index in indexes.tolist()
        )

    def count_peak_bytes(self, outputs: Collection[_OutputKey], job_limit: int) -> int:
        """Return the most bytes of `outputs` that `job_limit` consecutive jobs read."""

        def count_bytes(indexes: IntArray) -> int:
            is_needed = [source.mark_rows(indexes) for source in self.sources]
            sizes = (
                self.sources[index].locations.outputs[name].size[is_needed[index]] for index, name in outputs
            )
            return sum(int(size.sum()) for size in sizes)

        job_count = len(self.lease.jobs)
        return max(map(count_bytes, np.split(np.arange(job_count), range(job_limit, job_count, job_limit))))


class InputStager:
    def __init__(
        self, read_ranges: RangeReader, site: str, slot_count: int, resources: Resources, meter: FetchMeter
    ) -> None:
        self._read_ranges = read_ranges
        self._count_concurrent_jobs = partial(count_concurrent_jobs, slot_count, resources)
        self._meter = meter
        self._cache = InputCache(site, slot_count, resources.memory_mib)
        self._memory_bytes = 0
        self._stagings: list[_Staging] = []  # The leases that are staged in steps, in order of priority.
        self._cache_demands: dict[_Staging, _CacheDemand] = {}  # Of the leases that are not streamed.
        self._fetch_limit = asyncio.Semaphore(MAX_CONCURRENT_FETCHES)
        self._stream_limit = asyncio.Semaphore(MAX_CONCURRENT_STREAMS)

    async def aclose(self) -> None:
        await self._cache.aclose()

    def check_inputs(self, lease: LeaseState, indexes: IntArray) -> bool:
        """Return whether the jobs at `indexes` had unchanged cached inputs, and no failed stream."""
        return all(staging.check_inputs(indexes) for staging in self._stagings if staging.lease is lease)

    async def stage_lease(
        self,
        lease: LeaseState,
        sources: Sequence[LocatedSource],
        on_ready: Callable[[int], None],
        on_error: Callable[[FetchError], None],
    ) -> None:
        """Call `on_ready` with the number of jobs that can start, as it grows. Runs until it is cancelled.

        `on_error` must give back the jobs that are not ready. Raises `OSError` if no file can be created.
        """
        staging = _Staging(lease, sources, on_ready, on_error)
        fetchers = {
            (index, name): source.create_fetcher(name, self._read_ranges, self._meter)
            for index, source in enumerate(sources)
            for name in source.locations.outputs
        }
        spooled = {
            key: total_bytes
            for key, fetcher in fetchers.items()
            if (total_bytes := int(fetcher.locations.size.sum()))
            <= MIN_CACHED_VALUE_BYTES * len(fetcher.blocks)
        }
        byte_count, row_count = sum(spooled.values()), sum(len(source.blocks) for source in sources)
        is_in_memory = self._memory_bytes + byte_count <= MAX_MEMORY_BYTES
        is_small = is_in_memory and self._memory_bytes + byte_count <= PREFETCH_BYTES
        is_spooled = len(spooled) == len(fetchers)
        is_whole = is_spooled and (is_small or byte_count <= TINY_VALUE_BYTES * row_count)
        self._memory_bytes += byte_count * is_in_memory
        servers = contextlib.AsyncExitStack()
        try:
            is_streamed = not is_spooled and not await self._reserve_cache(
                staging, fetchers.keys() - spooled.keys()
            )
            for (index, name), fetcher in fetchers.items():
                if is_streamed and (index, name) not in spooled:
                    directory = await self._cache.open_directory()
                    server = open_stream_server(directory, fetcher, self._stream_limit, on_error)
                    staging.streams.append(await servers.enter_async_context(server))
                    sources[index].columns[name] = staging.streams[-1].column
                    continue
                writer: SpoolWriter | CacheWriter
                if (index, name) in spooled:
                    writer = await asyncio.to_thread(
                        SpoolWriter,
                        fetcher,
                        is_in_memory=is_in_memory,
                        stays_mapped=is_whole and is_in_memory,
                    )
                else:
                    writer = CacheWriter(self._cache, await self._cache.open_directory(), fetcher)
                staging.writers.append((index, writer))
                sources[index].columns[name] = writer.column
            if is_whole:
                await self._fetch_images(staging, [np.ones(len(item.blocks), np.bool_) for item in sources])
                on_ready(len(lease.jobs))
                await asyncio.Future()
            await self._stage_in_steps(staging, PREFETCH_BYTES * (is_in_memory and is_spooled))
        finally:
            try:
                await servers.aclose()
                # A child process or a traceback may keep the files open.
                await staging.evict_other_jobs(np.arange(0))
            finally:
                self._memory_bytes -= byte_count * is_in_memory
                self._cache_demands.pop(staging, None)
                self._stagings = [item for item in self._stagings if item is not staging]
                self._wake_next_lease()

    def _compute_job_limit(self, lease: LeaseState) -> int:
        slot_count = self._count_concurrent_jobs(lease.grant.resources)
        return slot_count + math.ceil(PREFETCH_SLOT_SHARE * slot_count)

    async def _reserve_cache(self, staging: _Staging, outputs: Collection[_OutputKey]) -> bool:
        """Return False if the lease must stream `outputs`."""
        lease, job_limit = staging.lease, self._compute_job_limit(staging.lease)
        await self._cache.open_directory()
        peak_bytes = await asyncio.to_thread(staging.count_peak_bytes, outputs, job_limit)
        demand = _CacheDemand(min(1, len(lease.jobs) / job_limit), peak_bytes)
        total_bytes = _sum_peak_bytes([demand, *self._cache_demands.values()])
        # A command needs files, and a job on the worker's event loop cannot wait for that loop.
        needs_files = lease.stage_spec.command or lease.stage_spec.in_worker
        if needs_files or total_bytes <= MAX_STAGED_DISK_SHARE * self._cache.free_bytes:
            self._cache_demands[staging] = demand
        return staging in self._cache_demands

    async def _stage_in_steps(self, staging: _Staging, prefetch_bytes: int) -> None:
        lease = staging.lease
        job_bytes = await asyncio.to_thread(list, map(LocatedSource.count_job_bytes, staging.sources))
        offsets = np.append(0, np.sum(job_bytes, axis=0).cumsum())
        job_limit = self._compute_job_limit(lease) + prefetch_bytes // max(1, int(np.diff(offsets).max()))
        bisect.insort(self._stagings, staging, key=lambda item: not item.lease.grant.is_urgent)
        while True:
            lease.has_changed.clear()
            staged, start = lease.list_active_jobs(), lease.ready_count
            stop = start
            if is_next := self._find_next_lease() is staging:
                other_count = sum(item.job_count for item in self._stagings) - staging.job_count
                step_stop = max(start + 1, int(offsets.searchsorted(offsets[start] + MAX_STEP_BYTES)) - 1)
                stop = min(step_stop, start + max(0, job_limit - other_count - len(staged)))
            if stop > start or len(staged) < staging.job_count:
                await self._run_step(staging, np.append(staged, np.arange(start, stop)), stop - start)
                staging.on_ready(stop)
            else:
                if not is_next:
                    self._wake_next_lease()
                await lease.has_changed.wait()

    async def _run_step(self, staging: _Staging, indexes: IntArray, new_job_count: int) -> None:
        """Make the jobs at `indexes` the staged ones."""
        staging.job_count = max(staging.job_count, len(indexes))
        is_needed = await staging.evict_other_jobs(indexes)
        staging.job_count, staging.is_fetching = len(indexes), new_job_count > 0
        self._wake_next_lease()
        if staging.is_fetching:
            await self._fetch_images(staging, is_needed)
            staging.is_fetching = False

    async def _fetch_images(self, staging: _Staging, is_needed: list[BoolArray]) -> None:
        try:
            async with self._fetch_limit:
                for source_index, writer in staging.writers:
                    await writer.fetch_images(is_needed[source_index])
        except (UnreadableInputError, OSError) as error:
            staging.on_error(error)

    def _find_next_lease(self) -> _Staging | None:
        for staging in self._stagings:
            if not staging.is_fetching and staging.lease.ready_count < len(staging.lease.jobs):
                return staging
        return None

    def _wake_next_lease(self) -> None:
        if staging := self._find_next_lease():
            staging.lease.has_changed.set()
