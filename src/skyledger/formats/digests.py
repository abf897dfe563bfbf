"""SHA-256 over columns. A column of digests is a numpy array of `DIGEST_DTYPE`."""

import io
from collections.abc import Iterator, Mapping, Sequence
from hashlib import sha256
from itertools import pairwise

import numpy as np
from numpy.typing import NDArray

from skyledger.formats.rows_header import DIGEST_BYTES
from skyledger.plan.arrays import IntArray
from skyledger.plan.job_inputs import JobInputs
from skyledger.system.disk import Buffer

DIGEST_DTYPE = np.dtype((np.void, DIGEST_BYTES))
# Copying a smaller value is faster than creating a memoryview of it (journal/rows-and-manifests.md).
_MAX_COPIED_VALUE_BYTES = 512

Digests = NDArray[np.void]


def hash_ranges(data: memoryview, offsets: IntArray) -> Digests:
    """Return the digest of `data[offsets[i] : offsets[i + 1]]` for each `i`. `offsets[0]` is 0."""
    values: Iterator[Buffer]
    if len(data) < _MAX_COPIED_VALUE_BYTES * len(offsets):
        values = map(io.BytesIO(data).read, (offsets[1:] - offsets[:-1]).tolist())
    else:
        values = (data[start:stop] for start, stop in pairwise(offsets.tolist()))
    return np.frombuffer(b"".join([sha256(value).digest() for value in values]), DIGEST_DTYPE)


def compute_input_digests(
    digests: Mapping[str, Digests], is_excluded: NDArray[np.bool_], offsets: IntArray, images: IntArray
) -> tuple[NDArray[np.int64], Digests]:
    """Return `input_count` and `input_digest` of each patch job.

    `digests` has one column for each of the patch stage's `inputs`. These columns and `is_excluded` have
    one item per image. Patch job `i` reads `images[offsets[i] : offsets[i + 1]]`, which are ordered by
    exposure id and detector; it skips the excluded ones.
    """
    columns = [digests[name] for name in sorted(digests)]
    table = columns[0] if len(columns) == 1 else np.stack(columns, axis=1)
    has_exclusions = is_excluded.any()
    input_counts, input_digests = [], []
    for start, stop in pairwise(offsets.tolist()):
        inputs = images[start:stop]
        if has_exclusions:
            inputs = inputs[~is_excluded[inputs]]
        input_counts.append(len(inputs))
        input_digests.append(sha256(table.take(inputs, axis=0).tobytes()).digest())
    return np.array(input_counts, np.int64), np.frombuffer(b"".join(input_digests), DIGEST_DTYPE)


def combine_input_digests(
    sources: Sequence[tuple[NDArray[np.int64], Digests]],
) -> tuple[NDArray[np.int64], Digests]:
    """Combine the results of `compute_input_digests` for each of a stage's `sources`, in that order.

    A result of length 1 stands for every job, so an input that all jobs share is hashed once.
    """
    if len(sources) == 1:
        return sources[0]
    counts = np.sum(np.broadcast_arrays(*(counts for counts, _ in sources)), axis=0)
    data = np.stack(np.broadcast_arrays(*(digests for _, digests in sources)), axis=1).tobytes()
    return counts, hash_ranges(memoryview(data), np.arange(len(counts) + 1) * len(sources) * DIGEST_BYTES)


def hash_input_keys(inputs: JobInputs, keys: IntArray, is_excluded: NDArray[np.bool_]) -> Digests:
    """Hash each job's int64 `keys`, since `input_digest` cannot distinguish inputs with equal bytes."""
    offsets = inputs.offsets[:2] if inputs.is_shared else inputs.offsets
    digests = compute_input_digests({"key": keys.view("V8")}, is_excluded, offsets, inputs.rows)[1]
    return np.broadcast_to(digests, len(inputs.offsets) - 1)
