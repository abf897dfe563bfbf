"""Relays workers' reports to the leader in batches. Only the leader produces a result (P1)."""

import asyncio
from collections import deque
from typing import NamedTuple

from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.frontend import MAX_BATCH_BYTES, MAX_BATCH_SIZE, RELAY_REPORTS, ReportResult
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.protocol.work import PROBE_LEADER, REPORT_TIMEOUT_S, ReportReply, ReportRequest
from skyledger.system.clock import get_time

LEADER_TIMEOUT_S = 5.0


class _QueuedReport(NamedTuple):
    request: ReportRequest
    received_at: float
    result: asyncio.Future[ReportResult]


class ReportRelay:
    """Has one batch in flight, so an overloaded leader gets larger batches rather than more of them."""

    def __init__(self, leader: LeaderClient) -> None:
        self._leader = leader
        self._queue: deque[_QueuedReport] = deque()
        self._sent_batch: list[_QueuedReport] = []
        self._has_leader = False
        self._has_reports = asyncio.Event()
        self.is_backlog_short = asyncio.Event()
        self.is_backlog_short.set()
        self.batch_interval_s = 0.0

    def measure_queue_delay(self, now: float) -> float:
        waiting = self._sent_batch or self._queue
        return now - waiting[0].received_at if waiting else 0.0

    async def report_work(self, _caller: Identity, request: ReportRequest) -> ReportReply:
        """The process's limiter bounds the queue, because this handler outlives a cancelled call."""
        future: asyncio.Future[ReportResult] = asyncio.get_running_loop().create_future()
        self._queue.append(_QueuedReport(request, get_time(), future))
        self._has_reports.set()
        if len(self._queue) > MAX_BATCH_SIZE:
            self.is_backlog_short.clear()
        result = await future
        if result.reply is None:
            raise RpcError(*result.refusal or (ErrorCode.INTERNAL, "the report has no result"))
        return result.reply

    async def run(self) -> None:
        while True:
            await self._has_reports.wait()
            self._sent_batch = self._take_batch()
            await self._send_batch(self._sent_batch)
            self._sent_batch = []
            if len(self._queue) < MAX_BATCH_SIZE:
                await asyncio.sleep(self.batch_interval_s)

    def _take_batch(self) -> list[_QueuedReport]:
        batch: list[_QueuedReport] = []
        batch_bytes = 0
        while self._queue and len(batch) < MAX_BATCH_SIZE and batch_bytes < MAX_BATCH_BYTES:
            batch.append(self._queue.popleft())
            batch_bytes += batch[-1].request.size
        if len(self._queue) <= MAX_BATCH_SIZE:
            self.is_backlog_short.set()
        if not self._queue:
            self._has_reports.clear()
        return batch

    async def _send_batch(self, batch: list[_QueuedReport]) -> None:
        """Send `batch` once. Only workers repeat reports, so each result describes one transmission."""
        try:
            if not self._has_leader:
                await self._leader.call(PROBE_LEADER, None, timeout_s=LEADER_TIMEOUT_S, lane=FIRST_BULK_LANE)
                self._has_leader = True
            requests = [report.request for report in batch]
            results = await self._leader.call_once(
                RELAY_REPORTS, requests, timeout_s=REPORT_TIMEOUT_S, lane=FIRST_BULK_LANE
            )
        except RpcError as error:
            # Queued reports fail too, because their workers may succeed at another front end.
            while self._queue and not self._has_leader:
                batch += self._take_batch()
            self._has_leader = False
            code = error.code if error.is_overload else ErrorCode.UNAVAILABLE
            results = [ReportResult(None, (code, str(error)))] * len(batch)
        for report, result in zip(batch, results, strict=True):
            if not report.result.done():
                report.result.set_result(result)
