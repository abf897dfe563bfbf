"""Decides whether the facts of earlier results still hold at this site (R18).

Every worker must confirm them: if workers differ, only the operator knows which of them are outdated.
"""

import asyncio
import contextlib
import itertools
from collections.abc import Iterator, Sequence

from cachetools import TTLCache
from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.software import (
    MAX_CHECKED_RECORDS,
    REUSE_QUERY_TIMEOUT_S,
    CheckedRecord,
    RecordCheck,
    ReuseQuery,
    SoftwareUse,
    UseKey,
    derive_record_key,
)
from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.dispatch import CampaignDispatcher, Dispatcher
from skyledger.registry.scheduling.evidence import RecordPoll, WorkerEnvironmentTable
from skyledger.software.own_changes import find_changed_own_file
from skyledger.software.records import MAX_RECORD_COUNT, Record
from skyledger.specs.pipeline import UNOBSERVED_ENVIRONMENT, PipelineSpec
from skyledger.store.concurrency import split_batches
from skyledger.system.clock import get_time

VERDICT_LIFETIME_S = 60.0  # Workers that start later, and files that change later, count after this time.
REVIEW_INTERVAL_S = 0.05
SLOW_CHECK_S = 30.0
WORKERS_PER_TURN = 256


class RecordVerifier:
    def __init__(self, context: LeaderContext, dispatcher: Dispatcher) -> None:
        self._context = context
        self._dispatcher = dispatcher
        self._check_ids = itertools.count(context.term << 32)
        self._lock = asyncio.Lock()  # A worker runs one check at a time.
        self._poll: RecordPoll | None = None
        self._verdicts: TTLCache[tuple[bytes, UseKey], str] = TTLCache(
            MAX_RECORD_COUNT, VERDICT_LIFETIME_S, get_time
        )
        context.problem_sources.append(self._find_slow_workers)

    async def find_obstacles(
        self, query: ReuseQuery, campaign: CampaignDispatcher, pipeline_digest: bytes
    ) -> list[str]:
        """Return what prevents the reuse of each use for an open campaign, or ""."""
        async with self._lock:
            verdicts = {use.key: self._verdicts.get((pipeline_digest, use.key)) for use in query.uses}
            new_uses = [use for use in query.uses if verdicts[use.key] is None]
            for use, verdict in zip(
                new_uses, await self._judge_uses(replace(query, uses=new_uses), campaign), strict=True
            ):
                if verdict is None:
                    raise RpcError(ErrorCode.UNAVAILABLE, "no worker can check the results' software")
                verdicts[use.key] = self._verdicts[pipeline_digest, use.key] = verdict
        return [verdicts[use.key] or "" for use in query.uses]

    async def preview_obstacles(self, _caller: Identity, query: ReuseQuery) -> list[str | None]:
        """Like `find_obstacles`, for a campaign that is not submitted. None means unknown."""
        # The campaign may move blocks to this site, but workers read only its own stores.
        options = FetchOptions(tuple(self._context.other_sites), Purpose.INPUT)
        files = [use.record for use in query.uses if use.record]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(REUSE_QUERY_TIMEOUT_S), self._lock:
                if set(await self._context.stores.ensure_replicas(files, options)) <= {Availability.HELD}:
                    return await self._judge_uses(query, None)
        return [None] * len(query.uses)

    async def _judge_uses(self, query: ReuseQuery, campaign: CampaignDispatcher | None) -> list[str | None]:
        """A preview has no `campaign`."""
        verdicts: list[str | None] = []
        items: dict[int, CheckedRecord] = {}
        accepted = query.pipeline.stages[query.stage].reuse_environments
        for index, use in enumerate(query.uses):
            if use.record is None:
                is_reusable = not use.is_label or use.is_accepted_by(accepted)
                verdicts.append("" if is_reusable else _describe_label(use))
                continue
            origin = query.reuse.get_origin(use.reused_from or "", use.version)
            # Workers may all have an outdated copy, or may not have read the changed file yet.
            expected = query.reuse.list_equivalent_pipelines(query.pipeline, origin, query.stage)
            contents = await self._context.stores.read_file(use.record)
            key = derive_record_key(self._context.network.validator.hello.cluster_id)
            name = await asyncio.to_thread(_find_submitted_change, contents, origin.pipeline, expected, key)
            verdicts.append(f"{name} differs from the submitted file" if name else "")
            item = CheckedRecord(
                use.record, query.stage not in origin.waived_stages, not use.is_accepted_by(accepted)
            )
            if not name and (item.checks_own_files or item.checks_environment):
                items[index] = item
        for batch in split_batches(list(items), MAX_CHECKED_RECORDS):
            answers = await self._ask_workers(query, [items[index] for index in batch], campaign)
            for position, index in enumerate(batch):
                causes = (
                    f"{facts[position]} (worker {worker}, environment {query.uses[index].digest[:12]})"
                    for worker, facts in answers.items()
                    if facts[position]
                )
                verdicts[index] = next(causes, "") if answers else None
        return verdicts

    async def _ask_workers(
        self, query: ReuseQuery, records: list[CheckedRecord], campaign: CampaignDispatcher | None
    ) -> dict[str, tuple[str, ...]]:
        """Return the answers of the present workers, unless they leave first."""

        def get_table() -> WorkerEnvironmentTable:
            return (campaign.leases if campaign else self._dispatcher.workers).evidence

        table, is_preview = get_table(), campaign is None
        # Once the next campaign's code is installed, every worker may have a problem with the open one.
        workers = table.list_workers() or (list(table.faulty_workers) if is_preview else [])
        pipeline = replace(query.pipeline, parameters={}, submitted_files=b"")
        check = RecordCheck(next(self._check_ids), pipeline, query.stage, records)
        poll = self._poll = table.record_poll = RecordPoll(check, get_time(), dict.fromkeys(workers), {})
        try:
            for batch in split_batches(workers, WORKERS_PER_TURN):
                for worker in filter(self._dispatcher.workers.workers.__contains__, batch):
                    self._dispatcher.answer_worker(worker)
                await asyncio.sleep(0)
            while poll.pending_workers:
                if table is not get_table():
                    raise RpcError(ErrorCode.UNAVAILABLE, "the scheduler has restarted")
                worker = next(iter(poll.pending_workers))
                if table.has_worker(worker) or (is_preview and worker in table.faulty_workers):
                    await asyncio.sleep(REVIEW_INTERVAL_S)
                else:
                    del poll.pending_workers[worker]
        finally:
            self._poll = table.record_poll = None
        return poll.answers

    def _find_slow_workers(self) -> Iterator[Problem]:
        poll = self._poll
        if poll and poll.pending_workers and get_time() - poll.started_at > SLOW_CHECK_S:
            yield Problem(
                ProblemKind.ENVIRONMENTS,
                f"{self._context.site} reuses no {poll.check.stage} result until "
                f"{len(poll.pending_workers)} worker(s), such as {next(iter(poll.pending_workers))}, "
                "have compared the files that it read",
                "wait if those files are large; otherwise check that worker's mounts and log, or stop it",
            )


def _find_submitted_change(
    contents: bytes, earlier: PipelineSpec, expected: Sequence[PipelineSpec], record_key: bytes
) -> str | None:
    """Return None if the record agrees with the submitted files of one of `expected`."""
    if earlier in expected:
        return None
    record = Record.decode(contents)
    names = [
        find_changed_own_file(record, earlier.submitted_files, item.submitted_files, record_key)
        for item in expected
    ]
    return names[0] if all(names) else None


def _describe_label(use: SoftwareUse) -> str:
    return (
        f"environment {use.digest[:12]} is from before cluster version 5, and has no record; "
        f'reuse_environments = ["{UNOBSERVED_ENVIRONMENT}"] accepts such results'
    )
