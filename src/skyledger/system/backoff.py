"""The delay before something that has failed is started again."""

import math
import random


class Backoff:
    def __init__(self, initial_delay_s: float, max_delay_s: float) -> None:
        self._initial_delay_s = initial_delay_s
        self._max_delay_s = max_delay_s
        self.delay_s = 0.0  # After the latest failure, before jitter.

    def record_failure(self) -> float:
        """Return the delay, which doubles with each consecutive failure. Jitter separates retries (R15)."""
        self.delay_s = min(2 * self.delay_s or self._initial_delay_s, self._max_delay_s)
        return self.delay_s * random.uniform(0.5, 1.0)

    def reset_delay(self) -> None:
        self.delay_s = 0.0


class RetryTimer:
    """When a peer that has failed may be used again."""

    def __init__(self, initial_delay_s: float, max_delay_s: float) -> None:
        self._backoff = Backoff(initial_delay_s, max_delay_s)
        self._retry_at = -math.inf

    def is_waiting(self, now: float) -> bool:
        return now < self._retry_at

    def record_failure(self, now: float) -> None:
        """Concurrent calls fail together, so only a failure after the delay doubles it."""
        if not self.is_waiting(now):
            self._retry_at = now + self._backoff.record_failure()

    def restart_delay(self, now: float) -> None:
        """Wait from `now`, without doubling the delay."""
        self._retry_at = now + (self._backoff.delay_s or self._backoff.record_failure())

    def record_success(self, now: float) -> None:
        if not self.is_waiting(now):
            self._backoff.reset_delay()
