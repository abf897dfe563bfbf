"""Keeps the campaign's current pipeline version loaded, or else the reason why it is not."""

import asyncio
import logging
from collections.abc import Callable, Sequence
from weakref import WeakSet

from skyledger.pipeline.environment.digests import Environment
from skyledger.pipeline.loader import Pipeline, check_permission
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH, MIN_HOLD_S
from skyledger.specs.pipeline import PipelineSpec
from skyledger.system.clock import get_time, wait_for_event
from skyledger.system.errors import InputError
from skyledger.system.text import truncate_text
from skyledger.worker.context import WorkerContext

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 2.0
# An installer removes files long before it restores the last. An upgrade may remove one permanently.
INSTALLATION_TIMEOUT_S = 60.0


class _InstallationWait:
    """Delays the next load after software has changed, so that no job runs with half an installation."""

    def __init__(self, environments: Sequence[Environment]) -> None:
        self._environments = environments
        self._deadline = get_time() + INSTALLATION_TIMEOUT_S
        self._states: list[tuple[object, str | None]] = []

    async def find_problem(self) -> str | None:
        """Return None if no file is absent, and none has changed since the previous call."""
        changed = [environment for environment in self._environments if environment.changed_path]
        if not changed or get_time() >= self._deadline:
            return None
        previous_states = self._states
        self._states = [await asyncio.to_thread(environment.read_installation) for environment in changed]
        absent_path = next((path for _, path in self._states if path), None)
        if not absent_path and self._states == previous_states:
            return None
        cause = f"{absent_path} is absent" if absent_path else f"{changed[0].changed_path} has changed"
        return f"waiting up to {INSTALLATION_TIMEOUT_S:g} s for an installation to end, because {cause}"


class VersionTracker:
    def __init__(self, context: WorkerContext, spec: PipelineSpec) -> None:
        self._context = context
        self._needs_load = asyncio.Event()
        # Those of `pipeline`, and of earlier loads while a lease refers to them. A completion would miss a
        # program that shadows another only for a while.
        self._environments: WeakSet[Environment] = WeakSet()
        self._installation_wait: _InstallationWait | None = None
        self.spec = spec
        self.pipeline: Pipeline | None = None  # Always of `spec`.
        self.problem: str | None = None

    def reload_pipeline(self, spec: PipelineSpec) -> None:
        self._context.loader.discard_pipeline(self.pipeline)
        self._installation_wait = None
        if self.pipeline and spec == self.spec:
            self._installation_wait = _InstallationWait(self.pipeline.environments)
        self.spec, self.pipeline, self.problem = spec, None, None
        self._needs_load.set()

    async def run(self, reject_pipeline: Callable[[Pipeline], None]) -> None:
        while True:
            # `hold_s` grows with the fleet, whose checks would otherwise load a shared filesystem.
            scale = (self._context.poller.hold_s / MIN_HOLD_S) ** 2 if self.pipeline else 1.0
            await wait_for_event(self._needs_load, RELOAD_INTERVAL_S * scale)
            pipeline = self.pipeline
            changed = await self._list_changed_environments(RELOAD_INTERVAL_S / 2 if pipeline else 0.0)
            if pipeline and (
                not self._is_allowed(pipeline.spec) or any(item in changed for item in pipeline.environments)
            ):
                reject_pipeline(pipeline)
                self._context.poller.request_poll(0.0)
            if pipeline is None:
                if self._installation_wait and (problem := await self._installation_wait.find_problem()):
                    self.problem = truncate_text(problem, MAX_FAILURE_MESSAGE_LENGTH)
                else:
                    self._installation_wait = None
                    await self.load_version()

    async def _list_changed_environments(self, max_age_s: float) -> list[Environment]:
        return [
            environment
            for environment in list(self._environments)
            if environment.needs_check(max_age_s)
            and await asyncio.to_thread(environment.detect_change, is_periodic=True)
        ]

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
                allows_in_worker=context.allows_in_worker,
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
                self._environments.update(pipeline.environments)
                context.poller.request_poll(0.0)
