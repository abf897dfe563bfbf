"""The `[pipeline.synthetic]` table: built-in stages for tests and benchmarks."""

import math
from collections.abc import Mapping
from typing import Annotated, Any

from msgspec import Meta
from msgspec.structs import asdict

from skyledger.config.schema import CoreCount, Fraction, Gigabytes, Seconds, Section
from skyledger.config.stage_graph import StageDraft, resolve_stages, validate_repeats
from skyledger.specs.pipeline import SYNTHETIC_MODULE, StageSpec
from skyledger.specs.stages import MAX_STAGES, SHORTHAND_STAGES, Dimension, Stage

DurationSigma = Annotated[float, Meta(ge=0, le=10)]
RowCount = Annotated[int, Meta(ge=0, le=10_000_000)]

_SHORTHAND_KEYS = ("image_pixels", "image_bytes", "image_seconds", "patch_seconds", "rows_per_patch")


class SyntheticStage(Section, frozen=True):
    dimension: Dimension | None = None
    inputs: tuple[str, ...] = ()
    publish: tuple[str, ...] = ()
    tables: tuple[str, ...] = ()
    repeats: str | None = None
    needs_approval: bool = False
    cores: CoreCount | None = None
    memory_gb: Gigabytes | None = None
    seconds: Seconds = 0.0  # The median sleep.
    duration_sigma: DurationSigma | None = None  # None takes that of `[pipeline.synthetic]`.
    output_bytes: dict[str, Annotated[int, Meta(ge=0, le=1 << 30)]] = {}
    rows_per_job: RowCount = 100

    def __post_init__(self) -> None:
        if self.repeats is not None:
            validate_repeats(self)
        elif self.dimension is None or not (self.output_bytes or self.table_outputs):
            raise ValueError(
                "set dimension, and output_bytes, tables or a published 'catalog'; or else repeats"
            )
        else:
            self.build_spec({})

    @property
    def table_outputs(self) -> tuple[str, ...]:
        return (*["catalog"] * ("catalog" in self.publish), *self.tables)

    def build_spec(self, shared_parameters: Mapping[str, Any]) -> StageSpec:
        parameters = {
            "seconds": self.seconds,
            "output_bytes": self.output_bytes,
            "rows_per_job": self.rows_per_job,
            "table_outputs": list(self.table_outputs),
            **shared_parameters,
        }
        if self.duration_sigma is not None:
            parameters["duration_sigma"] = self.duration_sigma
        return StageSpec(
            outputs=(*self.output_bytes, *self.table_outputs),
            batch_function=_format_reference("run_stage", self.seconds),
            in_worker=self.seconds > 0,
            inputs=self.inputs,
            publish=self.publish,
            tables=self.tables,
            cores=self.cores,
            memory_gb=self.memory_gb,
            parameters=parameters,
        )


class SyntheticPipeline(Section, frozen=True):
    image_pixels: Annotated[int, Meta(ge=1, le=4096)] = 8
    image_bytes: Annotated[int, Meta(ge=0, le=1 << 30)] = 0
    image_seconds: Seconds = 0.0
    patch_seconds: Seconds = 0.0
    duration_sigma: DurationSigma = 0.0
    rows_per_patch: RowCount = 100
    failure_rate: Fraction = 0.0
    straggler_rate: Fraction = 0.0
    deterministic: bool = False
    stages: Annotated[dict[str, SyntheticStage], Meta(max_length=MAX_STAGES)] = {}

    def __post_init__(self) -> None:
        for key in _SHORTHAND_KEYS if self.stages else ():
            if getattr(self, key) != getattr(SyntheticPipeline(), key):
                raise ValueError(f"{key} cannot be combined with stages, which have their own settings")

    def compute_job_seconds(self) -> dict[str, float]:
        """Return the expected sleep of one normal attempt, by stage. A second instance normally runs none."""
        if not self.stages:
            medians = {"image": self.image_seconds, "patch": self.patch_seconds}
            return {name: _compute_mean(median, self.duration_sigma) for name, median in medians.items()}
        return {
            name: _compute_mean(
                item.seconds, self.duration_sigma if item.duration_sigma is None else item.duration_sigma
            )
            for name, item in self.stages.items()
        }

    def compute_slot_seconds(self, job_counts: Mapping[str, float]) -> float:
        """Return the expected sleep of all jobs, given their counts by stage."""
        return sum(job_counts[name] * seconds for name, seconds in self.compute_job_seconds().items())

    def build_stages(self) -> tuple[tuple[Stage, ...], dict[str, StageSpec], dict[str, Any]]:
        """Return the table of stages, their specs, and the pipeline's parameters."""
        parameters = asdict(self)
        del parameters["stages"]
        if not self.stages:
            return SHORTHAND_STAGES, self._build_shorthand_specs(), parameters
        shared = {key: value for key, value in parameters.items() if key not in _SHORTHAND_KEYS}
        drafts = {
            name: StageDraft(stage.dimension, stage.build_spec(shared), stage.needs_approval)
            for name, stage in self.stages.items()
            if stage.dimension
        }
        repeats = {name: stage.repeats for name, stage in self.stages.items() if stage.repeats is not None}
        return *resolve_stages(drafts, repeats), {}

    def _build_shorthand_specs(self) -> dict[str, StageSpec]:
        return {
            "image": StageSpec(
                outputs=("image", "variance", "mask", "psf", "sources"),
                batch_function=_format_reference("calibrate_images", self.image_seconds),
                in_worker=self.image_seconds > 0,
            ),
            "patch": StageSpec(
                outputs=("coadd", "catalog"),
                batch_function=_format_reference("stack_patches", self.patch_seconds),
                in_worker=self.patch_seconds > 0,
                inputs=("image",),
                publish=("catalog",),
            ),
        }


def _compute_mean(median: float, sigma: float) -> float:
    return median * math.exp(sigma**2 / 2)


def _format_reference(function_name: str, sleep_s: float) -> str:
    return f"{SYNTHETIC_MODULE}:{function_name}{'_with_sleep' if sleep_s > 0 else ''}"
