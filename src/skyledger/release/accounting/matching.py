"""Matches rows by their `_healpix_29` cells. In this module, arrays of candidates are ascending."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from skyledger.formats.position_samples import (
    MATCH_ORDER,
    MATCH_RADIUS_ARCSEC,
    convert_cells_to_vectors,
    get_parent_cells,
)
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray, expand_ranges
from skyledger.plan.healpix import NO_CELL
from skyledger.plan.sphere import ARCSECOND, compute_lengths
from skyledger.release.accounting.neighborhoods import list_neighborhoods, locate_cells

# Machines may round one position into adjacent cells, which are 0.0004 arcseconds wide.
COPY_RADIUS_ARCSEC = 0.002

_MAX_CELL_CANDIDATES = 32  # A table of sources has one row of a star for each visit.
_CHUNK_ROWS = 4096


class JobRows(NamedTuple):
    """Rows of several jobs, ascending by cell."""

    cells: IntArray
    job_patches: IntArray

    def select_rows(self, rows: BoolArray | IntArray) -> "JobRows":
        return JobRows(self.cells[rows], self.job_patches[rows])


class BorderPairs(NamedTuple):
    """Published rows of two patches within `MATCH_RADIUS_ARCSEC`."""

    cells: IntArray  # Of the row in the patch with the higher number.
    patches: IntArray  # With the shape (2, pairs).
    distances: FloatArray  # In arcseconds.

    def select_pairs(self, is_selected: BoolArray) -> "BorderPairs":
        return BorderPairs(self.cells[is_selected], self.patches[:, is_selected], self.distances[is_selected])


def find_copies(cells: IntArray, candidates: IntArray) -> BoolArray:
    """Return whether each of the ascending `cells` equals a candidate that no earlier one has matched."""
    indexes = candidates.searchsorted(cells) + np.arange(len(cells)) - cells.searchsorted(cells)
    result: BoolArray = indexes < candidates.searchsorted(cells, "right")
    return result


def list_surrounding_cells(cells: IntArray) -> IntArray:
    """Return nine cells of `MATCH_ORDER` for each of `cells`, which contain all its possible matches."""
    neighborhoods = list_neighborhoods(cells, MATCH_ORDER)
    return np.where(neighborhoods == NO_CELL, neighborhoods[0], neighborhoods)


def find_nearest(
    cells: IntArray, candidates: IntArray, is_allowed: Callable[[IntArray, IntArray], BoolArray] | None = None
) -> tuple[IntArray, FloatArray]:
    """Return each cell's nearest candidate and its distance in arcseconds, or -1 and inf if none matches.

    `is_allowed` takes indexes into `cells` and into `candidates`.
    """
    nearest, nearest_distances = np.full(len(cells), -1), np.full(len(cells), np.inf)
    parents = get_parent_cells(candidates, MATCH_ORDER)
    for first in range(0, len(cells) if len(candidates) else 0, _CHUNK_ROWS):
        chunk = cells[first : first + _CHUNK_ROWS]
        starts, counts = locate_cells(list_neighborhoods(chunk, MATCH_ORDER).ravel(), parents)
        occupied = np.flatnonzero(counts)
        ranges, others = expand_ranges(starts[occupied], np.minimum(counts[occupied], _MAX_CELL_CANDIDATES))
        rows = first + occupied[ranges] % len(chunk)
        if is_allowed:
            pairs = np.flatnonzero(is_allowed(rows, others))
            rows, others = rows[pairs], others[pairs]
        distances = measure_separations(cells[rows], candidates[others])
        pairs = np.flatnonzero(distances <= MATCH_RADIUS_ARCSEC)
        np.minimum.at(nearest_distances, rows[pairs], distances[pairs])
        pairs = pairs[distances[pairs] == nearest_distances[rows[pairs]]]
        matched_rows, first_pairs = np.unique(rows[pairs], return_index=True)
        nearest[matched_rows] = others[pairs[first_pairs]]
    return nearest, nearest_distances


def measure_separations(cells: IntArray, other_cells: IntArray) -> FloatArray:
    """Return the arcseconds between corresponding cells."""
    vectors = convert_cells_to_vectors(np.concatenate([cells, other_cells]))
    return compute_lengths(vectors[:, : len(cells)] - vectors[:, len(cells) :]) / ARCSECOND


def find_surplus_rows(cells: IntArray, is_inexact: BoolArray, candidates: IntArray) -> IntArray:
    """Return the indexes of inexactly matched `cells` that outnumber the `candidates` around them.

    `cells` are one job's, ascending. A lost visit of a star is nearest to the published row of another visit.
    """

    def count_surrounding_rows(centers: IntArray, others: IntArray, order: int) -> IntArray:
        _, counts = locate_cells(list_neighborhoods(centers, order), get_parent_cells(others, order))
        return np.asarray(counts.sum(axis=0))

    if not len(indexes := np.flatnonzero(is_inexact)):
        return indexes
    counts = count_surrounding_rows(cells[indexes], cells, MATCH_ORDER)
    indexes, counts = indexes[counts > 1], counts[counts > 1]
    # The nine wider cells contain every possible match of a row in the nine narrower ones.
    counts -= count_surrounding_rows(cells[indexes], candidates, MATCH_ORDER - 1)
    parents = get_parent_cells(cells[indexes], MATCH_ORDER - 1)
    return indexes[np.arange(len(indexes)) - parents.searchsorted(parents) < counts]


def find_border_pairs(rows: JobRows, kept: JobRows, dropped: JobRows) -> BorderPairs:
    """Return the kept `rows` that may repeat an object of a patch with a lower number.

    Two rows are different objects if either job also returned a better match for the other's row.
    """
    others, distances = find_nearest(
        rows.cells, kept.cells, lambda row, other: kept.job_patches[other] < rows.job_patches[row]
    )
    is_paired = others >= 0
    rows, partners = rows.select_rows(is_paired), kept.select_rows(others[is_paired])

    def measure_better_matches(cells: IntArray, job_patches: IntArray) -> FloatArray:
        _, result = find_nearest(
            cells, dropped.cells, lambda row, other: dropped.job_patches[other] == job_patches[row]
        )
        return np.where(np.isin(cells, dropped.cells), 0, result)

    better_distances = np.minimum(
        measure_better_matches(rows.cells, partners.job_patches),
        measure_better_matches(partners.cells, rows.job_patches),
    )
    pairs = BorderPairs(rows.cells, np.array([rows.job_patches, partners.job_patches]), distances[is_paired])
    return pairs.select_pairs(pairs.distances < better_distances)


def find_omissions(rows: JobRows, dropped: JobRows, order: int) -> BoolArray:
    """Return, for each of the dropped `rows`, whether the patch that contains it dropped that object too."""
    owners, other_owners = (get_parent_cells(item.cells, order) for item in (rows, dropped))

    def is_exchanged(row: IntArray, other: IntArray) -> BoolArray:
        result: BoolArray = dropped.job_patches[other] == owners[row]
        result &= other_owners[other] == rows.job_patches[row]
        return result

    return find_nearest(rows.cells, dropped.cells, is_exchanged)[0] >= 0
