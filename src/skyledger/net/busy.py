"""Lets a callback declare that it is long but finite, so that its event loop does not count as hung (R15)."""

import math
import time

MAX_BUSY_S = 15.0


class BusyMarker:
    """A reentrant context manager for work that a successor would have to do too.

    It must not span an `await`. Other threads read `is_busy`.
    """

    def __init__(self) -> None:
        self._depth = 0
        self._busy_until = -math.inf

    @property
    def is_busy(self) -> bool:
        return time.monotonic() < self._busy_until

    def __enter__(self) -> None:
        if not self._depth:
            self._busy_until = time.monotonic() + MAX_BUSY_S
        self._depth += 1

    def __exit__(self, *_exception: object) -> None:
        self._depth -= 1
        if not self._depth:
            self._busy_until = min(self._busy_until, time.monotonic())
