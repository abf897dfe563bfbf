"""Estimates from the plans and the ledger which jobs a successor will reuse.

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
from pyroaring import BitMap

from skyledger.client.operator import OperatorClient
from skyledger.client.reuse_review import lacks_environment
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.formats.columns import decode_strings
from skyledger.formats.digests import hash_input_keys
from skyledger.formats.manifest import Manifest
from skyledger.formats.reused_rows import factorize_versions
from skyledger.ledger.exclusions import get_operator_exclusions
from skyledger.net.rpc import RpcError
from skyledger.plan.arrays import IntArray
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.matching import JobPairs, PlanMatcher, encode_image_keys, select_exposure_jobs
from skyledger.plan.plan import Plan
from skyledger.protocol.control import ExcludeJobs
from skyledger.protocol.files import FileRef
from skyledger.protocol.operator import SubmitRequest
from skyledger.protocol.records import BlockRecord
from skyledger.specs.reuse import STAGE_NAMES, RerunRule, ReuseSpec, StageName
from skyledger.system.concurrency import process_items

MAX_EXAMINED_JOBS = 16_000_000  # A larger plan is sampled by shard.
MAX_CACHED_BLOCKS = 1024
MAX_CONCURRENT_READS = 16


class _Outcome(enum.IntEnum):
    """Among several sources, the lowest applies."""

    REUSED = 0
    RERUN = enum.auto()
    FILES_ELSEWHERE = enum.auto()
    INPUT_RUNS = enum.auto()
    INPUTS_CHANGED = enum.auto()
    EXPOSURE_CHANGED = enum.auto()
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
    _Outcome.UNACCEPTED: "no source has an accepted result",
    _Outcome.NEW: "no source has the job",
}


class StageEstimate(msgspec.Struct, frozen=True):
    job_count: int
    reused_job_count: int
    excluded_job_count: int
    run_job_count: int
    reasons: dict[str, int]  # The number of jobs that run for each reason.


class ReuseEstimate(msgspec.Struct, frozen=True):
    """`submit --dry-run --json` prints it unchanged."""

    campaign: str
    sources: list[str]
    supersedes: str | None
    total_job_count: int
    reused_job_count: int
    sampled_fraction: float
    stages: dict[StageName, StageEstimate]


class _RowOrigins(NamedTuple):
    origins: list[tuple[str, str, str]]  # The campaign, site and pipeline version that ran a job.
    codes: IntArray  # By job: an index into `origins`.


async def estimate_reuse(
    client: OperatorClient, ancestry: Ancestry, plan: Plan, request: SubmitRequest
) -> ReuseEstimate:
    async def read_origins(item: tuple[FileRef, Sequence[str]]) -> None:
        with contextlib.suppress(RpcError):  # The block then counts with its least reusable origin.
            contents = await client.stores.read_file(item[0], list(item[1]))
            estimator.row_origins[item[0]] = await asyncio.to_thread(_decode_origins, contents)

    shard_stride = math.ceil(plan.graph.image_job_count / MAX_EXAMINED_JOBS)
    estimator = await asyncio.to_thread(_Estimator, ancestry, plan, request, list(client.cluster.sites))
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
        self._plan = plan
        self._owners = request.owners
        self._sites = sites
        self._undeclared_columns = ancestry.undeclared_columns
        self._reuse = request.spec.reuse or ReuseSpec((), ())
        self._expander = PlanExpander(plan)
        self._sources = [(item, PlanMatcher(self._expander, item.expander)) for item in ancestry.sources]
        self._outcomes: LRUCache[int, IntArray] = LRUCache(MAX_CACHED_BLOCKS)
        self._differences = {
            (origin.campaign, origin.pipeline.version, stage): self._reuse.list_differences(
                plan.pipeline, origin, stage
            )
            + (
                ["environment, which was not recorded"]
                if lacks_environment(plan.pipeline, origin, stage)
                else []
            )
            for origin in self._reuse.origins
            for stage in STAGE_NAMES
        }
        self._exclusions: defaultdict[int, BitMap] = defaultdict(BitMap)
        for record in request.succession.exclusions:
            assert isinstance(record.action, ExcludeJobs)
            for job_set in record.action.jobs:
                self._exclusions[job_set.block] |= BitMap.deserialize(job_set.jobs)

    def estimate_stages(self, shard_stride: int) -> dict[StageName, StageEstimate]:
        self._outcomes.clear()
        graph, counts = self._plan.graph, np.zeros((len(STAGE_NAMES), len(_Outcome)))
        for shard in range(0, graph.shard_count, shard_stride):
            for block in (shard, *graph.inputs[shard]):
                block_counts = np.bincount(self._classify_block(block), minlength=len(_Outcome))
                counts[int(block == shard)] += block_counts / max(1, len(graph.readers[block]))
        totals = (graph.image_job_count, graph.patch_job_count)
        return {
            stage: self._summarize_stage(stage, counts[index], totals[index])
            for index, stage in enumerate(STAGE_NAMES)
        }

    def _summarize_stage(self, stage: StageName, sample: IntArray, job_count: int) -> StageEstimate:
        bounds = np.rint(sample.cumsum() * (job_count / sample.sum())).astype(np.int64)
        counts = np.diff(bounds, prepend=0).tolist()
        changes = (name for key, names in self._differences.items() if key[2] == stage for name in names)
        descriptions = {_Outcome.STAGE_CHANGED: f"the stage differs in {', '.join(dict.fromkeys(changes))}"}
        descriptions |= _REASONS
        if stage == "image" and self._undeclared_columns:
            descriptions[_Outcome.RERUN] = f"row.{self._undeclared_columns[0]} locates undeclared files"
        reasons = {text: counts[outcome] for outcome, text in descriptions.items() if counts[outcome]}
        return StageEstimate(
            job_count, counts[_Outcome.REUSED], counts[_Outcome.EXCLUDED], sum(reasons.values()), reasons
        )

    def _classify_block(self, block: int) -> IntArray:
        if block in self._outcomes:
            return self._outcomes[block]
        graph = self._plan.graph
        stage = graph.get_stage_name(block)
        outcomes = np.full(graph.job_counts[block], _Outcome.NEW, np.int8)
        for (ancestor, matcher), source in zip(self._sources, self._reuse.sources, strict=True):
            for source_block, pairs in matcher.pair_jobs(block, np.flatnonzero(outcomes)).items():
                if stage == "patch":
                    found = self._classify_inputs(ancestor, matcher, block, source_block, pairs)
                else:
                    is_unchanged = matcher.find_unchanged_images(block)[pairs.jobs]
                    found = np.where(is_unchanged, _Outcome.REUSED, _Outcome.EXPOSURE_CHANGED)
                record = ancestor.records.blocks[source_block]
                found = np.maximum(
                    found, self._classify_results(ancestor, record, block, pairs, source.list_rules(stage))
                )
                outcomes[pairs.jobs] = np.minimum(outcomes[pairs.jobs], found)
        outcomes[self._exclusions[block].to_array()] = _Outcome.EXCLUDED
        self._outcomes[block] = outcomes
        return outcomes

    def _classify_results(
        self, ancestor: Ancestor, record: BlockRecord, block: int, pairs: JobPairs, rules: Sequence[RerunRule]
    ) -> IntArray:
        if record.seal is None:
            return np.full(len(pairs.jobs), _Outcome.UNACCEPTED, np.int8)
        stage, rows = self._plan.graph.get_stage_name(block), self.row_origins.get(record.seal.manifest)
        origins = (
            rows.origins
            if rows
            else [
                (campaign, site, version)
                for campaign, version in ancestor.list_origins(record.seal)
                # Any site may have run a reused row.
                for site in ([record.owner] if campaign == ancestor.name else self._sites)
            ]
        )
        by_origin = np.array([self._classify_origin(origin, block, pairs, rules) for origin in origins])
        if rows:
            outcomes = by_origin[rows.codes[pairs.other_jobs], np.arange(len(pairs.jobs))]
        elif (by_origin != (outcomes := by_origin.max(axis=0))).any():
            self.mixed_manifests[record.seal.manifest] = record.holders
        if self._owners[block] not in (record.holders if stage == "patch" else [record.owner]):
            outcomes[outcomes == _Outcome.REUSED] = _Outcome.FILES_ELSEWHERE
        outcomes[np.isin(pairs.other_jobs, _list_excluded_jobs(record))] = _Outcome.UNACCEPTED
        return np.asarray(outcomes)

    def _classify_origin(
        self, origin: tuple[str, str, str], block: int, pairs: JobPairs, rules: Sequence[RerunRule]
    ) -> IntArray:
        """Return the outcomes if all earlier results had this campaign, site and version."""
        campaign, _, version = origin
        if self._differences[campaign, version, self._plan.graph.get_stage_name(block)]:
            return np.full(len(pairs.jobs), _Outcome.STAGE_CHANGED, np.int8)
        outcomes = np.full(len(pairs.jobs), _Outcome.REUSED, np.int8)
        for rule in rules:
            if rule.matches_origin(*origin):
                if rule.exposures:
                    is_selected = select_exposure_jobs(self._expander, block, rule.exposures)[pairs.jobs]
                    outcomes[is_selected] = _Outcome.RERUN
                else:
                    outcomes[:] = _Outcome.RERUN
        return outcomes

    def _classify_inputs(
        self, ancestor: Ancestor, matcher: PlanMatcher, shard: int, source_shard: int, pairs: JobPairs
    ) -> IntArray:
        inputs, earlier = self._expander.expand_shard(shard), matcher.other.expand_shard(source_shard)
        image_outcomes = np.empty(len(inputs.job), np.int8)
        was_excluded = np.zeros(len(earlier.job), np.bool_)
        for block in self._plan.graph.inputs[shard]:
            rows = inputs.block == block
            image_outcomes[rows] = self._classify_block(block)[inputs.job[rows]]
        for block in matcher.other.plan.graph.inputs[source_shard]:
            if len(jobs := _list_excluded_jobs(ancestor.records.blocks[block])):
                was_excluded |= (earlier.block == block) & np.isin(earlier.job, jobs)
        is_excluded = image_outcomes == _Outcome.EXCLUDED
        digests = hash_input_keys(
            inputs, matcher.map_inputs(inputs.exposure_index, inputs.detector), is_excluded
        )
        earlier_keys = encode_image_keys(earlier.exposure_index, earlier.detector)
        is_changed = (
            digests[pairs.jobs] != hash_input_keys(earlier, earlier_keys, was_excluded)[pairs.other_jobs]
        )
        will_run = (image_outcomes != _Outcome.REUSED) & ~is_excluded
        has_new_input = np.logical_or.reduceat(will_run[inputs.images], inputs.offsets[:-1])[pairs.jobs]
        return np.select(
            [is_changed, has_new_input], [_Outcome.INPUTS_CHANGED, _Outcome.INPUT_RUNS], _Outcome.REUSED
        )


def _list_excluded_jobs(record: BlockRecord) -> IntArray:
    return np.array((get_operator_exclusions(record.seal) or BitMap()).to_array())


def _decode_origins(contents: bytes) -> _RowOrigins:
    table = (manifest := Manifest(contents)).read_all_columns()
    (pairs, pair_codes), (sites, site_codes) = factorize_versions(table), decode_strings(table["site"])
    values, codes = np.unique(pair_codes * len(sites) + site_codes, return_inverse=True)
    origins = []
    for value in values.tolist():
        campaign, version = pairs[value // len(sites)]
        origins.append((campaign or manifest.header.campaign, sites[value % len(sites)], version))
    return _RowOrigins(origins, codes.astype(np.int32))
