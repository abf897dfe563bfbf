"""Commits the outcomes that workers report. A job is done once its entry is on a majority (P1)."""

import asyncio
from contextlib import nullcontext

from skyledger.net.rpc import Identity
from skyledger.protocol.work import ReportReply, ReportRequest
from skyledger.registry.entries import Entry, SlotsUsed
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.validation import validate_outcome

# Large reports wait here rather than in Raft's backlog, which would delay or refuse every other entry too.
MAX_LARGE_REPORTS = 8  # Together they fit the log's cache.
LARGE_REPORT_BYTES = 256 << 10


class OutcomeRecorder:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._large_reports = asyncio.Semaphore(MAX_LARGE_REPORTS)

    async def answer_probe(self, _caller: Identity, _request: None) -> None:
        """The reply tells a worker that this node now takes reports."""

    async def report_work(self, _caller: Identity, request: ReportRequest) -> ReportReply:
        context = self._context
        entries: list[Entry] = []
        for outcomes in (request.completions, request.failures):
            for outcome in outcomes:
                validate_outcome(
                    outcome, context.get_campaign_of_block(outcome.campaign, outcome.block).ledger.spec
                )
                entries.append(outcome)
        if request.cancelled_slot_seconds > 0:
            entries.append(
                SlotsUsed(context.get_campaign(None).name, speculative=request.cancelled_slot_seconds)
            )
        is_large = sum(len(completion.rows) for completion in request.completions) > LARGE_REPORT_BYTES
        async with self._large_reports if is_large else nullcontext():
            results = await asyncio.gather(*map(context.commit_entry, entries))
        return ReportReply([result for result in results if result is not None])
