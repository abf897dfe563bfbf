"""Summarizes the usage columns of a manifest, so that `campaign usage` needs only the ledger."""

from collections import Counter
from collections.abc import Iterable

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skyledger.formats.columns import convert_to_numpy, get_null_mask
from skyledger.formats.reused_rows import REUSED_FROM
from skyledger.protocol.files import BlockUsage, Histogram

BUCKETS_PER_OCTAVE = 4  # Part of the format: bucket `n` has the values from 2 ** (n / 4).
_COUNT_DTYPE = np.dtype("<u4")


def summarize_usage(table: pa.Table, outputs: Iterable[str]) -> BlockUsage:
    has_run = get_null_mask(table["exclusion_reason"]) & get_null_mask(table[REUSED_FROM])

    def read_values(name: str, dtype: type[np.generic]) -> NDArray[np.float64]:
        return convert_to_numpy(table[name], dtype)[has_run & ~get_null_mask(table[name])].astype(np.float64)

    durations_s = read_values("duration_s", np.float32)
    durations_s = durations_s[np.isfinite(durations_s) & (durations_s > 0)]
    return BlockUsage(
        job_count=int(has_run.sum()),
        duration_s=float(durations_s.sum()),
        earlier_attempt_count=int((read_values("attempt", np.int32) - 1).clip(0).sum()),
        output_bytes=sum(int(read_values(f"{name}_size", np.int64).sum()) for name in outputs),
        durations_s=build_histogram(durations_s),
        peak_memories_mib=build_histogram(read_values("peak_memory_mib", np.int32)),
    )


def build_histogram(values: NDArray[np.float64]) -> Histogram:
    if not len(values := values[values > 0]):
        return Histogram()
    buckets = np.floor(BUCKETS_PER_OCTAVE * np.log2(values)).astype(np.intp)
    first_bucket = int(buckets.min())
    counts = np.bincount(buckets - first_bucket).astype(_COUNT_DTYPE)
    return Histogram(first_bucket, counts.tobytes(), float(values.max()))


def estimate_quantiles(histograms: Iterable[Histogram], fractions: Iterable[float]) -> list[float] | None:
    """Return quantiles of all values, each within a bucket's width. None if there is no value."""
    counts, maximum = Counter[int](), 0.0
    for item in histograms:
        counts.update(dict(enumerate(np.frombuffer(item.counts, _COUNT_DTYPE).tolist(), item.first_bucket)))
        maximum = max(maximum, item.maximum)
    if not counts:
        return None
    edges = range(min(counts), max(counts) + 2)
    ranks = np.cumsum([0, *(counts[bucket] for bucket in edges[:-1])])
    buckets = np.interp([fraction * ranks[-1] for fraction in fractions], ranks, edges)
    return [min(2 ** (bucket / BUCKETS_PER_OCTAVE), maximum) for bucket in buckets.tolist()]
