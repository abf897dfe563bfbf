"""Abandons a blocking call that makes no progress, as on a hung mount."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait
from typing import TypeVar

T = TypeVar("T")

POLL_COUNT = 10  # For each timeout.


def call_with_idle_timeout(function: Callable[[], T], timeout_s: float) -> T:
    """Blocks. Raise `TimeoutError` once `function` has used no CPU time for `timeout_s`.

    A slow filesystem still returns from system calls, so the total duration is unlimited.
    """
    result: Future[T] = Future()
    clock: Future[int] = Future()

    def run_function() -> None:
        clock.set_result(time.pthread_getcpuclockid(threading.get_ident()))
        try:
            result.set_result(function())
        except BaseException as error:
            result.set_exception(error)
        is_released.wait()  # The clock is invalid once its thread has ended.

    is_released, cpu_ns, idle_count = threading.Event(), None, 0
    threading.Thread(target=run_function, daemon=True).start()
    try:
        while not wait([result], timeout_s / POLL_COUNT).done:
            is_idle = cpu_ns == (cpu_ns := time.clock_gettime_ns(clock.result()))
            if (idle_count := idle_count + 1 if is_idle else 0) >= POLL_COUNT:
                raise TimeoutError(f"no system call returned for {timeout_s:g} s")
    finally:
        is_released.set()
    return result.result()
