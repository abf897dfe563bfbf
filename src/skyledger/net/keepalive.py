"""Repeats heartbeats from a second thread while the event loop is busy, but not while it is hung (R15).

A busy loop finishes callbacks, however late its timers are, or computes in one for up to `MAX_BUSY_S`.
"""

import asyncio
import gc
import math
import os
import sys
import threading
import time
import traceback
from collections.abc import Callable, Mapping
from types import FrameType
from typing import Any, NamedTuple, Protocol

from skyledger.net.busy import MAX_BUSY_S, sample_thread
from skyledger.net.rpc import Method

CHECK_INTERVAL_S = 0.05
MAX_CHECK_INTERVAL_S = 0.5  # While no message is due. A new entry may be due before the others.
IDLE_INTERVAL_S = 10.0  # Sending this often keeps the connections open, since a dial could be too slow.

_sampling_lock = threading.Lock()  # One thread must not enable collections during another's sample.


class Keepalives(NamedTuple):
    due_at: float  # In `time.monotonic()`, because the loop's own clock stands still during an iteration.
    method: Method[Any, None]
    messages: Mapping[str, Any]  # By target.
    interval_s: float = 0.0  # The least time between two repetitions.


class LoopProbe:
    """Created in an event loop, and sampled by another thread."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._thread_id, self._native_thread_id = threading.get_ident(), threading.get_native_id()
        self._iteration_count = self._callback_depth = self._progress_count = 0
        self._callback: object = None
        self._thread_sample = sample_thread(os.getpid(), self._native_thread_id)
        self._busy_until = 0.0
        self._loop.call_soon(self._record_iteration)

    def take_sample(self) -> int:
        """Two samples are equal only if the loop is hung."""
        callback, thread = self._identify_callback(), sample_thread(os.getpid(), self._native_thread_id)
        if callback != self._callback:
            self._callback, self._busy_until = callback, thread.taken_at + MAX_BUSY_S
            self._progress_count += 1
        elif thread.taken_at < self._busy_until and thread.has_computed_since(self._thread_sample):
            self._progress_count += 1
        self._thread_sample = thread
        return self._progress_count

    def _identify_callback(self) -> tuple[int, list[FrameType]]:
        """Two results are equal unless the loop has finished a callback in between."""
        self._loop.call_soon_threadsafe(self._record_iteration)
        with _sampling_lock:
            gc.disable()  # Before Python 3.11.9, a collection inside `_current_frames` can deadlock.
            frames = _list_frames(sys._current_frames()[self._thread_id])
            gc.enable()
        return self._iteration_count, frames[: self._callback_depth]

    def _record_iteration(self) -> None:
        self._iteration_count += 1
        self._callback = None  # Its frames would keep the callback's local variables alive.
        self._callback_depth = len(_list_frames(sys._getframe()))


class Probe(Protocol):
    def take_sample(self) -> object: ...


class MessageSender(Protocol):
    def send(self, target: str, method: Method[Any, None], message: Any) -> None: ...

    async def close(self) -> None: ...


class KeepaliveSender:
    """Runs beside the probed event loop, with connections of its own. That loop renews `table`'s values."""

    def __init__(
        self, create_network: Callable[[], MessageSender], probe: Probe, table: dict[str, Keepalives]
    ) -> None:
        self._network = create_network()
        self._probe = probe
        self._table = table
        self._sample: object = None
        self._sent_at = time.monotonic()
        self._send_due_messages()

    async def close(self) -> None:
        self._timer.cancel()
        await self._network.close()

    def open_connections(self) -> None:
        """Send once at the next check, as after `IDLE_INTERVAL_S`."""
        self._sent_at = -math.inf

    def _send_due_messages(self) -> None:
        now, items = time.monotonic(), list(self._table.values())
        due_times = [max(item.due_at, self._sent_at + item.interval_s) for item in items]
        delay_s = min([MAX_CHECK_INTERVAL_S, *(due_at - now for due_at in due_times)])
        self._timer = asyncio.get_running_loop().call_later(
            max(delay_s, CHECK_INTERVAL_S), self._send_due_messages
        )
        is_late = any(item.messages and due_at < now for item, due_at in zip(items, due_times, strict=True))
        previous, self._sample = self._sample, self._probe.take_sample() if is_late else None
        if previous not in (None, self._sample) if is_late else now - self._sent_at > IDLE_INTERVAL_S:
            self._sent_at = now
            for _, method, messages, _ in items:
                for target, message in messages.items():
                    self._network.send(target, method, message)


def _list_frames(innermost: FrameType) -> list[FrameType]:
    """Return the outermost frame first."""
    return [frame for frame, _ in traceback.walk_stack(innermost)][::-1]
