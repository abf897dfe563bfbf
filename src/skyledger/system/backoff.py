"""The delay before something that has failed is started again."""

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
