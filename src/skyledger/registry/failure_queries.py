"""Describes a site's failed jobs for operators. An excluded job no longer counts as failed."""

from collections.abc import Iterable, Mapping

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.ledger.exclusion_limits import FAILED_JOBS_REMEDY
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.jobs import FailureGroup, FailureReport, encode_job_sets
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.work import Failure
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import MAX_EXAMPLES, OTHER_CAUSES, CauseGroup, ExhaustedState
from skyledger.specs.policy import POLICY_REASON_PREFIX
from skyledger.specs.stages import Dimension

MAX_REPORTS_PER_REPLY = 100
_SURVEY_JOB_REMEDY = "see `skyledger jobs failed`, then run `jobs retry` or `pipeline update`"

Exclusions = dict[int, list[tuple[BitMap, str]]]  # By block: disjoint jobs, and the reason.
JobsByBlock = Mapping[int, BitMap]
ExhaustedJobs = Mapping[ExhaustedState, JobsByBlock]


def describe_waiting_jobs(campaign: SiteCampaign, states: ExhaustedJobs) -> list[Problem]:
    """Return the problems of the exhausted jobs that wait for an operator, a machine or a deferral."""
    if campaign.policy.on_exhausted == "block":
        return describe_failed_jobs(campaign)[1]
    return [
        replace(
            problem, cause=f"{problem.cause}; not excluded: {state.value}", is_blocking=state.needs_operator
        )
        for state, jobs in states.items()
        if state.needs_operator or state in (ExhaustedState.NEEDS_MACHINE, ExhaustedState.DEFERRED)
        for problem in describe_failed_jobs(campaign, jobs)[1]
    ]


def describe_failed_jobs(
    campaign: SiteCampaign, within: JobsByBlock | None = None
) -> tuple[int, list[Problem]]:
    """Return the number of jobs that have exhausted their attempts, and one problem for each cause."""
    lines = []
    for cause, group in campaign.state.failures.groups.items():
        exhausted = (
            _find_exhausted_jobs(campaign, group) if within is None else _intersect_jobs(group.jobs, within)
        )
        if job_count := sum(map(len, exhausted.values())):
            labels = _list_examples(group, exhausted)
            examples = ", ".join(labels if len(labels) == job_count else [*labels, "..."])
            summary = f"{job_count} job(s) at {campaign.site} failed {campaign.policy.max_attempts} times"
            line = f"{summary} ({examples}): {_describe_cause(cause, group, exhausted)}"
            remedy = FAILED_JOBS_REMEDY if is_excludable(campaign, exhausted) else _SURVEY_JOB_REMEDY
            lines.append((job_count, line, remedy))
    problems = [
        Problem(ProblemKind.FAILED_JOBS, line, remedy, is_blocking=True)
        for _, line, remedy in sorted(lines, reverse=True)
    ]
    return sum(job_count for job_count, _, _ in lines), problems


def is_excludable(campaign: SiteCampaign, blocks: Iterable[int]) -> bool:
    """Return whether `jobs exclude` accepts a job of `blocks`. It refuses survey jobs."""
    return any(campaign.graph.get_stage(block).dimension is not Dimension.SURVEY for block in blocks)


def list_policy_exclusions(campaign: SiteCampaign, proven: JobsByBlock) -> Exclusions:
    """Return the `proven` jobs, with a reason that names the cause of their last failure."""
    exclusions: Exclusions = {}
    prefix = f"{POLICY_REASON_PREFIX}failed {campaign.policy.max_attempts} times: "
    for cause, group in campaign.state.failures.groups.items():
        for block, jobs in _intersect_jobs(group.jobs, proven).items():
            reason = prefix + _quote_failure(cause, group, {block: jobs})
            exclusions.setdefault(block, []).append((jobs, reason))
    return exclusions


def list_failure_groups(campaign: SiteCampaign, states: ExhaustedJobs) -> list[FailureGroup]:
    groups = []
    for cause, group in campaign.state.failures.groups.items():
        exhausted = _find_exhausted_jobs(campaign, group)
        retrying = {
            block: runnable
            for block, jobs in group.jobs.items()
            if (runnable := campaign.select_runnable_jobs(block, jobs))
        }
        if jobs := exhausted or retrying:
            latest = next((report.message for report in group.iterate_reports(jobs)), "")
            message, _, traceback = latest.partition("\n")
            groups.append(
                FailureGroup(
                    cause=cause,
                    message=message or cause,
                    retrying=encode_job_sets(retrying),
                    exhausted=encode_job_sets(exhausted),
                    examples=_list_examples(group, jobs),
                    workers=list(group.workers),
                    versions=list(group.versions),
                    traceback=traceback,
                    wait_reasons=tuple(
                        state.value
                        for state, waiting in states.items()
                        if _intersect_jobs(exhausted, waiting)
                    ),
                    is_excludable=is_excludable(campaign, jobs),
                )
            )
    return groups


def list_failure_reports(campaign: SiteCampaign, jobs: Mapping[int, BitMap]) -> list[FailureReport]:
    """Return a substitute for each cause with a dropped report of `jobs`, then their highest attempts."""
    substitutes, failures = [], []
    for cause, group in campaign.state.failures.groups.items():
        unreported = _intersect_jobs(group.jobs, jobs)
        for failure in group.iterate_reports(jobs):
            failures.append(failure)
            if failure.block in unreported:
                unreported[failure.block] -= BitMap.deserialize(failure.jobs)
        for block in [block for block, selected in unreported.items() if selected][:1]:
            job_set = serialize_jobs(unreported[block])
            substitutes.append(Failure(campaign.name, block, 0, job_set, 0, 0.0, cause, []))
    failures.sort(key=lambda failure: -failure.attempt)
    return [FailureReport(failure, is_substitute=True) for failure in substitutes] + [
        FailureReport(failure, is_substitute=False) for failure in failures[:MAX_REPORTS_PER_REPLY]
    ]


def find_failure_message(campaign: SiteCampaign, block: int, job: int) -> str:
    """Return the first line of the job's latest failure, or its cause if that report was not kept."""
    groups = campaign.state.failures.groups
    cause = next(cause for cause, group in groups.items() if job in group.jobs.get(block, ()))
    return _find_message(groups[cause], {block: BitMap([job])}) or cause


def _find_exhausted_jobs(campaign: SiteCampaign, group: CauseGroup) -> dict[int, BitMap]:
    return {
        block: selected
        for block, jobs in group.jobs.items()
        if (exhausted := campaign.progress[block].exhausted)
        and (selected := campaign.remove_excluded_jobs(block, jobs & exhausted))
    }


def _intersect_jobs(first: JobsByBlock, second: JobsByBlock) -> dict[int, BitMap]:
    return {
        block: common for block, jobs in second.items() if block in first and (common := jobs & first[block])
    }


def _describe_cause(cause: str, group: CauseGroup, jobs: Mapping[int, BitMap]) -> str:
    """Return a message alone only if it is that of every job's latest failure."""
    message, is_shared = _select_message(group, jobs)
    if message is None:
        return cause
    return message if is_shared or message == cause else f"{cause}; for example: {message}"


def _quote_failure(cause: str, group: CauseGroup, jobs: Mapping[int, BitMap]) -> str:
    """Like `_describe_cause`, but without the normalized `cause`, in which redaction would miss a secret."""
    message, is_shared = _select_message(group, jobs)
    if message is None:
        if cause == OTHER_CAUSES or not group.reports:
            return "the message was not kept"
        message = group.reports[-1].message.partition("\n")[0]
    return message if is_shared or message == cause else f"for example: {message}"


def _select_message(group: CauseGroup, jobs: Mapping[int, BitMap]) -> tuple[str | None, bool]:
    """Return the first line of the latest kept report of `jobs`, and whether all of them have that line."""
    unreported, messages = dict(jobs), []
    for report in group.iterate_reports(jobs):
        if reported := unreported[report.block] & BitMap.deserialize(report.jobs):
            unreported[report.block] = unreported[report.block] - reported
            messages.append(report.message.partition("\n")[0])
    return next(iter(messages), None), len(set(messages)) == 1 and not any(unreported.values())


def _find_message(group: CauseGroup, jobs: Mapping[int, BitMap]) -> str | None:
    return next((report.message.partition("\n")[0] for report in group.iterate_reports(jobs)), None)


def _list_examples(group: CauseGroup, jobs: Mapping[int, BitMap]) -> list[str]:
    labels = {
        (report.block, job): label
        for report in group.iterate_reports(jobs)
        for job, label in zip(BitMap.deserialize(report.jobs), report.job_labels, strict=False)
        if job in jobs[report.block]
    }
    return [labels[key] for key in sorted(labels)[:MAX_EXAMPLES]]
