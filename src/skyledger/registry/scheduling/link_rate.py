"""The rate of a site's inbound links, measured while they are saturated."""

import math

from skyledger.protocol.sites import SiteReport

SAMPLE_INTERVAL_S = 4.0
MIN_BACKLOG_S = 2.0


class LinkRateEstimator:
    """Uses the highest rate of any link, so that a stalled link does not pass for a slow one."""

    def __init__(self) -> None:
        self._samples: dict[str, tuple[float, int]] = {}  # By source: the time and the received bytes.
        self._peak_bytes_per_s = 0.0
        self._was_saturated = False

    @property
    def bytes_per_s(self) -> float:
        """Infinite unless the link had a backlog at that rate."""
        return self._peak_bytes_per_s if self._was_saturated else math.inf

    def record_report(self, report: SiteReport, now: float) -> None:
        for source, counters in report.inbound_links.items():
            sample = now, report.sum_received_bytes(source)
            sampled_at, previous_bytes = self._samples.setdefault(source, sample)
            if now - sampled_at >= SAMPLE_INTERVAL_S:
                self._samples[source] = sample
                if (
                    bytes_per_s := (sample[1] - previous_bytes) / (now - sampled_at)
                ) > self._peak_bytes_per_s:
                    self._peak_bytes_per_s = bytes_per_s
                    self._was_saturated = counters.get("backlog_bytes", 0) > MIN_BACKLOG_S * bytes_per_s
