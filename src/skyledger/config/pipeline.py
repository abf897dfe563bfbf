"""The `[pipeline]` table of a campaign file."""

import re
from typing import Annotated, Any

from msgspec import Meta
from msgspec.structs import asdict

from skyledger.config.schema import Fraction, Seconds, Section

_OUTPUT_NAME = re.compile(r"[A-Za-z][A-Za-z0-9_]{0,63}")
_FUNCTION_REFERENCE = re.compile(r"\w+(\.\w+)*:\w+")
_SYNTHETIC_MODULE = "skyledger.pipeline.synthetic"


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
