"""Enforces a site's `link_mbit_s`.

One store, the *arbiter*, schedules the time of each link. A process reserves `size / cap` seconds there, and
may transfer `size` bytes once that interval has passed. Intervals never overlap, so the site stays within the
cap however the demand is distributed.
"""

import asyncio
import enum
import math
from functools import cached_property
from typing import Annotated

import msgspec

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.health import SILENT_AFTER_S
from skyledger.net.liveness import PROBE_TIMEOUT_S
from skyledger.net.rpc import ErrorCode, Identity, Method, Network, RpcError
from skyledger.system.clock import get_time

BURST_S = 0.1  # Idle link time that can still be reserved. It absorbs the latency of reservations.
PREFETCH_S = 0.1  # Link time that all stores together reserve beyond their demand, to save calls.
MAX_RESERVATION_S = 0.05  # Busy processes alternate at this granularity.
MAX_WAIT_S = 1.0  # Below the delay after which a receiver hedges a request.
ARBITER_CANDIDATE_COUNT = 3


class Direction(enum.StrEnum):
    SEND = "send"
    RECEIVE = "receive"


class Reservation(msgspec.Struct, frozen=True, array_like=True):
    peer_site: str
    direction: Direction
    duration_s: Annotated[float, msgspec.Meta(ge=0, le=MAX_RESERVATION_S)]


# The reply is the number of seconds until the end of the reserved interval.
# A reservation is part of a read from another site, and stores nothing.
RESERVE_LINK = Method("link.reserve", Reservation, float, local_roles=tuple(Role), allows_readers=True)


class LinkArbiter:
    def __init__(self, cluster: ClusterConfig) -> None:
        self._reserved_until = {site: dict.fromkeys(Direction, -math.inf) for site in cluster.sites}

    async def reserve_link(self, _caller: Identity, reservation: Reservation) -> float:
        if (reserved_until := self._reserved_until.get(reservation.peer_site)) is None:
            raise RpcError(ErrorCode.INVALID, f"peer_site {reservation.peer_site!r} is not a site")
        now, direction = get_time(), reservation.direction
        reserved_until[direction] = max(reserved_until[direction], now - BURST_S) + reservation.duration_s
        return max(reserved_until[direction] - now, 0.0)


class LinkBudget:
    """Credit, in bytes, for one direction of one link. Each instance has at most one pending reservation."""

    def __init__(
        self, network: Network, cluster: ClusterConfig, peer_site: str, direction: Direction
    ) -> None:
        self._network = network
        self._cluster = cluster
        self._peer_site = peer_site
        self._direction = direction
        self._lock = asyncio.Lock()  # Serves waiters in order of arrival.
        self._credit_bytes = 0
        self._demand_bytes = 0
        self._reserved_bytes = 0  # Reserved bytes become credit at `delayed_until`.
        self.delayed_until = -math.inf

    @cached_property
    def _stores(self) -> list[str]:
        return self._cluster.list_nodes(self._network.identity.site, Role.STORE)

    def get_byte_rate(self) -> float:
        """Return the cap, or infinity. It changes when the cluster file is reloaded."""
        mbit_s = self._cluster.get_link_cap(self._network.identity.site, self._peer_site)
        return math.inf if mbit_s is None else mbit_s * 1e6 / 8

    @property
    def is_capped(self) -> bool:
        return self.get_byte_rate() < math.inf

    def get_credit(self) -> float:
        return self._credit_bytes if self.is_capped else math.inf

    def spend_credit(self, size: int) -> None:
        if self.is_capped:
            self._credit_bytes -= size

    async def acquire_credit(self, size: int, timeout_s: float = MAX_WAIT_S) -> None:
        """Spend `size` bytes, or raise THROTTLED. Credit gained before the timeout remains for a retry."""
        if not await self.wait_for_credit(size, timeout_s):
            site = self._network.identity.site
            raise RpcError(ErrorCode.THROTTLED, f"{site} has reached its link_mbit_s for {self._peer_site}")
        self.spend_credit(size)

    async def wait_for_credit(self, size: int, timeout_s: float) -> bool:
        """Return whether the credit is at least `size` bytes."""
        if not size or not self.is_capped:
            return True
        deadline = get_time() + timeout_s
        self._demand_bytes += size
        try:
            async with self._lock:
                while self.get_credit() < size:
                    if not self._reserved_bytes and get_time() < deadline:
                        await self._reserve_bytes()
                    await asyncio.sleep(max(min(self.delayed_until, deadline) - get_time(), 0))
                    if max(self.delayed_until, get_time()) >= deadline:
                        return False
                    self._credit_bytes += self._reserved_bytes
                    self._reserved_bytes = 0
                return True
        finally:
            self._demand_bytes -= size

    async def _reserve_bytes(self) -> None:
        byte_rate = self.get_byte_rate()
        demand_s = (self._demand_bytes - self._credit_bytes) / byte_rate
        duration_s = min(demand_s + PREFETCH_S / len(self._stores), MAX_RESERVATION_S)
        if delay_s := await self._call_arbiter(Reservation(self._peer_site, self._direction, duration_s)):
            self.delayed_until = get_time() + delay_s
        self._reserved_bytes = math.ceil(duration_s * byte_rate)

    async def _call_arbiter(self, reservation: Reservation) -> float:
        """The arbiter is the first store that answers. Without one, each store has an equal share."""
        outages = self._network.health[self._network.identity.site].outages
        for store in self._stores[:ARBITER_CANDIDATE_COUNT]:
            # A growing backoff would prolong the time in which two arbiters each grant the cap.
            if store in outages and get_time() < outages[store].failed_at + PROBE_TIMEOUT_S:
                continue
            timeout_s = SILENT_AFTER_S if store in outages else PROBE_TIMEOUT_S
            try:
                return await self._network.call(store, RESERVE_LINK, reservation, timeout_s=timeout_s)
            except RpcError as error:
                if error.is_overload:
                    break
        return reservation.duration_s * len(self._stores)


def create_budgets(network: Network, cluster: ClusterConfig, direction: Direction) -> dict[str, LinkBudget]:
    """Return a budget for each site. That of the process's own site is never capped."""
    return {site: LinkBudget(network, cluster, site, direction) for site in cluster.sites}
