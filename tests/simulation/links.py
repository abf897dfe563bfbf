"""The links under the simulated network: routes, delays, bandwidth and byte counters."""

import asyncio
import contextvars
import itertools
from collections import Counter, defaultdict, deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial
from random import Random

LOCAL_DELAY_S = 0.0003
REMOTE_DELAY_S = 0.075
DETOUR_DELAY_S = 2.0
QUANTUM_BYTES = 64 << 10

SitePair = tuple[str, str]
Route = list[SitePair]


def get_virtual_time() -> float:
    """Unlike `get_time`, this includes the time for which the current process was suspended."""
    return asyncio.get_running_loop().virtual_time


def schedule_callback(deadline: float, callback: Callable[[], None]) -> asyncio.TimerHandle:
    """Run `callback` outside every process, so that no pause or kill affects it."""
    return asyncio.get_running_loop().schedule_timer(deadline, callback, context=contextvars.Context())


@dataclass(eq=False)
class Stream:
    """One direction of a connection. Its frames arrive in order."""

    queued_bytes: int = 0
    last_arrival: float = 0.0
    is_closed: bool = False
    link: "_Link | None" = None  # The link that holds the queued frames.


@dataclass
class _Frame:
    remaining_bytes: int
    propagate: Callable[[], None]


class _Link:
    """One direction between two sites. Streams share its bandwidth by round robin."""

    def __init__(self) -> None:
        self.bytes_per_s = float("inf")
        self._queues: dict[Stream, deque[_Frame]] = {}

    def enqueue_frame(self, stream: Stream, frame: _Frame) -> None:
        is_idle = not self._queues
        stream.link = self
        stream.queued_bytes += frame.remaining_bytes
        self._queues.setdefault(stream, deque()).append(frame)
        if is_idle:
            self._start_quantum()

    def _start_quantum(self) -> None:
        stream = next(iter(self._queues))
        size = min(QUANTUM_BYTES, stream.queued_bytes)
        schedule_callback(
            get_virtual_time() + size / self.bytes_per_s, lambda: self._finish_quantum(stream, size)
        )

    def _finish_quantum(self, stream: Stream, size: int) -> None:
        queue = self._queues.pop(stream)
        if not stream.is_closed:
            stream.queued_bytes -= size
            while queue and queue[0].remaining_bytes <= size:
                size -= queue[0].remaining_bytes
                queue.popleft().propagate()
            if queue:
                queue[0].remaining_bytes -= size
                self._queues[stream] = queue
        if self._queues:
            self._start_quantum()


class Topology:
    def __init__(self, sites: list[str], random: Random) -> None:
        self._sites = sites
        self._random = random
        self.links: defaultdict[SitePair, _Link] = defaultdict(_Link)
        self.cut_times: dict[SitePair, float] = {}
        self.isolated_sites: set[str] = set()
        self.extra_delays_s: dict[frozenset[str], float] = {}  # One way, by the names of both processes.
        self.byte_counts: Counter[SitePair] = Counter()

    def find_route(self, source: str, target: str) -> Route | None:
        if source == target or self._is_link_up((source, target)):
            return [(source, target)]
        if get_virtual_time() < self.cut_times.get((source, target), float("inf")) + DETOUR_DELAY_S:
            return None
        routes = (list(itertools.pairwise((source, site, target))) for site in self._sites)
        return next((route for route in routes if all(map(self._is_link_up, route))), None)

    def transmit_frame(
        self, stream: Stream, route: Route, names: tuple[str, str], size: int, deliver: Callable[[], None]
    ) -> None:
        """Call `deliver` after `size` bytes have passed the slowest link of `route` and all its delays."""
        link = stream.link if stream.queued_bytes else self.links[route[0]]
        if len(route) > 1 and not stream.queued_bytes:
            link = min((self.links[pair] for pair in route), key=lambda link: link.bytes_per_s)
        if stream.queued_bytes or link.bytes_per_s < float("inf"):
            propagate = partial(self._propagate_frame, stream, route, names, size, deliver)
            link.enqueue_frame(stream, _Frame(size, propagate))
        else:
            self._propagate_frame(stream, route, names, size, deliver)

    def _propagate_frame(
        self, stream: Stream, route: Route, names: tuple[str, str], size: int, deliver: Callable[[], None]
    ) -> None:
        arrival = get_virtual_time()
        if self.extra_delays_s:
            arrival += self.extra_delays_s.get(frozenset(names), 0.0)
        for pair in route:
            self.byte_counts[pair] += size
            if pair[0] == pair[1]:
                arrival += LOCAL_DELAY_S * self._random.uniform(0.5, 1.5)
            else:
                arrival += REMOTE_DELAY_S * self._random.uniform(0.97, 1.03)
        stream.last_arrival = max(stream.last_arrival, arrival)
        schedule_callback(stream.last_arrival, deliver)

    def _is_link_up(self, pair: SitePair) -> bool:
        return pair not in self.cut_times and self.isolated_sites.isdisjoint(pair)
