"""Commits the outcomes that workers report. A job is done once its entry is on a majority (P1)."""

import asyncio
import itertools
from collections.abc import Awaitable, Callable
from contextlib import nullcontext

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.frontend import MAX_BATCH_SIZE, ReportResult
from skyledger.protocol.work import Completion, CompletionResult, Failure, ReportReply, ReportRequest
from skyledger.registry.entries import Entry, SlotsUsed
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.pack_verification import PackVerifier
from skyledger.registry.validation import validate_outcome
from skyledger.system.clock import get_time

# Large reports wait here rather than in Raft's backlog, which would delay or refuse every other entry too.
MAX_LARGE_REPORTS = 8  # This many large reports together fit in the log's cache.
LARGE_REPORT_BYTES = 256 << 10
MIN_GROUP_INTERVAL_S = 0.02
GROUPS_PER_BATCH_INTERVAL = 2


class OutcomeRecorder:
    def __init__(
        self, context: LeaderContext, get_batch_interval: Callable[[], float], verifier: PackVerifier
    ) -> None:
        self._verifier = verifier
        self._get_batch_interval = get_batch_interval
        self._context = context
        self._majority = len(context.cluster.sites[context.site].registry) // 2 + 1
        self._large_reports = asyncio.Semaphore(MAX_LARGE_REPORTS)

    async def answer_probe(self, _caller: Identity, _request: None) -> None:
        """The reply tells a front end that this node now takes reports."""

    async def relay_reports(self, _caller: Identity, requests: list[ReportRequest]) -> list[ReportResult]:
        """An invalid report is refused by itself."""
        if len(requests) < MAX_BATCH_SIZE:
            if (interval_s := self._get_batch_interval()) >= MIN_GROUP_INTERVAL_S:
                # All front ends' batches then share one write, one fsync and one message to each follower.
                await asyncio.sleep(-get_time() % (interval_s / GROUPS_PER_BATCH_INTERVAL))
            else:
                await self._context.wait_for_group_commit()
        await self._context.wait_for_batch_turn(len(requests))
        reports, refusals = {}, {}
        for index, request in enumerate(requests):
            try:
                reports[index] = self._build_entries(request)
            except RpcError as error:
                refusals[index] = ReportResult(None, (error.code, str(error)))
            else:
                if self._exceeds_record_limit(request):
                    del reports[index]
                    refusals[index] = ReportResult(
                        ReportReply([], [], self._verifier.store_generation, has_too_many_records=True)
                    )
        generation = self._verifier.store_generation
        for index in await self._verifier.find_incomplete_reports(
            {index: requests[index] for index in reports}
        ):
            del reports[index]
            refusals[index] = ReportResult(ReportReply([], [], generation, needs_upload=True))
        size = sum(request.size for request in requests)
        try:
            replies = iter(await self._commit_reports(list(reports.values()), size))
        finally:
            self._verifier.audit_if_outdated((requests[index] for index in reports), generation)
        return [refusals.get(index) or ReportResult(next(replies)) for index in range(len(requests))]

    async def _commit_reports(self, reports: list[list[Entry]], size: int) -> list[ReportReply]:
        async with self._large_reports if size > LARGE_REPORT_BYTES else nullcontext():
            commits: list[Awaitable[CompletionResult | None]] = []
            stale_holders = []
            for entries in reports:
                await self._context.group.wait_for_short_backlog()  # Seals and checkpoints come first.
                stale_holders.append(self._list_stale_holders(entries))  # No `await` until the proposal.
                if stale_holders[-1]:
                    entries.clear()
                commits += map(self._context.commit_entry, entries)
            results = iter(await asyncio.gather(*commits))
        generation = self._verifier.store_generation
        return [
            ReportReply(list(filter(None, itertools.islice(results, len(entries)))), nodes, generation)
            for entries, nodes in zip(reports, stale_holders, strict=True)
        ]

    def _list_stale_holders(self, entries: list[Entry]) -> list[str]:
        for entry in entries:
            spooled = entry.spooled if isinstance(entry, Completion) else None
            if spooled and (nodes := self._context.group.list_stale_nodes(spooled.holders)):
                return nodes
        return []

    def _exceeds_record_limit(self, request: ReportRequest) -> bool:
        """Reports that are being committed do not count yet, so the limit may be exceeded by their number."""
        for completion in request.completions:
            for use in completion.software:
                table = self._context.get_campaign(completion.campaign).software
                if not table.has_room(use, request.record_detail):
                    return True
        return False

    def _check_ledger_facts(self, request: ReportRequest, outcome: Completion | Failure) -> None:
        """Raises REVOKED if `outcome` rests on an entry that a restore from a backup has removed."""
        campaign = self._context.get_campaign(outcome.campaign)
        if request.pipeline_digest not in campaign.ledger.pipeline_digests:
            raise RpcError(
                ErrorCode.REVOKED, f"campaign {campaign.name} has no such plan or pipeline version"
            )
        self._context.get_campaign_of_block(outcome.campaign, outcome.block)
        for exclusion in request.leased_exclusions:
            if jobs := campaign.select_unauthorized_jobs(outcome.block, outcome.epoch, exclusion):
                raise RpcError(ErrorCode.REVOKED, f"job {jobs[0]} of block {outcome.block} is not excluded")

    def _build_entries(self, request: ReportRequest) -> list[Entry]:
        context = self._context
        entries: list[Entry] = []
        for outcomes in (request.completions, request.failures):
            for outcome in outcomes:
                self._check_ledger_facts(request, outcome)
                validate_outcome(outcome, context.get_campaign(outcome.campaign).ledger.spec)
                entries.append(outcome)
        if any(item.spooled and len(item.spooled.holders) < self._majority for item in request.completions):
            remedy = "restart the worker with the current cluster file"
            raise RpcError(
                ErrorCode.INVALID, f"spooled rows have fewer than {self._majority} holders; {remedy}"
            )
        if request.cancelled_slot_seconds > 0:
            entries.append(
                SlotsUsed(
                    context.get_campaign(request.campaign).name, speculative=request.cancelled_slot_seconds
                )
            )
        if (fetches := request.fetches) and request.completions:
            campaign = request.completions[0].campaign
            entries.append(SlotsUsed(campaign, 0.0, fetches.waiting_slot_seconds, fetches.read_bytes))
        return entries
