"""Commits the outcomes that workers report. A job is done once its entry is on a majority (P1)."""

import asyncio

from skyledger.net.rpc import Identity
from skyledger.protocol.work import ReportReply, ReportRequest
from skyledger.registry.entries import Entry, SlotsUsed
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.validation import validate_outcome


class OutcomeRecorder:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context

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
        verdicts = await asyncio.gather(*map(context.commit_entry, entries))
        return ReportReply([verdict for verdict in verdicts if verdict is not None])
