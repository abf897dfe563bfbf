"""One direction of a link: a fair queue, a rate limiter and a delay line."""

import asyncio
import heapq
import itertools
import time
from collections import deque
from typing import Protocol

TIMER_RESOLUTION_S = 0.001
# The transmission time of one segment, which is the longest that a small message waits.
SEGMENT_S = 0.002
MIN_SEGMENT_BYTES = 1500
MAX_SEGMENT_BYTES = 256 << 10
# A late timer may catch up by this much, so that scheduling jitter does not lower the rate.
MAX_BURST_S = 0.01


class Endpoint(Protocol):
    """The part of `asyncio.Transport` that a flow uses."""

    def pause_reading(self) -> None: ...

    def resume_reading(self) -> None: ...

    def write(self, data: memoryview) -> None: ...

    def is_closing(self) -> bool: ...

    def close(self) -> None: ...


class Flow:
    """One direction of one connection.

    A cut flow keeps its bytes and its end of stream queued, as a TCP sender would until a retransmission
    succeeds. The receiver sees silence, and never a gap.
    """

    def __init__(self, channel: "Channel", source: Endpoint, sink: Endpoint) -> None:
        self._channel = channel
        self._source = source
        self._sink = sink
        self._chunks: deque[memoryview] = deque()  # An empty chunk is the end of the stream.
        self._queued_bytes = 0
        self._is_source_paused = False
        self._is_sink_full = False
        self._is_cut = False
        self.is_scheduled = False
        self.finish_tag = 0

    @property
    def is_ready(self) -> bool:
        return bool(self._chunks) and not self._is_cut and not self._is_sink_full

    @property
    def next_segment_size(self) -> int:
        return min(len(self._chunks[0]), self._channel.segment_bytes)

    def enqueue_data(self, data: bytes) -> None:
        self._chunks.append(memoryview(data))
        self._queued_bytes += len(data)
        self._channel.schedule_flow(self)
        self._apply_back_pressure()

    def enqueue_close(self) -> None:
        self.enqueue_data(b"")

    def set_cut(self, is_cut: bool) -> None:
        self._is_cut = is_cut
        self._channel.schedule_flow(self)

    def set_sink_full(self, is_full: bool) -> None:
        self._is_sink_full = is_full
        self._channel.schedule_flow(self)

    def pop_segment(self) -> memoryview:
        size = self.next_segment_size
        chunk = self._chunks.popleft()
        if size < len(chunk):
            self._chunks.appendleft(chunk[size:])
        self._queued_bytes -= size
        self._apply_back_pressure()
        return chunk[:size]

    def deliver_segment(self, segment: memoryview) -> None:
        if self._sink.is_closing():
            return
        if segment:
            self._sink.write(segment)
        else:
            self._sink.close()

    def _apply_back_pressure(self) -> None:
        is_full = self._queued_bytes > 2 * self._channel.segment_bytes
        if is_full == self._is_source_paused or self._source.is_closing():
            return
        self._is_source_paused = is_full
        if is_full:
            self._source.pause_reading()
        else:
            self._source.resume_reading()


class Channel:
    """Transmits the segment with the lowest virtual finish tag first (fair queueing).

    Backlogged flows get equal rates, and a flow below its share overtakes all of them.
    """

    def __init__(self, delay_s: float, mbit_s: float) -> None:
        self._loop = asyncio.get_running_loop()
        self._delay_s = delay_s
        self._ready: list[tuple[int, int, int, Flow]] = []  # Heap of (finish tag, sequence, start tag, flow).
        self._sequence = itertools.count()
        self._virtual_time = 0
        self._busy_until = 0.0
        self._in_flight: deque[tuple[float, Flow, memoryview]] = deque()
        self._is_transmitting = False
        self.byte_count = 0
        self.set_rate(mbit_s)

    def set_rate(self, mbit_s: float) -> None:
        self._bytes_per_s = mbit_s * 1e6 / 8
        self.segment_bytes = max(
            MIN_SEGMENT_BYTES, min(MAX_SEGMENT_BYTES, int(self._bytes_per_s * SEGMENT_S))
        )

    def schedule_flow(self, flow: Flow) -> None:
        if flow.is_scheduled or not flow.is_ready:
            return
        self._push_flow(flow, max(self._virtual_time, flow.finish_tag))
        if not self._is_transmitting:
            self._is_transmitting = True
            self._transmit_segments()

    def _push_flow(self, flow: Flow, start_tag: int) -> None:
        flow.is_scheduled = True
        heapq.heappush(
            self._ready, (start_tag + flow.next_segment_size, next(self._sequence), start_tag, flow)
        )

    def _transmit_segments(self) -> None:
        now = time.monotonic()  # uvloop's clock has a resolution of only 1 ms.
        self._busy_until = max(self._busy_until, now - MAX_BURST_S)
        while self._ready and self._busy_until <= now:
            _, _, start_tag, flow = heapq.heappop(self._ready)
            flow.is_scheduled = False
            if not flow.is_ready:
                continue
            segment = flow.pop_segment()
            self._virtual_time = max(self._virtual_time, start_tag)
            flow.finish_tag = start_tag + len(segment)
            if flow.is_ready:
                self._push_flow(flow, flow.finish_tag)
            self._busy_until += len(segment) / self._bytes_per_s
            self.byte_count += len(segment)
            self._delay_segment(flow, segment, now)
        self._is_transmitting = bool(self._ready)
        if self._ready:
            self._loop.call_later(max(self._busy_until - now, TIMER_RESOLUTION_S), self._transmit_segments)

    def _delay_segment(self, flow: Flow, segment: memoryview, now: float) -> None:
        if not self._in_flight:
            self._loop.call_later(self._delay_s, self._deliver_segments)
        self._in_flight.append((now + self._delay_s, flow, segment))

    def _deliver_segments(self) -> None:
        now = time.monotonic()
        while self._in_flight and self._in_flight[0][0] <= now:
            # A write can call back into the channel, which must not see an empty delay line meanwhile.
            _, flow, segment = self._in_flight[0]
            flow.deliver_segment(segment)
            self._in_flight.popleft()
        if self._in_flight:
            self._loop.call_later(
                max(self._in_flight[0][0] - now, TIMER_RESOLUTION_S), self._deliver_segments
            )
