"""Estimates from the plans, the ledger and the workers' answers which jobs a successor will reuse.

It reads only the manifests of blocks whose rows differ in an origin that decides their reuse.
"""

import asyncio
import contextlib
import enum
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from cachetools import LRUCache
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.client.operator import OperatorClient
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.formats.columns import decode_strings, get_null_mask
from skyledger.formats.digests import hash_input_keys
from skyledger.formats.manifest import Manifest
from skyledger.formats.rows_header import get_output_kinds
from skyledger.formats.software import factorize_uses
from skyledger.ledger.exclusions import get_operator_exclusions
from skyledger.net.rpc import RpcError
from skyledger.plan.arrays import BoolArray, FloatArray, IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.matching import JobPairs, PlanMatcher, select_exposure_jobs
from skyledger.plan.plan import Plan
from skyledger.protocol.control import ExcludeJobs
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.operator import SubmitRequest
from skyledger.protocol.records import BlockRecord
from skyledger.protocol.software import (
    FIND_REUSE_OBSTACLES,
    REUSE_QUERY_TIMEOUT_S,
    DigestKey,
    ReuseQuery,
    SoftwareUse,
)
from skyledger.specs.reuse import RerunRule, ReuseSpec, StageName
from skyledger.specs.stages import Dimension, Stage
from skyledger.system.concurrency import gather_results, process_items

MAX_EXAMINED_JOBS = 16_000_000  # A larger plan is sampled by shard.
MAX_CACHED_JOBS = 16 * MAX_EXAMINED_JOBS  # One byte each.
SHARDS_PER_EXPOSURE_BLOCK = 16  # About the number of shards whose images it reads.
MAX_CONCURRENT_READS = 16


class _Outcome(enum.IntEnum):
    """Among several sources, the lowest applies."""

    REUSED = 0
    UNVERIFIED = enum.auto()  # Reused only if a comparison after the submission succeeds.
    ADOPTED = enum.auto()  # The first instance's job runs, and its second instance takes the result.
    RERUN = enum.auto()
    SOFTWARE_CHANGED = enum.auto()
    FILES_ELSEWHERE = enum.auto()
    INPUT_RUNS = enum.auto()
    INPUTS_CHANGED = enum.auto()
    EXPOSURE_CHANGED = enum.auto()
    SKY_CHANGED = enum.auto()
    STAGE_CHANGED = enum.auto()
    UNACCEPTED = enum.auto()
    NEW = enum.auto()
    EXCLUDED = enum.auto()


_REASONS = {
    _Outcome.RERUN: "a rerun selector matches",
    _Outcome.FILES_ELSEWHERE: "the earlier result is not at the site that gets the job",
    _Outcome.INPUT_RUNS: "an input image runs",
    _Outcome.INPUTS_CHANGED: "an input image was added, removed, excluded or relabelled",
    _Outcome.EXPOSURE_CHANGED: "the exposure row or the detector changed",
    _Outcome.SKY_CHANGED: "patch_order or input_margin_arcsec changed, which limit its tables' positions",
    _Outcome.UNACCEPTED: "no source has an accepted result",
    _Outcome.NEW: "no source has the job",
}
_GRAPH_REASONS = {
    _Outcome.INPUT_RUNS: "an input runs, unless it comes out the same",
    _Outcome.INPUTS_CHANGED: "an input was added, removed, excluded or relabelled",
}


class StageEstimate(msgspec.Struct, frozen=True):
    job_count: int
    reused_job_count: int
    excluded_job_count: int
    run_job_count: int
    reasons: dict[str, int]  # The number of jobs that run for each reason.
    unverified_job_count: int  # In none of the other counts. They are reused only on `conditions`.
    conditions: list[str]
    adopted_job_count: int  # Of a stage with `repeats`. They take the results of jobs that run.


class ReuseEstimate(msgspec.Struct, frozen=True):
    """`submit --dry-run --json` prints it unchanged."""

    campaign: str
    sources: list[str]
    supersedes: str | None
    total_job_count: int
    reused_job_count: int
    sampled_fraction: float
    stages: dict[StageName, StageEstimate]


class _RowOrigin(NamedTuple):
    campaign: str
    site: str
    version: str
    use: SoftwareUse | None  # None if it is unknown.


class _RowOrigins(NamedTuple):
    origins: list[_RowOrigin | None]  # None stands for an excluded job.
    codes: IntArray  # By job: an index into `origins`.


async def estimate_reuse(
    client: OperatorClient, ancestry: Ancestry, plan: Plan, request: SubmitRequest
) -> ReuseEstimate:
    async def read_origins(item: tuple[FileRef, Sequence[str]]) -> None:
        with contextlib.suppress(RpcError):  # The block then counts with its least reusable origin.
            contents = await client.stores.read_file(item[0], list(item[1]))
            estimator.row_origins[item[0]] = await asyncio.to_thread(_decode_origins, contents)

    async def ask_site(site: str, stage: str, uses: list[SoftwareUse]) -> None:
        assert request.spec.reuse is not None
        query = ReuseQuery(plan.pipeline, request.spec.reuse, stage, uses)
        with contextlib.suppress(RpcError):  # Those results then count as unverified.
            obstacles = await client.call_leader(
                FIND_REUSE_OBSTACLES, query, site=site, call_timeout_s=2 * REUSE_QUERY_TIMEOUT_S
            )
            estimator.obstacles[site, stage].update(
                zip((use.digest_key for use in uses), obstacles, strict=True)
            )

    shard_stride = math.ceil(plan.graph.image_job_count / MAX_EXAMINED_JOBS)
    estimator = await asyncio.to_thread(_Estimator, ancestry, plan, request, list(client.cluster.sites))
    stages = await asyncio.to_thread(estimator.estimate_stages, shard_stride)
    if estimator.needed_uses:
        await gather_results(
            ask_site(*key, list(uses.values())) for key, uses in estimator.needed_uses.items()
        )
        stages = await asyncio.to_thread(estimator.estimate_stages, shard_stride)
    if estimator.mixed_manifests:
        await process_items(read_origins, list(estimator.mixed_manifests.items()), MAX_CONCURRENT_READS)
        stages = await asyncio.to_thread(estimator.estimate_stages, shard_stride)
    return ReuseEstimate(
        campaign=request.spec.name,
        sources=request.spec.list_sources(),
        supersedes=request.succession.supersedes,
        total_job_count=sum(plan.graph.job_counts),
        reused_job_count=sum(stage.reused_job_count for stage in stages.values()),
        sampled_fraction=1 / shard_stride,
        stages=stages,
    )


class _Estimator:
    def __init__(self, ancestry: Ancestry, plan: Plan, request: SubmitRequest, sites: Sequence[str]) -> None:
        self.mixed_manifests: dict[
            FileRef, Sequence[str]
        ] = {}  # With their holders. These need `row_origins`.
        self.row_origins: dict[FileRef, _RowOrigins] = {}
        # By site and stage, then by `SoftwareUse.digest_key`: the questions for workers, and their answers.
        self.needed_uses: defaultdict[tuple[str, str], dict[DigestKey, SoftwareUse]] = defaultdict(dict)
        self.obstacles: defaultdict[tuple[str, str], dict[DigestKey, str | None]] = defaultdict(dict)
        self._first_obstacles: dict[str, str] = {}  # By stage.
        self._conditions: defaultdict[str, dict[str, None]] = defaultdict(dict)  # By stage.
        self._block_uses: defaultdict[tuple[str, int], list[SoftwareUse]] = defaultdict(list)
        for name, totals in ancestry.uses.items():
            for use, _, blocks in totals:
                reused = replace(use, reused_from=use.reused_from or name)
                for block in blocks:
                    self._block_uses[name, block].append(reused)
        self._plan = plan
        self._owners = request.owners
        self._keeps_intermediates = request.spec.policy.keep_intermediates
        self._sites = sites
        self._reuse = request.spec.reuse or ReuseSpec((), ())
        self._expander = PlanExpander(plan)
        self._sources = [(item, PlanMatcher(self._expander, item.expander)) for item in ancestry.sources]
        self._outcomes: LRUCache[int, IntArray] = LRUCache(MAX_CACHED_JOBS, len)
        self._samples: dict[str, FloatArray] = {}  # By stage: the weighted count of each outcome.
        self._shard_stride = 1
        self._differences = {
            (origin.campaign, origin.pipeline.version, stage): self._reuse.list_differences(
                plan.pipeline, origin, stage
            )
            for origin in self._reuse.origins
            for stage in plan.pipeline.stages
        }
        self._exclusions: defaultdict[int, BitMap] = defaultdict(BitMap)
        for record in request.succession.exclusions:
            assert isinstance(record.action, ExcludeJobs)
            for job_set in record.action.jobs:
                self._exclusions[job_set.block] |= BitMap.deserialize(job_set.jobs)

    def estimate_stages(self, shard_stride: int) -> dict[StageName, StageEstimate]:
        for table in (self._outcomes, self.mixed_manifests, self._first_obstacles, self._conditions):
            table.clear()
        self._samples, self._shard_stride = {}, shard_stride
        for stage in self._plan.graph.stages:
            self._samples[stage.name] = np.sum(
                [
                    weight * np.bincount(self._classify_block(block), minlength=len(_Outcome))
                    for block, weight in _sample_blocks(self._plan.graph, stage, shard_stride)
                ],
                axis=0,
            )
        return {
            stage: self._summarize_stage(stage, self._samples[stage], job_count)
            for stage, job_count in self._plan.graph.stage_job_counts.items()
        }

    def _summarize_stage(self, stage: StageName, sample: FloatArray, job_count: int) -> StageEstimate:
        bounds = np.rint(sample.cumsum() * (job_count / sample.sum())).astype(np.int64)
        counts = np.diff(bounds, prepend=0).tolist()
        changes = (name for key, names in self._differences.items() if key[2] == stage for name in names)
        descriptions = {_Outcome.STAGE_CHANGED: f"the stage differs in {', '.join(dict.fromkeys(changes))}"}
        descriptions |= _REASONS
        if not self._plan.pipeline.is_shorthand:
            descriptions |= _GRAPH_REASONS
        descriptions[_Outcome.SOFTWARE_CHANGED] = self._first_obstacles.get(stage, "")
        reasons = {text: counts[outcome] for outcome, text in descriptions.items() if counts[outcome]}
        return StageEstimate(
            job_count,
            counts[_Outcome.REUSED],
            counts[_Outcome.EXCLUDED],
            sum(reasons.values()),
            reasons,
            counts[_Outcome.UNVERIFIED],
            list(self._conditions[stage]) if counts[_Outcome.UNVERIFIED] else [],
            counts[_Outcome.ADOPTED],
        )

    def _classify_block(self, block: int) -> IntArray:
        if block in self._outcomes:
            return self._outcomes[block]
        graph = self._plan.graph
        stage = graph.get_stage_name(block)
        outcomes: IntArray = np.full(graph.job_counts[block], _Outcome.NEW, np.int8)
        has_own_attempt = np.zeros(len(outcomes), np.bool_)  # Whether a source may have run the job.
        for (ancestor, matcher), source in zip(self._sources, self._reuse.sources, strict=True):
            for source_block, pairs in matcher.pair_jobs(block, np.flatnonzero(outcomes)).items():
                is_unchanged = matcher.find_unchanged_jobs(block)[pairs.jobs]
                found = np.where(is_unchanged, _Outcome.REUSED, _Outcome.EXPOSURE_CHANGED)
                if not matcher.has_same_table_rules(block):
                    found = np.maximum(found, _Outcome.SKY_CHANGED)
                # Otherwise the stage differs, which `_classify_results` reports.
                if _list_sources(graph, block) == _list_sources(matcher.other.plan.graph, source_block):
                    for name in graph.get_stage(block).sources:
                        by_inputs = self._classify_inputs(ancestor, matcher, block, source_block, name, pairs)
                        found = np.maximum(found, by_inputs)
                record = ancestor.records.blocks[source_block]
                found = np.maximum(
                    found,
                    self._classify_results(
                        ancestor, record, block, pairs, source.list_rules(self._plan.pipeline, stage)
                    ),
                )
                outcomes[pairs.jobs] = np.minimum(outcomes[pairs.jobs], found)
                if record.seal and record.seal.usage and record.seal.usage.job_count:
                    has_own_attempt[pairs.jobs] = True
        if graph.get_stage(block).repeats:
            outcomes = self._classify_repetition(block, outcomes, has_own_attempt)
        outcomes[self._exclusions[block].to_array()] = _Outcome.EXCLUDED
        self._outcomes[block] = outcomes
        return outcomes

    def _classify_repetition(
        self, block: int, own_outcomes: IntArray, has_own_attempt: BoolArray
    ) -> IntArray:
        """A second instance has the first one's results, whether it reuses or adopts them."""
        stage = self._plan.graph.get_stage(block)
        first = self._plan.graph.get_parallel_block(block, stage.repeats)
        outcomes = self._classify_block(first).copy()
        conditions = self._conditions[stage.name]
        conditions |= self._conditions[stage.repeats]
        will_run = (outcomes > _Outcome.UNVERIFIED) & (outcomes != _Outcome.EXCLUDED)
        if self._owners[block] == self._owners[first]:
            outcomes[will_run] = _Outcome.ADOPTED
        else:
            outcomes[(own_outcomes == _Outcome.UNVERIFIED) & (outcomes == _Outcome.REUSED)] = (
                _Outcome.UNVERIFIED
            )
            will_run |= (own_outcomes > _Outcome.UNVERIFIED) & (outcomes != _Outcome.EXCLUDED)
            outcomes[will_run] = _Outcome.FILES_ELSEWHERE
        if (may_differ := has_own_attempt & (outcomes == _Outcome.REUSED)).any():
            outcomes[may_differ] = _Outcome.UNVERIFIED
            conditions[f"those that a source ran again have the outputs of {stage.repeats}"] = None
        return outcomes

    def _classify_results(
        self, ancestor: Ancestor, record: BlockRecord, block: int, pairs: JobPairs, rules: Sequence[RerunRule]
    ) -> IntArray:
        if record.seal is None:
            return np.full(len(pairs.jobs), _Outcome.UNACCEPTED, np.int8)
        has_readers, rows = self._plan.graph.readers[block], self.row_origins.get(record.seal.manifest)
        origins = rows.origins if rows else self._list_block_origins(ancestor, record)
        has_files = self._owners[block] in ([record.owner] if has_readers else record.holders)
        has_files &= record.has_original_holder or not self._needs_unpublished_outputs(block)
        by_origin = np.array(
            [self._classify_origin(origin, block, pairs, rules, has_files=has_files) for origin in origins]
        )
        if rows:
            outcomes = by_origin[rows.codes[pairs.other_jobs], np.arange(len(pairs.jobs))]
        elif (by_origin != (outcomes := by_origin.max(axis=0))).any():
            self.mixed_manifests[record.seal.manifest] = record.holders
        outcomes[np.isin(pairs.other_jobs, _list_excluded_jobs(ancestor, record.block))] = _Outcome.UNACCEPTED
        return np.asarray(outcomes)

    def _needs_unpublished_outputs(self, block: int) -> bool:
        kinds = get_output_kinds(self._plan.pipeline, self._plan.graph.get_stage(block)).values()
        return FileKind.INPUT in kinds or (self._keeps_intermediates and FileKind.INTERMEDIATE in kinds)

    def _list_block_origins(self, ancestor: Ancestor, record: BlockRecord) -> list[_RowOrigin | None]:
        """Return every origin that a row of the accepted block may have, besides operators' exclusions."""
        assert record.seal is not None
        uses = self._block_uses.get((ancestor.name, record.block), ())
        known: list[tuple[str, str, SoftwareUse | None]] = [
            (use.reused_from or "", use.version, use) for use in uses
        ]
        origins: list[_RowOrigin | None] = [
            _RowOrigin(campaign, site, version, use)
            for campaign, version, use in known
            or [(*pair, None) for pair in ancestor.list_origins(record.seal)]
            # Any site may have run a reused row.
            for site in ([record.owner] if campaign == ancestor.name else self._sites)
        ]
        excluded_jobs = _list_excluded_jobs(ancestor, record.block)
        return origins + [None] * (record.seal.excluded_job_count > len(excluded_jobs))

    def _classify_software(self, origin: _RowOrigin, block: int) -> _Outcome:
        site, stage = self._owners[block], self._plan.graph.get_stage_name(block)
        spec = self._plan.pipeline.stages[stage]
        obstacle, condition = None, "their records, which were unreachable, still hold"
        if spec.is_builtin and self._reuse.get_origin(origin.campaign, origin.version).pipeline.has_records:
            obstacle = ""
        elif use := origin.use:
            self.needed_uses[site, stage].setdefault(use.digest_key, replace(use, stage=stage))
            obstacle = self.obstacles[site, stage].get(use.digest_key)
            condition = f"the software of {site} is unchanged, for which no worker there has answered"
        if obstacle:
            self._first_obstacles.setdefault(stage, obstacle)
            return _Outcome.SOFTWARE_CHANGED
        if obstacle == "":
            if not spec.external_inputs:
                return _Outcome.REUSED
            condition = "their external inputs are unchanged, which workers compare after the submission"
        self._conditions[stage][condition] = None
        return _Outcome.UNVERIFIED

    def _classify_origin(
        self,
        origin: _RowOrigin | None,
        block: int,
        pairs: JobPairs,
        rules: Sequence[RerunRule],
        *,
        has_files: bool,
    ) -> IntArray:
        """Return the outcomes if all earlier results had `origin`."""
        if origin is None:
            return np.full(len(pairs.jobs), _Outcome.UNACCEPTED, np.int8)
        if self._differences[origin.campaign, origin.version, self._plan.graph.get_stage_name(block)]:
            return np.full(len(pairs.jobs), _Outcome.STAGE_CHANGED, np.int8)
        outcome = self._classify_software(origin, block) if has_files else _Outcome.FILES_ELSEWHERE
        outcomes = np.full(len(pairs.jobs), outcome, np.int8)
        for rule in rules:
            if rule.matches_origin(origin.campaign, origin.site, origin.version):
                if rule.selects_images:
                    is_selected = select_exposure_jobs(self._expander, block, rule.exposures, rule.bands)
                    outcomes[is_selected[pairs.jobs]] = _Outcome.RERUN
                else:
                    outcomes[:] = _Outcome.RERUN
        return outcomes

    def _classify_inputs(
        self,
        ancestor: Ancestor,
        matcher: PlanMatcher,
        block: int,
        source_block: int,
        source: str,
        pairs: JobPairs,
    ) -> IntArray:
        """Return the outcomes that the inputs from the stage `source` allow."""
        graph = self._plan.graph
        conditions = self._conditions[graph.get_stage_name(block)]
        if self._shard_stride > 1 and graph.get_dimension(block) is Dimension.SURVEY:
            conditions["their inputs are reused"] = None  # It also reads those outside the sample.
            run_counts = self._samples[source][_Outcome.UNVERIFIED + 1 : _Outcome.EXCLUDED]
            return np.array([_Outcome.INPUT_RUNS if run_counts.any() else _Outcome.UNVERIFIED])
        inputs, earlier = (
            self._expander.expand_inputs(block, source),
            matcher.other.expand_inputs(source_block, source),
        )
        input_outcomes = np.empty(len(inputs.job), np.int8)
        was_excluded = np.zeros(len(earlier.job), np.bool_)
        for input_block, rows in inputs.group_by_block():
            input_outcomes[rows] = self._classify_block(input_block)[inputs.job[rows]]
        for input_block, rows in earlier.group_by_block():
            was_excluded[rows] = np.isin(earlier.job[rows], _list_excluded_jobs(ancestor, input_block))
        is_excluded = input_outcomes == _Outcome.EXCLUDED
        digests = hash_input_keys(inputs, matcher.map_inputs(inputs.keys), is_excluded)
        earlier_digests = hash_input_keys(earlier, earlier.keys.encode_keys(), was_excluded)
        is_changed = digests[pairs.jobs] != earlier_digests[pairs.other_jobs]
        will_run = (input_outcomes > _Outcome.UNVERIFIED) & ~is_excluded
        has_new_input = np.logical_or.reduceat(will_run[inputs.rows], inputs.offsets[:-1])[pairs.jobs]
        may_run = (input_outcomes == _Outcome.UNVERIFIED)[inputs.rows]
        if (has_unverified_input := np.logical_or.reduceat(may_run, inputs.offsets[:-1])[pairs.jobs]).any():
            conditions["their inputs are reused"] = None
        return np.select(
            [is_changed, has_new_input, has_unverified_input],
            [_Outcome.INPUTS_CHANGED, _Outcome.INPUT_RUNS, _Outcome.UNVERIFIED],
            _Outcome.REUSED,
        )


def _sample_blocks(graph: BlockGraph, stage: Stage, shard_stride: int) -> list[tuple[int, float]]:
    """Return blocks with their weights. A block on a border counts in part for each of its shards."""
    blocks = graph.stage_blocks[stage.name]
    if stage.dimension is Dimension.DETECTOR:
        return [
            (blocks[block - graph.shard_count], 1 / len(graph.image_shards[block]))
            for shard in range(0, graph.shard_count, shard_stride)
            for block in graph.shard_images[shard]
        ]
    is_thinned = stage.dimension is Dimension.EXPOSURE and shard_stride > 1
    return [
        (block, 1.0) for block in blocks[:: shard_stride * (SHARDS_PER_EXPOSURE_BLOCK if is_thinned else 1)]
    ]


def _list_sources(graph: BlockGraph, block: int) -> list[tuple[str, Dimension]]:
    return [(name, graph.stages_by_name[name].dimension) for name in graph.get_stage(block).sources]


def _list_excluded_jobs(ancestor: Ancestor, block: int) -> IntArray:
    """Return the jobs that operators excluded from `block`, or from the block that it repeats."""
    graph, blocks = ancestor.records.spec.graph, [block]
    if first_stage := graph.get_stage(block).repeats:
        blocks.append(graph.get_parallel_block(block, first_stage))
    job_sets = (get_operator_exclusions(ancestor.records.blocks[item].seal) or BitMap() for item in blocks)
    return np.array(BitMap.union(BitMap(), *job_sets).to_array())


def _decode_origins(contents: bytes) -> _RowOrigins:
    table = (manifest := Manifest(contents)).read_all_columns()
    uses, use_codes = factorize_uses(table, manifest.records, manifest.header.site, "")
    sites, site_codes = decode_strings(table["site"])
    row_codes = np.where(get_null_mask(table["exclusion_reason"]), use_codes * len(sites) + site_codes, -1)
    values, codes = np.unique(row_codes, return_inverse=True)

    def describe_origin(code: int) -> _RowOrigin:
        use = uses[code // len(sites)]
        campaign = use.reused_from or manifest.header.campaign
        return _RowOrigin(campaign, sites[code % len(sites)], use.version, replace(use, reused_from=campaign))

    origins = [None if value < 0 else describe_origin(value) for value in values.tolist()]
    return _RowOrigins(origins, codes.astype(np.int32))
