"""The immutable plan of a campaign, and its stored format."""

import struct
import zlib
from dataclasses import dataclass

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyledger.config.pipeline import PipelineSpec
from skyledger.plan.arrays import IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.exposures import Exposures
from skyledger.plan.graph import BlockGraph
from skyledger.plan.shards import Shards

_MAGIC = b"SKYPLAN\0"
# Also versions the geometry: any change to the arithmetic of expansion changes the meaning of a stored plan.
_VERSION = 1
_HEADER = struct.Struct("<8sH")


@dataclass(frozen=True, eq=False)
class Plan:
    graph: BlockGraph
    pipeline: PipelineSpec
    patch_order: int
    camera: Camera
    exposures: Exposures
    shards: Shards
    patches: IntArray  # Ascending; every patch with at least one input.

    @property
    def exposure_count(self) -> int:
        return len(self.exposures)


class _StoredPlan(msgspec.Struct, array_like=True):
    """The MessagePack document after the header. Uncommented `bytes` fields are compressed integers."""

    graph: BlockGraph
    pipeline: PipelineSpec
    patch_order: int
    camera_name: str
    detector_names: tuple[str, ...]
    detector_corners: bytes  # Little-endian float32.
    exposure_ids: bytes | list[str]
    pointings: bytes  # Little-endian int32 columns: ra, dec and rotation. They do not compress.
    mjd_bits: bytes
    band_codes: bytes
    band_names: tuple[str, ...]
    shard_cells: bytes
    shard_orders: bytes
    patches: bytes


def encode_plan(plan: Plan) -> bytes:
    exposures = plan.exposures
    has_integer_ids = exposures.ids.dtype.kind == "i"
    stored = _StoredPlan(
        graph=plan.graph,
        pipeline=plan.pipeline,
        patch_order=plan.patch_order,
        camera_name=plan.camera.name,
        detector_names=plan.camera.detector_names,
        detector_corners=plan.camera.corners.astype("<f4").tobytes(),
        exposure_ids=_compress_integers(exposures.ids) if has_integer_ids else exposures.ids.tolist(),
        pointings=np.array([exposures.ra, exposures.dec, exposures.rotation], "<i4").tobytes(),
        mjd_bits=_compress_integers(exposures.mjd.view(np.int64)),
        band_codes=_compress_integers(exposures.band_codes),
        band_names=exposures.band_names,
        shard_cells=_compress_integers(plan.shards.cells),
        shard_orders=_compress_integers(plan.shards.orders),
        patches=_compress_integers(plan.patches),
    )
    return _HEADER.pack(_MAGIC, _VERSION) + msgspec.msgpack.encode(stored, order="deterministic")


def decode_plan(data: bytes) -> Plan:
    """Raises ValueError if `data` is not a plan of the supported version."""
    if len(data) < _HEADER.size or data[: len(_MAGIC)] != _MAGIC:
        raise ValueError(f"not a plan: the data does not start with {_MAGIC!r} and a version")
    _, version = _HEADER.unpack_from(data)
    if version != _VERSION:
        raise ValueError(f"plan format version {version} is not supported; expected {_VERSION}")
    try:
        return _restore_plan(msgspec.msgpack.decode(memoryview(data)[_HEADER.size :], type=_StoredPlan))
    except (msgspec.DecodeError, zlib.error) as error:
        raise ValueError(f"the plan is corrupt: {error}") from error


def _restore_plan(stored: _StoredPlan) -> Plan:
    ids = stored.exposure_ids
    ra, dec, rotation = np.frombuffer(stored.pointings, "<i4").reshape(3, -1)
    exposures = Exposures(
        ids=_decompress_integers(ids) if isinstance(ids, bytes) else np.array(ids),
        ra=ra,
        dec=dec,
        rotation=rotation,
        mjd=_decompress_integers(stored.mjd_bits).view(np.float64),
        band_codes=_decompress_integers(stored.band_codes).astype(np.uint16),
        band_names=stored.band_names,
    )
    corners = np.frombuffer(stored.detector_corners, "<f4").reshape(-1, 4, 2)
    return Plan(
        graph=stored.graph,
        pipeline=stored.pipeline,
        patch_order=stored.patch_order,
        camera=Camera(stored.camera_name, stored.detector_names, corners),
        exposures=exposures,
        shards=Shards(_decompress_integers(stored.shard_cells), _decompress_integers(stored.shard_orders)),
        patches=_decompress_integers(stored.patches),
    )


def _compress_integers(values: IntArray) -> bytes:
    """Deflates the differences between consecutive values, as little-endian int64."""
    return zlib.compress(np.diff(values.astype(np.int64), prepend=0).astype("<i8").tobytes(), level=4)


def _decompress_integers(data: bytes) -> NDArray[np.int64]:
    return np.cumsum(np.frombuffer(zlib.decompress(data), "<i8"), dtype=np.int64)
