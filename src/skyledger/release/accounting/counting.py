"""Bounds the lost rows of jobs before rows version 5, which recorded counts and no positions."""

import math
from itertools import pairwise

import numpy as np

from skyledger.formats.rows_header import Records
from skyledger.plan.arrays import BoolArray, FloatArray
from skyledger.plan.coverage import convert_to_vectors
from skyledger.plan.healpix import compute_cell_radius_deg, compute_centers

_GROUP_DEPTH = 4  # Up to 4**4 patches share one search for the patches near them.


def count_lost_rows(jobs: Records, emptied: Records, order: int, radius_deg: float) -> int:
    """Sum, over `emptied`, the dropped rows beyond all those that `jobs` keep within `radius_deg`.

    An excluded patch may contain any number of rows, so it accounts for all that are dropped near it.
    """
    kept = jobs[(jobs["row_count"] > 0) | jobs["is_excluded"]]
    kept["row_count"][kept["is_excluded"]] = emptied["dropped_count"].max(initial=0)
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
        nearby_counts = is_near @ kept["row_count"][rows].astype(np.int64)
        lost_count += int((emptied["dropped_count"][start:stop] - nearby_counts).clip(0).sum())
    return lost_count


def _compute_center_vectors(jobs: Records, order: int) -> FloatArray:
    return convert_to_vectors(*compute_centers(jobs["patch"], order)).T


def _is_within(vectors: FloatArray, other_vectors: FloatArray, radius_deg: float) -> BoolArray:
    min_cosine = math.cos(math.radians(radius_deg)) if radius_deg < 180 else -math.inf
    return vectors @ other_vectors.T >= min_cosine
