"""The open handoffs to one other site: whether another may start, and which are overdue."""

import math
from dataclasses import dataclass

from skyledger.protocol.sites import Offer

MIN_OFFERS_PER_SITE = 256  # The limit for a site is this number plus the site's store count.
MAX_OFFERS_PER_SITE = 768  # Leaves room for other calls on the connection, which runs at most 1,024.
# A transfer cannot be recalled, and a frontier block or a hedge may become unnecessary meanwhile. So only
# about this many seconds of their bytes are offered at a time.
WINDOW_S = 2.0
MIN_WINDOW_BYTES_PER_STORE = 3_000_000  # A transfer can be slow because one store is, not the link.
MIN_OVERDUE_AGE_S = 10.0  # Longer than a failover, or a store's own switch to another replica.
IDLE_TIMEOUT_S = 60.0  # A saturated link with resets can report no traffic for over 5 s.
OVERDUE_BACKLOG_RATIO = 2.0


@dataclass(slots=True)
class Handoff:
    offer: Offer
    site: str
    is_windowed: bool  # A frontier block or a hedge.
    started_at: float
    initial_delivered_bytes: int = 0  # The link's total at `started_at`.
    peak_backlog_bytes: int = 0  # The link's largest backlog since `started_at`, without overdue handoffs.
    is_overdue: bool = False
    is_movable: bool = False  # A second copy that another site could take instead.


class OutboundLink:
    def __init__(self, store_count: int) -> None:
        self.offered_bytes = 0
        self.overdue_bytes = 0  # Included in `offered_bytes`.
        self.failed_at = -math.inf
        self._offer_count = 0
        self._max_offer_count = min(MIN_OFFERS_PER_SITE + store_count, MAX_OFFERS_PER_SITE)
        self._windowed_bytes = 0
        self._window = self._min_window = MIN_WINDOW_BYTES_PER_STORE * store_count
        self._recent_deliveries = (-math.inf, 0.0)  # Time, and a decaying sum of bytes.
        self._peak_recent_bytes = 0.0  # The largest such sum, without the delivery that ended it.
        self._delivered_bytes = 0  # The total size of the offers that got a receipt.
        self._received_bytes = 0  # As reported by the site's stores, so it also rises during a transfer.
        self._active_at = self._reported_at = -math.inf

    def has_capacity(self, now: float, *, is_windowed: bool) -> bool:
        # Busy stores make handoffs slow even on a fast link, so its proven rate overrides their duration.
        is_window_full = self._windowed_bytes >= max(self._window, self._sum_recent_bytes(now))
        return self._offer_count < self._max_offer_count and not (is_windowed and is_window_full)

    def add_handoff(self, handoff: Handoff) -> None:
        handoff.initial_delivered_bytes = self._delivered_bytes
        self._add_load(handoff, 1)

    def remove_handoff(self, handoff: Handoff) -> None:
        self._add_load(handoff, -1)

    def record_traffic(self, received_bytes: int, reported_at: float) -> None:
        self._reported_at = reported_at
        if received_bytes != self._received_bytes:
            self._received_bytes, self._active_at = received_bytes, reported_at

    def record_delivery(self, handoff: Handoff, now: float) -> None:
        size = handoff.offer.size
        self._delivered_bytes += size
        if not handoff.offer.with_inputs:  # INPUT packs may have been pushed long before their offer.
            recent_bytes = self._sum_recent_bytes(now)
            self._peak_recent_bytes = max(self._peak_recent_bytes, recent_bytes)
            self._recent_deliveries = (now, recent_bytes + size)
        if handoff.is_windowed:
            change = size if now - handoff.started_at < WINDOW_S else -size // 2
            self._window = max(self._window + change, self._min_window)

    def mark_if_overdue(self, handoff: Handoff, now: float) -> None:
        """A handoff is overdue if the link's queue does not explain its age.

        That is so if the link is idle, or has delivered its whole backlog more than once in the meantime,
        or once delivered a multiple of its remaining backlog within `WINDOW_S`.
        """
        handoff.peak_backlog_bytes = max(handoff.peak_backlog_bytes, self.offered_bytes - self.overdue_bytes)
        if handoff.is_overdue or now - handoff.started_at < MIN_OVERDUE_AGE_S:
            return
        delivered_bytes = self._delivered_bytes - handoff.initial_delivered_bytes
        is_idle = self._reported_at > self._active_at + IDLE_TIMEOUT_S  # A full link delays reports.
        is_underused = self._peak_recent_bytes > OVERDUE_BACKLOG_RATIO * self.offered_bytes
        if is_idle or is_underused or delivered_bytes > OVERDUE_BACKLOG_RATIO * handoff.peak_backlog_bytes:
            handoff.is_overdue = True
            self.overdue_bytes += handoff.offer.size

    def _sum_recent_bytes(self, now: float) -> float:
        """Return the bytes of manifests and published outputs that the site takes in `WINDOW_S`."""
        delivered_at, byte_count = self._recent_deliveries
        return byte_count * math.exp((delivered_at - now) / WINDOW_S)

    def _add_load(self, handoff: Handoff, sign: int) -> None:
        byte_count = sign * handoff.offer.size
        self._offer_count += sign
        self.offered_bytes += byte_count
        self.overdue_bytes += byte_count * handoff.is_overdue
        self._windowed_bytes += byte_count * handoff.is_windowed
