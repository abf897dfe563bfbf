"""Array types and integer operations that the plan's modules share."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.floating[Any]]
IntArray = NDArray[np.integer[Any]]
BoolArray = NDArray[np.bool_]

# Values that lie this close together are marked in a table, which is several times faster than sorting them.
_MIN_DENSE_VALUES = 2000
_MAX_SPAN_PER_VALUE = 16
_FIBONACCI_MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)


def expand_ranges(starts: IntArray, counts: IntArray) -> tuple[IntArray, IntArray]:
    """Return (range index, value) for each value of each `range(start, start + count)`."""
    range_index = np.repeat(np.arange(len(counts)), counts)
    shifts = starts - (np.cumsum(counts) - counts)
    return range_index, np.arange(len(range_index)) + shifts.take(range_index)


def split_chunks(values: IntArray, chunk_size: int) -> list[IntArray]:
    return [values[start : start + chunk_size] for start in range(0, len(values), chunk_size)]


def sort_unique(values: IntArray) -> IntArray:
    """Equivalent to `np.unique`, whose hash table is much slower than a vectorised sort of integers."""
    if len(values) >= _MIN_DENSE_VALUES:
        first = values.min()
        if (span := int(values.max()) - int(first) + 1) <= _MAX_SPAN_PER_VALUE * len(values):
            is_present = np.zeros(span, np.bool_)
            is_present[np.subtract(values, first, dtype=np.intp, casting="unsafe")] = True
            return np.asarray(np.flatnonzero(is_present).astype(values.dtype) + first)
    values = np.sort(values)
    is_first = np.ones(len(values), np.bool_)
    is_first[1:] = values[1:] != values[:-1]
    return values[is_first]


def factorize_values(values: IntArray) -> tuple[IntArray, IntArray]:
    """Return the ascending distinct values, and each value's index into them."""
    distinct = sort_unique(values)
    # A direct-mapped hash table resolves most values, and a binary search resolves the collisions.
    slot_bits = len(distinct).bit_length() + 4
    table = np.zeros(1 << slot_bits, np.int64)
    table[_compute_hash_slots(distinct, slot_bits)] = np.arange(len(distinct))
    labels = table.take(_compute_hash_slots(values, slot_bits))
    collisions = np.flatnonzero(distinct.take(labels) != values)
    labels[collisions] = np.searchsorted(distinct, values[collisions])
    return distinct, labels


def _compute_hash_slots(values: IntArray, slot_bits: int) -> IntArray:
    hashes = values.astype(np.uint64)
    hashes *= _FIBONACCI_MULTIPLIER
    hashes >>= np.uint64(64 - slot_bits)
    return hashes.view(np.int64)


def raise_malloc_thresholds() -> None:
    """Stop glibc from returning temporary arrays to the kernel, only to page-fault them in again.

    Freeing a memory-mapped allocation of up to 32 MiB raises the dynamic mmap and trim thresholds; see
    mallopt(3). The pages are never touched, and other allocators are unaffected.
    """
    np.empty(30 << 20, np.uint8)
