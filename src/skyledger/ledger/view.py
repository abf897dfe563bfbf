"""The global view (R9): ledger facts, with the sites' own reports beside them as provisional."""

from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Annotated

from msgspec.structs import replace

from skyledger.ledger import outages, replicas
from skyledger.ledger.approval import list_approval_problems
from skyledger.ledger.campaign import Campaign, SiteTotals
from skyledger.ledger.exclusion_limits import find_excess_failures, find_release_problems
from skyledger.ledger.results import ResultTotals
from skyledger.ledger.state import Ledger
from skyledger.ledger.succession import find_source_refusal
from skyledger.protocol.files import Message
from skyledger.protocol.ledger import CampaignHeader
from skyledger.protocol.operator import (
    CampaignListing,
    CampaignState,
    OpenCampaign,
    SiteStatus,
    SlotUsage,
    StageStatus,
    Status,
    StoreBytes,
)
from skyledger.protocol.problems import Problem, ProblemKind, Severity
from skyledger.protocol.records import MoveReason
from skyledger.protocol.sites import AgedReport, SiteReport, select_reports
from skyledger.specs.stored import AddedIn

STALE_AFTER_S = 2.0  # An older report is displayed as stale.
_JOB_PROBLEM_KINDS = (ProblemKind.FAILED_JOBS, ProblemKind.UNRUNNABLE_JOBS, ProblemKind.ENVIRONMENTS)


class LedgerSummary(Message, frozen=True):
    """The fields of a `Status` that a frozen view keeps, except for the provisional done counts."""

    state: CampaignState
    release: str | None
    owned_job_counts: dict[str, int]
    accepted_job_counts: dict[str, int]
    stages: Annotated[dict[str, StageStatus], AddedIn(5)] = {}


def build_status(
    ledger: Ledger,
    campaign: Campaign | None,
    all_reports: Mapping[str, AgedReport],
    observer: str,
    time: float,
) -> Status:
    """Return the view of a site that has a ledger quorum. `all_reports` has every site."""
    reports = select_reports(all_reports, campaign.name if campaign else None)
    done_counts = {
        site: dict(campaign.iterate_done_blocks(aged.report)) if campaign else {}
        for site, aged in reports.items()
    }
    sites = {
        site: _describe_site(ledger, campaign, aged, done_counts[site]) for site, aged in reports.items()
    }
    for each in sites.values():  # During a rolling restart, a peer's cluster file may have another site.
        each.inbound_links = {source: item for source, item in each.inbound_links.items() if source in sites}
    header = campaign.header if campaign else CampaignHeader()
    results = campaign.results if campaign else ResultTotals()
    site_reports = [aged.report for aged in reports.values()]
    moved_job_counts = dict(campaign.moved_job_counts) if campaign else {}
    rebalanced_job_count = moved_job_counts.pop(MoveReason.REBALANCE, 0)
    for name in ledger.site_modes.drained:
        blockers = tuple(outages.describe_drain_blockers(ledger, name, all_reports, sites))
        sites[name].drain, sites[name].drain_blockers = "draining" if blockers else "drained", blockers
    stages = _describe_stages(campaign, done_counts) if campaign else {}
    is_abandoned = campaign is not None and campaign.is_abandoned
    status = Status(
        time=time,
        observer=observer,
        stale=False,
        campaign=campaign.name if campaign else None,
        state=_classify_campaign(ledger, campaign, reports),
        total_job_count=sum(site.owned_job_count for site in sites.values()),
        accepted_job_count=sum(site.accepted_job_count for site in sites.values()),
        done_job_count=sum(site.done_job_count for site in sites.values()),
        local_done_job_count=sites[observer].done_job_count,
        reassigned_job_count=sum(moved_job_counts.values()),
        rebalanced_job_count=rebalanced_job_count,
        output_row_count=results.output_row_count,
        catalog_row_count=results.catalog_row_count,
        excluded_job_count=campaign.count_excluded_jobs(site_reports) if campaign else 0,
        reused_job_count=results.reused_job_count,
        dropped_row_count=results.dropped_row_count,
        remaining_job_counts={
            name: 0 if is_abandoned else item.job_count - item.done_job_count for name, item in stages.items()
        },
        stages=stages,
        underreplicated_block_count=sum(
            len(replicas.find_short_blocks(each, reports, sites)) for each in ledger.campaigns.values()
        ),
        ledger_write_count=header.write_count,
        refused_checkpoint_count=header.refused_checkpoint_count,
        release=header.release.root_digest.hex() if header.release else None,
        sites=sites,
    )
    if campaign:
        status.required_site_count = campaign.spec.required_site_count
    if campaign and not campaign.is_closed:
        status.degraded_release_sites = replicas.list_degraded_release_sites(campaign, status, reports)
    status.add_problems(_find_problems(ledger, campaign, reports, sites))
    return status


def describe_campaign(
    ledger: Ledger, campaign: Campaign, reports: Mapping[str, AgedReport]
) -> CampaignListing:
    release = campaign.header.release
    return CampaignListing(
        name=campaign.name,
        state=_classify_campaign(ledger, campaign, select_reports(reports, campaign.name)),
        is_pruned=campaign.is_pruned,
        share=campaign.share,
        fence_after_s=campaign.spec.policy.fence_after_s,
        total_job_count=sum(totals.job_count for totals in campaign.totals.values()),
        accepted_job_count=sum(_count_accepted_jobs(campaign, site) for site in list(campaign.totals)),
        reused_job_count=campaign.results.reused_job_count,
        release=release.root_digest.hex() if release else None,
        sources=campaign.spec.list_sources(),
        superseded_by=campaign.superseded_by,
        reuse_refusal=find_source_refusal(campaign.name, campaign),
    )


def describe_open_campaign(
    campaign: Campaign, status: Status, reports: Mapping[str, AgedReport]
) -> OpenCampaign:
    """`status` is that of `campaign`."""
    return OpenCampaign(
        name=campaign.name,
        state=status.state,
        share=campaign.share,
        busy_slot_count=sum(
            aged.report.capacity.busy_slot_count
            for aged in select_reports(reports, campaign.name).values()
            if aged.report.campaign == campaign.name and aged.age_s <= STALE_AFTER_S
        ),
        total_job_count=status.total_job_count,
        accepted_job_count=status.accepted_job_count,
        done_job_count=status.done_job_count,
        critical_problem_count=sum(item.severity == Severity.CRITICAL for item in status.problem_details),
    )


def summarize_status(status: Status) -> LedgerSummary:
    owned_job_counts = {name: site.owned_job_count for name, site in status.sites.items()}
    accepted_job_counts = {name: site.accepted_job_count for name, site in status.sites.items()}
    return LedgerSummary(status.state, status.release, owned_job_counts, accepted_job_counts, status.stages)


def freeze_status(status: Status, summary: LedgerSummary, done_job_counts: Mapping[str, int]) -> None:
    """Mark `status` as served without a ledger quorum, and give it an earlier view's global counts."""
    status.stale = True
    status.state, status.release = summary.state, summary.release
    status.stages = summary.stages or status.stages
    status.accepted_job_count = sum(summary.accepted_job_counts.values())
    status.done_job_count = sum(done_job_counts.values())
    for name, site in status.sites.items():
        site.owned_job_count = summary.owned_job_counts.get(name, 0)  # The site may be newer than the view.
        site.accepted_job_count = summary.accepted_job_counts.get(name, 0)
        site.done_job_count = done_job_counts.get(name, 0)


def _describe_stages(
    campaign: Campaign, done_counts: Mapping[str, Mapping[int, int]]
) -> dict[str, StageStatus]:
    """`done_counts` is by site and unaccepted block."""
    graph, unaccepted_counts, stages = campaign.graph, Counter[str](), {}
    for blocks in done_counts.values():
        for block, done_count in blocks.items():
            unaccepted_counts[graph.get_stage_name(block)] += done_count
    for stage in graph.stages:
        name, job_count = stage.name, graph.stage_job_counts[stage.name]
        accepted_count = job_count - campaign.count_unaccepted_jobs(name)
        stages[name] = StageStatus(
            dimension=stage.dimension,
            phase=stage.phase,
            sources=stage.sources,
            job_count=job_count,
            done_job_count=accepted_count + unaccepted_counts[name],
            accepted_job_count=accepted_count,
            excluded_job_count=sum(totals.excluded_job_counts[name] for totals in campaign.totals.values()),
            approval="required"
            if campaign.awaits_approval(name)
            else "approved"
            if stage.needs_approval
            else None,
        )
    return stages


def _find_problems(
    ledger: Ledger, campaign: Campaign | None, reports: Mapping[str, AgedReport], sites: outages.Sites
) -> Iterator[Problem]:
    for name, aged in reports.items():
        if not (sites[name].stale and sites[name].fenced):  # Such a site may never replace its last report.
            reported = ledger.campaigns.get(aged.report.campaign or "")
            is_obsolete = reported is not None and (reported.is_closed or reported is not campaign)
            yield from (
                item
                for item in aged.report.problems
                if item.kind != ProblemKind.EXTERNAL_INPUT and not (is_obsolete and _concerns_jobs(item))
            )
    for each in ledger.campaigns.values():
        yield from replicas.describe_shortage(each, reports, sites)
    if campaign and not campaign.is_closed:
        yield from outages.describe_unrunnable_jobs(campaign, sites)
        yield from find_excess_failures(campaign, (aged.report for aged in reports.values())).values()
        yield from _list_release_problems(campaign, reports)


def _concerns_jobs(problem: Problem) -> bool:
    """Return whether `problem` ends with its campaign. A lost file is blocking only as a job's input."""
    return problem.is_blocking or problem.kind in _JOB_PROBLEM_KINDS


def _list_release_problems(campaign: Campaign, reports: Mapping[str, AgedReport]) -> list[Problem]:
    """Every site compares all external inputs, so one report of a conflict suffices."""
    problems = [
        item
        for aged in reports.values()
        if aged.report.campaign == campaign.name
        for item in aged.report.problems
    ]
    conflicts = [item for item in problems if item.kind == ProblemKind.EXTERNAL_INPUT]
    mixtures = [item for item in problems if item.kind == ProblemKind.ENVIRONMENTS and item.is_blocking]
    return [*conflicts[:1], *mixtures, *find_release_problems(campaign), *list_approval_problems(campaign)]


def _count_accepted_jobs(campaign: Campaign, site: str) -> int:
    if campaign.is_discarded:  # R9: the count does not fall when the blocks are revoked.
        return campaign.header.cancelled_job_counts.get(site, 0)
    return campaign.totals[site].accepted_job_count


def _describe_site(
    ledger: Ledger, campaign: Campaign | None, aged: AgedReport, done_counts: Mapping[int, int]
) -> SiteStatus:
    report = aged.report
    totals = campaign.totals[report.site] if campaign else SiteTotals()
    job_counts = campaign.graph.job_counts if campaign else []
    accepted_count = _count_accepted_jobs(campaign, report.site) if campaign else 0
    modes, record = ledger.site_modes, ledger.site_modes.get_record(report.site)
    is_absent = report.incarnation > record.incarnation == 0
    if campaign and report.campaign not in (None, campaign.name):
        report = _remove_campaign_counts(report)
    return SiteStatus(
        stale=aged.age_s > STALE_AFTER_S or report.version == (0, 0),
        age_s=round(aged.age_s, 3),
        fenced=report.site in modes.all_fenced or is_absent,
        paused=report.capacity.is_paused,
        drain="draining" if report.site in modes.drained else None,
        owned_job_count=totals.job_count,
        accepted_job_count=accepted_count,
        done_job_count=accepted_count + sum(done_counts.values()),
        acceptable_job_count=sum(count for block, count in done_counts.items() if count == job_counts[block]),
        refused_job_count=report.refused_job_count,
        refused_file_count=report.refused_file_count,
        refused_workers=report.refused_workers,
        failed_job_count=report.failed_job_count,
        worker_count=report.capacity.worker_count,
        slot_count=report.capacity.slot_count + report.capacity.other_slot_count,
        store_count=report.capacity.store_count,
        has_enough_stores=report.capacity.store_count >= report.capacity.pack_copies,
        slot_seconds=report.slot_seconds or SlotUsage(),
        store_bytes=report.store_bytes,
        inbound_links=report.inbound_links,
        slow_transfers=report.slow_transfers,
        link_mbit_s=report.link_mbit_s,
        routes=report.routes,
        relayed_bytes=report.relayed_bytes,
        repair_block_count=report.repair_block_count,
        follower_lags=report.follower_lags,
        is_voter=report.is_voter,
        incarnation=record.incarnation,
        membership="retired" if record.is_retired else "absent" if is_absent else "member",
        started_stages=report.started_stages,
    )


def _remove_campaign_counts(report: SiteReport) -> SiteReport:
    return replace(
        report,
        refused_job_count=0,
        refused_workers=(),
        failed_job_count=0,
        slot_seconds=None,
        store_bytes=StoreBytes(),
        started_stages=(),
    )


def _classify_campaign(
    ledger: Ledger, campaign: Campaign | None, reports: Mapping[str, AgedReport]
) -> CampaignState:
    if campaign is None:
        return "none"
    if campaign.closed_state:
        return campaign.closed_state
    if campaign.is_complete:
        is_refused = any(item.is_blocking for item in _list_release_problems(campaign, reports))
        return "blocked" if is_refused else "complete"
    if campaign.is_paused:
        return "paused"
    unfinished = [reports[site] for site, totals in campaign.totals.items() if totals.unaccepted_job_count]
    is_quiescent = all(
        aged.age_s <= STALE_AFTER_S
        and aged.report.is_quiescent
        and campaign.work_sequence <= aged.report.ledger_sequence <= ledger.sequence
        for aged in unfinished
    )
    is_blocked = any(problem.is_blocking for aged in unfinished for problem in aged.report.problems)
    is_blocked |= bool(find_excess_failures(campaign, (aged.report for aged in reports.values())))
    is_blocked |= bool(list_approval_problems(campaign))
    return "blocked" if is_quiescent and is_blocked else "running"
