"""Tells duplicates from distinct objects on a border that neither job returned any row across.

Positions cannot decide for one such pair, so their number is compared with the number that chance gives.
"""

import math
from collections.abc import Awaitable, Callable

import numpy as np

from skyledger.formats.position_samples import MATCH_ORDER, MATCH_RADIUS_ARCSEC
from skyledger.plan.arrays import FloatArray, IntArray, sort_unique
from skyledger.plan.healpix import compute_cell_side
from skyledger.plan.sphere import ARCSECOND
from skyledger.protocol.release import UndecidedPairs
from skyledger.release.accounting.matching import BorderPairs, JobRows, find_nearest, measure_separations

# Pairs are counted within each radius, because most duplicates are much closer than chance pairs.
PAIR_RADII_ARCSEC = MATCH_RADIUS_ARCSEC / 2.0 ** np.arange(8)
MIN_CHANCE_PROBABILITY = 1e-4

_MAX_SEARCHED_POSITIONS = 1 << 14  # Of one leaf. Consecutive cells are compact on the sky.
_GUESSED_PAIR_COUNT = 16
_BORDER_SIDES = 3  # A patch shares four borders with its neighbours, and they may exceed its nominal side.


# Calls a function with the index and the leaf's cells of each of some patches.
LeafProcessor = Callable[[IntArray, Callable[[int, IntArray], None]], Awaitable[None]]


async def summarize_pairs(
    pairs: BorderPairs, expected_counts: FloatArray, process_leaves: LeafProcessor
) -> UndecidedPairs:
    """Omit a pair if either patch has two rows about as close, as in a table of each star's visits."""
    patches = sort_unique(pairs.patches.ravel())
    patch_indexes = patches.searchsorted(pairs.patches)
    min_distances, sufficient_distances = np.empty(len(patches)), np.full(len(patches), MATCH_RADIUS_ARCSEC)
    for indexes in patch_indexes:
        np.minimum.at(sufficient_distances, indexes, 2 * pairs.distances)

    def measure_patch(index: int, leaf: IntArray) -> None:
        min_distances[index] = _measure_closest_pair(leaf, sufficient_distances.item(index))

    await process_leaves(patches, measure_patch)
    pairs = pairs.select_pairs(2 * pairs.distances < min_distances[patch_indexes].min(axis=0))
    cells, indexes = np.unique(pairs.cells, return_index=True)
    distances = pairs.distances[indexes]
    closest = min(zip(distances.tolist(), cells.tolist(), strict=True), default=None)
    return UndecidedPairs(
        _count_pairs(distances).tolist(), expected_counts.tolist(), len(pairs.cells), closest
    )


def _measure_closest_pair(leaf: IntArray, sufficient_arcsec: float) -> float:
    """Return the arcseconds between the closest distinct positions of `leaf`, or inf if none match.

    Any pair within `sufficient_arcsec` may stand for the closest. A dense leaf has one in consecutive cells.
    """
    cells = sort_unique(leaf)[:_MAX_SEARCHED_POSITIONS]
    if len(cells) > _GUESSED_PAIR_COUNT + 1:
        guesses = np.diff(cells).argpartition(_GUESSED_PAIR_COUNT)[:_GUESSED_PAIR_COUNT]
        if (distance := measure_separations(cells[guesses], cells[guesses + 1]).min()) <= sufficient_arcsec:
            return float(distance)
    return float(find_nearest(cells, cells, np.not_equal)[1].min(initial=np.inf))


def _count_pairs(distances: FloatArray) -> IntArray:
    """Return how many of `distances` are within each of `PAIR_RADII_ARCSEC`."""
    result: IntArray = np.sort(distances).searchsorted(PAIR_RADII_ARCSEC, "right")
    return result


def estimate_chance_pairs(row_counts: IntArray, border: JobRows, order: int) -> FloatArray:
    """Return the expected number of distinct objects' pairs across a border, for `PAIR_RADII_ARCSEC`.

    `row_counts` has each job's published rows, and `border` those beside its border.
    """
    side = compute_cell_side(order) / ARCSECOND
    densities = row_counts / side**2
    uniform = 2 / 3 * PAIR_RADII_ARCSEC**3 * _BORDER_SIDES * side * np.square(densities).sum()
    # Double stars exceed that. A pair d apart in the two strips of width w crosses with odds near d / (pi w).
    cells, indexes = np.unique(border.cells, return_index=True)
    patches = border.job_patches[indexes]
    _, distances = find_nearest(
        cells, cells, lambda row, other: (other < row) & (patches[other] == patches[row])
    )
    odds = np.sort(distances) / (2 * compute_cell_side(MATCH_ORDER) / ARCSECOND)
    result: FloatArray = uniform + np.append(0, odds.cumsum())[_count_pairs(distances)]
    return result


def exceeds_chance(pair_counts: IntArray, expected_counts: FloatArray) -> bool:
    """Return whether any of `pair_counts` is improbable for a Poisson variable with its expected count."""

    def bound_probability(count: int, mean: float) -> float:
        """The terms from `count` on fall at least as fast as a geometric series."""
        if count <= mean:
            return 1.0
        return math.exp(count * math.log(mean) - mean - math.lgamma(count + 1)) / (1 - mean / (count + 1))

    return (
        min(map(bound_probability, pair_counts.tolist(), expected_counts.tolist())) < MIN_CHANCE_PROBABILITY
    )
