"""When to add the route through the third site to a slow direct link."""

from skyledger.system.backoff import Backoff

MEASUREMENT_S = 4.0
MEASUREMENT_LIFETIME_S = 15.0
MIN_BACKLOG_S = 10.0
MIN_SPEEDUP = 1.5  # The detour loads two links, so equal speed does not justify it.
MIN_RETRY_DELAY_S = 30.0
MAX_RETRY_DELAY_S = 600.0


class RelayPolicy:
    """Tries the detour with real transfers while the backlog is long, and keeps it while it is faster."""

    def __init__(self) -> None:
        self.is_enabled = False
        self._started_at: float | None = None
        self._direct_bytes = 0
        self._detour_bytes = 0
        self._compared_at = 0.0
        self._retry_at = 0.0
        self._backoff = Backoff(2 * MIN_RETRY_DELAY_S, MAX_RETRY_DELAY_S)  # Jitter can halve a delay.
        self._rejected_rate = 0.0  # The detour's rate in bytes per second when it was last disabled.

    def record_reply(self, reply_bytes: int, *, is_detour: bool) -> None:
        if is_detour:
            self._detour_bytes += reply_bytes
        else:
            self._direct_bytes += reply_bytes

    def update_choice(self, now: float, backlog_bytes: int, *, is_saturated: bool) -> None:
        """Rates are comparable only over an interval in which the windows were always full."""
        if is_saturated and self._started_at is not None:
            elapsed_s = now - self._started_at
            if elapsed_s < MEASUREMENT_S:
                return
            self._compare_rates(
                now, backlog_bytes, self._direct_bytes / elapsed_s, self._detour_bytes / elapsed_s
            )
        elif now - self._compared_at > MEASUREMENT_LIFETIME_S:
            self.is_enabled = False
        self._started_at = now if is_saturated else None
        self._direct_bytes = self._detour_bytes = 0

    def _compare_rates(self, now: float, backlog_bytes: int, direct_rate: float, detour_rate: float) -> None:
        self._compared_at = now
        if not self.is_enabled:
            is_due = now >= self._retry_at or self._rejected_rate > 2 * MIN_SPEEDUP * direct_rate
            self.is_enabled = is_due and backlog_bytes > MIN_BACKLOG_S * direct_rate
        elif detour_rate > MIN_SPEEDUP * direct_rate:
            self._backoff.reset_delay()
        else:
            self.disable_detour(now, detour_rate)

    def disable_detour(self, now: float, detour_rate: float = 0.0) -> None:
        if self.is_enabled:
            self.is_enabled = False
            self._rejected_rate = detour_rate
            self._retry_at = now + self._backoff.record_failure()
