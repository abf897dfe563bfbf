"""Loads a plan and a pipeline version once for all workers of a process."""

import asyncio
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

from skyledger.pipeline.environment.digests import ImportTracker, measure_environments
from skyledger.pipeline.loader import Pipeline, load_pipeline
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
            if self._pipeline is None or self._pipeline.spec != spec:
                self._pipeline = await asyncio.to_thread(self._import_pipeline, spec, allowed, directory)
            return self._pipeline

    def _import_pipeline(
        self, spec: PipelineSpec, allowed: Sequence[AllowedPipeline], directory: Path | None
    ) -> Pipeline:
        code_paths: set[str] = set()
        try:
            pipeline = load_pipeline(spec, allowed, directory)
            code_paths.update(map(str, pipeline.code.files.values()))
        finally:
            if self._imports:  # A failed import leaves its libraries loaded too.
                self._imports.record_modules(code_paths)
        # Jobs run in processes that start after this, so they import the files that it measures.
        environments = measure_environments(spec, directory)
        is_outdated = self._imports is not None and self._imports.detect_change(environments)
        return replace(pipeline, environments=environments, has_outdated_imports=is_outdated)

    def discard_pipeline(self, pipeline: Pipeline | None) -> None:
        if pipeline is self._pipeline:
            self._pipeline = None
