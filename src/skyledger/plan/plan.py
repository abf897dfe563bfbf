"""The immutable plan of a campaign, and its stored format."""

import math
import struct
import zlib
from dataclasses import dataclass, field
from typing import Annotated, Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from skyledger.config.campaign import DEFAULT_CATALOG_MARGIN_ARCSEC, DEFAULT_CATALOG_PARTITION_MIB
from skyledger.plan.arrays import IntArray
from skyledger.plan.camera import Camera
from skyledger.plan.compression import (
    CompressedIntegers,
    CompressedTexts,
    compress_codes,
    compress_integers,
    compress_texts,
    decompress_codes,
    decompress_integers,
    decompress_texts,
)
from skyledger.plan.exposures import Exposures
from skyledger.plan.graph import BlockGraph
from skyledger.plan.images import get_detector_numbers
from skyledger.plan.rows import ExposureRows
from skyledger.plan.shards import Shards
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stored import AddedIn, StoredArray, StoredMap

_MAGIC = b"SKYPLAN\0"
# Also versions the geometry: any change to the arithmetic of expansion changes the meaning of a stored plan.
_VERSION = 7
_MIN_VERSION = 2
_HEADER = struct.Struct("<8sH2xI")  # Magic, version and exposure count.
# The header is followed by the little-endian int32 columns ra, dec and rotation. They do not compress, and
# are aligned so that a decoded plan can use them without a copy.
_POINTING_BYTES = 12


class Cone(StoredMap, frozen=True):
    """All three are in degrees."""

    ra: float
    dec: float
    radius_deg: float


def _create_empty_column() -> IntArray:
    return np.empty(0, np.int64)


@dataclass(frozen=True, eq=False)
class Plan:
    graph: BlockGraph
    pipeline: PipelineSpec
    patch_order: int
    camera: Camera
    exposures: Exposures
    shards: Shards
    patches: IntArray  # Ascending; every patch with at least one input.
    rows: ExposureRows = field(default_factory=ExposureRows)
    catalog_margin_arcsec: float = DEFAULT_CATALOG_MARGIN_ARCSEC
    catalog_partition_mib: float = DEFAULT_CATALOG_PARTITION_MIB
    key_columns: dict[str, str] = field(default_factory=dict)  # Only `CampaignSpec` stores them.
    # With a patch-band stage: for each of `patches`, bit `c` is set if it has an input of band code `c`.
    patch_bands: IntArray = field(default_factory=_create_empty_column)
    # With an exposure stage: for each row of `exposures`, the index of its block in such a stage.
    exposure_blocks: IntArray = field(default_factory=_create_empty_column)
    cone: Cone | None = None  # `[sky] cone`. Only the patches that overlap it, and their inputs, have jobs.

    @property
    def exposure_count(self) -> int:
        return len(self.exposures)

    def get_detector_numbers(self, exposure_index: IntArray, detector: IntArray) -> NDArray[np.int16]:
        return get_detector_numbers(self.exposures, self.camera, exposure_index, detector)


class _StoredPlan(StoredArray):
    """The MessagePack document after the pointings. Its `memoryview` fields are decoded without a copy."""

    graph: BlockGraph
    pipeline: PipelineSpec
    patch_order: int
    camera_name: str
    detector_names: tuple[str, ...]
    detector_corners: bytes  # Little-endian float32.
    integer_ids: CompressedIntegers | None
    text_ids: CompressedTexts | None
    mjd_bits: CompressedIntegers
    band_codes: bytes  # Deflated little-endian uint16, like `site_codes`.
    band_names: tuple[str, ...]
    site_codes: bytes | None
    shard_cells: CompressedIntegers
    shard_orders: CompressedIntegers
    patches: CompressedIntegers
    row_names: tuple[str, ...]
    rows_per_exposure: int
    row_chunk_offsets: CompressedIntegers
    row_data: memoryview
    detector_numbers: Annotated[tuple[int, ...], AddedIn(3)] = ()
    detector_codes: Annotated[bytes | None, AddedIn(3)] = None
    max_aspect_ratio: Annotated[float, AddedIn(3)] = math.inf
    catalog_margin_arcsec: Annotated[float, AddedIn(3)] = DEFAULT_CATALOG_MARGIN_ARCSEC
    catalog_partition_mib: Annotated[float, AddedIn(3)] = DEFAULT_CATALOG_PARTITION_MIB
    input_margin: Annotated[float, AddedIn(3)] = 0.0
    has_rounded_margin: Annotated[bool, AddedIn(4)] = False
    patch_bands: Annotated[CompressedIntegers | None, AddedIn(5)] = None
    exposure_blocks: Annotated[CompressedIntegers | None, AddedIn(5)] = None
    cone: Annotated[Cone | None, AddedIn(5)] = None
    omitted_detectors: Annotated[bytes | None, AddedIn(5)] = None  # Deflated.


def encode_plan(plan: Plan) -> bytes:
    exposures, omitted = plan.exposures, plan.exposures.omitted_detectors
    has_integer_ids = exposures.ids.dtype.kind == "i"
    stored = _StoredPlan(
        graph=plan.graph,
        pipeline=plan.pipeline,
        patch_order=plan.patch_order,
        camera_name=plan.camera.name,
        detector_names=plan.camera.detector_names,
        detector_corners=plan.camera.corners.astype("<f4").tobytes(),
        integer_ids=compress_integers(exposures.ids) if has_integer_ids else None,
        text_ids=None if has_integer_ids else compress_texts(exposures.ids),
        mjd_bits=compress_integers(exposures.mjd.view(np.int64)),
        band_codes=compress_codes(exposures.band_codes),
        band_names=exposures.band_names,
        site_codes=None if exposures.site_codes is None else compress_codes(exposures.site_codes),
        shard_cells=compress_integers(plan.shards.cells),
        shard_orders=compress_integers(plan.shards.orders),
        patches=compress_integers(plan.patches),
        row_names=plan.rows.names,
        rows_per_exposure=plan.rows.rows_per_exposure,
        row_chunk_offsets=compress_integers(plan.rows.chunk_offsets),
        row_data=plan.rows.data.data,
        detector_numbers=plan.camera.detector_numbers,
        detector_codes=None if exposures.detector_codes is None else compress_codes(exposures.detector_codes),
        max_aspect_ratio=plan.camera.max_aspect_ratio,
        catalog_margin_arcsec=plan.catalog_margin_arcsec,
        catalog_partition_mib=plan.catalog_partition_mib,
        input_margin=plan.camera.margin,
        has_rounded_margin=plan.camera.has_rounded_margin,
        patch_bands=_compress_optional_column(plan.patch_bands),
        exposure_blocks=_compress_optional_column(plan.exposure_blocks),
        cone=plan.cone,
        omitted_detectors=None if omitted is None else zlib.compress(omitted.tobytes()),
    )
    header = _HEADER.pack(_MAGIC, _VERSION, len(exposures))
    pointings = np.array([exposures.ra, exposures.dec, exposures.rotation], "<i4")
    return b"".join([header, pointings.data, msgspec.msgpack.encode(stored, order="deterministic")])


def read_plan_version(data: bytes) -> int:
    return int(_HEADER.unpack_from(data)[1])


def decode_plan(data: bytes) -> Plan:
    """Return a plan that refers to `data`. Raises ValueError if it has another format or version."""
    if len(data) < _HEADER.size or data[: len(_MAGIC)] != _MAGIC:
        raise ValueError(f"not a plan: the data does not start with {_MAGIC!r} and a version")
    _, version, exposure_count = _HEADER.unpack_from(data)
    if not _MIN_VERSION <= version <= _VERSION:
        raise ValueError(
            f"plan format version {version} is not supported; expected {_MIN_VERSION} to {_VERSION}"
        )
    pointings = memoryview(data)[_HEADER.size : _HEADER.size + exposure_count * _POINTING_BYTES]
    document = memoryview(data)[_HEADER.size + len(pointings) :]
    try:
        return _restore_plan(msgspec.msgpack.decode(document, type=_StoredPlan), pointings)
    except (msgspec.DecodeError, zlib.error) as error:
        raise ValueError(f"the plan is corrupt: {error}") from error


def _restore_plan(stored: _StoredPlan, pointings: memoryview) -> Plan:
    ra, dec, rotation = np.frombuffer(pointings, "<i4").reshape(3, -1)
    omitted = stored.omitted_detectors
    exposures = Exposures(
        ids=_restore_ids(stored),
        ra=ra,
        dec=dec,
        rotation=rotation,
        mjd=decompress_integers(stored.mjd_bits).view(np.float64),
        band_codes=decompress_codes(stored.band_codes),
        band_names=stored.band_names,
        site_codes=None if stored.site_codes is None else decompress_codes(stored.site_codes),
        site_sets=tuple(stored.graph.site_sets),
        detector_codes=None if stored.detector_codes is None else decompress_codes(stored.detector_codes),
        omitted_detectors=np.frombuffer(zlib.decompress(omitted), np.uint8).reshape(len(ra), -1)
        if omitted
        else None,
    )
    corners = np.frombuffer(stored.detector_corners, "<f4").reshape(-1, 4, 2)
    return Plan(
        graph=stored.graph,
        pipeline=stored.pipeline,
        patch_order=stored.patch_order,
        camera=Camera(
            stored.camera_name,
            stored.detector_names,
            corners,
            stored.detector_numbers,
            stored.max_aspect_ratio,
            stored.input_margin,
            stored.has_rounded_margin,
        ),
        exposures=exposures,
        shards=Shards(decompress_integers(stored.shard_cells), decompress_integers(stored.shard_orders)),
        patches=decompress_integers(stored.patches),
        catalog_margin_arcsec=stored.catalog_margin_arcsec,
        catalog_partition_mib=stored.catalog_partition_mib,
        patch_bands=_restore_optional_column(stored.patch_bands),
        exposure_blocks=_restore_optional_column(stored.exposure_blocks),
        cone=stored.cone,
        rows=ExposureRows(
            stored.row_names,
            stored.rows_per_exposure,
            decompress_integers(stored.row_chunk_offsets),
            np.frombuffer(stored.row_data, np.uint8),
        ),
    )


def _compress_optional_column(values: IntArray) -> CompressedIntegers | None:
    return compress_integers(values) if len(values) else None


def _restore_optional_column(column: CompressedIntegers | None) -> IntArray:
    return _create_empty_column() if column is None else decompress_integers(column)


def _restore_ids(stored: _StoredPlan) -> NDArray[Any]:
    if stored.integer_ids is not None:
        return decompress_integers(stored.integer_ids)
    if stored.text_ids is not None:
        return decompress_texts(stored.text_ids)
    raise ValueError("the plan is corrupt: it has no exposure ids")
