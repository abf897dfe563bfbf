"""Loads a plan and a pipeline version once for all workers of a process."""

import asyncio
import contextlib
import logging
import os
import sys
import threading
import time
from collections import Counter
from collections.abc import Collection, Iterator, Sequence
from pathlib import Path

from skyledger.pipeline.loader import FunctionStage, Pipeline, load_function, verify_pipeline
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan, decode_plan
from skyledger.protocol.files import FileRef
from skyledger.specs.pipeline import AllowedPipeline, PipelineSpec
from skyledger.system.errors import InputError
from skyledger.system.file_versions import read_file_version
from skyledger.worker.observers import ObservedPipeline, build_observers
from skyledger.worker.processes.child import ForkServer
from skyledger.worker.processes.in_worker import has_child_variables
from skyledger.worker.processes.inspection import load_stages

logger = logging.getLogger(__name__)


class LoaderPool:
    """Each campaign has its own loader: another's children may have imported libraries that have changed."""

    def __init__(self) -> None:
        self.started_at_ns = time.time_ns()
        self.import_lock = threading.Lock()
        # `os.environ` and `sys.path` before this process imported a stage with `in_worker`, if it has.
        self.original_settings: tuple[dict[str, str], list[str]] | None = None
        self._loaders: dict[FileRef, CampaignLoader] = {}  # By plan.
        self._user_counts = Counter[FileRef]()

    @contextlib.contextmanager
    def open_loader(self, plan_file: FileRef) -> Iterator["CampaignLoader"]:
        self._user_counts[plan_file] += 1
        try:
            yield self._loaders.setdefault(plan_file, CampaignLoader(self))
        finally:
            self._user_counts[plan_file] -= 1
            if not self._user_counts[plan_file]:
                del self._user_counts[plan_file], self._loaders[plan_file]


class CampaignLoader:
    def __init__(self, pool: LoaderPool) -> None:
        self._pool = pool
        self._lock = asyncio.Lock()
        self._plan: tuple[Plan, PlanExpander] | None = None
        self._pipeline: ObservedPipeline | None = None

    async def decode_plan(self, contents: bytes) -> tuple[Plan, PlanExpander]:
        async with self._lock:
            if self._plan is None:
                plan = await asyncio.to_thread(decode_plan, contents)
                self._plan = plan, PlanExpander(plan)
            return self._plan

    async def load_pipeline(
        self,
        spec: PipelineSpec,
        allowed: Sequence[AllowedPipeline],
        directory: Path | None,
        variable_key: bytes,
        *,
        allows_in_worker: bool = False,
        stage_names: Collection[str] | None = None,
        fork_server: ForkServer | None = None,
    ) -> ObservedPipeline:
        """The result has at least the stages `stage_names`, which defaults to all."""
        names = [name for name in spec.stages if stage_names is None or name in stage_names]
        async with self._lock:
            if self._pipeline is None or self._pipeline.spec != spec:
                self.restore_settings()
                pipeline = await asyncio.to_thread(verify_pipeline, spec, allowed, directory, variable_key)
                observed = ObservedPipeline(**vars(pipeline))
                await _load_observed_stages(observed, names, directory, variable_key, fork_server)
                if allows_in_worker and not has_child_variables():
                    await asyncio.to_thread(self._import_exclusively, observed)
                self._pipeline = observed
            loaded = self._pipeline
        await self.add_stages(loaded, names, directory, variable_key, fork_server)
        return loaded

    async def add_stages(
        self,
        pipeline: ObservedPipeline,
        names: Collection[str],
        directory: Path | None,
        variable_key: bytes,
        fork_server: ForkServer | None,
    ) -> None:
        """Load those of `names` that `pipeline` lacks. Raises `InputError`."""
        async with self._lock:
            if missing_names := [name for name in names if name not in pipeline.stages]:
                await _load_observed_stages(pipeline, missing_names, directory, variable_key, fork_server)

    def _import_exclusively(self, pipeline: Pipeline) -> None:
        with self._pool.import_lock:
            self._import_stages(pipeline)

    def _import_stages(self, pipeline: Pipeline) -> None:
        """Import the stages with `in_worker`, for one load only: a later one would inherit their state."""
        stages, is_first_import = pipeline.stages, self._pool.original_settings is None
        for name, stage in stages.items():
            if not isinstance(stage, FunctionStage) or stage.function or not stage.can_run_in_worker:
                continue
            if stage.has_import_side_effects:
                reason = "its import changes the process's settings, leaves a file, or starts a process"
            elif stage.config.variables is not None:
                reason = "the stage sets variables"
            elif not is_first_import:
                reason = "this worker has imported a pipeline before; restart it"
            elif path := self._find_outdated_module():
                reason = f"{path} has changed since this worker started; restart it"
            else:
                self._pool.original_settings = self._pool.original_settings or (
                    dict(os.environ),
                    list(sys.path),
                )
                try:
                    stages[name] = load_function(name, stage.config)
                    continue
                except InputError as error:
                    reason = str(error)
            logger.warning("ignoring pipeline.%s.in_worker, because %s", name, reason)

    def _find_outdated_module(self) -> str | None:
        """A job in this process would use the module's earlier version."""
        for module in list(sys.modules.values()):
            path = getattr(module, "__dict__", {}).get("__file__")
            if (
                isinstance(path, str)
                and (version := read_file_version(path))
                and version[3] > self._pool.started_at_ns
            ):
                return path
        return None

    def restore_settings(self) -> None:
        if self._pool.original_settings:
            variables, sys.path[:] = self._pool.original_settings
            for name in os.environ.keys() - variables.keys():
                del os.environ[name]
            os.environ.update(variables)

    def discard_pipeline(self, pipeline: Pipeline | None) -> None:
        if pipeline is self._pipeline:
            self._pipeline = None


async def _load_observed_stages(
    pipeline: ObservedPipeline,
    names: Collection[str],
    directory: Path | None,
    variable_key: bytes,
    fork_server: ForkServer | None,
) -> None:
    """The observers come first, because they see the libraries' import in `fork_server`."""
    pipeline.observers.update(
        await asyncio.to_thread(build_observers, pipeline, names, directory, variable_key)
    )
    pipeline.stages.update((await load_stages(pipeline, names, directory, job_server=fork_server)).stages)
