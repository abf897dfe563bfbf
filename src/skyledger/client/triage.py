"""Builds the answers of `jobs failed` and `jobs logs`. `--json` prints them unchanged."""

import asyncio
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

import msgspec
from pyroaring import BitMap

from skyledger.client.jobs import Jobs, JobsClient, compute_cause_id, count_jobs, merge_job_sets
from skyledger.net.rpc import RpcError
from skyledger.protocol.control import JobSet
from skyledger.protocol.jobs import FailureGroup, encode_job_sets
from skyledger.protocol.work import Failure

MAX_EXAMPLES = 5
MAX_SAMPLED_REPORTS = 100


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
    is_excludable: bool  # False if all are survey jobs.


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


def collect_failed_jobs(groups: Sequence[tuple[str, FailureGroup]]) -> Jobs:
    return merge_job_sets(item for _, group in groups for item in (*group.exhausted, *group.retrying))


async def select_failures(
    client: JobsClient, groups: Sequence[tuple[str, FailureGroup]], jobs: Jobs
) -> list[tuple[str, FailureGroup]]:
    """Return what `groups` state about `jobs`. Examples and messages come from those jobs' kept reports."""

    def select_job_sets(job_sets: list[JobSet]) -> list[JobSet]:
        common = {block: item & jobs.get(block, BitMap()) for block, item in merge_job_sets(job_sets).items()}
        return encode_job_sets({block: item for block, item in common.items() if item})

    selected_groups = []
    for site, group in groups:
        exhausted, retrying = select_job_sets(group.exhausted), select_job_sets(group.retrying)
        if not (selected := merge_job_sets([*exhausted, *retrying])):
            continue
        failures = [failure for _, failure in (await client.list_reports(selected, MAX_SAMPLED_REPORTS))[0]]
        labels = {
            (failure.block, job): label
            for failure in failures
            for job, label in zip(BitMap.deserialize(failure.jobs), failure.job_labels, strict=False)
            if job in selected[failure.block]
        }
        selected_group = msgspec.structs.replace(
            group,
            message=failures[0].message.partition("\n")[0] if failures else group.cause,
            exhausted=exhausted,
            retrying=retrying,
            examples=[labels[key] for key in sorted(labels)],
            workers=[failure.worker for failure in failures],
            versions=[failure.pipeline_version for failure in failures],
            wait_reasons=group.wait_reasons if exhausted else (),
        )
        selected_groups.append((site, selected_group))
    return selected_groups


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
        is_excludable=any(group.is_excludable for group in groups),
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
