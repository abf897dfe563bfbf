"""Rows of an `OutputLocations`, as a message."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from skyledger.formats.digests import DIGEST_DTYPE
from skyledger.formats.manifest import OutputColumns, OutputLocations
from skyledger.protocol.store import LocationsReply

COLUMN_DTYPES: dict[str, np.dtype[Any]] = {
    "pack_index": np.dtype("<i4"),
    "offset": np.dtype("<i8"),
    "size": np.dtype("<i8"),
    "sha256": DIGEST_DTYPE,
}


def encode_locations(locations: OutputLocations, jobs: NDArray[np.uint32]) -> LocationsReply:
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
