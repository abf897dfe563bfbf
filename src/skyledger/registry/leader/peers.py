"""Collects the other sites' reports, and decides which sites are live and which are silent."""

import asyncio
import contextlib

from skyledger.config.cluster import Role
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Method, ReplyT, RequestT, RpcError
from skyledger.protocol.operator import Route
from skyledger.protocol.sites import GET_REPORTS, AgedReport, SiteReport
from skyledger.registry.entries import SilenceObserved
from skyledger.registry.fence_timer import FenceTimer
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.elections import ElectionMonitor
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.relay_clock import RelayClock
from skyledger.system.clock import get_time
from skyledger.system.deadlines import get_deadline
from skyledger.system.events import EventSource

POLL_INTERVAL_S = 0.4
RETRY_DELAY_S = 0.25
POLL_TIMEOUT_S = 4.0
PEER_TIMEOUT_S = 2.0  # A site whose latest report is older gets no offers, blocks or calls.
# With more peers, a site asks only for the reports that it lacks, since all would cost their number squared.
MAX_FULLY_RELAYED_PEERS = 2
MAX_DIRECT_REPORT_AGE_S = 1.0
QUORUM_TIMEOUT_S = 30.0  # If only a site's leader lacks the ledger, it hands over within this time.


def _date_relayed_report(aged: AgedReport, sent_at: float, clock: RelayClock) -> float | None:
    """Return the report's local time, or None if only its relay's stated age would make its site live."""
    stated_at = sent_at - aged.age_s
    if aged.sender_time is None:  # An earlier release.
        return stated_at
    if (earliest_at := clock.find_earliest_local_time(aged.sender_time - aged.age_s)) is not None:
        return min(stated_at, earliest_at)
    return stated_at if aged.age_s > PEER_TIMEOUT_S else None


class Peers:
    def __init__(self, context: LeaderContext, link: LedgerLink) -> None:
        self._context = context
        self._link = link
        self._started_at = get_time()
        self._reports = {site: context.build_empty_report(site) for site in context.other_sites}
        logged_s = context.machine.silent_seconds
        self._fence_timers = {site: FenceTimer(logged_s.get(site, 0)) for site in context.other_sites}
        logged_s = context.machine.no_quorum_seconds
        self._quorum_timers = {site: FenceTimer(logged_s.get(site, 0)) for site in context.other_sites}
        self._last_report_times = {
            site: get_time() - timer.silent_s for site, timer in self._fence_timers.items()
        }
        self._leaders = {site: context.cluster.list_nodes(site, Role.REGISTRY)[0] for site in self._reports}
        self._answered_at = dict.fromkeys(self._reports, float("-inf"))
        self._connected_nodes: set[str] = set()  # Their latest poll had a report, or expired while connected.
        self._relay_clocks: dict[str, RelayClock] = {}  # By node.
        self._elections = {site: ElectionMonitor(context, site) for site in self._reports}
        self._unanswered_sites = self._reports.keys() - context.machine.silent_seconds.keys()
        self._all_sites_answered = asyncio.Event()
        self.reports_received: EventSource[()] = EventSource()

    def start(self) -> None:
        # Polling every node finds a new leader at once, so that a failover is never taken for silence.
        for site in self._reports:
            self._elections[site].start()
            for node in self._context.cluster.list_nodes(site, Role.REGISTRY):
                self._context.start_task(self._run_polls, site, node)
        self._context.run_on_events(self._commit_silence, self.reports_received)
        if self._context.cluster.voting_sites == (self._context.site,):
            self._context.run_on_events(self._emit_tick)

    async def _emit_tick(self) -> float:
        """Services review their timers on each report, and a lone site may get none."""
        self.reports_received.emit()
        return POLL_INTERVAL_S

    async def wait_for_first_reports(self) -> None:
        """Wait for the sites that are not logged as silent, for the term's first `PEER_TIMEOUT_S` at most."""
        if self._unanswered_sites and (timeout_s := self._started_at + PEER_TIMEOUT_S - get_time()) > 0:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(self._all_sites_answered.wait(), timeout_s)

    def is_live(self, site: str) -> bool:
        has_report = site in self._reports and self._reports[site].version != (0, 0)
        return has_report and get_time() - self._last_report_times[site] <= PEER_TIMEOUT_S

    def list_live_sites(self) -> list[str]:
        return list(filter(self.is_live, self._reports))

    def is_connected(self, site: str) -> bool:
        """Return whether `site` is live and reaches the ledger. One that only answers can still be read."""
        return self.is_live(site) and not self._lacks_quorum(site)

    def list_connected_sites(self) -> list[str]:
        return list(filter(self.is_connected, self._reports))

    def get_route(self, site: str) -> Route:
        if not self.is_live(site) or get_time() - self._answered_at[site] > POLL_TIMEOUT_S:
            return "slow" if self._leaders[site] in self._connected_nodes else "down"
        return "relayed" if self._context.network.is_rerouted(self._leaders[site], CONTROL_LANE) else "direct"

    def get_reports(self, campaign: str | None = None) -> dict[str, AgedReport]:
        now = get_time()
        return {
            site: AgedReport(
                report.select_campaign(campaign) if campaign else report, now - self._last_report_times[site]
            )
            for site, report in self._reports.items()
        }

    def measure_silence(self) -> dict[str, float]:
        """Return, by site that may be fenced, for how long it has been unheard or without a ledger quorum."""
        silent_seconds = {}
        for site, reported_at in self._last_report_times.items():
            if self.is_live(site):
                if self._lacks_quorum(site):
                    silent_seconds[site] = self._quorum_timers[site].silent_s
            elif not self._elections[site].is_electing(reported_at):
                silent_seconds[site] = self._fence_timers[site].silent_s
        return silent_seconds

    async def call_leader(
        self, site: str, method: Method[RequestT, ReplyT], request: RequestT, *, timeout_s: float
    ) -> ReplyT:
        """Repeat the call after an overload, a reset connection or a failover, while `site` is live."""
        while True:
            try:
                return await self._context.network.call(
                    self._leaders[site], method, request, timeout_s=timeout_s
                )
            except RpcError as error:
                is_transient = error.is_overload or error.code in (
                    ErrorCode.UNREACHABLE,
                    ErrorCode.NOT_LEADER,
                )
                if not (is_transient and self.is_live(site) and get_time() < get_deadline()):
                    raise
                await asyncio.sleep(max(RETRY_DELAY_S, error.retry_after_s))

    async def _run_polls(self, site: str, node: str) -> None:
        """Polls overlap, or a report would be two round trips old when the next one arrives."""
        while True:
            if not self._context.machine.ledger.site_modes.get_record(site).is_retired:
                self._context.start_task(self._poll_node, site, node)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def _poll_node(self, site: str, node: str) -> None:
        sent_at, omitted_sites = get_time(), self._list_omitted_sites(site)
        try:
            aged_reports = await self._context.network.call(
                node, GET_REPORTS, omitted_sites, timeout_s=POLL_TIMEOUT_S
            )
        except RpcError as error:
            (self._connected_nodes.add if error.is_overload else self._connected_nodes.discard)(node)
            if error.code == ErrorCode.NOT_LEADER and not self.is_live(site):
                self._elections[site].record_not_leader(node)
            raise
        own = next(aged for aged in aged_reports if aged.report.site == site)
        if not self._is_admitted(own.report):
            return
        clock = self._update_relay_clock(node, own, sent_at)
        self._connected_nodes.add(node)
        self._leaders[site], self._answered_at[site] = node, get_time()
        is_witness = self._hears_ledger_majority(site)
        for aged in aged_reports:
            if (subject := aged.report.site) not in self._reports:
                continue
            reported_at = sent_at if aged is own else _date_relayed_report(aged, sent_at, clock)
            if (
                reported_at is not None
                and self._is_admitted(aged.report)
                and self._is_newer(aged.report, reported_at)
            ):
                self._record_report(aged.report, reported_at)
            if subject != site and is_witness:  # The stated age is never too high, so it fences no live site.
                self._fence_timers[subject].record_observation(get_time() - sent_at + aged.age_s, get_time())
        self._unanswered_sites.discard(site)
        if not self._unanswered_sites:
            self._all_sites_answered.set()
        self._update_quorum_timers()
        self.reports_received.emit()

    def _update_relay_clock(self, node: str, own: AgedReport, sent_at: float) -> RelayClock:
        clock, term = self._relay_clocks.get(node), own.report.version[0]
        if clock is None or clock.term != term:  # The node may have rebooted.
            clock = self._relay_clocks[node] = RelayClock(term)
        if own.sender_time is not None:
            clock.record_reading(own.sender_time, sent_at)
        return clock

    def _is_admitted(self, report: SiteReport) -> bool:
        """R25.1: the old machines of a rebuilt site may answer at its addresses."""
        record = self._context.machine.ledger.site_modes.get_record(report.site)
        return record.admits_incarnation(report.incarnation)

    def _list_omitted_sites(self, polled_site: str) -> list[str]:
        if len(self._reports) <= MAX_FULLY_RELAYED_PEERS:
            return []
        oldest = get_time() - MAX_DIRECT_REPORT_AGE_S
        return [site for site, time_s in self._answered_at.items() if time_s > oldest and site != polled_site]

    def _hears_ledger_majority(self, answering_site: str) -> bool:
        """Otherwise this site and its peers may be the ones that are cut off."""
        voting_sites = self._context.cluster.voting_sites
        heard_sites = {self._context.site, answering_site, *self.list_live_sites()}
        return 2 * len(heard_sites.intersection(voting_sites)) > len(voting_sites)

    def _update_quorum_timers(self) -> None:
        """They pause while this site has no quorum either, because the whole ledger may then be down."""
        for site in self.list_live_sites():
            age_s = self._reports[site].ledger_age_s + get_time() - self._last_report_times[site]
            if self._link.is_fresh:
                self._quorum_timers[site].record_observation(age_s, get_time())
            else:
                self._quorum_timers[site].record_report(age_s)

    def _lacks_quorum(self, site: str) -> bool:
        """A value from the log may be outdated, so a new leader also waits for `QUORUM_TIMEOUT_S`."""
        return min(self._quorum_timers[site].silent_s, get_time() - self._started_at) > QUORUM_TIMEOUT_S

    async def _commit_silence(self) -> None:
        """Commit one entry per second of silence, until the site can be fenced."""
        machine = self._context.machine
        if machine.campaigns:
            max_s = machine.ledger.fence_after_s + 1
            silent_seconds = {
                site: int(min(timer.silent_s, max_s))
                for site, timer in self._fence_timers.items()
                if timer.silent_s and not self.is_live(site)
            }
            no_quorum_seconds = {
                site: int(min(timer.silent_s, max(max_s, QUORUM_TIMEOUT_S + 1)))
                for site, timer in self._quorum_timers.items()
                if timer.silent_s > QUORUM_TIMEOUT_S
            }
            if (silent_seconds, no_quorum_seconds) != (machine.silent_seconds, machine.no_quorum_seconds):
                await self._context.commit_entry(SilenceObserved(silent_seconds, no_quorum_seconds))

    def _is_newer(self, report: SiteReport, reported_at: float) -> bool:
        """Versions order only concurrent reports, because a site that is restored reuses its terms."""
        version, lead_s = (
            self._reports[report.site].version,
            reported_at - self._last_report_times[report.site],
        )
        if abs(lead_s) <= PEER_TIMEOUT_S or report.version == version or (0, 0) in (report.version, version):
            return report.version > version
        return lead_s > 0

    def _record_report(self, report: SiteReport, reported_at: float) -> None:
        site = report.site
        if self._reports[site].version != (0, 0):
            reported_at = max(reported_at, self._last_report_times[site])
        self._fence_timers[site].record_report(get_time() - reported_at)
        self._reports[site], self._last_report_times[site] = report, reported_at
