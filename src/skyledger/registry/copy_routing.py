"""Which link takes a second copy that any site may hold, and when (journal/full-links.md).

A transfer cannot be recalled, and a link's rate can change. So while links are saturated, each gets only a
few seconds of large offers. The others are *deferred*, and are routed again at the rates of that time.
"""

import math
from collections import deque
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from skyledger.protocol.sites import CopyBacklog
from skyledger.registry.outbound import Handoff
from skyledger.store.placement import SMALL_FILE_BYTES

RATE_INTERVAL_S = 3.0  # The counters change only with the stores' heartbeats.
MIN_BACKLOG_S = 1.0  # Round trips give even an underused link a shorter backlog.
MIN_BACKLOG_BYTES = 1 << 20  # A smaller one may wait for one busy store, and shows no rate of the link.
SATURATION_LIFETIME_S = 30.0
MAX_QUEUE_S = 4.0  # Covers the age of a report, and the round trips before a transfer starts.
MAX_DEFERRAL_S = 10.0  # Since a link's last large offer. Its queue may be a transfer that is stuck.
HANDOFF_LATENCY_S = 1.5
MIN_HEDGE_SPEEDUP = 1.5
SLOW_LINK_RATIO = 0.5  # To the rate of the fastest link.
SLOW_LINK_MARGIN = 1.4  # Exceeds the rates' noise. An error costs many more seconds on a slow link.
MAX_SLOW_HANDOFF_S = 60.0  # An older one is hedged even on a busy link, since its shard's acceptance waits.
MIN_BYTES_PER_S = 1.0


class _Sample(NamedTuple):
    reported_at: float
    received_bytes: int
    backlog_bytes: int


class _LinkQueue:
    def __init__(self) -> None:
        self.bytes_per_s = MIN_BYTES_PER_S  # Unless the link is saturated, a lower bound.
        self.saturated_at = self.filled_at = -math.inf
        self.input_bytes = 0  # Of the open offers with INPUT packs.
        self.copy_bytes = 0  # Of the other open offers.
        self.queued_bytes = 0  # The part of `copy_bytes` that has not arrived.
        self.stuck_bytes = 0  # The part of `queued_bytes` that defers no further offer.
        self.deferred_bytes = 0  # Of the deferred offers that this link is expected to take.
        self._samples: deque[_Sample] = deque()

    def record_sample(self, sample: _Sample) -> None:
        samples = self._samples
        if samples and sample.reported_at <= samples[-1].reported_at:
            return
        if samples and sample.received_bytes < samples[-1].received_bytes:  # A new leader's count can fall.
            samples.clear()
        if samples:
            self.queued_bytes -= sample.received_bytes - samples[-1].received_bytes
        # The count of received bytes has other traffic too, and the backlog lacks the latest offers.
        self.queued_bytes = min(
            max(self.queued_bytes, sample.backlog_bytes - self.input_bytes, 0), self.copy_bytes
        )
        self.stuck_bytes = min(self.stuck_bytes, self.queued_bytes)
        samples.append(sample)
        while len(samples) > 1 and sample.reported_at - samples[1].reported_at >= RATE_INTERVAL_S:
            samples.popleft()
        if (interval_s := sample.reported_at - samples[0].reported_at) >= RATE_INTERVAL_S:
            rate = max((sample.received_bytes - samples[0].received_bytes) / interval_s, MIN_BYTES_PER_S)
            if sample.received_bytes == samples[0].received_bytes:
                self.saturated_at = -math.inf  # Its transfers are stuck, which `OutboundLink` handles.
            elif min(item.backlog_bytes for item in samples) > max(MIN_BACKLOG_S * rate, MIN_BACKLOG_BYTES):
                self.bytes_per_s, self.saturated_at = rate, sample.reported_at
            else:
                self.bytes_per_s = max(self.bytes_per_s, rate)

    def is_saturated(self, now: float) -> bool:
        return now - self.saturated_at < SATURATION_LIFETIME_S


class CopyRouter:
    def __init__(self, sites: Iterable[str]) -> None:
        self._queues = {site: _LinkQueue() for site in sites}

    def record_traffic(self, site: str, received_bytes: int, backlog_bytes: int, reported_at: float) -> None:
        self._queues[site].record_sample(_Sample(reported_at, received_bytes, backlog_bytes))

    def add_handoff(self, handoff: Handoff) -> None:
        queue, size = self._queues[handoff.site], handoff.offer.size
        if handoff.offer.with_inputs:
            queue.input_bytes += size
            return
        queue.copy_bytes += size
        queue.queued_bytes += size
        if handoff.is_movable and size >= SMALL_FILE_BYTES:
            queue.filled_at = handoff.started_at

    def remove_handoff(self, handoff: Handoff) -> None:
        queue, size = self._queues[handoff.site], handoff.offer.size
        if handoff.offer.with_inputs:
            queue.input_bytes -= size
        else:
            queue.copy_bytes -= size
            queue.queued_bytes = min(queue.queued_bytes, queue.copy_bytes)

    def has_saturated_link(self, sites: Iterable[str], now: float) -> bool:
        return any(self._queues[site].is_saturated(now) for site in sites)

    def route_copy(self, size: int, sites: Sequence[str], now: float) -> str | None:
        """Return the site that would have `size` bytes first, or None to defer them.

        The link to one of `sites` is saturated. Small offers overtake large ones, and are never deferred.
        """
        rates = {site: self._get_rate(site, sites, now) for site in sites}
        slow_rate = SLOW_LINK_RATIO * max(rates.values())

        def estimate_cost(site: str) -> float:
            margin = SLOW_LINK_MARGIN if rates[site] < slow_rate else 1.0
            return margin * self._estimate_seconds(site, size, sites, now)

        site = min(sites, key=estimate_cost)
        queue = self._queues[site]
        if size < SMALL_FILE_BYTES:
            return site
        if now - queue.filled_at > MAX_DEFERRAL_S and not queue.deferred_bytes:
            queue.stuck_bytes = queue.queued_bytes
        waiting_bytes = queue.queued_bytes - queue.stuck_bytes + queue.deferred_bytes
        if waiting_bytes > MAX_QUEUE_S * rates[site]:
            queue.deferred_bytes += size
            return None
        return site

    def clear_deferred_bytes(self) -> None:
        for queue in self._queues.values():
            queue.deferred_bytes = 0

    def choose_hedge_site(
        self, handoff: Handoff, later_bytes: int, sites: Sequence[str], now: float
    ) -> str | None:
        """Return a site whose link is idle, and would deliver `handoff` much sooner than its own.

        `later_bytes` are queued behind `handoff`.
        """
        queue, size = self._queues[handoff.site], handoff.offer.size
        others = [site for site in sites if site != handoff.site]
        if not (others and queue.is_saturated(now)):
            return None
        sites = [handoff.site, *others]
        remaining_s = (queue.queued_bytes - later_bytes) / queue.bytes_per_s
        site = min(others, key=lambda item: self._estimate_seconds(item, size, sites, now))
        # A hedge sends bytes twice, so a short pause between new offers does not justify a long one.
        pause_s = now - max(item.filled_at for item in self._queues.values())
        is_idle = self._estimate_seconds(site, 0, sites, now) < HANDOFF_LATENCY_S
        is_idle &= pause_s * self._get_rate(site, sites, now) > size
        hedge_s = HANDOFF_LATENCY_S + self._estimate_seconds(site, size, sites, now)
        is_useful = remaining_s > MIN_HEDGE_SPEEDUP * hedge_s
        return site if is_useful and (is_idle or now - handoff.started_at > MAX_SLOW_HANDOFF_S) else None

    def describe_backlog(self, sites: Sequence[str], deferred_bytes: int, now: float) -> CopyBacklog:
        queues = [self._queues[site] for site in sites]
        return CopyBacklog(
            sum(queue.queued_bytes for queue in queues),
            deferred_bytes,
            sum(self._get_rate(site, sites, now) for site in sites),
            bool(queues) and all(queue.is_saturated(now) for queue in queues),
        )

    def _get_rate(self, site: str, sites: Sequence[str], now: float) -> float:
        """A link that is not saturated is assumed to be at least as fast as any that is."""
        queue = self._queues[site]
        if queue.is_saturated(now):
            return queue.bytes_per_s
        saturated = (other for other in map(self._queues.__getitem__, sites) if other.is_saturated(now))
        return max(item.bytes_per_s for item in (queue, *saturated))

    def _estimate_seconds(self, site: str, size: int, sites: Sequence[str], now: float) -> float:
        queue = self._queues[site]
        byte_count = queue.input_bytes + queue.queued_bytes + queue.deferred_bytes + size
        return byte_count / self._get_rate(site, sites, now)
