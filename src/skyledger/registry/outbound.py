"""The open handoffs to one other site: whether another may start, and how fast the site takes them."""

import math
from dataclasses import dataclass

from skyledger.protocol.sites import Offer

MIN_OFFERS_PER_SITE = 256  # The limit is this and one for each of its stores.
MAX_OFFERS_PER_SITE = 768  # Leaves room for other calls on the connection, which runs at most 1,024.
# A transfer cannot be recalled, and a frontier block or a hedge may become unnecessary meanwhile. So only
# about this many seconds of their bytes are offered at a time.
WINDOW_S = 2.0
MIN_WINDOW_BYTES_PER_STORE = 1_400_000  # A transfer can be slow because one store is, not the link.
THROUGHPUT_DECAY_S = 60.0


@dataclass(slots=True)
class Handoff:
    offer: Offer
    site: str
    is_windowed: bool  # A frontier block or a hedge.
    started_at: float
    peak_backlog_bytes: int = 0  # Of the link to `site`, since `started_at`.
    is_overdue: bool = False


class OutboundLink:
    def __init__(self, store_count: int) -> None:
        self.offered_bytes = 0
        self.overdue_bytes = 0  # Included in `offered_bytes`.
        self.failed_at = -math.inf
        self.bytes_per_s = 0.0  # The throughput as of the latest delivery, or 0 before the first.
        self._offer_count = 0
        self._max_offer_count = min(MIN_OFFERS_PER_SITE + store_count, MAX_OFFERS_PER_SITE)
        self._windowed_bytes = 0
        self._window = self._min_window = MIN_WINDOW_BYTES_PER_STORE * store_count
        self._recent_bytes = 0.0  # Of manifests and published outputs, delivered in about `WINDOW_S`.
        # Their ratio is the throughput. They decay only during a backlog, so an idle link keeps its estimate.
        self._delivered_bytes = 0.0
        self._busy_s = 0.0
        self._updated_at = -math.inf

    @property
    def backlog_bytes(self) -> int:
        return self.offered_bytes - self.overdue_bytes

    def has_capacity(self, now: float, *, is_windowed: bool) -> bool:
        self._advance_time(now)
        # Busy stores make handoffs slow even on a fast link, so its proven rate overrides their duration.
        is_window_full = self._windowed_bytes >= max(self._window, self._recent_bytes)
        return self._offer_count < self._max_offer_count and not (is_windowed and is_window_full)

    def add_handoff(self, handoff: Handoff, now: float) -> None:
        self._add_load(handoff, 1, now)

    def remove_handoff(self, handoff: Handoff, now: float) -> None:
        self._add_load(handoff, -1, now)

    def mark_overdue(self, handoff: Handoff, now: float) -> None:
        self.remove_handoff(handoff, now)
        handoff.is_overdue = True
        self.add_handoff(handoff, now)

    def record_delivery(self, handoff: Handoff, now: float) -> None:
        self._advance_time(now)
        offer = handoff.offer
        if not offer.with_inputs:  # INPUT packs may have been pushed long before their offer.
            self._recent_bytes += offer.size
        self._delivered_bytes += offer.size
        if self._busy_s:
            self.bytes_per_s = self._delivered_bytes / self._busy_s
        if handoff.is_windowed:
            change = offer.size if now - handoff.started_at < WINDOW_S else -offer.size // 2
            self._window = max(self._window + change, self._min_window)

    def _add_load(self, handoff: Handoff, sign: int, now: float) -> None:
        self._advance_time(now)
        byte_count = sign * handoff.offer.size
        self._offer_count += sign
        self.offered_bytes += byte_count
        self.overdue_bytes += byte_count * handoff.is_overdue
        self._windowed_bytes += byte_count * handoff.is_windowed

    def _advance_time(self, now: float) -> None:
        if (elapsed_s := now - self._updated_at) <= 0:
            return
        self._updated_at = now
        self._recent_bytes *= math.exp(-elapsed_s / WINDOW_S)
        if self.backlog_bytes:
            decay = math.exp(-elapsed_s / THROUGHPUT_DECAY_S)
            self._delivered_bytes *= decay
            self._busy_s = self._busy_s * decay + THROUGHPUT_DECAY_S * (1 - decay)
