"""Finds the stores that lack routes which other stores of the site have. They coordinate no transfer."""

from collections import defaultdict
from collections.abc import Mapping

from skyledger.protocol.storage import compute_probe_interval

MAX_PROBE_DURATION_S = 5.0


class StoreIsolation:
    def __init__(self, site: str, store_count: int) -> None:
        self._site = site
        # After an outage of a whole site, each store needs its next probe to notice the recovery.
        self._timeout_s = 2 * compute_probe_interval(store_count) + MAX_PROBE_DURATION_S
        self._failing_since: dict[tuple[str, str], float] = {}  # By store and target site.
        self._unreachable_sites: dict[str, set[str]] = {}  # By store, after the timeout.
        self.probed_sites: tuple[str, ...] = ()
        self.isolated_stores: set[str] = set()

    def update_routes(
        self, routes: Mapping[str, Mapping[str, bool]], now: float, *, can_store_packs: bool
    ) -> None:
        """`routes` has the results of each working store. A site that none reaches may just be down."""
        failures = [(store, site) for store in routes for site, is_up in routes[store].items() if not is_up]
        self.probed_sites = tuple(sorted({site for _, site in failures}))
        probed_sites = set(self.probed_sites)
        reached_sets = {
            frozenset(site for site in probed_sites if results.get(site)) for results in routes.values()
        }
        working_sites = set[str]().union(*reached_sets, [self._site] if can_store_packs else [])
        self._failing_since = {
            key: self._failing_since.get(key, now) for key in failures if key[1] in working_sites
        }
        self._unreachable_sites = defaultdict(set)
        for (store, site), started_at in self._failing_since.items():
            if now - started_at > self._timeout_s:
                self._unreachable_sites[store].add(site)
        # The comparison is strict, so that some stores always remain.
        self.isolated_stores = {
            store
            for store, sites in self._unreachable_sites.items()
            if any((probed_sites & working_sites) - sites < reached for reached in reached_sets)
        }

    def list_failing_stores(self, site: str) -> list[str]:
        """Return the stores that have long failed to reach `site`, although its stores work."""
        return [store for store, sites in self._unreachable_sites.items() if site in sites]
