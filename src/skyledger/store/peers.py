"""One process's view of all stores: which to use for a file, and which to avoid after a failure."""

import contextlib
from collections.abc import Collection, Iterable, Sequence
from functools import partial

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.caps import Direction, create_budgets
from skyledger.net.health import MIN_BACKOFF_S, SILENT_AFTER_S, SiteHealth
from skyledger.net.limiter import LARGE_BODY_BYTES
from skyledger.net.liveness import PROBE_TIMEOUT_S
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Method, Network, ReplyT, RequestT, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.store import FIRST_BULK_LANE, PING_STORE
from skyledger.store.placement import Placement, PlacementKey, get_file_key
from skyledger.system.clock import get_time

FULL_DISK_BACKOFF_S = 2.0
CALL_TIMEOUT_S = 60.0  # For one request of a transfer, so that progress renews the deadline.
MAX_OVERLOAD_WAIT_S = 3600.0
SPARE_CANDIDATE_COUNT = 2  # Stores after the preferred ones that take copies during failures.
# Any other store would give the same answer.
CALLER_ERROR_CODES = (ErrorCode.FORBIDDEN, ErrorCode.INVALID, ErrorCode.REVOKED, ErrorCode.NOT_FOUND)


class StorePeers:
    def __init__(self, network: Network, cluster: ClusterConfig, own_name: str | None = None) -> None:
        self.own_name = own_name  # If this process is a store.
        self._network = network
        self.cluster = cluster
        self.site = network.identity.site
        self.placements = {site: Placement(cluster, site) for site in cluster.sites}
        self.receive_budgets = create_budgets(network, cluster, Direction.RECEIVE)
        self._full_until: dict[str, float] = {}
        self.health = network.health
        self.retry_budget = network.retry_budget

    def report_down_sites(self, sites: Collection[str]) -> None:
        """Use the stores of `sites` last, unless they are all of the other sites, which orders nothing."""
        is_useful = len(sites) < len(self.health) - 1
        for site, health in self.health.items():
            health.is_reported_down = site in sites and is_useful

    def rank_sites(self, sites: Iterable[str]) -> list[str]:
        """Return `sites` with the healthiest first. This site leads unless it is down or silent."""

        def get_rank(site: str) -> tuple[bool, float, bool, bool]:
            health = self.health[site]
            silence_s = max(0.0, -health.get_time_until_silent())
            return health.is_reported_down, silence_s, site != self.site, health.is_failing()

        return sorted(sites, key=get_rank)

    def _get_site_health(self, store: str) -> SiteHealth:
        return self.health[self.cluster.nodes[store].site]

    def is_small_transfer(self, size: int) -> bool:
        """Return whether to use the control lane, which spares a store a second handshake per worker."""
        return size <= LARGE_BODY_BYTES and self._network.identity.role == Role.WORKER

    def is_down(self, store: str) -> bool:
        health = self._get_site_health(store)
        return health.is_reported_down or health.is_store_down(store)

    def record_full_disk(self, store: str) -> None:
        self._full_until[store] = get_time() + FULL_DISK_BACKOFF_S

    def _is_writable(self, store: str) -> bool:
        is_full = store in self._full_until and get_time() < self._full_until[store]
        return not is_full and not self.is_down(store)

    def choose_targets(
        self, key: PlacementKey, count: int, excluded: Collection[str], holders: Sequence[str] = ()
    ) -> list[str]:
        """Return up to `count` local stores to write to. Those that recently failed are the last resort."""
        placement = self.placements[self.site]
        ranking = placement.rank_stores(key)
        writable = (store for store in ranking if store not in excluded and self._is_writable(store))
        return placement.select_stores(writable, count, holders) or placement.select_stores(
            (store for store in ranking if store not in excluded), count, holders
        )

    def list_likely_holders(self, file: FileRef, site: str, count: int | None = None) -> list[str]:
        """Return the stores that a writer would have chosen, without those that are down."""
        placement = self.placements[site]
        live = (store for store in placement.rank_stores(get_file_key(file)) if not self.is_down(store))
        return placement.select_stores(
            live, count or self.cluster.get_pack_copies(site) + SPARE_CANDIDATE_COUNT
        )

    async def call_store(
        self,
        store: str,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_s: float = CALL_TIMEOUT_S,
        lane: int = CONTROL_LANE,
    ) -> ReplyT | RpcError:
        """Return the reply, or the error if another store may succeed. Raise any other error.

        An overloaded store is never replaced: only the refused request is repeated, at the same store.
        """

        def choose_delay(error: RpcError) -> float | None:
            if get_time() - started_at > MAX_OVERLOAD_WAIT_S:
                return None
            if error.is_overload:
                return error.retry_after_s or MIN_BACKOFF_S
            return 0.0 if error.code == ErrorCode.THROTTLED else None

        health, started_at = self._get_site_health(store), get_time()
        needs_token = health.is_store_down(store) and health.has_failed(store)
        if health.is_store_down(store):
            may_call = not needs_token or self.retry_budget.take_token()
        else:
            may_call = await self.probe_store(store, lane)
        if not may_call:
            return RpcError(ErrorCode.UNREACHABLE, health.outages[store].reason)
        call = partial(self._network.call, store, method, request, timeout_s=timeout_s, lane=lane)
        try:
            reply = await self.retry_budget.retry_call(call, choose_delay)
        except RpcError as error:
            if error.code in CALLER_ERROR_CODES or error.is_overload:
                raise
            return error
        if needs_token:
            self.retry_budget.return_token()
        return reply

    async def probe_store(self, store: str, lane: int = FIRST_BULK_LANE) -> bool:
        """Return whether `store` works. After its backoff, one caller spends a short timeout on it."""
        health, is_local = self._get_site_health(store), self.cluster.nodes[store].site == self.site
        if store in health.outages and not health.is_store_down(store):
            health.outages[store].timer.record_failure(get_time())
            factor = health.get_timeout_factor(store)  # Above 1, the ping may wait behind other workers.
            timeout_s = SILENT_AFTER_S if is_local and factor == 1 else PROBE_TIMEOUT_S * factor
            with contextlib.suppress(RpcError):
                await self._network.call(store, PING_STORE, None, timeout_s=timeout_s, lane=lane)
        return store not in health.outages
