"""What a site has done in one unaccepted block, under the epoch that it holds."""

import itertools

import msgspec
from pyroaring import BitMap

from skyledger.protocol.files import Seal
from skyledger.protocol.work import Completion, Failure

MAX_CAUSES = 8
MAX_EXAMPLES = 5
OTHER_CAUSES = "other causes"


class RowsLocation(msgspec.Struct, array_like=True):
    """Rows stay in the log entry that brought them."""

    log_index: int
    size: int


class ExhaustedJobs(msgspec.Struct, array_like=True):
    jobs: BitMap = msgspec.field(default_factory=BitMap)
    labels: dict[int, str] = {}  # Of the first few jobs.


class BlockProgress(msgspec.Struct, array_like=True):
    done: BitMap = msgspec.field(default_factory=BitMap)
    rows: list[RowsLocation] = []
    slot_seconds: float = 0.0
    seal: Seal | None = None
    donated_to: str | None = None
    failed_by_attempt: dict[int, BitMap] = {}
    exhausted_by_cause: dict[str, ExhaustedJobs] = {}

    def record_completion(self, completion: Completion, location: RowsLocation) -> BitMap:
        """R3: the first outcome of each job wins. Return the jobs that already had one."""
        jobs = BitMap.deserialize(completion.jobs)
        duplicates = jobs & self.done
        if len(duplicates) < len(jobs):
            self.done |= jobs
            self.rows.append(location)
            self.slot_seconds += completion.slot_seconds * (1 - len(duplicates) / len(jobs))
        return duplicates

    def record_seal(self, seal: Seal) -> None:
        """The first digest wins, because a second site may already hold a receipt for it."""
        self.seal = self.seal or seal

    def record_failure(self, failure: Failure, max_attempts: int) -> None:
        jobs = BitMap.deserialize(failure.jobs)
        self.failed_by_attempt.setdefault(failure.attempt, BitMap()).update(jobs)
        exhausted = self._select_failed_jobs(jobs, max_attempts) - self.find_settled_jobs()
        if not exhausted:
            return
        cause = failure.message.partition("\n")[0]
        if cause not in self.exhausted_by_cause and len(self.exhausted_by_cause) >= MAX_CAUSES:
            cause = OTHER_CAUSES
        group = self.exhausted_by_cause.setdefault(cause, ExhaustedJobs())
        group.jobs |= exhausted
        for job in itertools.islice(exhausted, MAX_EXAMPLES - len(group.labels)):
            group.labels[job] = failure.job_labels[jobs.rank(job) - 1]

    def find_settled_jobs(self) -> BitMap:
        """Return the jobs that must not be leased: done, or out of attempts."""
        return BitMap.union(self.done, *(group.jobs for group in self.exhausted_by_cause.values()))

    def select_next_attempt(self, jobs: BitMap) -> tuple[int, BitMap]:
        """Return the highest next attempt number among `jobs`, and the jobs that have it."""
        for attempt in sorted(self.failed_by_attempt, reverse=True):
            if failed := jobs & self.failed_by_attempt[attempt]:
                return attempt + 1, failed
        return 1, jobs

    def _select_failed_jobs(self, jobs: BitMap, failure_count: int) -> BitMap:
        """Return those of `jobs` that have failed at least `failure_count` times."""
        if len(self.failed_by_attempt) < failure_count:
            return BitMap()
        at_least = [jobs, *(BitMap() for _ in range(failure_count))]
        for failed in self.failed_by_attempt.values():
            for count in range(failure_count, 0, -1):
                at_least[count] |= at_least[count - 1] & failed
        return at_least[failure_count]
