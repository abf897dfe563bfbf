"""Tells a thread that computes from one that is blocked, polling or suspended (R15)."""

import time
from typing import NamedTuple

from skyledger.system.procfs import read_thread_times

MAX_BUSY_S = 15.0  # Then a computation counts as an infinite loop.
MIN_CPU_SHARE = 0.2  # A thread that shares the interpreter lock with others gets only a part of the time.
MIN_ELAPSED_S = 0.01  # The kernel adds a wait to `queued_s` only at its end, so one may exceed the interval.


class ThreadSample(NamedTuple):
    taken_at: float
    cpu_s: float
    queued_s: float  # Time in the kernel's run queue.

    def has_computed_since(self, previous: "ThreadSample") -> bool:
        """Time in the run queue is disregarded, so that the answer does not depend on the machine's load."""
        elapsed_s = self.taken_at - previous.taken_at - (self.queued_s - previous.queued_s)
        return self.cpu_s - previous.cpu_s > MIN_CPU_SHARE * max(elapsed_s, MIN_ELAPSED_S)


def sample_thread(pid: int, thread_id: int) -> ThreadSample:
    return ThreadSample(time.monotonic(), *read_thread_times(pid, thread_id))
