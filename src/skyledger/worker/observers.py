"""Gives a finished attempt its record, unless a file has changed under it (R18, R19)."""

import contextlib
import logging
import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, fields
from pathlib import Path
from typing import NamedTuple

from skyledger.pipeline.external import MissingValueError
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.loader import Pipeline, build_stage_context
from skyledger.software.checks import AttemptChecker
from skyledger.software.context import Context
from skyledger.software.observations import Observation
from skyledger.software.records import Record, is_own_name
from skyledger.software.reuse import find_stale_fact
from skyledger.software.tracer import find_tracing_problem
from skyledger.specs.pipeline import CONTAINER_DIGEST, StageSpec
from skyledger.system.errors import InputError
from skyledger.system.file_versions import FileSnapshot
from skyledger.worker.processes.environment import build_job_environment
from skyledger.worker.results import Results

logger = logging.getLogger(__name__)

Layers = tuple[Observation, ...]  # Of a function's server, its import and its job, or of a command.


class Verdict(NamedTuple):
    record: Record | None
    problem: str = ""  # Why the attempt is discarded.
    is_contradiction: bool = False  # Whether `record` differs from what `submit` saw.
    is_repeatable: bool = False  # The attempt saw two states of a path, as when it waits for a file.


class SignalCheck(NamedTuple):
    """How a worker rules out that an outside signal has ended a subprocess of an unobserved job (R19).

    Linux reports a process's end only to its parent and to a tracer. The default needs no such check.
    """

    needs_tracer: bool = False
    subprocess_problem: str = ""  # Why no attempt with a subprocess counts.


class StageObserver:
    """One for each stage of a loaded pipeline. Its methods block."""

    def __init__(
        self, pipeline: Pipeline, stage_name: str, directory: Path | None, variable_key: bytes
    ) -> None:
        """Raises `InputError`."""
        config = pipeline.spec.stages[stage_name]
        is_lock_file = config.environment and not CONTAINER_DIGEST.fullmatch(config.environment)
        self._lock_file = FileSnapshot(
            [str(Path(directory or "", config.environment or ""))] if is_lock_file else ()
        )
        variables = build_job_environment(os.environ, config)
        self.context = context = build_stage_context(
            pipeline.spec, stage_name, directory, variables, variable_key
        )
        self.unobserved_cause = _find_unobserved_cause(config)
        is_covered = config.checks_exit_codes or not self.unobserved_cause
        self.signal_check = SignalCheck() if is_covered else _choose_signal_check(pipeline, stage_name)
        self._own_files = pipeline.own_files
        self._checker = AttemptChecker(context, pipeline.own_files.is_submitted)
        self._unobserved_record = context.build_unobserved_record(self.unobserved_cause)

    def has_evidence(self, layers: Layers) -> bool:
        """An observed attempt has none if it failed before its tracer's first report. This does not block."""
        return bool(layers or self.unobserved_cause)

    def check_attempt(self, layers: Layers) -> Verdict:
        if path := self._lock_file.find_changed_path():
            return Verdict(None, f"attempts were discarded, because the lock file {path} has changed")
        if self.unobserved_cause:
            record = self._unobserved_record
        elif path := self._checker.find_changed_path(layers):
            return Verdict(
                None,
                f"attempts were discarded, because {path} was changed, replaced or hard-linked while they "
                "used it; if they write it themselves, or results do not depend on it, list it in "
                "unchecked_inputs",
                is_repeatable=any(layer.changed_names for layer in layers),
            )
        else:
            record = self._checker.build_record(layers)
        problem = self._own_files.find_contradiction(record, self.context.key) or ""
        return Verdict(record, problem, bool(problem))

    def verify_own_files(self, contradicting_record: Record | None) -> None:
        """Raise `InputError` if the next attempt would contradict `submit`, as an earlier one has."""
        record = self._unobserved_record if self.unobserved_cause else contradicting_record
        if record is None or not (problem := self._own_files.find_contradiction(record, self.context.key)):
            return
        own_facts = {
            (aspect, name): value
            for (aspect, name), value in record.facts.items()
            if is_own_name(name) and aspect != "opaque"
        }
        own_record = Record(self.context.declared_facts | own_facts)
        if self.unobserved_cause or not find_stale_fact(own_record, self.context):
            raise InputError(problem)


@dataclass(frozen=True, eq=False)
class ObservedPipeline(Pipeline):
    """A pipeline that a worker has loaded."""

    observers: dict[str, StageObserver] = field(default_factory=dict)  # A synthetic stage has none.


@dataclass(slots=True, eq=False)
class _ObservedResults(Results):
    layers: Layers = ()


def build_observers(
    pipeline: Pipeline, names: Iterable[str], directory: Path | None, variable_key: bytes
) -> dict[str, StageObserver]:
    """Blocks. Raises `InputError`."""
    observers = {}
    for name in names:
        config = pipeline.spec.stages[name]
        if not config.is_builtin:
            observers[name] = observer = StageObserver(pipeline, name, directory, variable_key)
            if observer.unobserved_cause and not config.environment:
                logger.warning(
                    "the jobs of pipeline.%s run unobserved (%s), so no release or successor accepts their "
                    "results; declare their software in pipeline.%s.environment",
                    name,
                    observer.unobserved_cause,
                    name,
                )
    return observers


def get_observer(pipeline: Pipeline, stage_name: str) -> StageObserver | None:
    return pipeline.observers.get(stage_name) if isinstance(pipeline, ObservedPipeline) else None


def get_tracing_context(pipeline: Pipeline, stage_name: str) -> Context | None:
    """Return None if the stage's jobs are unobserved."""
    observer = get_observer(pipeline, stage_name)
    return observer.context if observer and not observer.unobserved_cause else None


def get_signal_check(pipeline: Pipeline, stage_name: str) -> SignalCheck:
    observer = get_observer(pipeline, stage_name)
    return observer.signal_check if observer else SignalCheck()


def attach_observations(results: Results, layers: Layers) -> Results:
    if not layers:
        return results
    values = {item.name: getattr(results, item.name) for item in fields(Results)}
    return _ObservedResults(**values, layers=layers)


def get_observations(results: Results) -> Layers:
    return results.layers if isinstance(results, _ObservedResults) else ()


def take_observations(results: Results) -> Layers:
    if not isinstance(results, _ObservedResults):
        return ()
    layers, results.layers = results.layers, ()
    return layers


def list_input_paths(config: StageSpec, batch: Batch) -> Sequence[str]:
    """Return the jobs' own files, which no record has: `external_inputs`, and unchecked columns' paths."""
    columns = [name.removeprefix("row.") for name in config.unchecked_inputs if name.startswith("row.")]
    paths: list[object] = []
    for index in range(len(batch)) if config.external_inputs or columns else ():
        with contextlib.suppress(MissingValueError):  # `CheckedCall` has failed that job.
            job = batch[index]
            paths += job.external_inputs.values()
            paths += map(getattr(job, "row", {}).get, columns)
    return [path for path in paths if isinstance(path, str) and path.startswith("/")]


def _choose_signal_check(pipeline: Pipeline, stage_name: str) -> SignalCheck:
    if not (problem := find_tracing_problem()):
        return SignalCheck(needs_tracer=True)
    key = pipeline.spec.format_stage_key(stage_name)
    return SignalCheck(
        subprocess_problem=f"a job of {key} started a subprocess, which a signal may end unnoticed, because "
        f"this worker cannot trace it ({problem}); allow ptrace, or make the job fail whenever a "
        f"subprocess does and set {key}.checks_exit_codes = true"
    )


def _find_unobserved_cause(config: StageSpec) -> str:
    if not config.observe:
        return "observe = false"
    if config.in_worker:
        return "in_worker = true"
    return find_tracing_problem()
