"""What workers' polls say about their loaded pipelines, software records and about external inputs (R18)."""

from collections.abc import Callable, Iterator
from typing import NamedTuple

from skyledger.protocol.software import RecordCheck
from skyledger.protocol.work import FileCheck, FileCheckState, PollRequest
from skyledger.system.events import EventSource


class _LoadedPipeline(NamedTuple):
    campaign: str | None
    version: str | None


class RecordPoll(NamedTuple):
    check: RecordCheck
    started_at: float
    pending_workers: dict[str, None]
    answers: dict[str, tuple[str, ...]]  # By worker.


class WorkerEnvironmentTable:
    """Lists the workers that are not late and have no problem."""

    def __init__(self) -> None:
        # By worker: its one check, and the callback for the result.
        self.checks: dict[str, tuple[FileCheck, Callable[[FileCheckState], None]]] = {}
        self.record_poll: RecordPoll | None = None  # The one check that all workers are running.
        self.faulty_workers: dict[str, None] = {}  # Those that only a problem keeps out of this table.
        self._pipelines: dict[str, _LoadedPipeline] = {}  # By worker.
        self._machines: dict[_LoadedPipeline, dict[str, str]] = {}  # Each value is by worker.
        self.removals: EventSource[int] = EventSource()  # Emits the remaining `worker_count`.

    def get_campaign(self, worker: str) -> str | None:
        return self._pipelines[worker].campaign if worker in self._pipelines else None

    def has_worker(self, worker: str) -> bool:
        return worker in self._pipelines

    def list_workers(self) -> list[str]:
        return list(self._pipelines)

    def add_worker(self, poll: PollRequest) -> None:
        if poll.problem is None and not poll.is_draining:
            loaded = _LoadedPipeline(poll.campaign, poll.pipeline_version)
            self._pipelines[poll.worker] = loaded
            self._machines.setdefault(loaded, {})[poll.worker] = poll.machine or poll.worker
        elif not poll.is_draining:
            self.faulty_workers[poll.worker] = None
        if (answer := poll.record_check) and (open_poll := self.record_poll):
            facts, check = answer.stale_facts or (), open_poll.check
            is_current = answer.check_id == check.check_id and poll.worker in open_poll.pending_workers
            if is_current and len(facts) == len(check.records):
                del open_poll.pending_workers[poll.worker]
                open_poll.answers[poll.worker] = facts
        state, assignment = poll.file_check, self.checks.get(poll.worker)
        if state and state.is_finished and assignment and assignment[0].check_id == state.check_id:
            self.checks.pop(poll.worker)[1](state)

    def remove_worker(self, worker: str) -> None:
        self.faulty_workers.pop(worker, None)
        if loaded := self._pipelines.pop(worker, None):
            self.removals.emit(self.worker_count)
            del self._machines[loaded][worker]
            if not self._machines[loaded]:
                del self._machines[loaded]

    def get_unsent_check(self, poll: PollRequest) -> FileCheck | None:
        """Every reply repeats a check until a poll names it, because replies may be lost."""
        check, _ = self.checks.get(poll.worker, (None, None))
        if check is None or check.campaign != poll.campaign:
            return None
        return None if poll.file_check and poll.file_check.check_id == check.check_id else check

    def get_unsent_record_check(self, poll: PollRequest) -> RecordCheck | None:
        if self.record_poll is None or poll.worker not in self.record_poll.pending_workers:
            return None
        check = self.record_poll.check
        return None if poll.record_check and poll.record_check.check_id == check.check_id else check

    def has_loaded_workers(self, campaign: str, version: str) -> bool:
        return (campaign, version) in self._machines

    def has_loading_workers(self, campaign: str, version: str) -> bool:
        return any(item != (campaign, version) for item in self._machines)

    @property
    def worker_count(self) -> int:
        return len(self._pipelines)

    def iterate_workers(self, campaign: str) -> Iterator[tuple[str, str]]:
        """Yield each worker that has loaded a pipeline of `campaign`, with its machine."""
        for loaded, machines in self._machines.items():
            if loaded.campaign == campaign and loaded.version is not None:
                yield from machines.items()
