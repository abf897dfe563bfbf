"""Refuses a table that lacks most of its rows because their positions are wrong.

A correct job may drop all its rows, but they come from its images, so patches that share an image keep them.
The rows of a list of targets do not, but a job that returned the same positions keeps some.
"""

import asyncio
import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np
import xxhash

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.formats.rows_header import POSITION_CAUSES, PositionFault, Records
from skyledger.plan.arrays import BoolArray, FloatArray
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.plan import decode_plan
from skyledger.plan.sphere import compute_unit_vectors, quantize_angles
from skyledger.protocol.release import COUNT_PATCH_ROWS, AcceptedBlock, BuildRequest
from skyledger.release.accepted import list_accepted_blocks, read_manifests
from skyledger.release.leaf_index import list_tables, scan_manifests
from skyledger.store.client import StoreClient
from skyledger.system.errors import ReleaseRefusedError

COUNTS_DTYPE = np.dtype(
    [
        ("table", "<i8"),  # A hash of its name.
        ("patch", "<i8"),
        ("row_count", "<i8"),
        # These three are the fields of `TableSummary`, and 0 if unknown.
        ("dropped_count", "<i8"),
        ("position_digest", "<i8"),
        ("position_fault", "i1"),
        ("is_excluded", "?"),
    ]
)
# An additional table may be nearly empty, and two adjacent patches need not both detect a faint source.
MAX_LOST_BORDER_ROWS = 8

_GROUP_DEPTH = 4  # Up to 4**4 patches share one search for the patches near them.
_REMEDY = (
    "next step: return ICRS degrees, or set policy.allow_distant_rows = true if jobs are meant to "
    "return rows beyond their images; then submit a successor with `skyledger submit --supersede`"
)


async def check_dropped_rows(stores: StoreClient, request: BuildRequest, encoded_plan: bytes) -> None:
    """Raises `ReleaseRefusedError` if a table has lost more rows than it keeps, or is in another unit."""
    spec = request.records.spec
    stage = spec.pipeline.patch
    if spec.policy.allow_distant_rows or CATALOG_OUTPUT not in stage.publish:
        return
    blocks = [item for item in list_accepted_blocks(request.records) if spec.graph.is_patch_block(item.block)]
    if not stage.tables and not any(item.seal.dropped_rows.emptied_patch_count for item in blocks):
        return
    parts = await scan_manifests(stores, COUNT_PATCH_ROWS, blocks, request.stale_sites)

    def list_causes() -> list[str]:
        plan, counts = decode_plan(encoded_plan), np.frombuffer(b"".join(parts), COUNTS_DTYPE)
        # The largest distance between the centres of two patches that share an image.
        radius_deg = plan.camera.detector_diameter_deg + 2 * compute_cell_radius_deg(plan.patch_order)
        causes = (
            _find_cause(name, counts[counts["table"] == _hash_name(name)], plan.patch_order, radius_deg)
            for name in (CATALOG_OUTPUT, *stage.tables)
        )
        return list(filter(None, causes))

    if causes := await asyncio.to_thread(list_causes):
        raise ReleaseRefusedError([*causes, _REMEDY], is_permanent=True)


async def count_patch_rows(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> bytes:
    """A store's part of `check_dropped_rows`. Return a record of `COUNTS_DTYPE` for each job and table."""
    return await asyncio.to_thread(b"".join, map(_encode_counts, await read_manifests(stores, blocks)))


def _find_cause(table: str, counts: Records, order: int, radius_deg: float) -> str | None:
    # A list in another unit also keeps the rows that fall in the survey by chance, so a suspect needs half.
    is_suspect = counts["position_fault"] > PositionFault.DISTANT
    required_counts = np.where(is_suspect, counts["dropped_count"] / 2, 1)
    counts = counts[(counts["row_count"] > 0) | (_count_kept_list_rows(table, counts) < required_counts)]
    subject = "the catalog" if table == CATALOG_OUTPUT else f"table {table!r}"
    kept_count, lost_count = int(counts["row_count"].sum()), count_lost_rows(counts, order, radius_deg)
    is_exact = table == CATALOG_OUTPUT or counts["position_fault"].any()
    suspects = counts[counts["position_fault"] > PositionFault.DISTANT]
    if len(suspects):
        faults = suspects["position_fault"]
        fault = PositionFault(int(np.bincount(faults).argmax()))
        return (
            f"{subject} has {kept_count:,} rows; {np.count_nonzero(faults == fault):,} job(s), such as patch "
            f"{suspects['patch'][faults == fault].min()}, returned no row within reach of their images, but "
            f"some would be if {POSITION_CAUSES[fault]}"
        )
    if lost_count > kept_count + (0 if is_exact else MAX_LOST_BORDER_ROWS):
        return (
            f"{subject} has {kept_count:,} rows, and its jobs returned {lost_count:,} more that no patch "
            f"within {radius_deg:.2g} degrees of theirs keeps; ra and dec are probably in radians or hours, "
            "swapped, or not ICRS"
        )
    return None


def _count_kept_list_rows(table: str, counts: Records) -> FloatArray:
    """Return, for each job, the number of rows kept by all jobs that returned the same positions.

    Rows before version 4 have no digest, and a count of the dropped rows only for the catalog.
    """
    digests, kept_counts = counts["position_digest"].copy(), counts["row_count"]
    known_digests = digests[digests != 0]
    has_one_digest = len(np.unique(known_digests)) == 1
    if table == CATALOG_OUTPUT and has_one_digest and len(known_digests) > 1:
        returned_counts = kept_counts + counts["dropped_count"]
        digests[returned_counts == returned_counts[digests.argmax()]] = known_digests[0]
    _, groups, job_counts = np.unique(digests, return_inverse=True, return_counts=True)
    totals = np.bincount(groups, kept_counts)
    if table != CATALOG_OUTPUT:  # A job without a digest may have returned any list.
        totals += ((job_counts > 1) | has_one_digest) * kept_counts[digests == 0].sum()
    return np.where(digests != 0, totals[groups], 0)


def count_lost_rows(counts: Records, order: int, radius_deg: float) -> int:
    """Sum, over the patches that keep no row, the dropped rows beyond all those kept within `radius_deg`.

    An excluded patch may contain any number of rows, so it accounts for all that are dropped near it.
    """
    counts = counts.copy()
    counts["row_count"][counts["is_excluded"]] = counts["dropped_count"].max(initial=0)
    has_rows = counts["row_count"] > 0
    kept, emptied = counts[has_rows], counts[~has_rows & (counts["dropped_count"] > 0)]
    kept = kept[_compute_center_vectors(kept, order)[:, 2].argsort()]
    emptied = emptied[emptied["patch"].argsort()]
    kept_vectors, vectors = (_compute_center_vectors(records, order) for records in (kept, emptied))
    kept_dec = np.degrees(np.arcsin(kept_vectors[:, 2]))
    depth = min(_GROUP_DEPTH, order)
    starts = np.unique(emptied["patch"] >> 2 * depth, return_index=True)[1]
    search_deg, lost_count = radius_deg + 2 * compute_cell_radius_deg(order - depth), 0
    for start, stop in pairwise([*starts, len(emptied)]):
        dec = math.degrees(math.asin(vectors[start, 2]))
        first, last = kept_dec.searchsorted([dec - search_deg, dec + search_deg])
        rows = first + np.flatnonzero(_is_within(kept_vectors[first:last], vectors[start], search_deg))
        is_near = _is_within(vectors[start:stop], kept_vectors[rows], radius_deg)
        nearby_counts = is_near @ kept["row_count"][rows]
        lost_count += int((emptied["dropped_count"][start:stop] - nearby_counts).clip(0).sum())
    return lost_count


def _compute_center_vectors(counts: Records, order: int) -> FloatArray:
    return compute_unit_vectors(*quantize_angles(compute_centers(counts["patch"], order))).T


def _is_within(vectors: FloatArray, other_vectors: FloatArray, radius_deg: float) -> BoolArray:
    return vectors @ other_vectors.T >= (
        math.cos(math.radians(radius_deg)) if radius_deg < 180 else -math.inf
    )


def _hash_name(table: str) -> int:
    return xxhash.xxh3_64_intdigest(table.encode()) >> 1


def _encode_counts(contents: bytes) -> bytes:
    manifest = Manifest(contents)
    tables = list_tables(manifest)
    counts = np.zeros((len(tables), manifest.job_count), COUNTS_DTYPE)
    counts["is_excluded"] = manifest.read_locations([CATALOG_OUTPUT]).is_excluded
    for table, records in zip(tables, counts, strict=True):
        records["table"] = _hash_name(table)
        fields = ("row_count", "dropped_count", "position_digest", "position_fault")
        names = {field: f"{table}_{field}" for field in fields} | {"patch": "patch"}
        if table == CATALOG_OUTPUT:  # Manifests of 1ef9322 and 8131c54 also have this column.
            names["dropped_count"] = "dropped_row_count"
        for field, name in names.items():
            if name in manifest.file.schema.names:
                (column,) = manifest.read_columns([name]).columns
                records[field] = convert_to_numpy(column, np.int64) * ~get_null_mask(column)
    return counts.tobytes()
