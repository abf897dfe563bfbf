"""Refuses a catalog that lacks most of its rows because their positions are wrong.

A correct job may drop all its rows, but they come from its images, so patches that share an image keep them.
"""

import asyncio
import math
from collections.abc import Sequence
from itertools import pairwise

import numpy as np

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.manifest import Manifest
from skyledger.formats.rows_header import Records
from skyledger.plan.arrays import BoolArray, FloatArray
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers
from skyledger.plan.plan import decode_plan
from skyledger.plan.sphere import compute_unit_vectors, quantize_angles
from skyledger.protocol.release import COUNT_PATCH_ROWS, AcceptedBlock, BuildRequest
from skyledger.release.accepted import list_accepted_blocks, read_manifests
from skyledger.release.leaf_index import scan_manifests
from skyledger.store.client import StoreClient
from skyledger.system.errors import ReleaseRefusedError

COUNTS_DTYPE = np.dtype(
    [("patch", "<i8"), ("catalog_row_count", "<i8"), ("dropped_row_count", "<i8"), ("is_excluded", "?")]
)

_GROUP_DEPTH = 4  # Up to 4**4 patches share one search for the patches near them.


async def check_dropped_rows(stores: StoreClient, request: BuildRequest, encoded_plan: bytes) -> None:
    """Raises `ReleaseRefusedError` if the catalog has lost more rows than it keeps."""
    spec = request.records.spec
    if spec.policy.allow_distant_rows or CATALOG_OUTPUT not in spec.pipeline.patch.publish:
        return
    blocks = [item for item in list_accepted_blocks(request.records) if spec.graph.is_patch_block(item.block)]
    kept_count = sum(item.seal.catalog_row_count for item in blocks)
    dropped = [item.seal.dropped_rows for item in blocks]
    if sum(item.row_count for item in dropped if item.emptied_patch_count) <= kept_count:
        return
    parts = await scan_manifests(stores, COUNT_PATCH_ROWS, blocks, request.stale_sites)
    plan = await asyncio.to_thread(decode_plan, encoded_plan)
    # The largest distance between the centres of two patches that share an image.
    radius_deg = plan.camera.detector_diameter_deg + 2 * compute_cell_radius_deg(plan.patch_order)
    counts = np.frombuffer(b"".join(parts), COUNTS_DTYPE)
    lost_count = await asyncio.to_thread(count_lost_rows, counts, plan.patch_order, radius_deg)
    if lost_count > kept_count:
        cause = (
            f"the catalog has {kept_count:,} rows, and its jobs returned {lost_count:,} more that no patch "
            f"within {radius_deg:.2g} degrees of theirs keeps; ra and dec are probably in radians or hours, "
            "swapped, or not ICRS"
        )
        remedy = (
            "next step: return ICRS degrees, or set policy.allow_distant_rows = true if jobs are meant to "
            "return rows beyond their images; then submit a successor with `skyledger submit --supersede`"
        )
        raise ReleaseRefusedError([cause, remedy], is_permanent=True)


async def count_patch_rows(stores: StoreClient, blocks: Sequence[AcceptedBlock]) -> bytes:
    """A store's part of `check_dropped_rows`. Return a record of `COUNTS_DTYPE` for each job."""
    return await asyncio.to_thread(b"".join, map(_encode_counts, await read_manifests(stores, blocks)))


def count_lost_rows(counts: Records, order: int, radius_deg: float) -> int:
    """Sum, over the patches that keep no row, the dropped rows beyond all those kept within `radius_deg`.

    An excluded patch may contain any number of rows, so it accounts for all that are dropped near it.
    """
    counts = counts.copy()
    counts["catalog_row_count"][counts["is_excluded"]] = counts["dropped_row_count"].max(initial=0)
    has_rows = counts["catalog_row_count"] > 0
    kept, emptied = counts[has_rows], counts[~has_rows & (counts["dropped_row_count"] > 0)]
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
        nearby_counts = is_near @ kept["catalog_row_count"][rows]
        lost_count += int((emptied["dropped_row_count"][start:stop] - nearby_counts).clip(0).sum())
    return lost_count


def _compute_center_vectors(counts: Records, order: int) -> FloatArray:
    return compute_unit_vectors(*quantize_angles(compute_centers(counts["patch"], order))).T


def _is_within(vectors: FloatArray, other_vectors: FloatArray, radius_deg: float) -> BoolArray:
    return vectors @ other_vectors.T >= (
        math.cos(math.radians(radius_deg)) if radius_deg < 180 else -math.inf
    )


def _encode_counts(contents: bytes) -> bytes:
    """An unknown `dropped_row_count` counts as 0."""
    manifest = Manifest(contents)
    counts = np.zeros(manifest.job_count, COUNTS_DTYPE)
    names = [name for name in COUNTS_DTYPE.names or () if name in manifest.file.schema.names]
    for name, column in zip(names, manifest.read_columns(names).columns, strict=True):
        counts[name] = convert_to_numpy(column, np.int64) * ~get_null_mask(column)
    counts["is_excluded"] = manifest.read_locations([CATALOG_OUTPUT]).is_excluded
    return counts.tobytes()
