"""Counter-based random numbers: a job's draws depend on its seed alone, and not on its batch.

`seeds` has one item per job. Results have the shape (count, jobs).
"""

import enum
from typing import Any

import numpy as np
import xxhash
from numpy.typing import NDArray

Seeds = NDArray[np.uint64]

_GOLDEN_RATIO = np.uint64(0x9E3779B97F4A7C15)  # SplitMix64's increment.
_STREAM_BITS = 40


class Stream(enum.IntEnum):
    """Independent sequences of one seed."""

    STAR = enum.auto()
    DITHER = enum.auto()
    NOISE = enum.auto()
    PADDING = enum.auto()
    POSITION = enum.auto()
    DURATION = enum.auto()
    FAULT = enum.auto()


def derive_seeds(first: NDArray[Any], *others: NDArray[Any] | int | str) -> Seeds:
    """Hash a column of integers or strings together with further columns or scalars."""
    seeds = np.zeros(len(first), np.uint64)
    for key in (first, *others):
        column = np.asarray(key)
        if column.dtype.kind not in "iu":
            strings, indexes = np.unique(column, return_inverse=True)
            hashes = [xxhash.xxh3_64_intdigest(string.encode()) for string in strings]
            column = np.array(hashes, np.uint64)[indexes]
        seeds = _mix_bits((seeds ^ column.astype(np.uint64)) + _GOLDEN_RATIO)
    return seeds


def draw_bits(seeds: Seeds, stream: Stream, count: int, skipped_count: int = 0) -> NDArray[np.uint64]:
    start = (stream << _STREAM_BITS) + skipped_count
    counters = np.arange(start, start + count, dtype=np.uint64) * _GOLDEN_RATIO
    return _mix_bits(counters[:, None] + seeds)


def draw_uniform(seeds: Seeds, stream: Stream, count: int) -> NDArray[np.float64]:
    """Draw from [0, 1)."""
    return (draw_bits(seeds, stream, count) >> 11).astype(np.float64) * 2.0**-53


def draw_normal(seeds: Seeds, stream: Stream, count: int) -> NDArray[np.float32]:
    """Draw from the standard normal distribution, by the Box-Muller transform."""
    halves = draw_bits(seeds, stream, (count + 1) // 2).view(np.int32)
    uniform = (np.abs(halves[:, ::2].astype(np.float32)) + 0.5) * 2.0**-31
    radius = np.sqrt(-2 * np.log(uniform))
    angle = halves[:, 1::2].astype(np.float32) * (np.pi * 2.0**-31)
    return np.concatenate([radius * np.cos(angle), radius * np.sin(angle)])[:count]


def _mix_bits(bits: NDArray[np.uint64]) -> NDArray[np.uint64]:
    """Apply SplitMix64's output function in place."""
    bits ^= bits >> 30
    bits *= 0xBF58476D1CE4E5B9
    bits ^= bits >> 27
    bits *= 0x94D049BB133111EB
    bits ^= bits >> 31
    return bits
