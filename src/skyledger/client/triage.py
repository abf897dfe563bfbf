"""Builds the answers of `jobs failed`, `jobs logs` and `jobs why`. `--json` prints them unchanged."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import msgspec
from pyroaring import BitMap

from skyledger.client.jobs import Jobs, JobsClient, compute_cause_id, count_jobs, merge_job_sets
from skyledger.net.rpc import RpcError
from skyledger.protocol.jobs import DONE_STATES, FailureGroup, FailureReport, JobGroup, JobState

MAX_EXAMPLES = 5


class CauseSummary(msgspec.Struct):
    id: str
    cause: str
    message: str  # Of one of the jobs.
    exhausted_job_count: int
    retrying_job_count: int
    examples: list[str]
    sites: dict[str, int]  # Job counts.
    workers: list[str]  # The latest few of each site.
    versions: list[str]


class AttemptLog(msgspec.Struct):
    jobs: list[str]  # The first few of the `job_count` that failed together.
    job_count: int
    is_substitute: bool  # The requested job's report was not kept; this one has the same cause.
    site: str
    epoch: int
    attempt: int
    worker: str
    pipeline_version: str
    message: str
    log: str | None = None
    log_error: str | None = None


class Explanation(msgspec.Struct):
    block: int
    job_count: int
    owner: str
    epoch: int
    state: JobState
    detail: str
    exclusion_reason: str | None
    detectors: list[int] = []
    waits_for: list["Explanation"] = []  # Jobs of input blocks.


def summarize_failures(groups: Sequence[tuple[str, FailureGroup]]) -> list[CauseSummary]:
    """Merge the sites' groups by cause, and put the largest first."""
    by_cause: defaultdict[str, dict[str, FailureGroup]] = defaultdict(dict)
    for site, group in groups:
        by_cause[group.cause][site] = group
    return sorted(map(_summarize_cause, by_cause.values()), key=lambda summary: -sum(summary.sites.values()))


async def read_logs(client: JobsClient, jobs: Jobs, limit: int) -> list[AttemptLog]:
    reports = await client.list_reports(jobs, limit)
    return await asyncio.gather(*(_read_log(client, site, report) for site, report in reports))


async def explain_jobs(
    client: JobsClient, detectors: Mapping[tuple[int, int], int | None]
) -> list[Explanation]:
    """Explain the (block, job) keys of `detectors`, whose values are None for patch jobs."""
    jobs: defaultdict[int, BitMap] = defaultdict(BitMap)
    for block, job in detectors:
        jobs[block].add(job)
    explanations = []
    for group in await client.explain_jobs(jobs):
        explanation = _convert_group(group)
        found = (detectors[group.block, job] for job in BitMap.deserialize(group.jobs))
        explanation.detectors = sorted(detector for detector in found if detector is not None)
        explanation.waits_for = await _explain_inputs(client, group)
        explanations.append(explanation)
    return sorted(explanations, key=lambda explanation: explanation.detectors)


async def _explain_inputs(client: JobsClient, reader: JobGroup) -> list[Explanation]:
    """Omit the done jobs of a block that has other jobs, since those are what it waits for."""
    inputs = {item.block: item for item in reader.missing_inputs}
    groups = await client.explain_jobs(
        {block: BitMap(range(item.job_count)) for block, item in inputs.items()}
    )
    explanations = []
    for explanation in map(_convert_group, groups):
        missing = inputs[explanation.block]
        explanation.detail = missing.transfer or explanation.detail
        if explanation.state not in DONE_STATES or all(
            group.state in DONE_STATES for group in groups if group.block == missing.block
        ):
            explanations.append(explanation)
    return explanations


def _convert_group(group: JobGroup) -> Explanation:
    job_count = len(BitMap.deserialize(group.jobs))
    return Explanation(
        group.block, job_count, group.owner, group.epoch, group.state, group.detail, group.exclusion_reason
    )


def _summarize_cause(by_site: dict[str, FailureGroup]) -> CauseSummary:
    groups = list(by_site.values())
    exhausted = Counter({site: count_jobs(merge_job_sets(item.exhausted)) for site, item in by_site.items()})
    retrying = Counter({site: count_jobs(merge_job_sets(item.retrying)) for site, item in by_site.items()})
    return CauseSummary(
        id=compute_cause_id(groups[0].cause),
        cause=groups[0].cause,
        message=groups[0].message,
        exhausted_job_count=exhausted.total(),
        retrying_job_count=retrying.total(),
        examples=[label for group in groups for label in group.examples][:MAX_EXAMPLES],
        sites=dict(exhausted + retrying),
        workers=sorted({worker for group in groups for worker in group.workers}),
        versions=sorted({version for group in groups for version in group.versions}),
    )


async def _read_log(client: JobsClient, site: str, report: FailureReport) -> AttemptLog:
    failure = report.failure
    attempt = AttemptLog(
        jobs=failure.job_labels,
        job_count=len(BitMap.deserialize(failure.jobs)),
        is_substitute=report.is_substitute,
        site=site,
        epoch=failure.epoch,
        attempt=failure.attempt,
        worker=failure.worker,
        pipeline_version=failure.pipeline_version,
        message=failure.message,
    )
    if failure.log:
        try:
            contents = await client.client.stores.read_file(failure.log, [site])
            attempt.log = str(contents, "utf-8", "replace")
        except RpcError as error:
            attempt.log_error = str(error)
    return attempt
