"""Array types and integer operations that the plan's modules share."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.floating[Any]]
IntArray = NDArray[np.integer[Any]]
BoolArray = NDArray[np.bool_]


def expand_ranges(starts: IntArray, counts: IntArray) -> tuple[IntArray, IntArray]:
    """Returns (range index, value) for each value of each `range(start, start + count)`."""
    range_index = np.repeat(np.arange(len(counts)), counts)
    shifts = starts - (np.cumsum(counts) - counts)
    return range_index, np.arange(len(range_index)) + shifts.take(range_index)


def sort_unique(values: IntArray) -> IntArray:
    """Equivalent to `np.unique`, whose hash table is much slower than a vectorised sort of integers."""
    values = np.sort(values)
    is_first = np.ones(len(values), np.bool_)
    is_first[1:] = values[1:] != values[:-1]
    return values[is_first]
