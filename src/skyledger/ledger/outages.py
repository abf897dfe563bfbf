"""What the absence of a site means for the campaign: the cost of a fence, and the progress of a drain."""

import itertools
from collections.abc import Iterator, Mapping

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.mobility import split_unaccepted_blocks
from skyledger.ledger.replicas import Reports, count_dependent_blocks
from skyledger.ledger.state import Ledger
from skyledger.protocol.operator import FenceCost, SiteStatus
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.records import REQUIRED_SITE_COUNT
from skyledger.protocol.sites import SiteReport

Sites = Mapping[str, SiteStatus]


def list_available_sites(sites: Sites) -> list[str]:
    return [name for name, site in sites.items() if not (site.stale or site.fenced or site.drain)]


def describe_unrunnable_jobs(campaign: Campaign, sites: Sites) -> Iterator[Problem]:
    """Yield a problem for each site that owns jobs which neither it nor any available site can run."""
    available = list_available_sites(sites)
    for site in available:
        if blocks := campaign.unaccepted_blocks[site].intersection(
            *map(campaign.find_unrunnable_blocks, available)
        ):
            yield Problem(
                ProblemKind.UNRUNNABLE_JOBS,
                f"no site in service can read the raw images of {len(blocks):,} block(s) of {site}",
                "return one that can to service; `skyledger campaign set-readable` lists and changes them",
            )
    for site in sites:
        if site not in available and (blocks := split_unaccepted_blocks(campaign, site, available)[1]):
            subject = f"{campaign.count_jobs(blocks):,} job(s) wait for {site}: no site in service"
            if not available:
                yield Problem(
                    ProblemKind.UNRUNNABLE_JOBS, f"{subject} remains", "return two sites to service"
                )
                continue
            unreadable = blocks.intersection(*map(campaign.find_unrunnable_blocks, available))
            job_count = campaign.count_jobs(unreadable) - sum(map(campaign.count_exclusions, unreadable))
            remedy = f"return {site} to service"
            if job_count:
                remedy += (
                    ", name another copy with `skyledger campaign set-readable`, "
                    f"or run `skyledger jobs exclude` on the {job_count:,} image job(s) that need it"
                )
            yield Problem(ProblemKind.UNRUNNABLE_JOBS, f"{subject} can read their raw images", remedy)


def describe_drain_blockers(ledger: Ledger, site: str, reports: Reports, sites: Sites) -> Iterator[str]:
    """Yield each reason why switching off `site` now would lose work, a copy or the quorum."""
    campaigns = ledger.list_open_campaigns()
    for campaign in campaigns:
        prefix = f"campaign {campaign.name}: " if len(campaigns) > 1 else ""
        report = reports[site].report.select_campaign(campaign.name)
        yield from (prefix + text for text in _describe_unfinished_work(campaign, report, sites))
    yield from _describe_unconfirmed_copies(ledger, site, reports, sites)
    if not sites[site].stale and sites[site].is_voter:
        voters = {name: each for name, each in sites.items() if each.is_voter}
        if len(voters) == 1:
            yield f"{site} is the ledger's only voting site"
        elif len(voters) == 2:  # The third only votes, and sends no reports.
            yield f"no result can be accepted without {site}, which is one of only two sites with stores"
        for source, target in itertools.permutations(list_available_sites(voters), 2):
            if reports[source].report.routes.get(target) != "direct":
                yield f"{source} has no direct link to {target}, and the ledger needs two connected sites"
        for other in list_available_sites(voters):
            if nodes := ", ".join(reports[other].report.awaited_ledger_nodes):
                yield f"{other} has no vote in the ledger without {nodes}, and the ledger needs two sites"
        for other in sorted(voters.keys() - {site, *list_available_sites(sites)}):
            yield f"{other} is out of service, and the ledger needs two sites"


def _describe_unconfirmed_copies(ledger: Ledger, site: str, reports: Reports, sites: Sites) -> Iterator[str]:
    other_reports, return_count = [], ledger.count_returns(site)
    for other in list_available_sites(sites):
        if reports[other].report.drain_return_counts.get(site) == return_count:
            other_reports.append(reports[other].report)
        else:
            yield f"{other} has not yet reported its copies"
    if block_count := count_dependent_blocks(ledger, site, other_reports, REQUIRED_SITE_COUNT):
        yield describe_dependent_blocks(block_count)


def describe_dependent_blocks(block_count: int) -> str:
    return f"two other sites have yet to copy or check {block_count:,} accepted block(s) or documents"


def _describe_unfinished_work(campaign: Campaign, report: SiteReport, sites: Sites) -> Iterator[str]:
    site = report.site
    movable, immovable = split_unaccepted_blocks(campaign, site, sites)
    done_counts = dict(campaign.iterate_done_blocks(report))
    if done_job_count := sum(done_counts.values()):
        yield f"{done_job_count:,} done job(s) are not yet accepted"
    if movable:
        yield f"{len(movable):,} block(s) are neither accepted nor given away"
    if done_job_count and report.failed_job_count:
        yield f"{report.failed_job_count:,} failed job(s) must be retried or excluded"
    if done_job_count and (campaign.is_paused or report.capacity.is_paused):
        yield "started blocks cannot finish during a pause"
    has_no_workers = report.capacity.is_known and not report.capacity.worker_count
    partial_count = sum(0 < count < campaign.count_jobs([block]) for block, count in done_counts.items())
    if partial_count and report.capacity.is_known and not report.capacity.slot_count:
        yield (
            f"{partial_count:,} started block(s) cannot finish without a worker (start one at {site}, "
            f"or run `skyledger site fence {site}` to see the cost of revoking their done jobs)"
        )
    if immovable and not (report.is_quiescent or has_no_workers):
        yield "jobs that only this site can run may still be running"


def estimate_fence_cost(ledger: Ledger, report: SiteReport, sites: Sites) -> FenceCost:
    """Return what fencing `report.site` would move and revoke, according to its last report."""
    costs = [
        _estimate_campaign_cost(campaign, report.select_campaign(campaign.name), sites)
        for campaign in ledger.list_open_campaigns()
    ]
    is_known = all(cost.lost_job_count is not None for cost in costs)
    return FenceCost(
        block_count=sum(cost.block_count for cost in costs),
        moved_job_count=sum(cost.moved_job_count for cost in costs),
        lost_job_count=sum(cost.lost_job_count or 0 for cost in costs) if is_known else None,
        lost_slot_hours=sum((cost.lost_slot_hours or 0.0 for cost in costs), 0.0) if is_known else None,
        unrunnable_job_count=sum(cost.unrunnable_job_count for cost in costs),
        report_age_s=sites[report.site].age_s,
    )


def _estimate_campaign_cost(campaign: Campaign, report: SiteReport, sites: Sites) -> FenceCost:
    site, graph, capacity = report.site, campaign.graph, report.capacity
    movable, immovable = split_unaccepted_blocks(campaign, site, list_available_sites(sites))
    revoked = set(movable).union(*(graph.readers[block] for block in movable))  # R7
    lost = [(block, count) for block, count in campaign.iterate_done_blocks(report) if block in revoked]
    slot_seconds = sum(
        count * capacity.job_seconds.get(graph.get_stage_name(block), 0.0) for block, count in lost
    )
    # A new leader has no report of a silent site unless the third site's leader relays one.
    is_known = report.version != (0, 0) or not revoked
    return FenceCost(
        block_count=len(movable),
        moved_job_count=campaign.count_jobs(movable),
        lost_job_count=sum(count for _, count in lost) if is_known else None,
        lost_slot_hours=slot_seconds / 3600 if is_known else None,
        unrunnable_job_count=campaign.count_jobs(immovable),
        report_age_s=sites[site].age_s,
    )
