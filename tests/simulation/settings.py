"""The parameters of one simulation, and the cluster, campaign and plan that they describe."""

import functools
from dataclasses import dataclass, field, replace
from typing import Any

import msgspec
import numpy as np

from skyledger.config.campaign import CampaignConfig, ExposuresConfig, Policy, SkyConfig, SyntheticExposures
from skyledger.config.cluster import ClusterConfig, SiteConfig
from skyledger.config.pipeline import PipelineConfig, resolve_pipeline
from skyledger.formats.pack_merging import MIN_SMALL_PACK_COUNT
from skyledger.plan.builder import assemble_plan
from skyledger.plan.camera import Camera
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.plan.synthetic import generate_exposures
from skyledger.raft.group import Limits, RaftGroup
from skyledger.registry.leader.auditing import MIN_NEWLY_CONFIRMED_BLOCKS
from skyledger.specs.pipeline import PipelineSpec
from skyledger.store.directory import MAX_FLAT_FILES
from skyledger.worker.row_replication import MAX_LOGGED_ROW_BYTES
from tests.simulation import pipeline
from tests.simulation.graphs import Graph
from tests.simulation.mount import LOOKUP_CACHE_S

SITES = LYRA, WESTHAVEN, NORTHMOOR = ("lyra", "westhaven", "northmoor")
FURTHER_SITES = ("eastgate", "southfield", *(f"center{letter}" for letter in "abcdefghijk"))
ONLY_LYRA = (1, 0, 0)  # A value of `Settings.shares`.
SKY = SkyConfig(patch_order=6, shard_order=5, shard_jobs=1000)
SMALL_EXPOSURE_COUNT = 24
MAX_EXPOSURES_PER_DEGREE = 32
# From this seed, other campaigns may be open beside the main one, and operators have further actions.
FIRST_CONCURRENT_SEED = 5_000_000

# Small enough that a tiny campaign compacts, relocates, scrubs and sweeps. Protocol timeouts are unchanged.
RAFT_LIMITS = Limits(batch_bytes=2048, window_bytes=32 << 10, cache_bytes=8 << 10, segment_bytes=8 << 10)
SMALL_CONSTANTS = {
    "skyledger.blobs.filesystem.NFS_CACHE_LIFETIME_S": LOOKUP_CACHE_S,
    "skyledger.ledger.server.COMPACTION_CHECK_INTERVAL_S": 2.0,
    "skyledger.ledger.server.ENTRIES_PER_SNAPSHOT": 6,
    "skyledger.net.limiter.LARGE_BODY_BYTES": 16 << 10,
    "skyledger.net.outbound.LARGE_BODY_BYTES": 16 << 10,
    "skyledger.node.registry.RaftGroup": functools.partial(RaftGroup, limits=RAFT_LIMITS),
    "skyledger.registry.compaction.MIN_BYTES_PER_SNAPSHOT": 4096,
    "skyledger.registry.compaction.LOG_TO_SNAPSHOT_RATIO": 1,
    "skyledger.registry.leader.auditing.CONFIRMATION_INTERVAL_S": 3.0,
    "skyledger.registry.leader.auditing.STORAGE_PASS_INTERVAL_S": 4.0,
    "skyledger.registry.leader.auditing.STORAGE_PASS_PAUSE_S": 0.01,
    "skyledger.registry.leader.node_health.SILENCE_TIMEOUT_S": 8.0,
    "skyledger.registry.leader.relocation.INTERVAL_S": 2.0,
    "skyledger.registry.leader.relocation.MIN_GARBAGE_BYTES": 4096,
    "skyledger.registry.leader.relocation.MAX_LOG_TO_ROWS_RATIO": 2,
    "skyledger.registry.leader.publishing.CONFIRM_BATCH_BYTES": 12 << 17,
    "skyledger.registry.scheduling.reassignment.MIN_STALL_S": 5.0,
    "skyledger.registry.leader.stores.REPLACE_COPIES_AFTER_S": 4.0,
    "skyledger.registry.scheduling.queue.BLOCKS_PER_REBUILD_STEP": 4,
    "skyledger.registry.spool.SWEEP_INTERVAL_S": 2.0,
    "skyledger.registry.stalls.OUTAGE_TIMEOUT_S": 2.0,
    "skyledger.registry.stalls.STALL_TIMEOUT_S": 7.0,
    "skyledger.registry.stalls.MIN_LONG_JOB_S": 6.0,
    "skyledger.store.cleanup.LISTING_INTERVAL_S": 4.0,
    "skyledger.store.cleanup.LISTING_PAUSE_S": 0.01,
    "skyledger.store.scrub.SITE_PASS_INTERVAL_S": 6.0,
    "skyledger.store.cleanup.SWEEP_INTERVAL_S": 3.0,
    "skyledger.store.scrub.PASS_INTERVAL_S": 6.0,
    "skyledger.store.staging.PROBE_BYTES": 4096,
    "skyledger.system.disk_monitor.STALL_TIMEOUT_S": 1.5,
}
# The invariants and `Mount` assume the values of `SMALL_CONSTANTS` in these modules.
ASSUMED_MODULES = ("skyledger.blobs.", "skyledger.registry.stalls.")


@dataclass(frozen=True)
class StageGraph:
    """A variant of the two-stage shorthand."""

    names: tuple[str, str] = ("image", "patch")
    inputs: tuple[str, ...] = pipeline.PIPELINE.patch.inputs
    publish: tuple[str, ...] = pipeline.PIPELINE.patch.publish

    def build_config(self) -> PipelineConfig:
        return pipeline.PIPELINE

    def build_pipeline(self) -> PipelineSpec:
        spec, replace_fields = resolve_pipeline(pipeline.PIPELINE), msgspec.structs.replace
        first, second = spec.stage_table
        return replace_fields(
            spec,
            patch=replace_fields(spec.patch, inputs=self.inputs, publish=self.publish),
            stage_table=(
                replace_fields(first, name=self.names[0]),
                replace_fields(second, name=self.names[1], sources=self.names[:1]),
            ),
        )


DEFAULT_STAGE_GRAPH = StageGraph()


@dataclass(frozen=True)
class Settings:
    seed: int = 0
    registry_count: int = 3  # The counts are per site.
    store_count: int = 3
    worker_count: int = 2
    slot_count: int = 2
    plan_seed: int = 0
    exposure_count: int = SMALL_EXPOSURE_COUNT
    stage_graph: StageGraph | Graph = DEFAULT_STAGE_GRAPH
    liveness_timeout_s: float = 180.0
    policy: Policy = field(default_factory=lambda: Policy(fence_after_s=3.0, reassign="all"))
    shares: tuple[float, ...] = (40, 35, 25)  # One for each site.
    share: float = 1.0  # The campaign's weight among the open ones.
    site_sets: tuple[tuple[str, ...], ...] = ()  # Image blocks take turns at being readable only there.
    ledger_only_site: str | None = None  # The third voter beside two sites.
    storage_sites: tuple[str, ...] = ()  # Those with a shared filesystem.
    pipeline: dict[str, Any] = field(default_factory=dict)  # Arguments of `PipelineBehavior`.
    max_logged_row_bytes: int = MAX_LOGGED_ROW_BYTES  # Workers write larger rows to the spools.
    max_flat_files: int = MAX_FLAT_FILES  # A store keeps further files in subdirectories.
    fault_duration_scale: float | None = None  # For random faults. None draws it.
    max_joined_bytes: int = 0  # The simulated outputs are so small that no INTERMEDIATE pack would exist.
    min_small_pack_count: int = MIN_SMALL_PACK_COUNT  # Sealing merges the packs of a block with this many.
    min_confirmed_blocks: int = MIN_NEWLY_CONFIRMED_BLOCKS  # A leader records this many for the next one.
    has_finite_capacity: bool = False  # Processes run the production transport, and all work takes time.
    has_small_constants: bool = True  # Otherwise only those that the invariants assume are replaced.

    @property
    def sites(self) -> tuple[str, ...]:
        return (*SITES, *FURTHER_SITES)[: len(self.shares)]

    def list_constants(self) -> dict[str, object]:
        prefixes = "" if self.has_small_constants else ASSUMED_MODULES
        constants = {name: value for name, value in SMALL_CONSTANTS.items() if name.startswith(prefixes)}
        return constants | {
            "skyledger.store.directory.MAX_FLAT_FILES": self.max_flat_files,
            "skyledger.formats.rows.MAX_JOINED_BYTES": self.max_joined_bytes,
            "skyledger.registry.leader.auditing.MIN_NEWLY_CONFIRMED_BLOCKS": self.min_confirmed_blocks,
            "skyledger.formats.pack_merging.MIN_SMALL_PACK_COUNT": self.min_small_pack_count,
        }

    def build_cluster_config(self) -> ClusterConfig:
        config = self._build_storing_sites()
        if (site := self.ledger_only_site) is None:
            return config
        voter = SiteConfig(tuple(f"registry{index}.{site}.invalid:1" for index in range(3)), ())
        return ClusterConfig(config.sites, ledger_sites=(*self.sites, site), ledger_only_sites={site: voter})

    def _build_storing_sites(self) -> ClusterConfig:
        return ClusterConfig(
            {
                site: SiteConfig(
                    registry=tuple(
                        f"registry{index}.{site}.invalid:1" for index in range(self.registry_count)
                    ),
                    stores=tuple(f"store{index}.{site}.invalid:1" for index in range(self.store_count)),
                    allowed_pipelines=(pipeline.__name__,),
                    storage=f"file:///{site}" if site in self.storage_sites else None,
                )
                for site in self.sites
            },
            ledger_sites=(LYRA,) if len(self.sites) == 2 else None,
        )

    def build_campaign_config(self, name: str) -> CampaignConfig:
        exposures = ExposuresConfig(synthetic=_describe_exposures(self.plan_seed, self.exposure_count))
        shares = dict(zip(self.sites, self.shares, strict=True))
        stages = self.stage_graph.build_config()
        return CampaignConfig(
            name, exposures, stages, sky=SKY, shares=shares, share=self.share, policy=self.policy
        )


def _describe_exposures(plan_seed: int, count: int) -> SyntheticExposures:
    max_ra = 10 + max(8, count // MAX_EXPOSURES_PER_DEGREE)
    return SyntheticExposures(count=count, seed=plan_seed, ra=(10, max_ra), dec=(0.45, 0.9))


@functools.cache
def build_small_plan(
    plan_seed: int,
    exposure_count: int = SMALL_EXPOSURE_COUNT,
    stage_graph: StageGraph | Graph = DEFAULT_STAGE_GRAPH,
) -> Plan:
    """Return a strip of about seven shards or more, observed by a camera with two detectors."""
    square = np.array([(-0.15, -0.15), (0.15, -0.15), (0.15, 0.15), (-0.15, 0.15)])
    corners = np.radians([square + np.array([offset, 0]) for offset in (-0.16, 0.16)]).astype(np.float32)
    exposures = generate_exposures(_describe_exposures(plan_seed, exposure_count))
    return assemble_plan(exposures, Camera("pair", ("0", "1"), corners), SKY, stage_graph.build_pipeline())


@functools.cache
def restrict_plan(plan: Plan, site_sets: tuple[tuple[str, ...], ...]) -> Plan:
    if not site_sets:
        return plan
    indexes = [block % len(site_sets) for block in plan.graph.image_blocks]
    graph = msgspec.structs.replace(plan.graph, site_sets=list(site_sets), site_set_indexes=indexes)
    return replace(plan, graph=graph)


@functools.cache
def build_shared_expander(plan: Plan) -> PlanExpander:
    """Return one expander for all workers and seeds, since expansion is a pure function of `plan`."""
    # `restrict_plan` changes only where blocks may run; their jobs are those of the unrestricted plan.
    graph = msgspec.structs.replace(plan.graph, site_sets=[], site_set_indexes=[])
    return PlanExpander(replace(plan, graph=graph))


@functools.cache
def list_overlaps(plan: Plan) -> list[dict[str, Any]]:
    """Return the keys of every image and patch that overlap, from a two-stage plan of the same sky."""
    exposures, overlaps = plan.exposures, []
    reference = assemble_plan(exposures, plan.camera, SKY, DEFAULT_STAGE_GRAPH.build_pipeline())
    expander = PlanExpander(reference)
    for shard in map(expander.expand_shard, range(reference.graph.shard_count)):
        for patch, image in zip(shard.patches.repeat(np.diff(shard.offsets)), shard.images, strict=True):
            index = shard.exposure_index[image]
            overlaps.append(
                {
                    "exposure_id": exposures.ids.item(index),
                    "detector": shard.detector.item(image),
                    "band": exposures.band_names[exposures.band_codes[index]],
                    "patch": int(patch),
                }
            )
    return overlaps
