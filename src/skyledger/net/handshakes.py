"""Admission control for workers' TLS handshakes, which cost a server about 1 ms each (R15)."""

import asyncio
import math
import resource
from collections import deque
from collections.abc import Callable

# Workers offer this ALPN name, which is readable before any cryptography. Other callers skip the queue.
WORKER_PROTOCOL = "skyledger-worker"
CONNECTION_DESCRIPTOR_SHARE = 0.85  # The rest is for files, and for callers other than workers.
EVICTION_INTERVAL_S = 1.0
HANDSHAKES_PER_ITERATION = 8  # Of the event loop, so that established connections are served in between.
MAX_QUEUE_DELAY_S = 1.0  # Below the client's timeout, so that no handshake is computed and then abandoned.


def compute_connection_limit() -> int:
    return int(CONNECTION_DESCRIPTOR_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0])


class HandshakeQueue:
    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiting: deque[tuple[float, Callable[[], bool], Callable[[], None]]] = deque()
        self._evicted_at = -math.inf

    def add_handshake(self, start: Callable[[], bool], refuse: Callable[[], None]) -> None:
        """Call `start` in turn. Call `refuse` if that takes too long, or if `start` returns False."""
        if not self._waiting:
            self._loop.call_soon(self._start_handshakes)
        self._waiting.append((self._loop.time() + MAX_QUEUE_DELAY_S, start, refuse))

    def start_eviction(self) -> bool:
        """Return whether the caller may search all connections for idle ones now."""
        if is_due := self._loop.time() - self._evicted_at >= EVICTION_INTERVAL_S:
            self._evicted_at = self._loop.time()
        return is_due

    def _start_handshakes(self) -> None:
        waiting, now = self._waiting, self._loop.time()
        while waiting and waiting[0][0] < now:
            waiting.popleft()[2]()
        for _ in range(min(len(waiting), HANDSHAKES_PER_ITERATION)):
            _, start, refuse = waiting.popleft()
            if not start():
                refuse()
        if waiting:
            self._loop.call_soon(self._start_handshakes)
