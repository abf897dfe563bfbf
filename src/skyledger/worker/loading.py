"""Loads a plan and a pipeline version once for all workers of a process."""

import asyncio
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from skyledger.pipeline.environment.digests import Environment, ImportTracker, measure_environment
from skyledger.pipeline.loader import Pipeline, load_pipeline, load_stage
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.files import FileRef
from skyledger.specs.pipeline import AllowedPipeline, PipelineSpec


class CampaignLoader:
    def __init__(self, imports: ImportTracker | None = None) -> None:
        """`imports` is None in a simulation, whose workers do not own their process."""
        self._imports = imports
        self._lock = asyncio.Lock()  # Concurrent imports would also unload each other's modules.
        self._plans: dict[FileRef, tuple[Plan, PlanExpander]] = {}  # Only the latest campaign's.
        self._pipeline: Pipeline | None = None
        self._measurement: tuple[PipelineSpec | None, list[Environment]] = (None, [])

    async def decode_plan(self, file: FileRef, contents: bytes) -> tuple[Plan, PlanExpander]:
        async with self._lock:
            if file not in self._plans:
                self._plans.clear()
                self._pipeline = None  # Its children may have imported libraries that have since changed.
                plan = await asyncio.to_thread(decode_plan, contents)
                self._plans[file] = plan, PlanExpander(plan)
            return self._plans[file]

    async def load_pipeline(
        self, spec: PipelineSpec, allowed: Sequence[AllowedPipeline], directory: Path | None
    ) -> Pipeline:
        async with self._lock:
            if (
                self._pipeline is None
                or self._pipeline.spec != spec
                or await asyncio.to_thread(_has_other_program, self._pipeline, directory)
            ):
                self._pipeline = await asyncio.to_thread(self._import_pipeline, spec, allowed, directory)
            return self._pipeline

    def _import_pipeline(
        self, spec: PipelineSpec, allowed: Sequence[AllowedPipeline], directory: Path | None
    ) -> Pipeline:
        if self._imports is None:
            return load_pipeline(spec, allowed, directory)
        code_paths: set[str] = set()
        try:
            pipeline = load_pipeline(spec, allowed, directory)
            code_paths.update(map(str, pipeline.code.files.values()))
        finally:  # A failed import leaves its libraries loaded too.
            self._imports.record_modules(code_paths)
        return replace(pipeline, has_outdated_imports=self._imports.detect_change())

    async def measure_environments(self, spec: PipelineSpec, directory: Path | None) -> list[Environment]:
        """Return each stage's environment. Only concurrent callers share a measurement."""
        previous = self._measurement
        async with self._lock:
            if self._measurement is previous or self._measurement[0] != spec:
                environments = await asyncio.to_thread(
                    lambda: [measure_environment(spec, name, directory) for name in spec.stages]
                )
                self._measurement = spec, environments
                if self._imports:
                    for environment in environments:
                        self._imports.record_environment(environment)
            return self._measurement[1]

    def discard_pipeline(self, pipeline: Pipeline | None) -> None:
        if pipeline is self._pipeline:
            self._pipeline = None


def _has_other_program(pipeline: Pipeline, directory: Path | None) -> bool:
    """PATH may now resolve a command to another program."""
    stages = pipeline.stages.items()
    return any(
        stage.config.command and load_stage(name, stage.config, directory) != stage for name, stage in stages
    )
