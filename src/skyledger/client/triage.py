"""Builds the answers of `jobs failed` and `jobs logs`. `--json` prints them unchanged."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

import msgspec
from pyroaring import BitMap

from skyledger.client.jobs import Jobs, JobsClient, compute_cause_id, count_jobs, merge_job_sets
from skyledger.net.rpc import RpcError
from skyledger.protocol.jobs import FailureGroup
from skyledger.protocol.work import Failure

MAX_EXAMPLES = 5


class CauseSummary(msgspec.Struct):
    id: str
    cause: str
    message: str  # The error message of one job with this cause.
    exhausted_job_count: int
    retrying_job_count: int
    examples: list[str]
    sites: dict[str, int]  # Job counts.
    workers: list[str]  # The latest few of each site.
    versions: list[str]
    wait_reasons: list[str]  # Why the exhausted jobs have no outcome yet.


class AttemptLog(msgspec.Struct):
    jobs: list[str]  # The first few of the `job_count` that failed together.
    job_count: int
    is_substitute: bool  # Always false. It remains a key of `--json`.
    site: str
    epoch: int
    attempt: int
    worker: str
    pipeline_version: str
    message: str
    log: str | None = None
    log_error: str | None = None


def summarize_failures(groups: Sequence[tuple[str, FailureGroup]]) -> list[CauseSummary]:
    """Merge the sites' groups by cause, and put the largest first."""
    by_cause: defaultdict[str, dict[str, FailureGroup]] = defaultdict(dict)
    for site, group in groups:
        by_cause[group.cause][site] = group
    return sorted(map(_summarize_cause, by_cause.values()), key=lambda summary: -sum(summary.sites.values()))


async def read_logs(client: JobsClient, jobs: Jobs, limit: int) -> dict[str, Any]:
    failures, sites = await client.list_reports(jobs, limit)
    attempts = await asyncio.gather(*(_read_log(client, site, failure) for site, failure in failures))
    return {"attempts": attempts, "sites_with_dropped_reports": sites}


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
        wait_reasons=sorted({reason for group in groups for reason in group.wait_reasons}),
    )


async def _read_log(client: JobsClient, site: str, failure: Failure) -> AttemptLog:
    attempt = AttemptLog(
        jobs=failure.job_labels,
        job_count=len(BitMap.deserialize(failure.jobs)),
        is_substitute=False,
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
