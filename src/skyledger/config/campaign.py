"""The campaign file: what to process, with which pipeline and under which policy."""

import math
import re
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta
from msgspec.structs import asdict, replace

from skyledger.config.loading import convert_document, read_toml

MAX_PATCH_ORDER = 13
COLUMN_KEYS = ("id", "ra", "dec", "band", "mjd", "rotation")

_SLUG = re.compile(r"[A-Za-z0-9][A-Za-z0-9._-]{0,63}")
_SLUG_RULE = "must be 1 to 64 letters, digits, '.', '_' or '-', starting with a letter or digit"
_OUTPUT_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,63}")
_FUNCTION_REFERENCE = re.compile(r"\w+(\.\w+)*:\w+")
_SCENARIO_KEYS = ("testbed", "faults")
_SYNTHETIC_MODULE = "skyledger.pipeline.synthetic"

# Every float has both bounds, which also rejects TOML's inf and nan.
Seconds = Annotated[float, Meta(ge=0, le=1e9)]
PositiveSeconds = Annotated[float, Meta(gt=0, le=1e9)]
Fraction = Annotated[float, Meta(ge=0, le=1)]
RightAscension = Annotated[float, Meta(ge=0, le=360)]
Declination = Annotated[float, Meta(ge=-90, le=90)]
Order = Annotated[int, Meta(ge=0, le=MAX_PATCH_ORDER)]
PositiveInt = Annotated[int, Meta(ge=1)]
DetectorSide = Annotated[float, Meta(ge=0.001, le=10)]
AngleUnit = Literal["deg", "rad"]


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table in which an unknown key is an error."""


class DeepField(Section, frozen=True):
    ra: RightAscension
    dec: Declination
    fraction: Fraction


class SyntheticExposures(Section, frozen=True):
    count: Annotated[int, Meta(ge=1, le=50_000_000)]
    seed: Annotated[int, Meta(ge=0)] = 0
    ra: tuple[RightAscension, RightAscension] = (0.0, 360.0)
    dec: tuple[Declination, Declination] = (-90.0, 90.0)
    deep_fields: tuple[DeepField, ...] = ()

    def __post_init__(self) -> None:
        if self.dec[0] > self.dec[1]:
            raise ValueError(f"dec = {list(self.dec)} must be ascending")
        total_fraction = math.fsum(field.fraction for field in self.deep_fields)
        if total_fraction > 1:
            raise ValueError(f"the fraction values of deep_fields sum to {total_fraction:g}, more than 1")


class ExposuresConfig(Section, frozen=True):
    path: str | None = None
    columns: dict[str, str] = {}
    synthetic: SyntheticExposures | None = None
    table: str | None = None  # Selects one of several tables in an SQLite file.
    angle_unit: AngleUnit | None = None

    def __post_init__(self) -> None:
        if (self.path is None) == (self.synthetic is None):
            raise ValueError("set exactly one of path and [exposures.synthetic]")
        for key in self.columns:
            if key not in COLUMN_KEYS:
                raise ValueError(f"unknown key columns.{key}; expected one of {', '.join(COLUMN_KEYS)}")


class CameraConfig(Section, frozen=True):
    """A built-in camera by `name`, a corner table at `path`, or one detector of `detector_size_deg`."""

    name: str | None = None
    path: str | None = None
    angle_unit: AngleUnit | None = None
    detector_size_deg: tuple[DetectorSide, DetectorSide] | None = None

    def __post_init__(self) -> None:
        if self.path is not None and self.detector_size_deg is not None:
            raise ValueError("set at most one of path and detector_size_deg")
        is_built_in = self.path is None and self.detector_size_deg is None
        if is_built_in and self.name is not None and self.name.lower() != "lsstcam":
            raise ValueError(
                f'name = {self.name!r} is not built in; use "lsstcam", or set path or detector_size_deg'
            )


class SkyConfig(Section, frozen=True):
    patch_order: Order = 9
    shard_order: Order | None = None
    shard_jobs: PositiveInt | None = None  # The target number of image jobs per shard.

    def __post_init__(self) -> None:
        if self.shard_order is not None and self.shard_order > self.patch_order:
            raise ValueError(f"shard_order = {self.shard_order} exceeds patch_order = {self.patch_order}")


class Policy(Section, frozen=True):
    fence_after_s: PositiveSeconds = 6 * 3600.0
    reassign: Literal["all", "on_demand"] = "on_demand"
    max_attempts: Annotated[int, Meta(ge=1, le=1000)] = 5
    keep_intermediates: bool = True
    max_unaccepted_jobs: PositiveInt = 20_000_000
    checkpoint_interval_s: Seconds = 0.4
    push_borders_early: bool = True


class SyntheticPipeline(Section, frozen=True):
    image_pixels: Annotated[int, Meta(ge=1, le=4096)] = 8
    image_bytes: Annotated[int, Meta(ge=0, le=1 << 30)] = 0
    image_seconds: Seconds = 0.0
    patch_seconds: Seconds = 0.0
    duration_sigma: Annotated[float, Meta(ge=0, le=10)] = 0.0
    rows_per_patch: Annotated[int, Meta(ge=0, le=10_000_000)] = 100
    failure_rate: Fraction = 0.0
    straggler_rate: Fraction = 0.0
    deterministic: bool = False


class StageConfig(Section, frozen=True):
    """One stage. Exactly one of `function` and `batch_function` is set, as "module:name"."""

    outputs: Annotated[tuple[str, ...], Meta(min_length=1, max_length=64)]
    function: str | None = None
    batch_function: str | None = None
    inputs: tuple[str, ...] = ()  # Patch stage only.
    publish: tuple[str, ...] = ()  # Patch stage only.

    def __post_init__(self) -> None:
        if (self.function is None) == (self.batch_function is None):
            raise ValueError("set exactly one of function and batch_function")
        for key, reference in (("function", self.function), ("batch_function", self.batch_function)):
            if reference is not None and not _FUNCTION_REFERENCE.fullmatch(reference):
                raise ValueError(f'{key} = {reference!r} must have the form "module:name"')
        for key, names in (("outputs", self.outputs), ("inputs", self.inputs), ("publish", self.publish)):
            if len(set(names)) != len(names):
                raise ValueError(f"{key} = {list(names)} contains a duplicate")
        for name in self.outputs:
            if not _OUTPUT_NAME.fullmatch(name):
                raise ValueError(f"outputs: {name!r} must be a letter and at most 63 letters, digits or '_'")
        for name in self.publish:
            if name not in self.outputs:
                raise ValueError(f"publish: {name!r} is not in outputs")


class PipelineSpec(Section, frozen=True):
    """A pipeline as the plan stores it. `[pipeline.synthetic]` resolves to one of these like any other."""

    version: str
    image: StageConfig
    patch: StageConfig
    parameters: dict[str, Any] = {}  # Passed to jobs as `job.parameters`.


class PipelineConfig(Section, frozen=True):
    version: Annotated[str, Meta(min_length=1, max_length=128)] = "1"
    image: StageConfig | None = None
    patch: StageConfig | None = None
    parameters: dict[str, Any] = {}
    synthetic: SyntheticPipeline | None = None

    def __post_init__(self) -> None:
        if self.synthetic is not None:
            if self.image or self.patch or self.parameters:
                raise ValueError("synthetic cannot be combined with image, patch or parameters")
            return
        if self.image is None or self.patch is None:
            raise ValueError("set [pipeline.synthetic], or both [pipeline.image] and [pipeline.patch]")
        if self.image.inputs or self.image.publish:
            raise ValueError("image.inputs and image.publish are not allowed; they belong to the patch stage")
        if not self.patch.inputs:
            raise ValueError("patch.inputs must name at least one of image.outputs")
        for name in self.patch.inputs:
            if name not in self.image.outputs:
                raise ValueError(f"patch.inputs: {name!r} is not in image.outputs")


class CampaignConfig(Section, frozen=True):
    name: str
    exposures: ExposuresConfig
    pipeline: PipelineConfig
    camera: CameraConfig = CameraConfig()
    sky: SkyConfig = SkyConfig()
    shares: dict[str, float] = msgspec.field(
        default_factory=lambda: {"lyra": 40.0, "westhaven": 35.0, "northmoor": 25.0}
    )
    policy: Policy = Policy()

    def __post_init__(self) -> None:
        # The name becomes a directory name on every store.
        if not _SLUG.fullmatch(self.name):
            raise ValueError(f"name = {self.name!r} {_SLUG_RULE}")
        for site, share in self.shares.items():
            if not _SLUG.fullmatch(site):
                raise ValueError(f"shares: the site name {site!r} {_SLUG_RULE}")
            if not 0 <= share < math.inf:
                raise ValueError(f"shares.{site} = {share} must be finite and at least 0")
        if not any(self.shares.values()):
            raise ValueError("shares must give at least one site a positive share")


def load_campaign(path: str | Path) -> CampaignConfig:
    """Reads a campaign file, or the campaign of a scenario file. Paths in the result are absolute."""
    document = {key: value for key, value in read_toml(path).items() if key not in _SCENARIO_KEYS}
    config = convert_document(document, CampaignConfig, path)
    directory = Path(path).parent
    return replace(
        config,
        exposures=_resolve_path(config.exposures, directory),
        camera=_resolve_path(config.camera, directory),
    )


_SectionT = TypeVar("_SectionT", ExposuresConfig, CameraConfig)


def _resolve_path(section: _SectionT, directory: Path) -> _SectionT:
    if section.path is None:
        return section
    return replace(section, path=str((directory / section.path).resolve()))


def resolve_pipeline(config: PipelineConfig) -> PipelineSpec:
    synthetic = config.synthetic
    if synthetic is None:
        assert config.image is not None and config.patch is not None
        return PipelineSpec(config.version, config.image, config.patch, config.parameters)
    image = StageConfig(
        outputs=("image", "variance", "mask", "psf", "sources"),
        batch_function=_format_synthetic_reference("calibrate_images", synthetic.image_seconds),
    )
    patch = StageConfig(
        outputs=("coadd", "catalog"),
        batch_function=_format_synthetic_reference("stack_patches", synthetic.patch_seconds),
        inputs=("image",),
        publish=("catalog",),
    )
    return PipelineSpec(config.version, image, patch, asdict(synthetic))


def _format_synthetic_reference(function_name: str, sleep_s: float) -> str:
    return f"{_SYNTHETIC_MODULE}:{function_name}{'_with_sleep' if sleep_s > 0 else ''}"
