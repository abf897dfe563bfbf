"""Keeps the campaign's current pipeline version loaded, or else the reason why it is not."""

import asyncio
import logging

from skyledger.pipeline.loader import Pipeline
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.clock import wait_for_event
from skyledger.system.errors import InputError
from skyledger.system.text import truncate_text
from skyledger.worker.context import WorkerContext

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 2.0


class VersionTracker:
    def __init__(self, context: WorkerContext, spec: PipelineSpec) -> None:
        self._context = context
        self._needs_load = asyncio.Event()
        self.spec = spec
        self.pipeline: Pipeline | None = None  # Always of `spec`.
        self.problem: str | None = None

    def reload_pipeline(self, spec: PipelineSpec) -> None:
        self._context.loader.discard_pipeline(self.pipeline)
        self.spec, self.pipeline, self.problem = spec, None, None
        self._needs_load.set()

    async def run(self) -> None:
        while True:
            if self.pipeline is None:
                await wait_for_event(self._needs_load, RELOAD_INTERVAL_S)
            else:
                await self._needs_load.wait()
                self._needs_load.clear()
            await self.load_version()

    async def load_version(self) -> None:
        """Set `pipeline` or `problem`, unless `spec` changes meanwhile."""
        context, spec = self._context, self.spec
        try:
            pipeline = await context.loader.load_pipeline(
                spec, context.allowed_pipelines, context.pipeline_path
            )
        except (InputError, OSError) as error:
            problem = truncate_text(str(error), MAX_FAILURE_MESSAGE_LENGTH)
            if spec is self.spec and problem != self.problem:
                logger.error("cannot load pipeline version %r, and will retry: %s", spec.version, problem)
                self.problem = problem
        else:
            if spec is self.spec:
                logger.info("%s loaded pipeline version %r", context.worker_id, spec.version)
                self.pipeline, self.problem = pipeline, None
                context.poller.request_poll(0.0)
