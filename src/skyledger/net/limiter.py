"""R15: bounds the work that one process has admitted, whatever the number of callers. No I/O.

Each traffic class has its own permits and its own queue. Running calls share the threads and the event loop
equally, so a class's permit count is its weight, and no class can starve another.
"""

import asyncio
import math
from collections import OrderedDict, deque

from skyledger.net.calls import ErrorCode, RpcError, TrafficClass
from skyledger.system.clock import get_time

PERMIT_COUNTS = {
    TrafficClass.CONTROL: math.inf,
    TrafficClass.REPORT: math.inf,
    TrafficClass.FINISHING: 128,
    TrafficClass.UPLOAD: 64,
    TrafficClass.READ: 64,
    TrafficClass.REPAIR: 32,
}
MAX_CALL_PERMITS = 8
SMOOTHING_FACTOR = 0.125
TARGET_DELAY_S = 2.0  # A queue with a longer delay is overloaded.
# A call is refused if it would wait longer. Refusals lose the order of arrival, and a block waits for its
# last upload, so refusing at TARGET_DELAY_S delayed acceptance (journal/overload-control.md).
MAX_DELAY_S = 20.0
MAX_CALLER_BACKOFF_S = 5.0  # A refused caller may wait this much longer than `retry_after_s`.
MAX_ADMITTED_BYTES = 256 << 20  # For each class.
# A larger request counts as this size, so its class admits one such request, and small ones beside it.
MAX_CALL_BYTES = MAX_ADMITTED_BYTES * 5 // 8
MIN_CALL_BYTES = 2048  # The memory of a call's task. It bounds the number of small calls.
LARGE_BODY_BYTES = 256 << 10  # A caller obtains credit before it sends a larger request.


def _count_permits(size: int, file_count: int) -> int:
    """A call takes one permit for each file and one for each MiB."""
    return min(max(file_count, 1) + (size >> 20), MAX_CALL_PERMITS)


class Permits:
    """One call's share of an `AdmissionQueue`."""

    def __init__(self, count: int, size: int) -> None:
        self.count = count
        self.size = size
        self.granted: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.granted_at = math.inf


class AdmissionQueue:
    """The calls of one traffic class, which start in order of arrival."""

    def __init__(self, description: str, permit_count: float) -> None:
        self._description = description
        self._permit_count = self._free_permits = permit_count
        self._waiters: OrderedDict[Permits, None] = OrderedDict()
        self._credits: deque[tuple[float, int]] = deque()  # The expiry time and the size of expected bodies.
        self._admitted_permits = 0  # For running and waiting calls and for credits, like `_admitted_bytes`.
        self._admitted_bytes = 0
        self._mean_duration_s = 0.0
        self._last_retry_at = -math.inf  # When the latest refused caller will return.

    @property
    def is_overloaded(self) -> bool:
        return self.estimate_delay() > TARGET_DELAY_S or get_time() < self._last_retry_at

    @property
    def has_refused_callers(self) -> bool:
        return get_time() < self._last_retry_at + MAX_CALLER_BACKOFF_S

    def estimate_delay(self) -> float:
        """Return the seconds for which a new call would wait."""
        return max(self._admitted_permits / self._permit_count - 1, 0) * self._mean_duration_s

    def add_permits(self, count: int) -> None:
        """Follow a change of the capacity. `count` may be negative."""
        self._permit_count += count
        self._free_permits += count
        self._grant_permits()

    def grant_credit(self, size: int) -> None:
        """Admit a request of `size` bytes before it is sent, or raise OVERLOADED."""
        self._check_capacity(size)
        self._credits.append((get_time() + MAX_DELAY_S, size))
        self._add_load(_count_permits(size, 1), size)

    def admit_request(self, size: int = 0) -> None:
        """Raise OVERLOADED unless the request has credit, or the queue is short."""
        if size > LARGE_BODY_BYTES and self._credits:
            self._remove_credit()
        else:
            self._check_capacity(size)

    def reserve_permits(self, size: int, file_count: int) -> Permits:
        """Join the queue. The caller awaits `granted`, and calls `release_permits` in any case."""
        permits = Permits(_count_permits(size, file_count), max(size, MIN_CALL_BYTES))
        self._add_load(permits.count, permits.size)
        self._waiters[permits] = None
        self._grant_permits()
        return permits

    def release_permits(self, permits: Permits) -> None:
        self._add_load(-permits.count, -permits.size)
        if permits in self._waiters:
            del self._waiters[permits]
            return
        self._free_permits += permits.count
        duration_s = permits.granted.get_loop().time() - permits.granted_at
        self._mean_duration_s += SMOOTHING_FACTOR * (duration_s - self._mean_duration_s)
        self._grant_permits()

    def _grant_permits(self) -> None:
        while self._waiters and self._free_permits > 0:
            permits, _ = self._waiters.popitem(last=False)
            self._free_permits -= permits.count
            permits.granted_at = permits.granted.get_loop().time()
            if not permits.granted.cancelled():
                permits.granted.set_result(None)

    def _check_capacity(self, size: int) -> None:
        while self._credits and self._credits[0][0] < get_time():
            self._remove_credit()
        delay_s = self.estimate_delay()
        if delay_s <= MAX_DELAY_S and self._admitted_bytes + size <= MAX_ADMITTED_BYTES:
            return
        # Refused callers return at the rate at which calls finish, and the first before the queue is empty.
        now, interval_s = get_time(), _count_permits(size, 1) * self._mean_duration_s / self._permit_count
        min_wait_s = min(delay_s + self._mean_duration_s, TARGET_DELAY_S) / 2 or TARGET_DELAY_S
        retry_after_s = min(max(self._last_retry_at - now + interval_s, min_wait_s), MAX_DELAY_S)
        self._last_retry_at = now + retry_after_s
        raise RpcError(
            ErrorCode.OVERLOADED,
            f"{self._description}: {self._admitted_bytes >> 20} MiB of calls wait for {delay_s:.1f} s",
            retry_after_s=retry_after_s,
        )

    def _remove_credit(self) -> None:
        _, size = self._credits.popleft()
        self._add_load(-_count_permits(size, 1), -size)

    def _add_load(self, permit_count: int, size: int) -> None:
        self._admitted_permits += permit_count
        self._admitted_bytes += size


class Limiter:
    def __init__(self, name: str) -> None:
        self._name = name
        self._queues: dict[tuple[TrafficClass, str | None], AdmissionQueue] = {}

    @property
    def is_overloaded(self) -> bool:
        """Whether this site's callers wait long. Those of other sites may only wait for a link."""
        return any(queue.is_overloaded for (_, site), queue in self._queues.items() if site is None)

    @property
    def has_refused_callers(self) -> bool:
        return any(queue.has_refused_callers for (_, site), queue in self._queues.items() if site is None)

    def get_queue(self, traffic_class: TrafficClass, remote_site: str | None = None) -> AdmissionQueue:
        """Each other site has its own queues: its calls hold permits while they wait for a link cap."""
        if (queue := self._queues.get((traffic_class, remote_site))) is None:
            description = f"{self._name} is overloaded with {traffic_class} traffic"
            queue = AdmissionQueue(description, PERMIT_COUNTS[traffic_class])
            self._queues[traffic_class, remote_site] = queue
        return queue
