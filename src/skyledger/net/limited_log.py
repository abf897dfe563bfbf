"""Bounds the number of warnings that peers can cause."""

import logging
import math

from skyledger.system.clock import get_time

INTERVAL_S = 60.0
MAX_WARNINGS_PER_INTERVAL = 10


class RateLimitedLog:
    def __init__(self, logger: logging.Logger) -> None:
        self._logger = logger
        self._interval_end = -math.inf
        self._warning_count = 0

    def log_warning(self, message: str, *arguments: object) -> None:
        if (now := get_time()) >= self._interval_end:
            self._interval_end, self._warning_count = now + INTERVAL_S, 0
        self._warning_count += 1
        if self._warning_count == MAX_WARNINGS_PER_INTERVAL:
            message += f" (suppressing such warnings for {self._interval_end - now:.0f} s)"
        if self._warning_count <= MAX_WARNINGS_PER_INTERVAL:
            self._logger.warning(message, *arguments)
