"""Real schedulers on a modelled link. No bytes move, so gigabytes take a moment."""

import heapq
import itertools
from dataclasses import dataclass
from random import Random

from pyroaring import BitMap

from skyledger.handoff.queue import Download
from skyledger.handoff.scheduler import LinkScheduler
from skyledger.net.health import SiteHealth
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import Purpose
from skyledger.store.container import count_chunks

ROUND_TRIP_S = 0.15
FILE_BYTES = 20_000_000


@dataclass(frozen=True)
class Reply:
    time: float
    store_index: int
    size: int
    latency_s: float


def make_scheduler(backlog_bytes: float) -> LinkScheduler:
    scheduler = LinkScheduler(SiteHealth())
    scheduler.windows[False].record_round_trip(ROUND_TRIP_S)
    file = FileRef("dr1", 1, 1, FileKind.INPUT, bytes(32), FILE_BYTES)
    for _ in range(int(backlog_bytes // FILE_BYTES) + 1):
        chunks = BitMap(range(count_chunks(FILE_BYTES)))
        scheduler.queue.add_download(Download(file, ["first", "second"], {Purpose.INPUT: 0.0}, chunks))
    return scheduler


def simulate_link(
    mbit_s, start_times, duration_s, round_trip_s=ROUND_TRIP_S, overtaking_share=0.0
) -> list[Reply]:
    """Run one store for each of `start_times` through one FIFO queue.

    `overtaking_share` of the replies skip the queue, as those of an idle sender do under fair queuing.
    """
    random = Random(0)
    bytes_per_s = mbit_s * 1e6 / 8
    schedulers = [make_scheduler(2 * bytes_per_s * duration_s) for _ in start_times]
    sequences = itertools.count()
    events = sorted((time, next(sequences), index, None) for index, time in enumerate(start_times))
    replies, idle_at = [], 0.0
    while events[0][0] < duration_s:
        now, _, index, answered = heapq.heappop(events)
        if answered:
            answered.is_rerouted = round_trip_s > ROUND_TRIP_S
            schedulers[index].record_reply(now, answered, answered.size)
            replies.append(Reply(now, index, answered.size, now - answered.sent_at))
        for request in schedulers[index].plan_requests(now, 0):
            idle_at = max(idle_at, now + round_trip_s / 2) + request.size / bytes_per_s
            is_overtaking = random.random() < overtaking_share
            arrival_time = now + round_trip_s if is_overtaking else idle_at + round_trip_s / 2
            heapq.heappush(events, (arrival_time, next(sequences), index, request))
    return replies
