"""Bounds the rate of each link between sites, and so the time that a campaign's transfers need."""

import math
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from typing import NamedTuple

from skyledger.protocol.operator import Status
from skyledger.protocol.store import CHUNK_BYTES
from skyledger.registry.pending_transfers import PendingTransfers

BYTES_PER_MBIT = 125_000
RATE_WINDOW_S = 30.0
MIN_SAMPLE_INTERVAL_S = 0.45  # The counters change only with the stores' heartbeats.
MIN_BACKLOG_S = 2.0  # Round trips and report delays give even a fast link a shorter backlog.
MIN_BACKLOG_AGE_S = 10.0  # A transfer's first seconds understate the rate.


class TransferTime(NamedTuple):
    seconds: float
    links: str  # Names the slowest ones.


@dataclass
class _Rate:
    """Both sums decay with the time that they cover."""

    byte_count: float = 0.0
    seconds: float = 0.0

    @property
    def bytes_per_s(self) -> float:
        return self.byte_count / self.seconds if self.seconds else 0.0

    def add_interval(self, byte_count: int, seconds: float) -> None:
        decay = math.exp(-seconds / RATE_WINDOW_S)
        self.byte_count, self.seconds = decay * self.byte_count + byte_count, decay * self.seconds + seconds


@dataclass
class _Link:
    sampled_at: float = -math.inf
    is_stale: bool = True
    received_bytes: int = 0
    backlog_bytes: int = 0
    cap_bytes_per_s: float = math.inf
    burst_bytes_per_s: float = 0.0  # The highest rate of an interval that began without a backlog.
    backlog_rate: _Rate = field(default_factory=_Rate)  # Over the intervals that began with one.
    backlog_age_s: float = 0.0
    report_age_s: float = 0.0  # Of the counters, when the latest status was recorded.
    uncounted_bytes: int = 0  # Each store counts only whole chunks, so this much more may have arrived.

    @property
    def is_saturated(self) -> bool:
        rate = self.backlog_rate.bytes_per_s
        is_persistent = self.backlog_age_s >= MIN_BACKLOG_AGE_S and not self.is_stale
        return is_persistent and self.backlog_bytes >= MIN_BACKLOG_S * rate > 0

    @property
    def min_bytes_per_s(self) -> float:
        """What the link has proven. Small transfers understate it, since they mostly wait for round trips."""
        return min(max(self.burst_bytes_per_s, self.backlog_rate.bytes_per_s), self.max_bytes_per_s)

    @property
    def max_bytes_per_s(self) -> float:
        return min(self.backlog_rate.bytes_per_s if self.is_saturated else math.inf, self.cap_bytes_per_s)

    def get_best_case(self) -> tuple[float, float]:
        """Return the least backlog and the highest rate that the counters allow."""
        rate, bytes_per_s = self.backlog_rate, self.cap_bytes_per_s
        if self.is_saturated:
            bytes_per_s = min((rate.byte_count + self.uncounted_bytes) / rate.seconds, bytes_per_s)
        recent_bytes = bytes_per_s * self.report_age_s if self.report_age_s > 0 else 0.0
        return max(0.0, self.backlog_bytes - self.uncounted_bytes - recent_bytes), bytes_per_s

    def record_sample(self, counters: Mapping[str, int], reported_at: float) -> None:
        if (interval_s := reported_at - self.sampled_at) < MIN_SAMPLE_INTERVAL_S:
            return
        backlog_bytes = counters.get("backlog_bytes", 0)
        received_bytes = sum(counters.values()) - backlog_bytes
        byte_count = max(0, received_bytes - self.received_bytes)
        if not self.backlog_bytes:
            self.burst_bytes_per_s = max(self.burst_bytes_per_s, byte_count / interval_s)
            self.backlog_age_s = 0.0
        elif self.is_stale and interval_s > RATE_WINDOW_S:  # An outage says nothing about the rate.
            self.backlog_age_s = 0.0
        else:
            self.backlog_rate.add_interval(byte_count, interval_s)
            self.backlog_age_s += interval_s
        self.sampled_at, self.received_bytes, self.backlog_bytes = reported_at, received_bytes, backlog_bytes


class LinkRates:
    def __init__(self) -> None:
        self._links: dict[str, dict[str, _Link]] = {}  # By source, and by target that can take copies.

    @property
    def is_saturated(self) -> bool:
        return any(link.is_saturated for links in self._links.values() for link in links.values())

    def record_status(self, status: Status, now: float) -> None:
        previous_links = self._links
        sites = {name: site for name, site in status.sites.items() if not site.fenced}
        self._links = {source: {} for source in sites}
        for source, links in self._links.items():
            for target, site in sites.items():
                if target != source and (site.store_count or site.stale):
                    link = links[target] = previous_links.get(source, {}).get(target) or _Link()
                    link.record_sample(site.inbound_links.get(source, {}), now - site.age_s)
                    link.report_age_s = now - link.sampled_at
                    link.uncounted_bytes = CHUNK_BYTES * site.store_count
                    link.is_stale = site.stale or sites[source].stale
                    link.cap_bytes_per_s = BYTES_PER_MBIT * site.link_mbit_s.get(source, math.inf)

    def compute_lower_bound(self, transfers: PendingTransfers, jobs_s: float) -> float:
        """Like `compute_min_time`, and allow for the counters' age and granularity."""
        times = self._iterate_times(transfers, jobs_s, min, _Link.get_best_case)
        return max((item.seconds for item in times), default=jobs_s)

    def compute_min_time(self, transfers: PendingTransfers, jobs_s: float) -> TransferTime:
        """Return the time for the fewest bytes at the highest possible rates, if the jobs take `jobs_s`."""
        times = self._iterate_times(
            transfers, jobs_s, min, lambda link: (link.backlog_bytes, link.max_bytes_per_s)
        )
        return max(times, default=TransferTime(jobs_s, ""))

    def compute_max_time(self, transfers: PendingTransfers, jobs_s: float) -> TransferTime:
        """Return the time for the most bytes at the proven rates. Infinite if a needed link has none."""
        times = self._iterate_times(
            transfers, jobs_s, max, lambda link: (link.backlog_bytes, link.min_bytes_per_s)
        )
        return max(times, default=TransferTime(jobs_s, ""))

    def _iterate_times(
        self,
        transfers: PendingTransfers,
        jobs_s: float,
        select: Callable[[float, float], float],
        get_backlog_and_rate: Callable[[_Link], tuple[float, float]],
    ) -> Iterator[TransferTime]:
        """Two counts bracket the bytes.

        One has the backlog, with frontiers that may become unnecessary, but no block that awaits its offer.
        The other has all unaccepted blocks, of which some have already crossed.
        """
        future, unaccepted = transfers.future_bytes, transfers.unaccepted_bytes
        for source, links in self._links.items():
            rates, queued_bytes = [], future[source, None]
            for target, link in links.items():
                backlog_bytes, bytes_per_s = get_backlog_and_rate(link)
                rates.append(bytes_per_s)
                size = backlog_bytes + future[source, target]
                queued_bytes += size
                size = select(size, unaccepted[source, target])  # Other second copies can change links.
                yield TransferTime(_divide_bytes(size, rates[-1]), f"the link from {source} to {target}")
            if rates:
                size = select(queued_bytes, sum(unaccepted[source, target] for target in (None, *links)))
                last_block_s = _divide_bytes(transfers.last_block_bytes.get(source, 0.0), max(rates))
                seconds = max(_divide_bytes(size, sum(rates)), jobs_s + last_block_s)
                yield TransferTime(seconds, f"the links from {source}")


def _divide_bytes(byte_count: float, bytes_per_s: float) -> float:
    return byte_count / bytes_per_s if bytes_per_s else math.inf if byte_count else 0.0
