"""Detects that the site's stores are cut off from both other sites, although its registry is not."""

import itertools
import math
from collections.abc import Iterator

from skyledger.config.cluster import Role
from skyledger.protocol.leadership import PROBE_STORES, StoreProbe
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.registry.fence_timer import FenceTimer
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.system.clock import get_time

PROBE_INTERVAL_S = 5.0
CALL_TIMEOUT_S = 12.0  # A store may run two probes in turn.
TARGETS_PER_SITE = 3
MAX_SUCCESS_AGE_S = 20.0  # Spans a probe of a dead store, and is well below the next limit.
ISOLATION_TIMEOUT_S = 30.0


class StoreRouteMonitor:
    def __init__(self, context: LeaderContext, link: LedgerLink, peers: Peers) -> None:
        self._context = context
        self._link = link
        self._peers = peers
        self._stores = {
            site: itertools.cycle(context.cluster.list_nodes(site, Role.STORE))
            for site in context.cluster.sites
        }
        self._timer = FenceTimer(0.0)
        self._lacks_route = False  # According to the latest probe with a result.
        self._succeeded_at = -math.inf
        context.problem_sources.append(self._find_problems)

    def start(self) -> None:
        self._context.run_on_events(self._probe_next_store)
        self._peers.reports_received.add_callback(self._advance_timer)

    @property
    def has_route(self) -> bool:
        """A site whose stores are all down gets no result, and must not count as evidence against another."""
        return not self._lacks_route and get_time() - self._succeeded_at <= MAX_SUCCESS_AGE_S

    @property
    def is_isolated(self) -> bool:
        return self._timer.silent_s > ISOLATION_TIMEOUT_S

    async def _probe_next_store(self) -> float:
        campaign, sites = self._context.machine.latest_campaign, self._context.other_sites
        is_running = campaign is not None and not (campaign.ledger.is_complete or campaign.ledger.is_closed)
        if is_running or self._lacks_route:
            targets = {next(self._stores[site]) for site in sites for _ in range(TARGETS_PER_SITE)}
            probe = StoreProbe(next(self._stores[self._context.site]), sorted(targets))
            has_route = await self._context.network.call(
                probe.source, PROBE_STORES, probe, timeout_s=CALL_TIMEOUT_S
            )
            if has_route is not None:
                self._lacks_route = not has_route
            if has_route:
                self._succeeded_at = get_time()
                self._timer.record_report(0.0)
        return PROBE_INTERVAL_S

    def _advance_timer(self) -> None:
        """The fault is this site's only while the other sites' stores reach each other."""
        others_have_route = all(
            self._peers.is_connected(site) and aged.report.has_store_route
            for site, aged in self._peers.get_reports().items()
        )
        if not others_have_route and not self.is_isolated:
            self._timer.record_report(0.0)
        elif self._lacks_route and others_have_route and self._link.is_fresh:
            self._timer.record_observation(math.inf, get_time())

    def _find_problems(self) -> Iterator[Problem]:
        if self.is_isolated:
            cause = f"the stores of {self._context.site} have no route to another site's stores"
            yield Problem(ProblemKind.LINK, cause, "check their firewalls and routes, in both directions")
