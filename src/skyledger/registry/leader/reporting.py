"""Describes this site to the other sites."""

import itertools
from collections.abc import Callable, Iterable

from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.problems import Problem
from skyledger.protocol.sites import (
    AgedReport,
    Capacity,
    CopyCheckReply,
    CopyCheckRequest,
    SiteReport,
    select_reports,
)
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.leader.auditing import Auditor
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.node_health import NodeHealthMonitor
from skyledger.registry.leader.peers import Peers
from skyledger.registry.leader.receiving import Receiver
from skyledger.registry.leader.store_routes import StoreRouteMonitor
from skyledger.registry.leader.stores import StoreMonitor
from skyledger.registry.scheduling.leases import LeaseTable
from skyledger.system.clock import get_time

MAX_PROBLEMS_PER_SOURCE = 32
# Both are below the peers' poll interval, so that each poll gets a new version.
MAX_REPORT_AGE_S = 0.2
MAX_SLOW_PACE_REPORT_AGE_S = 0.35

CampaignSource = Callable[[SiteReport], SiteReport]


def list_done_blocks(campaign: SiteCampaign) -> tuple[tuple[int, int, int], ...]:
    records = campaign.ledger.records
    return tuple((block, records[block].epoch, len(item.done)) for block, item in campaign.progress.items())


def collect_problems(context: LeaderContext) -> list[Problem]:
    sources = context.problem_sources
    return [item for find in sources for item in itertools.islice(find(), MAX_PROBLEMS_PER_SOURCE)]


def describe_workers(capacity: Capacity, workers: LeaseTable, *, is_known: bool) -> Capacity:
    return replace(
        capacity,
        worker_count=workers.worker_count,
        slot_count=workers.slot_count,
        can_work=capacity.can_hand_off and workers.slot_count > 0 and not capacity.is_paused,
        is_known=is_known,
        worker_sizes=workers.list_largest_sizes(),
    )


class Reporter:
    def __init__(
        self,
        context: LeaderContext,
        link: LedgerLink,
        peers: Peers,
        monitor: StoreMonitor,
        store_routes: StoreRouteMonitor,
        auditor: Auditor,
        dispatcher: Dispatcher,
        receiver: Receiver,
        node_health: NodeHealthMonitor,
    ) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._monitor = monitor
        self._store_routes = store_routes
        self._auditor = auditor
        self._dispatcher = dispatcher
        self._receiver = receiver
        self._node_health = node_health
        # By current campaign, oldest first: what adds its state to the site's report.
        self.campaign_sources: dict[str, CampaignSource] = {}
        self._versions = itertools.count(1)
        self._report = context.build_empty_report(context.site)
        self._known_sites = -1, set[str]()  # With the ledger's sequence.
        self._started_at = get_time()
        self._built_at = float("-inf")

    def refresh_report(self, campaign: str | None = None) -> None:
        """Make the next reports count every job that is done now, of `campaign` or of all."""
        parts = {part.campaign: part for part in (*self._report.others, replace(self._report, others=()))}
        if campaign and campaign in parts and len(parts) > 1 and parts.keys() == self.campaign_sources.keys():
            parts[campaign] = self._build_report([self.campaign_sources[campaign]])
            self._report = _combine_reports(self._report, list(parts.values()))
        else:
            self._report, self._built_at = self._build_report(self.campaign_sources.values()), get_time()

    def collect_reports(self, campaign: str | None = None) -> dict[str, AgedReport]:
        """Without `campaign`, each report is about the site's latest, and has the others."""
        has_new_owners = any(
            item.ledger.ownership_sequence > self._report.select_campaign(item.name).ledger_sequence
            for item in self._context.machine.current_campaigns
        )
        # An operator's certificate is in use only while the command runs.
        has_new_warning = self._context.network.expiry_tracker.warned_at >= self._built_at
        max_age_s = MAX_SLOW_PACE_REPORT_AGE_S if self._dispatcher.pace.poll_delay_s else MAX_REPORT_AGE_S
        if has_new_owners or has_new_warning or get_time() - self._built_at > max_age_s:
            self.refresh_report()
        reports = self._peers.get_reports() | {self._context.site: AgedReport(self._report, 0.0)}
        reports = {site: reports[site] for site in self._context.cluster.sites}
        # The counts must include a site that has left the cluster file.
        if self._known_sites[0] != (ledger := self._context.machine.ledger).sequence:
            self._known_sites = ledger.sequence, ledger.list_known_sites()
        for site in sorted(self._known_sites[1] - reports.keys()):
            reports[site] = AgedReport(self._context.build_empty_report(site), get_time() - self._started_at)
        return select_reports(reports, campaign) if campaign else reports

    async def get_reports(self, caller: Identity, omitted_sites: list[str]) -> list[AgedReport]:
        omitted, reports, now = {caller.site, *omitted_sites}, self.collect_reports(), get_time()
        return [replace(aged, sender_time=now) for site, aged in reports.items() if site not in omitted]

    async def check_copies(self, _caller: Identity, request: CopyCheckRequest) -> CopyCheckReply:
        await self._context.group.confirm_leadership()
        if not await self._link.confirm_copy():
            raise RpcError(ErrorCode.UNAVAILABLE, f"site {self._context.site} is behind the ledger")
        is_finished = self._auditor.check_shared_blocks(request)
        self.refresh_report()
        return CopyCheckReply(self._report, is_finished)

    def _build_report(self, sources: Iterable[CampaignSource]) -> SiteReport:
        context = self._context
        if context.is_rejoining:  # The other services have not started.
            report = replace(
                context.build_empty_report(context.site),
                version=(context.term, next(self._versions)),
                ledger_sequence=context.machine.ledger.sequence,
                problems=(context.gate.build_problem(),),
                is_rejoining=True,
                ledger_age_s=self._link.age_s,
            )
            return _combine_reports(
                report,
                [
                    replace(report, campaign=item.name, done_blocks=list_done_blocks(item))
                    for item in context.machine.current_campaigns
                ],
            )
        inbound_links, relayed_bytes = self._monitor.traffic.sum_counters()
        report = replace(
            context.build_empty_report(context.site),
            version=(context.term, next(self._versions)),
            ledger_sequence=context.machine.ledger.sequence,
            capacity=self._describe_capacity(),
            problems=tuple(collect_problems(context)),
            refused_file_count=self._receiver.refused_file_count + self._monitor.count_refused_files(),
            inbound_links=inbound_links,
            slow_transfers=self._receiver.list_slow_transfers(),
            link_mbit_s=context.cluster.get_link_caps(context.site),
            missing_blocks=self._auditor.serialize_missing_blocks(),
            routes={site: self._store_routes.get_route(site) for site in context.other_sites},
            relayed_bytes=relayed_bytes,
            repair_block_count=self._auditor.count_pending_blocks(),
            degraded_blocks=self._auditor.serialize_degraded_blocks(),
            unconfirmed_blocks=self._auditor.serialize_unconfirmed_blocks(),
            drain_return_counts=self._auditor.drain_return_counts,
            follower_lags=self._node_health.get_follower_lags(),
            awaited_ledger_nodes=tuple(self._node_health.list_awaited_ledger_nodes()),
            ledger_age_s=self._link.age_s,
            has_store_route=self._store_routes.has_route,
        )
        return _combine_reports(report, [extend_report(report) for extend_report in sources])

    def _describe_capacity(self) -> Capacity:
        capacity = Capacity(
            store_count=self._monitor.count_writable_stores(),
            has_runnable_jobs=True,
            is_paused=self._context.machine.is_paused,
            has_silent_workers=self._dispatcher.has_silent_workers,
            pack_copies=self._context.cluster.get_pack_copies(self._context.site),
            can_hand_off=self._monitor.can_store_packs()
            and self._monitor.are_stores_connected()
            and not self._store_routes.is_isolated,
            has_down_store=bool(self._monitor.list_down_stores()),
        )
        return describe_workers(
            capacity, self._dispatcher.workers, is_known=self._dispatcher.knows_all_leases
        )


def _combine_reports(site_report: SiteReport, campaign_reports: list[SiteReport]) -> SiteReport:
    *others, latest = campaign_reports or [site_report]
    return replace(latest, others=tuple(others)) if others else latest
