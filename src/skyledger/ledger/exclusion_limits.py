"""When `on_exhausted = "exclude"` may act, and when exclusions prevent a release.

An exclusion is permanent, whereas an exhausted job can be retried. A site therefore suspends automatic
exclusions while the failures suggest a broken pipeline or site (journal/expected-failures.md).
"""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from skyledger.ledger.campaign import Campaign
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import SiteReport

STAGE_NAMES = ("image", "patch")  # Indexed by `BlockGraph.is_patch_block`.
MAX_SITE_FAILURE_FRACTION = 0.5
# A site may exceed that fraction with as many failures as it has successes, within these bounds. The upper
# one allows for a few whole exposures.
MIN_TOLERATED_FAILURES = 10
MAX_TOLERATED_FAILURES = 1000
FAILED_JOBS_REMEDY = "see `skyledger jobs failed`, then run `jobs retry`, `jobs exclude` or `pipeline update`"


@dataclass(slots=True)
class _StageCounts:
    """One site's jobs of one stage."""

    done: int
    excluded: int  # Of the done ones.
    exhausted: int = 0
    succeeded_in_failing_blocks: int = 0


def find_suspensions(campaign: Campaign, reports: Iterable[SiteReport]) -> dict[tuple[str, str], Problem]:
    """Return, by site and stage, why the policy does not exclude the jobs that are exhausted there."""
    if campaign.spec.policy.on_exhausted != "exclude":
        return {}
    counts = {report.site: _count_site_jobs(campaign, report) for report in reports}
    limit, problems = campaign.spec.policy.max_excluded_fraction, {}
    for index, stage in enumerate(STAGE_NAMES):
        sites = {site: stages[index] for site, stages in counts.items()}
        done_count = sum(item.done for item in sites.values())
        excluded_count = sum(item.excluded for item in sites.values())
        for site, item in sites.items():
            if item.exhausted and (
                cause := _describe_excess(
                    stage, excluded_count + item.exhausted, done_count + item.exhausted, limit
                )
                or _describe_failing_site(item, limit)
            ):
                subject = f"{item.exhausted:,} failed {stage} job(s) at {site} are not excluded automatically"
                problems[site, stage] = Problem(
                    ProblemKind.FAILED_JOBS, f"{subject}: {cause}", FAILED_JOBS_REMEDY, is_blocking=True
                )
    return problems


def find_release_problems(campaign: Campaign) -> Iterator[Problem]:
    """Yield what is wrong with the accepted results. A blocking problem prevents the release (R10)."""
    if problem := campaign.find_catalog_problem():
        yield problem
    job_counts = campaign.graph.image_job_count, campaign.graph.patch_job_count
    for index, stage in enumerate(STAGE_NAMES):
        count = sum(totals.excluded_job_counts[index] for totals in campaign.totals.values())
        if cause := _describe_excess(
            stage, count, job_counts[index], campaign.spec.policy.max_excluded_fraction
        ):
            remedy = (
                "correct the cause or raise the limit in a successor, and run `skyledger submit --supersede`"
            )
            yield Problem(ProblemKind.EXCLUSION_LIMIT, cause, remedy, is_blocking=True)


def _count_site_jobs(campaign: Campaign, report: SiteReport) -> list[_StageCounts]:
    totals = campaign.totals[report.site]
    accepted_counts = totals.accepted_image_job_count, totals.accepted_patch_job_count
    stages = list(map(_StageCounts, accepted_counts, totals.excluded_job_counts))
    excluded_counts = dict(campaign.select_current_counts(report, report.excluded_blocks))
    exhausted_counts = dict(campaign.select_current_counts(report, report.exhausted_blocks))
    for block, done_count in campaign.iterate_done_blocks(report):
        counts, excluded_count = stages[campaign.graph.is_patch_block(block)], excluded_counts.get(block, 0)
        counts.done += done_count
        counts.excluded += excluded_count
        if block in exhausted_counts:
            counts.exhausted += exhausted_counts[block]
            counts.succeeded_in_failing_blocks += done_count - excluded_count
    return stages


def _describe_excess(stage: str, excluded_count: int, job_count: int, limit: float) -> str | None:
    if not excluded_count or excluded_count / job_count <= limit:
        return None
    return (
        f"{excluded_count:,} of {job_count:,} {stage} jobs have no result, "
        f"more than policy.max_excluded_fraction = {limit:g}"
    )


def _describe_failing_site(counts: _StageCounts, limit: float) -> str | None:
    tolerated_count = min(max(counts.done - counts.excluded, MIN_TOLERATED_FAILURES), MAX_TOLERATED_FAILURES)
    fraction = counts.exhausted / (counts.exhausted + counts.succeeded_in_failing_blocks)
    if counts.exhausted <= tolerated_count or fraction <= max(limit, MAX_SITE_FAILURE_FRACTION):
        return None
    return f"{fraction:.0%} of the finished jobs of their blocks failed, so the site may be broken"
