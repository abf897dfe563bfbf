"""Selects rows of an `OutputLocations`, and converts them to and from a message."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.manifest import OutputColumns, OutputLocations
from skyledger.plan.arrays import IntArray
from skyledger.protocol.store import LocationsReply

COLUMN_DTYPES: dict[str, np.dtype[Any]] = {
    "pack_index": np.dtype("<i4"),
    "offset": np.dtype("<i8"),
    "size": np.dtype("<i8"),
    "sha256": DIGEST_DTYPE,
}


class ImageKeys(NamedTuple):
    """Parallel arrays that identify detector jobs, as their manifests do."""

    exposure_id: NDArray[Any]
    detector: NDArray[np.int16]


class ImageIndex:
    """Finds the jobs of one detector block by key."""

    def __init__(self, keys: ImageKeys) -> None:
        self._exposure_ids, indexes = np.unique(keys.exposure_id, return_inverse=True)
        values = _encode_keys(indexes, keys.detector)
        self._jobs = values.argsort()
        self._values = values[self._jobs]

    def find_jobs(self, exposure_ids: list[int | str], indexes: IntArray, detector: IntArray) -> IntArray:
        """Image `i` is `detector[i]` of `exposure_ids[indexes[i]]`. Raises `LookupError`."""
        positions = _find_positions(self._exposure_ids, np.array(exposure_ids))
        return self._jobs[_find_positions(self._values, _encode_keys(positions[indexes], detector))]


def _encode_keys(indexes: IntArray, detector: IntArray) -> IntArray:
    return np.asarray(indexes.astype(np.int64) << 16 | detector.astype(np.uint16))


def _find_positions(values: NDArray[Any], targets: NDArray[Any]) -> IntArray:
    if values.dtype.kind == targets.dtype.kind:
        positions = values.searchsorted(targets)
        if np.array_equal(values.take(positions, mode="clip"), targets):
            return positions
    raise LookupError("it has no job for a requested exposure_id and detector")


def encode_locations(locations: OutputLocations, jobs: IntArray) -> LocationsReply:
    outputs = {
        name: [
            np.asarray(getattr(columns, key), dtype).take(jobs).tobytes()
            for key, dtype in COLUMN_DTYPES.items()
        ]
        for name, columns in locations.outputs.items()
    }
    return LocationsReply(locations.packs, locations.is_excluded.take(jobs).tobytes(), outputs)


def decode_locations(reply: LocationsReply) -> OutputLocations:
    outputs = {
        name: OutputColumns(*map(np.frombuffer, buffers, COLUMN_DTYPES.values()))
        for name, buffers in reply.outputs.items()
    }
    return OutputLocations(reply.packs, np.frombuffer(reply.is_excluded, np.bool_), outputs)
