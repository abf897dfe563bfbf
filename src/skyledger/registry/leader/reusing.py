"""Has a store match each block of a successor with its sources, before any job of it is leased (R17)."""

import itertools
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.formats.rows_header import decode_rows
from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.plan.graph import BlockGraph
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.control import ApproveStage, SitePause
from skyledger.protocol.ledger import LedgerDelta, Receipt
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.records import CatalogSchema
from skyledger.protocol.reuse import MatchRequest, MatchSource, SourceBlock, SourceQuery
from skyledger.protocol.software import ReuseQuery
from skyledger.protocol.work import Completion, CompletionStatus
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.entries import BlockMatched, BlockSealed, Entry, PlanHeld
from skyledger.registry.leader.adopting import MAX_UNREACHABLE_S, Adopter
from skyledger.registry.leader.context import (
    RETRY_INTERVAL_S,
    CampaignContext,
    LeaderContext,
    log_failed_step,
)
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.registry.leader.file_checks import FileCheckDispatcher
from skyledger.registry.leader.record_checks import RecordVerifier
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.system.events import EventSource

MATCHES_PER_STORE = 4
MAX_MATCH_JOBS = 1 << 18  # The reply then fits one frame, even if each job has two packs of its own.
MAX_RETRY_DELAY_S = 8.0
# Once one worker has loaded the pipeline, the others have this long to report different environments.
MAX_LOADING_S = 30.0
WORKER_REVIEW_INTERVAL_S = 0.1


class _Failure(NamedTuple):
    cause: str
    first_failed_at: float
    retry_at: float
    backoff: Backoff


class Reuser:
    def __init__(
        self,
        context: CampaignContext,
        dispatcher: CampaignDispatcher,
        adopter: Adopter,
        verifier: RecordVerifier,
    ) -> None:
        self._adopter = adopter
        adopter.match_due.add_callback(self._add_candidates)
        self._context = context
        self._dispatcher = dispatcher
        self._file_checks = FileCheckDispatcher(dispatcher, context.term)
        self._verifier = verifier
        self._loading_deadline: float | None = None  # Set while a worker has the current pipeline version.
        self._has_started_matches = False
        self._max_match_count = MATCHES_PER_STORE * len(context.cluster.sites[context.site].stores)
        # Blocks that may have become ready, oldest first.
        self._candidates = dict.fromkeys(context.campaign.ledger.list_unaccepted_blocks(context.site))
        self._running: set[tuple[str, int, int]] = set()  # Campaign, block and epoch.
        self._failures: dict[int, _Failure] = {}
        self.reused_schema: CatalogSchema | None = None  # Of the first reused leaf. It is inherited (R17.5).
        self._changed: EventSource[()] = EventSource()
        context.problem_sources += [
            self._find_problems,
            self._describe_obstacles,
        ]

    def start(self) -> None:
        context = self._context
        context.observe_entries(self._observe_entry)
        context.run_on_events(self._start_matches, self._changed, context.watch_entries(PlanHeld, SitePause))

    def may_inherit_schema(self, campaign: SiteCampaign, failed_blocks: set[int]) -> bool:
        """A shard that reads one of `failed_blocks` may not be matched until an operator acts."""
        if campaign.ledger.spec.reuse is None or campaign.ledger.catalog_schema:
            return False
        return self.reused_schema is not None or any(
            campaign.awaits_reuse(shard) and failed_blocks.isdisjoint(campaign.graph.inputs[shard])
            for shard in filter(campaign.graph.is_shard, campaign.ledger.unaccepted_blocks[campaign.site])
        )

    def _observe_entry(self, entry: Entry) -> None:
        if (campaign := self._context.campaign).ledger.spec.reuse is None:
            return
        graph = campaign.graph
        match entry:
            case BlockSealed(seal) if seal.manifest.campaign == campaign.name:
                self._add_candidates(graph.readers[seal.manifest.block])
            case Receipt(seal) if seal.manifest.campaign == campaign.name:
                self._add_candidates(_iterate_readers(graph, [seal.manifest.block]))
            case LedgerDelta():
                blocks = [item.block for item in campaign.ledger.list_changed_records(entry.base_sequence)]
                self._add_candidates(itertools.chain(blocks, _iterate_readers(graph, blocks)))
                for record in (
                    item
                    for change in entry.campaigns
                    if change.name == campaign.name
                    for item in change.actions
                ):
                    if isinstance(record.action, ApproveStage):
                        self._add_candidates(_iterate_readers(graph, graph.stage_blocks[record.action.stage]))

    def _add_candidates(self, blocks: Iterable[int]) -> None:
        self._candidates.update(dict.fromkeys(blocks))
        self._changed.emit()

    async def _start_matches(self) -> float | None:
        machine, campaign = self._context.machine, self._context.campaign
        if campaign.ledger.spec.reuse is None or not campaign.state.has_plan:
            return None
        if campaign.ledger.is_complete or campaign.ledger.is_abandoned:
            return None
        if machine.is_paused or campaign.ledger.is_paused or machine.site in machine.ledger.site_modes.fenced:
            return None
        if (self._candidates or self._failures) and not self._has_loaded_workers(campaign):
            return WORKER_REVIEW_INTERVAL_S
        for block, failure in list(self._failures.items()):
            if not campaign.can_match(block):
                del self._failures[block]
            elif failure.retry_at <= get_time():
                self._candidates[block] = None
        while self._candidates and len(self._running) < self._max_match_count:
            del self._candidates[block := next(iter(self._candidates))]
            key = campaign.name, block, campaign.ledger.records[block].epoch
            if campaign.can_match(block) and key not in self._running:
                self._context.start_task(self._match_block, campaign, self._build_request(campaign, block))
                self._running.add(key)
                self._has_started_matches = True
        return RETRY_INTERVAL_S if self._failures else None

    def _has_loaded_workers(self, campaign: SiteCampaign) -> bool:
        table, version = self._dispatcher.leases.evidence, campaign.ledger.pipeline.version
        if not (self._dispatcher.knows_all_leases and table.has_loaded_workers(campaign.name, version)):
            self._loading_deadline = None
            return False
        self._loading_deadline = self._loading_deadline or get_time() + MAX_LOADING_S
        # While upgraded workers restart, only the outdated ones report.
        departed_at = self._dispatcher.site.get_departure_time()
        is_restarting = not self._has_started_matches and get_time() < departed_at + MAX_LOADING_S
        is_incomplete = is_restarting or table.has_loading_workers(campaign.name, version)
        return get_time() >= self._loading_deadline or not is_incomplete

    async def _match_block(self, campaign: SiteCampaign, request: MatchRequest) -> None:
        context, block, failures = self._context, request.block, self._failures
        operation = f"the reuse of results in block {block}"
        try:
            obstacle = (
                await self._commit_results(campaign, request) if request.sources and request.versions else ""
            )
            if campaign.graph.get_stage(block).repeats:
                await self._adopter.copy_results(campaign, block, request.epoch, request.skips_unreachable)
            await context.commit_entry(BlockMatched(campaign.name, block, request.epoch, obstacle))
            failures.pop(block, None)
            context.rejections.record_success(operation)
        except RpcError as error:
            log_failed_step(error)
            failure = failures.get(block) or _Failure(
                "", get_time(), 0.0, Backoff(RETRY_INTERVAL_S, MAX_RETRY_DELAY_S)
            )
            min_delay_s = context.rejections.record_failure(operation, error, lambda: block in failures)
            delay_s = max(failure.backoff.record_failure(), min_delay_s)
            failures[block] = failure._replace(cause=str(error), retry_at=get_time() + delay_s)
        finally:
            self._running.discard((campaign.name, block, request.epoch))
            self._changed.emit()

    async def _commit_results(self, campaign: SiteCampaign, request: MatchRequest) -> str:
        """Return a fact that makes some of the block's jobs run, or ""."""
        shard = min(campaign.graph.readers[request.block], default=request.block)
        stage = campaign.ledger.pipeline.stages[campaign.graph.get_stage_name(request.block)]
        obstacles: list[tuple[str, BitMap]] = []
        if not stage.is_builtin:
            request, obstacles = await self._confirm_records(campaign, request, shard)
        if stage.external_inputs:
            request = await self._file_checks.confirm_files(request, len(stage.external_inputs))
        jobs = campaign.remove_excluded_jobs(request.block, BitMap.deserialize(request.jobs))
        for start in range(0, len(jobs), MAX_MATCH_JOBS):
            page = jobs[start : start + MAX_MATCH_JOBS]
            while page:
                page = await self._commit_page(campaign, request, page, shard)
        jobs = campaign.select_needed_jobs(request.block, request.epoch, jobs)
        return next((obstacle for obstacle, stale_jobs in obstacles if jobs.intersect(stale_jobs)), "")

    async def _commit_page(
        self, campaign: SiteCampaign, request: MatchRequest, jobs: BitMap, shard: int
    ) -> BitMap:
        """Return the jobs for a further request: a store repacks a limited number of bytes in one."""
        has_repacked = False
        for completion in await self._context.stores.match_block(
            replace(request, jobs=serialize_jobs(jobs)), shard
        ):
            result = await self._context.commit_entry(self._declare_schema(campaign, completion))
            if result and result.status == CompletionStatus.EXCLUDED:
                raise RpcError(ErrorCode.REVOKED, "an operator excluded one of its jobs during the match")
            jobs -= BitMap.deserialize(completion.jobs)
            has_repacked |= bool(decode_rows(completion.rows).records)
        return jobs if has_repacked else BitMap()

    async def _confirm_records(
        self, campaign: SiteCampaign, request: MatchRequest, shard: int
    ) -> tuple[MatchRequest, list[tuple[str, BitMap]]]:
        """Return `request` with its `confirmed_records`, and each other record's obstacle with its jobs."""
        ledger = campaign.ledger
        assert ledger.spec.reuse is not None
        pipeline, digest = ledger.pipeline, ledger.pipeline_digest
        candidates = await self._context.stores.list_source_uses(request, shard)
        uses = [use for use, _ in candidates]
        query = ReuseQuery(pipeline, ledger.spec.reuse, campaign.get_stage_name(request.block), uses)
        verdicts = await self._verifier.find_obstacles(query, self._dispatcher, digest)
        if digest != ledger.pipeline_digest:
            raise RpcError(ErrorCode.REVOKED, "the pipeline was updated during the match")
        confirmed, obstacles = [], []
        for (use, jobs), obstacle in zip(candidates, verdicts, strict=True):
            if obstacle:
                obstacles.append((obstacle, BitMap.deserialize(jobs)))
            else:
                confirmed.append(use.digest_key)
        return replace(request, confirmed_records=confirmed), obstacles

    def _build_request(self, campaign: SiteCampaign, block: int) -> MatchRequest:
        ledger, stage = campaign.ledger, campaign.graph.get_stage_name(block)
        assert ledger.spec.reuse is not None
        sources, stage_spec = [], ledger.pipeline.stages[stage]
        confirmed_jobs = serialize_jobs(BitMap()) if stage_spec.external_inputs else None
        for source in ledger.spec.reuse.sources:
            ancestor = self._context.machine.ledger.campaigns[source.campaign]
            digests = {schema.digest for schema in (ledger.catalog_schema, ancestor.catalog_schema) if schema}
            if not campaign.graph.get_stage(block).has_catalog or len(digests) <= 1:
                sources.append(
                    MatchSource(ancestor.spec.plan, source.list_rules(ledger.pipeline, stage), confirmed_jobs)
                )
        failed_s = get_time() - self._failures[block].first_failed_at if block in self._failures else 0.0
        jobs = campaign.select_runnable_jobs(block, BitMap(range(campaign.graph.job_counts[block])))
        return MatchRequest(
            plan=ledger.spec.plan,
            block=block,
            epoch=ledger.records[block].epoch,
            inputs=campaign.get_inputs(block) or [],
            jobs=serialize_jobs(jobs),
            sources=sources,
            versions=ledger.spec.reuse.list_reusable_versions(ledger.pipeline, stage),
            environments=stage_spec.reuse_environments,
            keeps_intermediates=campaign.policy.keep_intermediates,
            skips_unreachable=failed_s >= min(MAX_UNREACHABLE_S, campaign.policy.fence_after_s),
        )

    def _declare_schema(self, campaign: SiteCampaign, completion: Completion) -> Completion:
        """A source's leaves all have its schema (R5). If the registry refuses that, their jobs run."""
        assert completion.reused is not None
        schema = self._context.machine.ledger.campaigns[completion.reused.manifest.campaign].catalog_schema
        if schema is None or not completion.catalog_schema_ids:
            return replace(completion, catalog_schema_ids=())
        self.reused_schema = self.reused_schema or schema
        if (final := campaign.ledger.catalog_schema) and final.digest == schema.digest:
            return replace(completion, catalog_schema_ids=(final.schema_id,))
        return replace(completion, catalog_schema_ids=(schema.schema_id,), candidate_schema=schema)

    def _describe_obstacles(self) -> Iterator[Problem]:
        if not (campaign := self._context.campaign).ledger.is_closed:
            for stage, obstacle in campaign.state.reuse_obstacles.items():
                yield Problem(
                    ProblemKind.REUSE,
                    f"{campaign.site} runs {stage} jobs again, because {obstacle}",
                    "none if that change is intended; otherwise revert it, list it in unchecked_inputs, "
                    "or accept the environment in reuse_environments, and submit a successor",
                )

    def _find_problems(self) -> Iterator[Problem]:
        for block, failure in itertools.islice(self._failures.items(), 1):
            if failure.retry_at - failure.first_failed_at > 2 * MAX_UNREACHABLE_S:
                yield Problem(
                    ProblemKind.TOO_FEW_STORES,
                    f"{self._context.site} cannot find reusable results for block {block}: {failure.cause}",
                    "repair the worker that this names, or else start, replace or free space on its stores",
                )


async def read_source_blocks(
    context: LeaderContext, _caller: Identity, query: SourceQuery
) -> dict[int, SourceBlock]:
    source = context.get_campaign(query.campaign)
    return {
        record.block: SourceBlock(
            record.seal,
            record.holders,
            is_owned=record.owner == source.site,
            is_held=source.holds_accepted_block(record, with_inputs=bool(source.graph.readers[record.block])),
            has_remote_intermediates=record.owner != source.site and record.has_original_holder,
        )
        for record in map(source.ledger.records.get, query.blocks)
        if record and record.seal
    }


def _iterate_readers(graph: BlockGraph, blocks: Iterable[int]) -> Iterator[int]:
    for block in blocks:
        yield from graph.readers[block]
        yield from graph.barrier_readers[block]
