"""Keeps the campaign's current pipeline version loaded, or else the reason why it is not.

Importing a stage takes a child process. So most stages are loaded at their first lease, and a worker's start
costs the same for any number of stages.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Callable, Iterable

from skyledger.pipeline.loader import Pipeline, check_permission
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH
from skyledger.software.records import Record
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.clock import wait_for_event
from skyledger.system.errors import InputError
from skyledger.system.text import truncate_text
from skyledger.worker.context import WorkerContext
from skyledger.worker.observers import ObservedPipeline, get_observer
from skyledger.worker.processes.child import ForkServer

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 2.0


def select_stages(spec: PipelineSpec, names: tuple[str, ...]) -> tuple[str, ...]:
    """Add to `--stages` those that repeat one of `names` or gather its tables. Empty means all stages."""
    implied = (stage.name for stage in spec.stage_table if stage.repeats in names or stage.gathers in names)
    return tuple(dict.fromkeys((*names, *implied)))


class VersionTracker:
    def __init__(self, context: WorkerContext, spec: PipelineSpec) -> None:
        self._context = context
        self._needs_load = asyncio.Event()
        # By stage: the record of an attempt that read another version of the pipeline's own files.
        self._contradictions: dict[str, Record] = {}
        # The stages that were loaded or leased. An event is set while `pipeline` has its stage.
        self._required_stages = defaultdict[str, asyncio.Event](asyncio.Event)
        context.loader.restore_settings()  # A `ForkServer` copies them.
        # The load's import leaves the libraries there. The jobs' `AttemptRunner` closes it.
        self.fork_server = context.shared_runner.fork_server if context.shared_runner else ForkServer()
        self.spec = spec
        self.pipeline: ObservedPipeline | None = None  # Always of `spec`.
        self.problem: str | None = None

    def reload_pipeline(self, spec: PipelineSpec) -> None:
        self._context.loader.discard_pipeline(self.pipeline)
        if spec != self.spec:
            self._contradictions.clear()
        self.spec, self.pipeline, self.problem = spec, None, None
        for is_loaded in self._required_stages.values():
            is_loaded.clear()
        self._needs_load.set()

    async def wait_for_stage(self, name: str) -> None:
        """Return once `pipeline` has the stage. If it fails to load, `run` rejects the pipeline."""
        if not (is_loaded := self._required_stages[name]).is_set():
            self._needs_load.set()
            await is_loaded.wait()

    def record_contradiction(self, pipeline: Pipeline, stage_name: str, record: Record) -> None:
        """Refuse the next loads until a file of `record` has changed."""
        if pipeline.spec == self.spec:
            self._contradictions[stage_name] = record

    async def run(self, reject_pipeline: Callable[[Pipeline], None]) -> None:
        while True:
            await wait_for_event(self._needs_load, RELOAD_INTERVAL_S)
            if (pipeline := self.pipeline) is None:
                await self.load_version()
            elif not (self._is_allowed(pipeline.spec) and await self._add_leased_stages(pipeline)):
                reject_pipeline(pipeline)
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
        context, spec, names = self._context, self.spec, self._list_required_stages()
        if unknown_names := sorted(set(context.stage_names) - spec.stages.keys()):
            logger.warning("--stages: %s are not among the stages %s", unknown_names, list(spec.stages))
        try:
            pipeline = await context.loader.load_pipeline(
                spec,
                context.get_allowed_pipelines(),
                context.pipeline_path,
                context.variable_key,
                allows_in_worker=context.allows_in_worker,
                stage_names=names,
                fork_server=self.fork_server,
            )
            await self._verify_own_files(pipeline, names)
        except asyncio.CancelledError:
            if not context.shared_runner:  # There may be no `AttemptRunner` yet.
                self.fork_server.close()
            raise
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
                self._announce_stages(names)
                context.poller.request_poll(0.0)

    def _list_required_stages(self) -> set[str]:
        """The first stage shows a broken installation before any lease. `in_worker` allows one import."""
        spec = self.spec
        names = {name for name, stage in spec.stages.items() if spec.is_shorthand or stage.in_worker}
        names.add(spec.stage_table[0].name)
        names.intersection_update(select_stages(spec, self._context.stage_names) or names)
        return names | self._required_stages.keys()

    async def _add_leased_stages(self, pipeline: ObservedPipeline) -> bool:
        """Return False after an error, which the next `load_version` then reports."""
        context = self._context
        if names := {name for name, is_loaded in self._required_stages.items() if not is_loaded.is_set()}:
            try:
                await context.loader.add_stages(
                    pipeline, names, context.pipeline_path, context.variable_key, self.fork_server
                )
                await self._verify_own_files(pipeline, names)
            except (InputError, OSError):
                return False
            if pipeline is self.pipeline:
                self._announce_stages(names)
        return True

    def _announce_stages(self, names: set[str]) -> None:
        for name in names:
            self._required_stages[name].set()

    async def _verify_own_files(self, pipeline: Pipeline, names: Iterable[str]) -> None:
        for name in names:
            if observer := get_observer(pipeline, name):
                try:
                    await asyncio.to_thread(observer.verify_own_files, self._contradictions.get(name))
                except InputError:
                    self._context.loader.discard_pipeline(pipeline)
                    raise
