"""Detects that the site's stores are cut off or need a relay, although its registry does not."""

import itertools
import math
from collections.abc import Iterator
from functools import partial

from skyledger.config.cluster import Role
from skyledger.protocol.leadership import PROBE_STORES, StoreProbe
from skyledger.protocol.operator import Route
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.registry.fence_timer import FenceTimer
from skyledger.registry.leader.context import LeaderContext, attempt_step
from skyledger.registry.leader.ledger_link import LedgerLink
from skyledger.registry.leader.peers import Peers
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results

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
        self._sources = context.cluster.list_nodes(context.site, Role.STORE)
        self._targets = [
            itertools.cycle(context.cluster.list_nodes(site, Role.STORE)) for site in context.other_sites
        ]
        self._timer = FenceTimer(0.0)
        self._lacks_route = False  # According to the latest probe with a result.
        self._succeeded_at = -math.inf
        self._relayed_sites: set[str] = set()
        context.problem_sources.append(self._find_problems)

    def start(self) -> None:
        if self._context.other_sites:
            self._context.run_on_events(self._probe_next_store)
        for site in self._context.other_sites:
            self._context.run_on_events(partial(self._probe_direct_route, site))
        self._peers.reports_received.add_callback(self._advance_timer)

    @property
    def has_route(self) -> bool:
        """A site whose stores are all down gets no result, and must not count as evidence against another."""
        return not self._lacks_route and get_time() - self._succeeded_at <= MAX_SUCCESS_AGE_S

    @property
    def is_isolated(self) -> bool:
        return self._timer.silent_s > ISOLATION_TIMEOUT_S

    def get_route(self, site: str) -> Route:
        """Return the worse of the registry's and the stores' routes to `site`."""
        route = self._peers.get_route(site)
        return "relayed" if route == "direct" and site in self._relayed_sites else route

    async def _probe_direct_route(self, site: str) -> float:
        """Run without a campaign too, because a drain of the relaying site must wait."""
        targets = self._context.cluster.list_nodes(site, Role.STORE)[:TARGETS_PER_SITE]
        call = partial(self._context.network.call, timeout_s=CALL_TIMEOUT_S)
        results = []
        for store in self._sources[:TARGETS_PER_SITE] if self._peers.get_route(site) == "direct" else ():
            probe = StoreProbe(store, targets, needs_direct_route=True)
            results.append(await attempt_step(call, store, PROBE_STORES, probe))
            if results[-1]:
                break
        is_relayed = False in results and not any(results) and self._peers.get_route(site) == "direct"
        (self._relayed_sites.add if is_relayed else self._relayed_sites.discard)(site)
        return PROBE_INTERVAL_S

    async def _probe_next_store(self) -> float:
        """Ask the store that last had a route. The site lacks one only if all its stores do."""
        is_running = not all(item.is_complete for item in self._context.machine.ledger.list_open_campaigns())
        if is_running or self._lacks_route:
            first, *others = self._sources
            results = [await self._probe_from_store(first)]
            if not results[0]:
                results += await gather_results(map(self._probe_from_store, others))
            if True in results:
                self._sources.insert(0, self._sources.pop(results.index(True)))
                self._lacks_route, self._succeeded_at = False, get_time()
                self._timer.record_report(0.0)
            elif False in results:
                self._lacks_route = True
        return PROBE_INTERVAL_S

    async def _probe_from_store(self, store: str) -> bool | None:
        targets = {next(cycle) for cycle in self._targets for _ in range(TARGETS_PER_SITE)}
        call = partial(self._context.network.call, timeout_s=CALL_TIMEOUT_S)
        return await attempt_step(call, store, PROBE_STORES, StoreProbe(store, sorted(targets)))

    def _advance_timer(self) -> None:
        """The fault is this site's only while two other sites' stores reach each other."""
        reports = self._peers.get_reports()
        others_have_route = (
            sum(reports[site].report.has_store_route for site in self._peers.list_connected_sites()) >= 2
        )
        if not others_have_route and not self.is_isolated:
            self._timer.record_report(0.0)
        elif self._lacks_route and others_have_route and self._link.is_fresh:
            self._timer.record_observation(math.inf, get_time())

    def _find_problems(self) -> Iterator[Problem]:
        if self.is_isolated:
            cause = f"the stores of {self._context.site} have no route to another site's stores"
            yield Problem(ProblemKind.LINK, cause, "check their firewalls and routes, in both directions")
