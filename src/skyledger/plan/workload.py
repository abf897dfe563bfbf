"""Predicts each site's jobs, output bytes and link traffic from the first assignment."""

import itertools
from collections.abc import Mapping, Sequence
from typing import NamedTuple

import msgspec

from skyledger.config.campaign import OutputSizes
from skyledger.plan.graph import BlockGraph
from skyledger.plan.partition import assign_blocks
from skyledger.specs.pipeline import PipelineSpec
from skyledger.specs.stages import Dimension

MANIFEST_BYTES = 6000
MANIFEST_BYTES_PER_OUTPUT = 40


class SiteWorkload(msgspec.Struct):
    """Byte counts include only outputs of known size, and one copy of each."""

    job_counts: dict[str, int]  # By stage.
    shard_count: int = 0
    image_job_count: int = 0
    patch_job_count: int = 0
    exclusive_image_job_count: int = 0  # Jobs that no other site with a share can run.
    dependent_patch_job_count: int = 0  # Patch jobs, at any site, that wait for the blocks of those jobs.
    output_bytes: int = 0
    published_bytes: int = 0  # Part of `output_bytes`. A second site receives a copy.
    retained_bytes: int = 0  # Kept between phases for a stage with `repeats`.
    sent_bytes: int = 0  # Inputs of other sites' jobs.
    received_bytes: int = 0
    border_bytes: int = 0  # The size of the inputs that only this site reads, in several shards.
    manifest_bytes: int = 0
    peak_storage_bytes: int = 0  # Includes the copies that the site holds for other sites.


class LinkTraffic(msgspec.Struct):
    image_count: int = 0
    input_bytes: int = 0
    frontier_bytes: int = 0  # Inputs of the sender's own patch jobs, copied for checkpoints.
    replica_bytes: int = 0  # Manifests and published outputs.
    total_bytes: int = 0


class StageWorkload(msgspec.Struct):
    dimension: Dimension
    phase: int
    inputs: list[str]  # As "STAGE.OUTPUT".
    repeats: str | None
    needs_approval: bool
    job_count: int
    output_bytes: int
    published_bytes: int  # Part of `output_bytes`. A second site receives a copy.
    retained_bytes: int  # For a second instance: what the stores keep of the first one until its phase.


class PhaseTraffic(msgspec.Struct):
    """The bytes that a phase copies between sites, besides manifests and frontiers."""

    barrier_input_bytes: int = 0  # Outputs of earlier phases that its jobs read at another site.
    local_input_bytes: int = 0
    replica_bytes: int = 0  # The second copy of its published outputs.


class Workload(NamedTuple):
    sites: dict[str, SiteWorkload]
    links: dict[str, LinkTraffic]  # By "source>target".
    stages: dict[str, StageWorkload]
    phases: list[PhaseTraffic]


def predict_workload(
    graph: BlockGraph, pipeline: PipelineSpec, shares: Mapping[str, float], sizes: OutputSizes
) -> Workload:
    owners = assign_blocks(graph, shares)
    workload = Workload(
        sites={site: _count_jobs(graph, owners, shares, site) for site in shares},
        links={
            f"{source}>{target}": LinkTraffic()
            for source, target in itertools.permutations(sorted(shares), 2)
        },
        stages={},
        phases=[PhaseTraffic() for _ in range(graph.phase_count)],
    )
    for stage in graph.stages:
        spec, stage_sizes = pipeline.stages[stage.name], sizes.get(stage.name, {})
        output_bytes, published_bytes, input_bytes = (
            _sum_sizes(stage_sizes, names)
            for names in (spec.outputs, spec.publish, pipeline.list_read_outputs(stage))
        )
        job_count = graph.stage_job_counts[stage.name]
        workload.stages[stage.name] = StageWorkload(
            stage.dimension,
            stage.phase,
            [f"{item.stage}.{item.output}" for item in pipeline.list_inputs(stage.name)],
            stage.repeats or None,
            stage.needs_approval,
            job_count,
            job_count * output_bytes,
            job_count * published_bytes,
            job_count * input_bytes if stage.repeats else 0,
        )
        workload.phases[stage.phase].replica_bytes += job_count * published_bytes * (len(shares) > 1)
        for site in workload.sites.values():
            site.output_bytes += site.job_counts[stage.name] * output_bytes
            site.published_bytes += site.job_counts[stage.name] * published_bytes
            site.retained_bytes += site.job_counts[stage.name] * input_bytes if stage.repeats else 0
        for block in graph.stage_blocks[stage.name]:
            workload.sites[owners[block]].manifest_bytes += estimate_manifest_bytes(graph, pipeline, block)
            _add_block_traffic(workload, graph, owners, block, input_bytes, published_bytes)
    return workload


def _add_block_traffic(
    workload: Workload,
    graph: BlockGraph,
    owners: list[str],
    block: int,
    input_bytes: int,
    published_bytes: int,
) -> None:
    """The sizes are per job. A site fetches a block once, in the first phase that reads it there."""
    owner, job_count, phase = owners[block], graph.job_counts[block], graph.get_phase(block)
    readers = graph.readers[block]
    local_sites = {owners[reader] for reader in readers}
    if readers and len(graph.get_shards(block)) > 1 and local_sites == {owner}:
        workload.sites[owner].border_bytes += job_count * input_bytes
    first_phases = dict.fromkeys(local_sites, phase)
    for reader in graph.barrier_readers[block]:
        reader_phase = graph.get_phase(reader)
        first_phases[owners[reader]] = min(first_phases.get(owners[reader], reader_phase), reader_phase)
    first_phases.pop(owner, None)
    for target, reader_phase in first_phases.items():
        link = workload.links[f"{owner}>{target}"]
        if reader_phase == phase:
            byte_count = job_count * input_bytes
            link.image_count += job_count
            workload.phases[phase].local_input_bytes += byte_count
        else:
            byte_count = job_count * published_bytes
            workload.phases[reader_phase].barrier_input_bytes += byte_count
        link.input_bytes += byte_count
        workload.sites[owner].sent_bytes += byte_count
        workload.sites[target].received_bytes += byte_count


def estimate_manifest_bytes(graph: BlockGraph, pipeline: PipelineSpec, block: int) -> int:
    stage = pipeline.stages[graph.get_stage_name(block)]
    return MANIFEST_BYTES + MANIFEST_BYTES_PER_OUTPUT * len(stage.outputs) * graph.job_counts[block]


def _sum_sizes(sizes: Mapping[str, float], names: Sequence[str]) -> int:
    return round(sum(sizes.get(name, 0) for name in names))


def _count_jobs(graph: BlockGraph, owners: list[str], shares: Mapping[str, float], site: str) -> SiteWorkload:
    blocks = [block for block, owner in enumerate(owners) if owner == site]
    job_counts = dict.fromkeys(graph.stage_blocks, 0)
    for block in blocks:
        job_counts[graph.get_stage_name(block)] += graph.job_counts[block]
    other_sites = [other for other, share in shares.items() if share > 0 and other != site]
    exclusive_blocks = [
        block
        for block in range(graph.block_count)
        if graph.get_dimension(block) is Dimension.DETECTOR
        and not any(graph.can_run(block, other) for other in other_sites)
    ]
    dependent_blocks = {reader for block in exclusive_blocks for reader in graph.readers[block]}
    return SiteWorkload(
        job_counts=job_counts,
        shard_count=owners[: graph.shard_count].count(site),
        image_job_count=graph.count_jobs(blocks, Dimension.DETECTOR),
        patch_job_count=graph.count_jobs(blocks, Dimension.PATCH),
        exclusive_image_job_count=sum(graph.job_counts[block] for block in exclusive_blocks),
        dependent_patch_job_count=sum(graph.job_counts[block] for block in dependent_blocks),
    )
