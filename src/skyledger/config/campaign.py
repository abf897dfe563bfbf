"""The campaign file: what to process, with which pipeline and under which policy."""

from typing import Any, Literal

import msgspec


class Section(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """A TOML table in which an unknown key is an error."""


class DeepField(Section, frozen=True):
    ra: float
    dec: float
    fraction: float


class SyntheticExposures(Section, frozen=True):
    count: int
    seed: int = 0
    ra: tuple[float, float] = (0.0, 360.0)
    dec: tuple[float, float] = (-90.0, 90.0)
    deep_fields: tuple[DeepField, ...] = ()


class ExposuresConfig(Section, frozen=True):
    path: str | None = None
    columns: dict[str, str] = {}
    synthetic: SyntheticExposures | None = None


class CameraConfig(Section, frozen=True):
    name: str = "lsstcam"


class SkyConfig(Section, frozen=True):
    patch_order: int = 9
    shard_order: int | None = None


class Policy(Section, frozen=True):
    fence_after_s: float = 6 * 3600.0
    reassign: Literal["all", "on_demand"] = "all"
    max_attempts: int = 5
    keep_intermediates: bool = True
    max_unaccepted_jobs: int = 20_000_000
    checkpoint_interval_s: float = 0.4
    push_borders_early: bool = True


class SyntheticPipeline(Section, frozen=True):
    image_pixels: int = 8
    image_bytes: int = 0
    image_seconds: float = 0.0
    patch_seconds: float = 0.0
    duration_sigma: float = 0.0
    rows_per_patch: int = 100
    failure_rate: float = 0.0
    straggler_rate: float = 0.0
    deterministic: bool = False


class StageConfig(Section, frozen=True):
    """One stage. Exactly one of `function` and `batch_function` is set, as "module:name"."""

    outputs: tuple[str, ...]
    function: str | None = None
    batch_function: str | None = None
    inputs: tuple[str, ...] = ()  # Patch stage only.
    publish: tuple[str, ...] = ()  # Patch stage only.


class PipelineSpec(Section, frozen=True):
    """A pipeline as the plan stores it. `[pipeline.synthetic]` resolves to one of these like any other."""

    version: str
    image: StageConfig
    patch: StageConfig
    parameters: dict[str, Any] = {}  # Passed to jobs as `job.parameters`.


class PipelineConfig(Section, frozen=True):
    version: str = "1"
    image: StageConfig | None = None
    patch: StageConfig | None = None
    parameters: dict[str, Any] = {}
    synthetic: SyntheticPipeline | None = None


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
