"""Batches a shared child's replies, so that concurrent jobs share a message, its checks and the next call."""

import asyncio
import time
from collections.abc import Callable
from typing import NamedTuple

from skyledger.plan.arrays import IntArray
from skyledger.worker.failures import InfrastructureError
from skyledger.worker.results import Results

# The interval between batches is this many round trips to the worker, so a busy machine gets larger batches.
INTERVAL_ROUND_TRIPS = 12
MAX_INTERVAL_S = 0.05
MAX_INTERVAL_SHARE = 0.25  # A fraction of the call's duration so far.
ROUND_TRIP_WEIGHT = 0.1  # The weight of a new sample in the moving average.
MAX_BATCH_REPLIES = 256
MAX_BATCH_BYTES = 1 << 20


class Reply(NamedTuple):
    call_id: int
    results: Results | None
    unfinished: list[IntArray] | None = None  # The result of `SlotCall.run`. None if more replies follow.
    error: InfrastructureError | None = None


class ReplyBatcher:
    def __init__(self, send_replies: Callable[[list[Reply]], None]) -> None:
        self._send_replies = send_replies
        self._replies: list[Reply] = []
        self._byte_count = 0
        self._sent_at = self._round_trip_s = 0.0
        self._unanswered_at: float | None = None  # When the first batch since the last request was sent.
        self._timer: asyncio.Handle | None = None

    def record_request(self) -> None:
        if self._unanswered_at is not None:
            sample_s = min(time.monotonic() - self._unanswered_at, MAX_INTERVAL_S)
            self._round_trip_s += ROUND_TRIP_WEIGHT * (sample_s - self._round_trip_s)
            self._unanswered_at = None

    def add_reply(self, reply: Reply, started_at: float) -> None:
        self._replies.append(reply)
        if reply.results:
            self._byte_count += sum(len(column.data) for column in reply.results.outputs.values())
        now = time.monotonic()
        max_interval_s = min(MAX_INTERVAL_SHARE * (now - started_at), MAX_INTERVAL_S)
        delay_s = self._sent_at + min(INTERVAL_ROUND_TRIPS * self._round_trip_s, max_interval_s) - now
        if delay_s <= 0 or len(self._replies) >= MAX_BATCH_REPLIES or self._byte_count >= MAX_BATCH_BYTES:
            self._send_batch()
        elif not self._timer:
            self._timer = asyncio.get_running_loop().call_later(delay_s, self._send_batch)

    def _send_batch(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._sent_at = time.monotonic()
        self._unanswered_at = self._unanswered_at or self._sent_at
        self._send_replies(self._replies)
        self._replies, self._byte_count, self._timer = [], 0, None
