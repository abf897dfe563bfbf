"""Keeps the campaign's current pipeline version loaded, or else the reason why it is not."""

import asyncio
import logging
from collections.abc import Callable

from skyledger.pipeline.loader import Pipeline, check_permission
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.clock import wait_for_event
from skyledger.system.errors import InputError
from skyledger.system.text import truncate_text
from skyledger.worker.context import WorkerContext
from skyledger.worker.observers import get_observer

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 2.0


class VersionTracker:
    def __init__(self, context: WorkerContext, spec: PipelineSpec) -> None:
        self._context = context
        self._needs_load = asyncio.Event()
        # By stage: the record of an attempt that read another version of the pipeline's own files.
        self._contradictions: dict[str, Record] = {}
        self.spec = spec
        self.pipeline: Pipeline | None = None  # Always of `spec`.
        self.problem: str | None = None

    def reload_pipeline(self, spec: PipelineSpec) -> None:
        self._context.loader.discard_pipeline(self.pipeline)
        if spec != self.spec:
            self._contradictions.clear()
        self.spec, self.pipeline, self.problem = spec, None, None
        self._needs_load.set()

    def record_contradiction(self, pipeline: Pipeline, stage_name: str, record: Record) -> None:
        """Refuse the next loads until a file of `record` has changed."""
        if pipeline.spec == self.spec:
            self._contradictions[stage_name] = record

    async def run(self, reject_pipeline: Callable[[Pipeline], None]) -> None:
        while True:
            await wait_for_event(self._needs_load, RELOAD_INTERVAL_S)
            if self.pipeline is None:
                await self.load_version()
            elif not self._is_allowed(self.pipeline.spec):
                reject_pipeline(self.pipeline)
                self._context.poller.request_poll(0.0)

    def _is_allowed(self, spec: PipelineSpec) -> bool:
        try:
            for name, stage in spec.stages.items():
                check_permission(name, stage, self._context.get_allowed_pipelines())
        except InputError:
            return False
        return True

    async def load_version(self) -> None:
        """Set `pipeline` or `problem`, unless `spec` changes meanwhile."""
        context, spec = self._context, self.spec
        try:
            pipeline = await context.loader.load_pipeline(
                spec,
                context.get_allowed_pipelines(),
                context.pipeline_path,
                context.variable_key,
                allows_in_worker=context.allows_in_worker,
            )
            await self._verify_own_files(pipeline)
        except (InputError, OSError) as error:
            problem = truncate_text(str(error), MAX_FAILURE_MESSAGE_LENGTH)
            if spec is self.spec and problem != self.problem:
                logger.error("cannot load pipeline version %r, and will retry: %s", spec.version, problem)
                self.problem = problem
        else:
            if spec is self.spec:
                logger.info("%s loaded pipeline version %r", context.worker_id, spec.version)
                self.pipeline, self.problem = pipeline, None
                self._contradictions.clear()
                context.poller.request_poll(0.0)

    async def _verify_own_files(self, pipeline: Pipeline) -> None:
        for name in pipeline.stages:
            if observer := get_observer(pipeline, name):
                try:
                    await asyncio.to_thread(observer.verify_own_files, self._contradictions.get(name))
                except InputError:
                    self._context.loader.discard_pipeline(pipeline)
                    raise
