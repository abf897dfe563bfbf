"""The limit on a stage's exclusions, above which the policy excludes nothing and the release is refused."""

from collections import Counter
from collections.abc import Iterable, Iterator

from skyledger.ledger.campaign import Campaign
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.sites import SiteReport

MAX_SITE_FAILURE_FRACTION = 0.5
TOLERATED_SITE_FAILURES = 1000  # The count allows a few whole exposures to fail.
FAILED_JOBS_REMEDY = "see `skyledger jobs failed`, then run `jobs retry`, `jobs exclude` or `pipeline update`"
RAISE_LIMIT_REMEDY = "run `skyledger campaign raise-limit --max-excluded-fraction FRACTION --reason TEXT`"


def find_excess_failures(campaign: Campaign, reports: Iterable[SiteReport]) -> dict[tuple[str, str], Problem]:
    """Return a problem for each site and stage whose exhausted jobs would exceed the limit.

    An exclusion is permanent, so the limit applies to the jobs that have finished so far.
    """
    if campaign.spec.policy.on_exhausted != "exclude":
        return {}
    done_counts, excluded_counts = Counter[str](), Counter[str]()  # By stage.
    reports = list(reports)
    for report in reports:
        totals = campaign.totals[report.site]
        done_counts.update(totals.accepted_job_counts)
        done_counts += _sum_by_stage(campaign, report, report.done_blocks)
        excluded_counts.update(totals.excluded_job_counts)
        excluded_counts += _sum_by_stage(campaign, report, report.excluded_blocks)
    problems = {}
    for report in reports:
        site = report.site
        for stage, count in _sum_by_stage(campaign, report, report.exhausted_blocks).items():
            if cause := _describe_excess(
                campaign, stage, excluded_counts[stage] + count, done_counts[stage] + count
            ) or _describe_failing_site(campaign, report, stage, count):
                problems[site, stage] = Problem(
                    ProblemKind.FAILED_JOBS,
                    f"{count:,} failed {stage} job(s) at {site} are not excluded automatically: {cause}",
                    f"{FAILED_JOBS_REMEDY}; if so many are unusable, {RAISE_LIMIT_REMEDY}",
                    is_blocking=True,
                )
    return problems


def find_release_problems(campaign: Campaign) -> Iterator[Problem]:
    """Yield what is wrong with the accepted results. A blocking problem prevents the release (R10)."""
    if campaign.header.release:  # An earlier build may have published it under other limits.
        return
    if problem := campaign.find_catalog_problem():
        yield problem
    for stage, job_count in campaign.graph.stage_job_counts.items():
        count = sum(totals.excluded_job_counts[stage] for totals in campaign.totals.values())
        if cause := _describe_excess(campaign, stage, count, job_count):
            remedy = f"correct the cause and run `skyledger submit --supersede`, or {RAISE_LIMIT_REMEDY}"
            yield Problem(ProblemKind.EXCLUSION_LIMIT, cause, remedy, is_blocking=True)


def _sum_by_stage(
    campaign: Campaign, report: SiteReport, blocks: tuple[tuple[int, int, int], ...]
) -> Counter[str]:
    counts = Counter[str]()
    for block, job_count in campaign.select_current_counts(report, blocks):
        counts[campaign.graph.get_stage_name(block)] += job_count
    return counts


def _describe_failing_site(
    campaign: Campaign, report: SiteReport, stage: str, exhausted_count: int
) -> str | None:
    """Count only the blocks with exhausted jobs, since earlier successes dilute a late outage."""
    blocks = {block for block, _, _ in report.exhausted_blocks}
    failed_count, job_count = (
        exhausted_count
        + _sum_by_stage(campaign, report, tuple(item for item in counts if item[0] in blocks))[stage]
        for counts in (report.excluded_blocks, report.done_blocks)
    )
    limit = max(campaign.max_excluded_fraction, MAX_SITE_FAILURE_FRACTION)
    if failed_count <= TOLERATED_SITE_FAILURES or failed_count / job_count <= limit:
        return None
    return f"{failed_count / job_count:.0%} of their blocks' finished jobs failed, so the site may be broken"


def _describe_excess(campaign: Campaign, stage: str, excluded_count: int, job_count: int) -> str | None:
    limit = campaign.max_excluded_fraction
    stage_job_count = campaign.graph.stage_job_counts[stage]
    tolerated_count = min(campaign.spec.policy.tolerated_exclusion_count, stage_job_count // 2)
    if excluded_count <= tolerated_count or excluded_count / job_count <= limit:
        return None
    return (
        f"{excluded_count:,} of {job_count:,} {stage} jobs have no result, "
        f"more than policy.max_excluded_fraction = {limit:g}"
    )
