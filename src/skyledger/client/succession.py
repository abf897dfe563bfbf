"""What a new campaign takes from earlier ones: sources, rejections, exclusions and owners (R17)."""

from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from msgspec.structs import replace

from skyledger.client.carried_exclusions import DistantPredecessor, carry_exclusions
from skyledger.config.campaign import CampaignConfig
from skyledger.ledger.exclusions import list_operator_exclusions
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.graph import BlockGraph
from skyledger.plan.matching import NOT_FOUND, select_exposures
from skyledger.plan.partition import assign_blocks, assign_further_stages, assign_image_blocks
from skyledger.plan.phases import list_phases
from skyledger.plan.plan import Plan
from skyledger.plan.shards import Shards
from skyledger.protocol.files import Seal
from skyledger.protocol.ledger import Succession
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import BlockRecord, SuccessionKeys
from skyledger.protocol.release import UseTotal
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.reuse import (
    Origin,
    RerunRule,
    ReuseSource,
    ReuseSpec,
    StageName,
    has_same_code,
)
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError


def list_known_pipelines(*campaigns: CampaignRecords) -> list[PipelineSpec]:
    """Return the versions of `campaigns`, and those whose results they may reuse."""
    origins = (origin for item in campaigns if item.spec.reuse for origin in item.spec.reuse.origins)
    versions = (pipeline for item in campaigns for pipeline in item.list_pipelines())
    return [*(origin.pipeline for origin in origins), *versions]


class Ancestor(NamedTuple):
    records: CampaignRecords
    expander: PlanExpander

    @property
    def name(self) -> str:
        return self.records.spec.name

    def list_origins(self, seal: Seal) -> set[tuple[str, str]]:
        """Return each campaign and version under which a job of the sealed block may have run."""
        origins = {(item.reused_from or self.name, item.version) for item in seal.version_counts}
        # A version 1 seal has no `version_counts`.
        return origins or {(self.name, pipeline.version) for pipeline in self.records.list_pipelines()}


@dataclass(frozen=True)
class Ancestry:
    sources: Sequence[Ancestor] = ()  # Nearest first.
    superseded: Ancestor | None = None
    rejections: Mapping[str, tuple[RerunRule, ...]] = field(default_factory=dict)  # Earlier rules, by source.
    campaign_count: int = 0  # The number of campaigns that `rejections` covers.
    distant_predecessors: Sequence[DistantPredecessor] = ()  # Those with exclusions, nearest first.
    uses: Mapping[str, list[UseTotal]] = field(default_factory=dict)  # By source, if they were read.
    # By campaign, version and stage: one of the pipeline's files that its jobs read, and that has changed.
    changed_files: Mapping[tuple[str, str, str], str] = field(default_factory=dict)

    @property
    def base_shards(self) -> Shards | None:
        return self.sources[0].expander.plan.shards if self.sources else None

    def build_reuse(self, config: CampaignConfig, plan: Plan) -> ReuseSpec | None:
        if not self.sources:
            return None
        parent = self.sources[0]
        inherited = parent.records.spec.reuse or ReuseSpec((), ())
        origins = [Origin(parent.name, pipeline) for pipeline in parent.records.list_pipelines()]
        origins += [Origin(origin.campaign, origin.pipeline) for origin in inherited.origins]
        rules, reuse_versions = config.list_rerun_rules(), config.pipeline.get_reuse_versions()
        for rule in rules:
            _validate_rule(rule, plan, origins)
        for stage, versions in reuse_versions.items():
            origins = _waive_code(origins, plan.pipeline.format_stage_key(stage), stage, versions)
        sources = tuple(
            ReuseSource(source.name, tuple(dict.fromkeys(self.rejections[source.name] + rules)))
            for source in self.sources
        )
        return ReuseSpec(
            sources, tuple(origins), reuse_versions, None if rules == sources[0].rerun else rules
        )

    def build_succession(self, config: CampaignConfig, plan: Plan) -> Succession:
        ancestors = [] if config.keep_exclusions is False else [*self.sources[:1], self.superseded]
        predecessors = list({ancestor.name: ancestor for ancestor in ancestors if ancestor}.values())
        return Succession(
            supersedes=self.superseded.name if self.superseded else None,
            exclusions=carry_exclusions(predecessors, PlanExpander(plan), config, self.distant_predecessors),
            exclusion_counts={
                item.name: len(list_operator_exclusions(item.records.actions)) for item in predecessors
            },
        )

    def assign_blocks(
        self, plan: Plan, shares: Mapping[str, float], unlisted_sites: Sequence[str] = ()
    ) -> list[str]:
        """Return the first owner of each block: a site that has its earlier results, if one has a share.

        `unlisted_sites` are working sites that `[shares]` omits. They keep what rebalancing has given them.
        """
        graph, owners = plan.graph, assign_blocks(plan.graph, shares)
        if not self.sources:
            return owners
        shares = {site: share for site, share in shares.items() if share > 0}
        candidates = {*shares, *unlisted_sites}
        earlier: defaultdict[int, list[BlockRecord]] = defaultdict(list)
        for source in self.sources:
            for block, source_block in _pair_blocks(plan, source.expander.plan):
                earlier[block].append(source.records.blocks[source_block])

        def choose_owner(block: int, default: str) -> str:
            sites = [site for record in earlier[block] for site in record.holders]
            if graph.readers[block]:  # Another holder rarely has the packs that other blocks read.
                sites = [record.owner for record in earlier[block] if record.seal]
            elif earlier[block]:
                sites.append(earlier[block][0].owner)
            return next(
                (site for site in sites if site in candidates and graph.can_run(block, site)), default
            )

        def choose_group_owner(block: int, default: str) -> str:
            """The blocks of one shard and phase share an owner, which the earliest stage decides."""
            for member in reversed(phases[graph.get_phase(block)].get_group(block) or (block,)):
                default = choose_owner(member, default)
            return default

        phases = list_phases(graph)
        owners = list(map(choose_group_owner, range(graph.shard_count), owners))
        owners += map(choose_owner, graph.image_blocks, assign_image_blocks(graph, owners, shares))
        return list(
            map(choose_group_owner, range(graph.block_count), assign_further_stages(graph, owners, shares))
        )


def build_succession_keys(config: CampaignConfig) -> SuccessionKeys:
    return SuccessionKeys(config.keep_exclusions, tuple(sorted(set(config.ignore_reruns_of))))


def _pair_blocks(plan: Plan, source: Plan) -> Iterator[tuple[int, int]]:
    """Yield each block with the source's block of the same stage and part of the sky, if it has one."""
    graph, source_graph = plan.graph, source.graph
    order = max(plan.shards.max_order, source.shards.max_order)
    shards = source.shards.find_shards(plan.shards.compute_cell_ranges(order)[0], order).tolist()
    exposure_offsets = {shard: offset for offset, shard in enumerate(source_graph.exposure_shards)}
    offsets = {
        Dimension.DETECTOR: _pair_image_blocks(graph, source_graph, shards),
        Dimension.EXPOSURE: [
            exposure_offsets.get(shards[shard], NOT_FOUND) for shard in graph.exposure_shards
        ],
        Dimension.SURVEY: [0],
    }
    for stage in graph.stages:
        if (other := source_graph.stages_by_name.get(stage.name)) and other.dimension is stage.dimension:
            pairs = zip(graph.stage_blocks[stage.name], offsets.get(stage.dimension, shards), strict=True)
            yield from (
                (block, source_graph.stage_blocks[stage.name][item]) for block, item in pairs if item >= 0
            )


def _pair_image_blocks(graph: BlockGraph, source: BlockGraph, shards: list[int]) -> list[int]:
    """Return each image block's index among those of `source`, given each shard's number there."""
    common_shards = frozenset(shard for shard in shards if shard >= 0)
    # Of two blocks with one key, the later wins. One that also fed a removed shard has only removed images.
    source_offsets: defaultdict[frozenset[int], dict[tuple[str, ...], int]] = defaultdict(dict)
    for block in sorted(
        source.image_blocks, key=lambda item: common_shards.issuperset(source.image_shards[item])
    ):
        readers = common_shards.intersection(source.image_shards[block])
        source_offsets[readers][source.get_planned_sites(block)] = source.get_offset(block)

    def find_offset(block: int) -> int:
        """Images may have gained or lost a copy, so the most similar sites decide."""
        readers = common_shards.intersection(shards[shard] for shard in graph.image_shards[block])
        if not readers or not (offsets := source_offsets.get(readers)):
            return NOT_FOUND
        sites = set(graph.get_planned_sites(block))
        offset = offsets[min(offsets, key=lambda other: len(sites.symmetric_difference(other)))]
        if source_parts := source.image_parts.get(source.shard_count + offset):
            index = graph.image_parts[block].index(block) if block in graph.image_parts else 0
            return source.get_offset(source_parts[index % len(source_parts)])
        return offset

    return list(map(find_offset, graph.image_blocks))


def _find_origin(origins: Sequence[Origin], key: str, version: str) -> Origin:
    """Successors may repeat a label for other code, so it names that of the nearest ancestor."""
    for origin in origins:
        if origin.pipeline.version == version:
            return origin
    versions = list(dict.fromkeys(origin.pipeline.version for origin in origins))
    raise InputError(f"{key}: {version!r} is not a pipeline version of an ancestor; they have {versions}")


def _waive_code(
    origins: Sequence[Origin], key: str, stage: StageName, versions: Sequence[str]
) -> list[Origin]:
    """R17.6: resolve `reuse_versions` to code."""
    waived = [_find_origin(origins, f"{key}.reuse_versions", item).pipeline for item in versions]
    return [
        replace(origin, waived_stages=(*origin.waived_stages, stage))
        if any(item == origin.pipeline or has_same_code(item, origin.pipeline, stage) for item in waived)
        else origin
        for origin in origins
    ]


def _validate_rule(rule: RerunRule, plan: Plan, origins: Sequence[Origin]) -> None:
    """A misspelled value would match nothing, and so reuse the results that the rule is to reject."""
    for version in rule.versions:
        _find_origin(origins, "rerun.version", version)
    for band in rule.bands:
        if band not in plan.exposures.band_names:
            raise InputError(
                f"rerun.band: {band!r} is not one of the bands {list(plan.exposures.band_names)}"
            )
    known_ids = set(plan.exposures.ids[select_exposures(plan, rule.exposures)].astype(str).tolist())
    for exposure_id in rule.exposures:
        if exposure_id not in known_ids:
            raise InputError(f"rerun.exposure: {exposure_id!r} is not in the exposure table")
