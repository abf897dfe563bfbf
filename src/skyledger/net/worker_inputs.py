"""R15.2: limits the workers' share of each loop iteration, so no heartbeat waits for a whole fleet.

An admitted upload needs dozens of iterations too, so it finishes only while they are short.
"""

import asyncio
import math
import time
from collections import deque
from collections.abc import Callable

from skyledger.net.limiter import SMOOTHING_FACTOR

SLICE_S = 0.005
# An input also costs system calls and callbacks outside its slice, so a longer iteration halves their number.
MAX_ITERATION_S = 0.25
MAX_SLICE_INPUTS = 128
SATURATED_DELAY_S = 0.1  # A server is saturated while the mean delay of workers' input is higher.
MAX_COUNTED_DELAY_S = 0.5  # One pause of the process does not show that it lacks CPU time.
SAMPLE_EXPIRY_S = 4.0


class WorkerInputQueue:
    def __init__(self) -> None:
        self._inputs: deque[tuple[float, Callable[[], None]]] = deque()  # With their arrival times.
        self._slice_started_at: float | None = None  # If the current iteration has had input from a worker.
        self._input_count = 0  # In the current slice.
        self._max_input_count = MAX_SLICE_INPUTS
        self._mean_delay_s = 0.0
        self._sampled_at = -math.inf

    @property
    def is_saturated(self) -> bool:
        is_current = time.monotonic() - self._sampled_at < SAMPLE_EXPIRY_S
        return is_current and self._mean_delay_s > SATURATED_DELAY_S

    def measure_delay(self) -> float:
        """Return the seconds for which the oldest deferred input has waited."""
        return time.monotonic() - self._inputs[0][0] if self._inputs else 0.0

    def defer_input(self, process_input: Callable[[], None]) -> bool:
        """Return True if a later iteration calls `process_input`. Otherwise the caller processes it now."""
        if self._slice_started_at is None:
            self._start_slice()
        elif self._inputs or self._is_slice_full(self._slice_started_at):
            self._inputs.append((time.monotonic(), process_input))
            return True
        self._input_count += 1
        return False

    def _is_slice_full(self, started_at: float) -> bool:
        return self._input_count >= self._max_input_count or time.monotonic() > started_at + SLICE_S

    def _start_slice(self) -> float:
        started_at = self._slice_started_at = time.monotonic()
        if started_at - self._sampled_at >= SAMPLE_EXPIRY_S:
            self._mean_delay_s = 0.0
        self._input_count = 0
        asyncio.get_running_loop().call_soon(self._end_slice, started_at)
        return started_at

    def _end_slice(self, started_at: float) -> None:
        self._record_iteration(time.monotonic() - started_at)
        self._slice_started_at = None
        if self._inputs:
            started_at = self._start_slice()
        while self._inputs:
            self._input_count += 1
            self._inputs.popleft()[1]()
            if self._is_slice_full(started_at):
                return

    def _record_iteration(self, duration_s: float) -> None:
        delay_s = min(max(duration_s, self.measure_delay()), MAX_COUNTED_DELAY_S)
        self._mean_delay_s += SMOOTHING_FACTOR * (delay_s - self._mean_delay_s)
        self._sampled_at = time.monotonic()
        if duration_s > MAX_ITERATION_S:
            self._max_input_count = max(self._input_count // 2, 1)
        else:
            self._max_input_count = min(self._max_input_count + 1, MAX_SLICE_INPUTS)
