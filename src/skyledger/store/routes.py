"""Tests one store's routes to the stores of each site, and theirs to it."""

import asyncio
import itertools
from collections import Counter
from contextlib import suppress

from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.protocol.leadership import PROBE_ROUTE
from skyledger.protocol.storage import RetentionUpdate, compute_probe_interval
from skyledger.protocol.store import ECHO_BYTES, FIRST_BULK_LANE
from skyledger.store.peers import CALL_TIMEOUT_S, SPARE_CANDIDATE_COUNT, StorePeers
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results

PROBE_BYTES = 4096  # Several segments, so that a path that drops large packets fails too.
INBOUND_INTERVAL_FACTOR = 6  # To the interval of the outgoing probes.
INBOUND_WITNESS_COUNT = 3
MISSING_ROUTES_MESSAGE = "lacks routes that other stores have"


def is_route_refusal(error: RpcError) -> bool:
    """Return whether `RouteProber.check_routes` raised `error`."""
    return error.code == ErrorCode.UNAVAILABLE and str(error).endswith(MISSING_ROUTES_MESSAGE)


class RouteProber:
    def __init__(self, name: str, network: Network, peers: StorePeers) -> None:
        self._name = name
        self._network = network
        self._peers = peers
        self.probed_sites: tuple[str, ...] = ()  # Some store of this site cannot reach these.
        self._is_isolated = False
        self.routes: dict[str, bool] = {}  # By site that is being probed: the latest result.
        self._probes_inbound = False
        self._inbound_failure_counts: Counter[str] = Counter()  # By site: consecutive rounds.
        self._reported_sites: set[str] = set()  # Each has reported a failed fetch since the last probe of it.

    def start(self, tasks: asyncio.TaskGroup) -> None:
        peers = self._peers
        position = peers.placements[peers.site].get_ring_position(self._name)
        for site, placement in peers.placements.items():
            if stores := [store for store in placement.rank_stores(position) if store != self._name]:
                tasks.create_task(self._run_probes(site, stores))
                tasks.create_task(self._run_inbound_probes(site, stores))

    def apply_update(self, update: RetentionUpdate) -> None:
        self.probed_sites, self._is_isolated = update.probed_sites, update.is_isolated

    def set_inbound_probes(self, is_enabled: bool) -> None:
        self._probes_inbound = is_enabled
        if not is_enabled:
            self._inbound_failure_counts.clear()

    def list_blocked_sites(self) -> tuple[str, ...]:
        """Return the sites whose stores answer this one, but cannot dial it."""
        return tuple(sorted(site for site, count in self._inbound_failure_counts.items() if count > 1))

    def list_delegated_sites(self) -> list[str]:
        """Return the sites that this store cannot reach, while another store has better routes."""
        return [site for site, is_up in self.routes.items() if self._is_isolated and not is_up]

    def check_routes(self) -> None:
        """Raise UNAVAILABLE while other stores have better routes, so that the caller tries the next one."""
        if self.list_delegated_sites():
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._name} {MISSING_ROUTES_MESSAGE}")

    def check_failed_route(self, site: str) -> None:
        """Probe `site`, whose fetch from this store failed. Raise as `check_routes` once that is confirmed.

        A store that only sends has no failed call of its own when its large packets are dropped.
        """
        self._reported_sites.add(site)
        if site in self.list_delegated_sites():
            self.check_routes()

    async def _run_probes(self, site: str, stores: list[str]) -> None:
        """Probe after a call has failed, or when the leader asks.

        A fetch needs one store of another site, and a write `pack_copies` - 1 others of this site.
        """
        cluster, own_site = self._peers.cluster, self._peers.site
        required_count = max(1, cluster.get_pack_copies(site) - 1) if site == own_site else 1
        interval_s = compute_probe_interval(len(cluster.sites[own_site].stores))
        candidates, outages = itertools.cycle(stores), self._peers.health[site].outages
        responders: list[str] = []
        while True:
            checked_at = get_time()
            await asyncio.sleep(interval_s)
            has_new_failure = any(outage.failed_at >= checked_at for outage in outages.values())
            has_new_failure |= site in self._reported_sites
            self._reported_sites.discard(site)
            if self.routes.get(site, True) and not has_new_failure and site not in self.probed_sites:
                self.routes.pop(site, None)
                continue
            responders = await self._list_responders(responders[:required_count])
            if len(responders) < required_count:
                targets = [*responders, *itertools.islice(candidates, required_count + SPARE_CANDIDATE_COUNT)]
                responders = await self._list_responders(list(dict.fromkeys(targets)))
            self.routes[site] = len(responders) >= required_count

    async def _run_inbound_probes(self, site: str, stores: list[str]) -> None:
        """A caller cannot tell a firewall from a stopped store, so the store asks to be called back."""
        store_count = len(self._peers.placements[self._peers.site].stores)
        candidates, failure_counts = itertools.cycle(stores), self._inbound_failure_counts
        witness = next(candidates)
        while True:
            await asyncio.sleep(INBOUND_INTERVAL_FACTOR * compute_probe_interval(store_count))
            if not self._probes_inbound:
                continue
            results = {witness: await self._request_callback(witness)}
            for store in itertools.islice(candidates, 0 if results[witness] else INBOUND_WITNESS_COUNT):
                if store not in results and not any(results.values()):
                    witness, results[store] = store, await self._request_callback(store)
            has_failed = False in results.values() and not any(results.values())
            failure_counts[site] = failure_counts[site] + 1 if has_failed else 0

    async def _request_callback(self, store: str) -> bool | None:
        """Return whether `store` reaches this one, or None if that is unknown."""
        with suppress(RpcError):
            return await self._network.call(store, PROBE_ROUTE, self._name, timeout_s=CALL_TIMEOUT_S)
        return None

    async def _list_responders(self, stores: list[str]) -> list[str]:
        return list(itertools.compress(stores, await gather_results(map(self._probe_store, stores))))

    async def _probe_store(self, store: str) -> bool:
        try:
            await self._network.call(
                store, ECHO_BYTES, bytes(PROBE_BYTES), timeout_s=CALL_TIMEOUT_S, lane=FIRST_BULK_LANE
            )
        except RpcError as error:
            return error.code != ErrorCode.UNREACHABLE  # An overloaded store has answered (R15).
        return True
