"""A store's part of the accounting: it compares some shards' dropped rows with the leaves around them."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Iterator
from itertools import pairwise
from typing import TypeVar

import numpy as np

from skyledger.formats.manifest import Manifest
from skyledger.formats.position_samples import (
    MATCH_ORDER,
    convert_cells_to_vectors,
    get_parent_cells,
    is_beside_border,
)
from skyledger.formats.rows_header import MAX_SAMPLED_ROWS, Records
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray, sort_unique
from skyledger.plan.coverage import compute_image_corners, convert_to_vectors, measure_nearest_distances
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.plan import Plan
from skyledger.plan.search import compute_separations
from skyledger.plan.shards import Shards
from skyledger.protocol.release import RowComparison, RowComparisonRequest
from skyledger.release.accepted import read_manifests
from skyledger.release.accounting.chance_pairs import estimate_chance_pairs, summarize_pairs
from skyledger.release.accounting.matching import (
    COPY_RADIUS_ARCSEC,
    JobRows,
    find_border_pairs,
    find_copies,
    find_nearest,
    find_omissions,
    find_surplus_rows,
    list_surrounding_cells,
)
from skyledger.release.accounting.model import (
    DROPPED_DTYPE,
    JOB_DTYPE,
    MAX_POINTING_ERROR_DEG,
    MAX_STRAY_ROWS,
    Fate,
)
from skyledger.release.accounting.reading import MAX_CONCURRENT_LEAVES, ShardTable, fetch_leaf_cells
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import process_items

MAX_EXAMINED_MATCHES = 64  # Of one job's remeasured rows. Each is compared with all of the job's images.

_UNMATCHED = -1
_BORDER_SAMPLE_LIMITS = (4096, MAX_SAMPLED_ROWS)  # The first is that of b6e99315.

_ResultT = TypeVar("_ResultT")
ExpanderLoader = Callable[[], Awaitable[PlanExpander]]


async def compare_rows(
    stores: StoreClient,
    request: RowComparisonRequest,
    load_expander: ExpanderLoader,
    thread_lock: asyncio.Lock,
) -> list[RowComparison]:
    """Return a result for each of `request.tables`. Only a row without an exact match needs the plan.

    All comparisons of a store share `thread_lock`.
    """
    manifests: dict[int, bytes] = {}
    return [
        await _TableComparison(stores, request, table, manifests, thread_lock).compare_rows(load_expander)
        for table in request.tables
    ]


class _TableComparison:
    """In this class, a shard is an index into `request.blocks`."""

    def __init__(
        self,
        stores: StoreClient,
        request: RowComparisonRequest,
        table: str,
        manifests: dict[int, bytes],
        thread_lock: asyncio.Lock,
    ) -> None:
        self._stores = stores
        self._request = request
        self._table = table
        self._manifests = manifests
        self._order = request.patch_order
        self._shards = Shards(*np.array(request.cells).T)
        self._tables: dict[int, ShardTable] = {}
        self._thread_lock = thread_lock

    async def compare_rows(self, load_expander: ExpanderLoader) -> RowComparison:
        await self._load_shards(self._request.compared_indexes)
        tables = [self._tables[shard] for shard in self._request.compared_indexes]
        border = _concatenate_rows(table.border_rows for table in tables)
        rows = _concatenate_rows(table.dropped_rows for table in tables)
        await self._load_shards(await self._run_in_thread(self._list_needed_shards, border, rows))
        kept, dropped = await self._run_in_thread(self._collect_border_rows)
        fates = await self._match_leaves(rows)
        omitted_cells = await self._run_in_thread(self._match_across_borders, rows, fates, kept, dropped)
        distances, is_overruled = np.zeros(len(fates), np.float32), np.zeros(len(fates), np.bool_)
        contradicting_patches: set[int] = set()
        if np.isin(fates, (_UNMATCHED, Fate.REMEASURED, Fate.UNPLANNED, Fate.REMOTE)).any():
            contradicting_patches = await self._run_in_thread(
                self._compare_with_images, await load_expander(), rows, fates, distances, is_overruled
            )
        pairs = await self._run_in_thread(find_border_pairs, border, kept, dropped)
        # A job that returns rows beyond its border would have returned the other object too.
        overlapping = [item.patches[item.dropped_counts > 0] for item in self._tables.values()]
        is_duplicate = np.asarray(np.isin(pairs.patches, np.concatenate(overlapping)).any(axis=0))
        duplicate_cells = pairs.cells[is_duplicate]
        row_counts = np.concatenate([table.row_counts for table in tables])
        undecided_pairs = await summarize_pairs(
            pairs.select_pairs(~is_duplicate),
            await self._run_in_thread(estimate_chance_pairs, row_counts, border, self._order),
            self._process_leaves,
        )
        jobs = await self._run_in_thread(_summarize_jobs, tables, rows, fates, distances)
        jobs["has_contradiction"] = np.isin(jobs["patch"], list(contradicting_patches))
        np.add.at(jobs["overruled_count"], jobs["patch"].searchsorted(rows.job_patches[is_overruled]), 1)
        return RowComparison(
            kept=b"".join(map(_encode_jobs, tables)),
            dropped=jobs.tobytes(),
            duplicate_count=len(duplicate_cells),
            omitted_count=len(omitted_cells),
            border_cells=np.append(duplicate_cells, omitted_cells)[:1].tolist(),
            unchecked_patch_count=sum(map(_count_unchecked_patches, tables)),
            undecided_pairs=undecided_pairs,
        )

    async def _run_in_thread(self, function: Callable[..., _ResultT], *arguments: object) -> _ResultT:
        """Threads that take the interpreter lock from each other need up to five times the CPU time."""
        async with self._thread_lock:
            return await asyncio.to_thread(function, *arguments)

    async def _load_shards(self, shards: list[int]) -> None:
        unread = [shard for shard in shards if shard not in self._manifests]
        contents = await read_manifests(self._stores, [self._request.blocks[shard] for shard in unread])
        self._manifests.update(zip(unread, contents, strict=True))

        def parse_manifests() -> None:
            for shard in set(shards) - self._tables.keys():
                manifest, holders = Manifest(self._manifests[shard]), self._request.blocks[shard].holders
                table = self._tables[shard] = ShardTable(manifest, self._table, self._order, holders)
                if shard not in self._request.compared_indexes:  # Saves most of a neighbour's memory.
                    table.dropped_rows = self._select_border_rows(table.dropped_rows)

        await self._run_in_thread(parse_manifests)

    def _select_border_rows(self, rows: JobRows) -> JobRows:
        return rows.select_rows(is_beside_border(rows.cells, self._order))

    def _list_needed_shards(self, border: JobRows, dropped: JobRows) -> list[int]:
        cells = np.append(border.cells, self._select_border_rows(dropped).cells)
        adjacent = list_surrounding_cells(cells).ravel() >> 2 * (MATCH_ORDER - self._order)
        patches = sort_unique(np.append(adjacent, get_parent_cells(dropped.cells, self._order)))
        shards = self._shards.find_shards(patches, self._order)
        return list(sort_unique(shards[shards >= 0]).tolist())

    def _collect_border_rows(self) -> tuple[JobRows, JobRows]:
        """Return the kept and the dropped rows beside any patch's border."""
        kept = _concatenate_rows(table.border_rows for table in self._tables.values())
        dropped = _concatenate_rows(
            self._select_border_rows(table.dropped_rows) for table in self._tables.values()
        )
        return kept.select_rows(kept.cells.argsort()), dropped.select_rows(dropped.cells.argsort())

    def _find_job(self, patch: int) -> tuple[ShardTable | None, int | None]:
        table = self._tables.get(self._shards.find_shards(np.array([patch]), self._order).item())
        return table, table.find_job(patch) if table else None

    async def _process_leaves(self, patches: IntArray, process: Callable[[int, IntArray], None]) -> None:
        """Call `process` with the index and the leaf's cells of each of `patches`, in a thread."""

        async def process_leaf(index: int) -> None:
            table, job = self._find_job(patches.item(index))
            assert table is not None and job is not None
            decode_cells = await fetch_leaf_cells(self._stores, table.get_leaf_range(job), table.holders)
            await self._run_in_thread(lambda: process(index, decode_cells()))

        await process_items(process_leaf, range(len(patches)), MAX_CONCURRENT_LEAVES)

    async def _match_leaves(self, rows: JobRows) -> IntArray:
        """Return the fate of each of the dropped `rows`, as far as its owner's leaf tells it."""
        fates, owners = (
            np.full(len(rows.cells), _UNMATCHED, np.int8),
            get_parent_cells(rows.cells, self._order),
        )

        def match_leaf(group_index: int, leaf: IntArray) -> None:
            indexes = groups[group_index]
            for job_rows in _group_indexes(indexes, rows.job_patches):
                fates[job_rows[find_copies(rows.cells[job_rows], leaf)]] = Fate.COPIED
            inexact = indexes[fates[indexes] == _UNMATCHED]
            others, distances = find_nearest(rows.cells[inexact], leaf)
            fates[inexact[others >= 0]] = Fate.REMEASURED
            # An equal position that `find_copies` did not match is a row more than the owner has.
            fates[inexact[(distances > 0) & (distances <= COPY_RADIUS_ARCSEC)]] = Fate.COPIED
            # A third patch may publish a row beside a border.
            matched = indexes[
                (fates[indexes] != _UNMATCHED) & ~is_beside_border(rows.cells[indexes], self._order)
            ]
            for job_rows in _group_indexes(matched, rows.job_patches):
                is_inexact = fates[job_rows] == Fate.REMEASURED
                fates[job_rows[find_surplus_rows(rows.cells[job_rows], is_inexact, leaf)]] = _UNMATCHED

        def needs_leaf(indexes: IntArray) -> bool:
            """Otherwise set the fates of these rows, which have one owner."""
            table, job = self._find_job(owners.item(indexes[0]))
            if table is None or job is None:
                fates[indexes] = Fate.UNPLANNED if table else Fate.REMOTE
            elif table.is_excluded[job]:
                fates[indexes] = Fate.EXCLUDED
            else:
                return bool(table.row_counts[job])
            return False

        groups = await self._run_in_thread(
            lambda: list(filter(needs_leaf, _group_indexes(owners.argsort(kind="stable"), owners)))
        )
        await self._process_leaves(np.array([owners[indexes[0]] for indexes in groups]), match_leaf)
        return fates

    def _match_across_borders(
        self, rows: JobRows, fates: IntArray, kept: JobRows, dropped: JobRows
    ) -> IntArray:
        """Update `fates`, and return one cell for each object that both patches dropped."""
        is_open = np.isin(fates, (_UNMATCHED, Fate.UNPLANNED, Fate.REMOTE))
        indexes = np.flatnonzero(is_open & is_beside_border(rows.cells, self._order))
        job_patches = rows.job_patches[indexes]
        others, _ = find_nearest(
            rows.cells[indexes], kept.cells, lambda row, other: kept.job_patches[other] != job_patches[row]
        )
        fates[indexes[others >= 0]] = Fate.REMEASURED
        indexes = indexes[others < 0]
        owners = get_parent_cells(rows.cells[indexes], self._order)
        others, _ = find_nearest(
            rows.cells[indexes], dropped.cells, lambda row, other: dropped.job_patches[other] == owners[row]
        )
        fates[indexes[others >= 0]] = Fate.OMITTED  # Also the rows of any third job that returned the object.
        indexes = indexes[find_omissions(rows.select_rows(indexes), dropped, self._order)]
        cells = rows.cells[indexes]
        return cells[get_parent_cells(cells, self._order) < rows.job_patches[indexes]]

    def _compare_with_images(
        self,
        expander: PlanExpander,
        rows: JobRows,
        fates: IntArray,
        distances: FloatArray,
        is_overruled: BoolArray,
    ) -> set[int]:
        """Set `fates`, `distances` and `is_overruled`. Return the jobs with `has_contradiction`."""
        plan, owners, patches = expander.plan, get_parent_cells(rows.cells, self._order), set()
        is_remote = fates == Fate.REMOTE
        fates[np.flatnonzero(is_remote)[~np.isin(owners[is_remote], plan.patches)]] = Fate.UNPLANNED
        reach_deg = plan.camera.detector_diameter_deg + compute_cell_radius_deg(self._order)
        min_cosine = np.cos(np.radians(min(reach_deg + MAX_POINTING_ERROR_DEG, 180)))
        open_rows = np.flatnonzero(np.isin(fates, (_UNMATCHED, Fate.REMEASURED, Fate.UNPLANNED)))
        for indexes in _group_indexes(open_rows, rows.job_patches):
            patch, is_match = rows.job_patches.item(indexes[0]), fates[indexes] == Fate.REMEASURED
            matches = indexes[is_match][:: 1 + np.count_nonzero(is_match) // MAX_EXAMINED_MATCHES]
            indexes = np.sort(np.append(indexes[~is_match], matches))
            center = convert_to_vectors(*compute_centers(patch, self._order))
            is_distant = center @ convert_cells_to_vectors(rows.cells[indexes]) < min_cosine
            is_distant &= fates[indexes] == Fate.UNPLANNED
            fates[indexes[is_distant]] = Fate.DISTANT
            images = _list_images(expander, patch)
            corners = _compute_corners(expander, images)
            has_many_unmatched = np.count_nonzero(~is_match) > MAX_STRAY_ROWS
            for group in _group_indexes(indexes[~is_distant], owners):
                table, job = self._find_job(owner := owners.item(group[0]))
                owner_images = images[:0] if job is None else _list_images(expander, owner)
                is_read = np.isin(images, owner_images)
                points = convert_cells_to_vectors(rows.cells[group])
                distances[group] = unread = measure_nearest_distances(points, corners[:, :, ~is_read])
                if job is None and _is_outside_cone(plan, owner):
                    fates[group[unread <= MAX_POINTING_ERROR_DEG]] = Fate.OUTSIDE_CONE
                if table is not None and job is not None:
                    read = measure_nearest_distances(points, corners[:, :, is_read])
                    is_disputed = (read == 0) & (fates[group] == _UNMATCHED)
                    if has_many_unmatched and is_disputed.any():
                        others = _compute_corners(expander, np.setdiff1d(owner_images, images))
                        is_overruled[group[is_disputed]] = (
                            measure_nearest_distances(points[:, is_disputed], others) == 0
                        )
                    is_expected = is_disputed & ~is_overruled[group] & (table.row_counts[job] == 0)
                    fates[group] = _choose_fates(fates[group], read, unread, is_expected)
                    if ((unread > MAX_POINTING_ERROR_DEG) & (read <= unread)).any():
                        patches.add(patch)
        return patches


def _is_outside_cone(plan: Plan, patch: int) -> bool:
    if (cone := plan.cone) is None:
        return False
    return bool(
        compute_separations(*compute_centers(patch, plan.patch_order), cone.ra, cone.dec) > cone.radius_deg
    )


def _choose_fates(fates: IntArray, read: FloatArray, unread: FloatArray, is_expected: BoolArray) -> IntArray:
    """`read` and `unread` are the degrees to the nearest of the job's images that the owner has and lacks.

    `is_expected` is true where an owner without any row read no other image than the job.
    """
    is_match, is_near_unread = fates == Fate.REMEASURED, unread <= MAX_POINTING_ERROR_DEG
    conditions = {
        Fate.DOUBTFUL_MATCH: is_match & is_near_unread,
        Fate.REMEASURED: is_match,
        Fate.UNREAD: unread < read,
        Fate.EMPTY_OWNER: is_expected & (np.count_nonzero(is_expected) > MAX_STRAY_ROWS),
        Fate.DOUBTFUL: is_near_unread,
    }
    return np.select(list(conditions.values()), list(conditions), Fate.DECLINED)


def _list_images(expander: PlanExpander, patch: int) -> IntArray:
    """Return the inputs of `patch`, each as `exposure_index * detector_count + detector`."""
    plan = expander.plan
    inputs = expander.expand_shard(plan.shards.find_shards(np.array([patch]), plan.patch_order).item())
    job = inputs.patches.searchsorted(patch)
    rows = inputs.images[inputs.offsets[job] : inputs.offsets[job + 1]]
    return inputs.exposure_index[rows].astype(np.int64) * plan.camera.detector_count + inputs.detector[rows]


def _compute_corners(expander: PlanExpander, images: IntArray) -> FloatArray:
    return compute_image_corners(expander.plan, *np.divmod(images, expander.plan.camera.detector_count))


def _group_indexes(indexes: IntArray, keys: IntArray) -> Iterator[IntArray]:
    """Yield the runs of `indexes` with equal `keys`."""
    starts = np.flatnonzero(np.diff(keys[indexes], prepend=-1))
    return (indexes[start:stop] for start, stop in pairwise([*starts, len(indexes)]))


def _concatenate_rows(parts: Iterable[JobRows]) -> JobRows:
    return JobRows(*map(np.concatenate, zip(*parts, strict=True)))


def _summarize_jobs(
    tables: list[ShardTable], rows: JobRows, fates: IntArray, distances: FloatArray
) -> Records:
    parts = []
    for table in tables:
        part = np.zeros(len(table.patches), DROPPED_DTYPE)
        part["patch"], part["row_count"], part["has_sample"] = (
            table.patches,
            table.row_counts,
            table.has_sample,
        )
        part["dropped_count"] = table.dropped_counts
        part["position_digest"], part["position_fault"] = table.position_digests, table.position_faults
        parts.append(part[table.dropped_counts > 0])
    jobs = np.concatenate(parts)
    indexes = jobs["patch"].searchsorted(rows.job_patches)
    jobs["counts"] = np.bincount(indexes * len(Fate) + fates, minlength=jobs["counts"].size).reshape(
        -1, len(Fate)
    )
    is_open = fates >= Fate.DECLINED
    slots = indexes[is_open], fates[is_open] - Fate.DECLINED
    jobs["examples"][slots] = rows.cells[is_open]
    np.maximum.at(jobs["distances"], slots, distances[is_open])
    return jobs


def _encode_jobs(table: ShardTable) -> bytes:
    jobs = np.empty(len(table.patches), JOB_DTYPE)
    jobs["patch"], jobs["row_count"] = table.patches, table.row_counts
    jobs["dropped_count"], jobs["is_excluded"] = table.dropped_counts, table.is_excluded
    jobs["position_digest"], jobs["input_digest"] = table.position_digests, table.input_digests
    jobs["has_sample"] = table.has_sample
    return jobs.tobytes()


def _count_unchecked_patches(table: ShardTable) -> int:
    border_counts = np.bincount(
        table.patches.searchsorted(table.border_rows.job_patches), minlength=len(table.patches)
    )
    is_truncated = np.isin(border_counts, _BORDER_SAMPLE_LIMITS)
    return int(np.count_nonzero(~table.has_sample & ~table.is_excluded | is_truncated))
