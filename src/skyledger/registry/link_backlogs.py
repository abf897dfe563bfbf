"""Measures how long each link between sites needs for its backlog."""

import math
from dataclasses import dataclass

from skyledger.protocol.operator import Status

RATE_WINDOW_S = 30.0
MIN_BACKLOG_AGE_S = 1.0  # Round trips and report delays give even a fast link a backlog for this long.


@dataclass
class _Link:
    sampled_at: float
    idle_at: float  # The last sample without a backlog.
    received_bytes: int
    backlog_bytes: int
    # Both sums decay, and `busy_s` counts only the intervals with a backlog.
    recent_bytes: float = 0.0
    busy_s: float = 0.0

    def record_sample(self, received_bytes: int, backlog_bytes: int, now: float) -> None:
        if backlog_bytes or self.backlog_bytes:
            decay = math.exp((self.sampled_at - now) / RATE_WINDOW_S)
            # A store's restart lowers `received_bytes`.
            self.recent_bytes = decay * self.recent_bytes + max(0, received_bytes - self.received_bytes)
            self.busy_s = decay * self.busy_s + now - self.sampled_at
        self.sampled_at, self.received_bytes, self.backlog_bytes = now, received_bytes, backlog_bytes
        if not backlog_bytes:
            self.idle_at = now

    def compute_transfer_time(self) -> float:
        if self.sampled_at - self.idle_at < MIN_BACKLOG_AGE_S:
            return 0.0
        return self.backlog_bytes * self.busy_s / self.recent_bytes if self.recent_bytes else math.inf


class LinkBacklogs:
    def __init__(self) -> None:
        self._links: dict[tuple[str, str], _Link] = {}
        self._stale_at = -math.inf  # When a site with unaccepted jobs was last stale.
        self._was_recently_stale = False

    def record_status(self, status: Status, now: float) -> None:
        """Omits the links of stale sites, whose counters do not change."""
        previous_links, self._links = self._links, {}
        for target, site in status.sites.items():
            if site.stale and not site.fenced and site.accepted_job_count < site.owned_job_count:
                self._stale_at = now
            for source, counters in site.inbound_links.items():
                if site.stale or status.sites[source].stale:
                    continue
                backlog_bytes = counters.get("backlog_bytes", 0)
                received_bytes = sum(counters.values()) - backlog_bytes
                link = previous_links.get((source, target)) or _Link(now, now, received_bytes, backlog_bytes)
                link.record_sample(received_bytes, backlog_bytes, now)
                self._links[source, target] = link
        self._was_recently_stale = now - self._stale_at <= RATE_WINDOW_S

    def compute_transfer_time(self) -> float:
        """Return the seconds that the slowest link needs; infinite if its rate is unknown."""
        return max((link.compute_transfer_time() for link in self._links.values()), default=0.0)

    def has_persistent_backlog(self) -> bool:
        """A saturated link makes its sites stale, which discards its samples, so that counts as one."""
        return self._was_recently_stale or any(
            link.sampled_at - link.idle_at > RATE_WINDOW_S for link in self._links.values()
        )
