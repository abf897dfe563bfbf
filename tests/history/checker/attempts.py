"""A job gets `max_attempts` attempts in an epoch, and as many again after a retry or a pipeline update."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from tests.history.checker.actions import ActionLog
from tests.history.checker.events import Event
from tests.history.checker.history import Call, History
from tests.history.checker.probes import ProbeTable
from tests.history.checker.release import Release


class SiteJob(NamedTuple):
    site: str
    block: int
    job: int

    def __str__(self) -> str:
        return f"job {self.job} of block {self.block} at {self.site}"


@dataclass
class Attempt:
    """The calls that name one attempt number of one job and epoch."""

    polls: list[Call] = field(default_factory=list)
    failures: list[tuple[Call, str]] = field(default_factory=list)  # With the pipeline version.

    def may_have_failed(self, event: Event) -> bool:
        """A lease suffices, because the loss of its worker may also use the attempt."""
        calls = (*self.polls, *(call for call, _ in self.failures))
        return not all(event.precedes(call.request) for call in calls)


class AttemptTable:
    def __init__(self, history: History, release: Release) -> None:
        self._log = ActionLog(history)
        self._first_version = next(iter(release.pipeline_parameters))
        self.max_attempts = max(
            (reply["max_attempts"] for _, reply in history.list_replies("campaign.records")), default=1
        )
        # By job, epoch and attempt number.
        self._attempts: dict[SiteJob, dict[int, dict[int, Attempt]]] = defaultdict(
            lambda: defaultdict(lambda: defaultdict(Attempt))
        )
        for call in history.calls["work.report"]:
            for item in call.request.data["failures"]:
                for attempt in self._list_attempts(call, item):
                    attempt.failures.append((call, item["pipeline_version"]))
        for call, lease in history.list_job_leases():
            for attempt in () if lease.get("is_probe") else self._list_attempts(call, lease):
                attempt.polls.append(call)
        self._probes = ProbeTable(history, release)

    def is_exhausted(self, job: SiteJob, epoch: int, call: Call) -> bool:
        """Return whether `job` certainly had no attempt left throughout `call`."""
        attempts = self._attempts[job][epoch].values()
        if len(attempts) < self.max_attempts:
            return False
        length = self._log.list_possible_lengths(call.request, call.reply)[-1]
        reset_length = self._find_reset_length(job, length)
        counted = [
            attempt
            for attempt in attempts
            if any(report.reply.precedes(call.request) for report in self._list_counted_failures(attempt))
            and all(self._get_min_length(report.request) >= reset_length for report, _ in attempt.failures)
            and not any(self._probes.may_refund(report, job.block, call) for report, _ in attempt.failures)
        ]
        return len(counted) >= self.max_attempts

    def may_be_exhausted(self, job: SiteJob, call: Call) -> bool:
        """Only the caller's own site is known to have applied a retry."""
        length = self._get_min_length(call.request) if call.request.site == job.site else 0
        reset_length = self._find_reset_length(job, length)

        def may_count(attempt: Attempt) -> bool:
            return attempt.may_have_failed(call.reply) and all(
                self._log.list_possible_lengths(report.request, report.reply)[-1] >= reset_length
                for report in self._list_counted_failures(attempt)
            )

        return any(
            sum(map(may_count, attempts.values())) >= self.max_attempts
            for attempts in self._attempts[job].values()
        )

    def list_failing_jobs(self) -> list[tuple[SiteJob, int]]:
        """Return the jobs, with their epochs, that had a failure and at least `max_attempts` attempts."""
        return [
            (job, epoch)
            for job, epochs in self._attempts.items()
            for epoch, attempts in epochs.items()
            if len(attempts) >= self.max_attempts and any(item.failures for item in attempts.values())
        ]

    def _list_attempts(self, call: Call, item: dict) -> list[Attempt]:
        jobs = (SiteJob(call.request.site, item["block"], job) for job in item["jobs"])
        return [self._attempts[job][item["epoch"]][item["attempt"]] for job in jobs]

    def _list_counted_failures(self, attempt: Attempt) -> list[Call]:
        """Return the acknowledged reports whose pipeline version was certainly current."""
        return [
            report
            for report, version in attempt.failures
            if report.reply
            and all(
                version == (state.pipeline_version or self._first_version)
                for state in self._log.list_possible_states(report.request, report.reply)
            )
        ]

    def _get_min_length(self, event: Event) -> int:
        return self._log.list_possible_lengths(event, event)[0]

    def _find_reset_length(self, job: SiteJob, max_length: int) -> int:
        """Return the length of the longest prefix that ends by giving `job` new attempts, or 0."""
        for length in range(max_length, 0, -1):
            command = self._log.get_command(self._log.entries[length - 1])
            is_retried = command.get("action") == "retry" and job.job in dict(command["jobs"]).get(
                job.block, ()
            )
            if is_retried or command.get("action") == "update_pipeline":
                return length
        return 0


def check_exhausted_leases(history: History, release: Release) -> Iterator[str]:
    table = AttemptTable(history, release)
    for call, lease in history.list_job_leases():
        for index in lease["jobs"]:
            job, epoch = SiteJob(call.request.site, lease["block"], index), lease["epoch"]
            if table.is_exhausted(job, epoch, call) and not _is_probe_of_done_job(history, call, lease):
                yield f"{call} was granted {job} after {table.max_attempts} failed attempts"


def _is_probe_of_done_job(history: History, call: Call, lease: dict) -> bool:
    return lease.get("is_probe", False) and any(
        (completion.assignment.block, completion.assignment.epoch) == (lease["block"], lease["epoch"])
        and completion.fingerprints.keys() >= set(lease["jobs"])
        and not call.reply.precedes(completion.call.request)
        for completion in history.completions
    )


def check_exhausted_jobs(history: History, release: Release) -> Iterator[str]:
    table = AttemptTable(history, release)
    for call, job in list_exhausted_jobs(history):
        if not table.may_be_exhausted(job, call):
            yield f"{call}: {job} is exhausted after fewer than {table.max_attempts} new attempts"


def list_exhausted_jobs(history: History) -> list[tuple[Call, SiteJob]]:
    return [
        (call, SiteJob(call.request.data["target"].partition("-")[0], block, job))
        for call, reply in history.list_replies("jobs.failures")
        for block, jobs in reply["exhausted"]
        for job in jobs
    ]
