"""Predicts each site's jobs, output bytes and link traffic from the first assignment."""

import itertools
from collections import Counter
from collections.abc import Mapping, Sequence

import msgspec

from skyledger.config.campaign import OutputSizes
from skyledger.plan.graph import BlockGraph
from skyledger.plan.partition import assign_blocks
from skyledger.specs.pipeline import PipelineSpec

MANIFEST_BYTES = 6000
MANIFEST_BYTES_PER_OUTPUT = 40


class SiteWorkload(msgspec.Struct):
    """Byte counts include only outputs of known size, and one copy of each."""

    shard_count: int = 0
    image_job_count: int = 0
    patch_job_count: int = 0
    exclusive_image_job_count: int = 0  # Jobs that no other site with a share can run.
    dependent_patch_job_count: int = 0  # Patch jobs, at any site, that wait for the blocks of those jobs.
    output_bytes: int = 0
    published_bytes: int = 0  # Part of `output_bytes`. A second site receives a copy.
    sent_bytes: int = 0  # Inputs of other sites' patch jobs.
    received_bytes: int = 0
    border_bytes: int = 0  # The size of the inputs that only this site reads, in several shards.
    manifest_bytes: int = 0
    peak_storage_bytes: int = 0  # Includes the copies that the site holds for other sites.


class LinkTraffic(msgspec.Struct):
    image_count: int
    input_bytes: int
    frontier_bytes: int = 0  # Inputs of the sender's own patch jobs, copied for checkpoints.
    replica_bytes: int = 0  # Manifests and published outputs.
    total_bytes: int = 0


def predict_workload(
    graph: BlockGraph, pipeline: PipelineSpec, shares: Mapping[str, float], sizes: OutputSizes
) -> tuple[dict[str, SiteWorkload], dict[str, LinkTraffic]]:
    """Return the workload by site, and the traffic by "source>target"."""
    owners = assign_blocks(graph, shares)
    sites = {site: _count_jobs(graph, owners, shares, site) for site in shares}
    image_bytes = _sum_sizes(sizes.get("image", {}), pipeline.patch.inputs)
    for block, (owner, readers) in enumerate(zip(owners, graph.readers, strict=True)):
        sites[owner].manifest_bytes += estimate_manifest_bytes(graph, pipeline, block)
        if len(readers) > 1 and all(owners[reader] == owner for reader in readers):
            sites[owner].border_bytes += graph.job_counts[block] * image_bytes
    for site in sites.values():
        site.output_bytes = site.image_job_count * _sum_sizes(sizes.get("image", {}), pipeline.image.outputs)
        site.output_bytes += site.patch_job_count * _sum_sizes(sizes.get("patch", {}), pipeline.patch.outputs)
        site.published_bytes = site.patch_job_count * _sum_sizes(
            sizes.get("patch", {}), pipeline.patch.publish
        )
    links, image_counts = {}, _count_link_images(graph, owners)
    for source, target in itertools.permutations(sorted(shares), 2):
        input_bytes = (image_count := image_counts[source, target]) * image_bytes
        links[f"{source}>{target}"] = LinkTraffic(image_count, input_bytes)
        sites[source].sent_bytes += input_bytes
        sites[target].received_bytes += input_bytes
    return sites, links


def estimate_manifest_bytes(graph: BlockGraph, pipeline: PipelineSpec, block: int) -> int:
    stage = pipeline.stages[graph.get_stage_name(block)]
    return MANIFEST_BYTES + MANIFEST_BYTES_PER_OUTPUT * len(stage.outputs) * graph.job_counts[block]


def _sum_sizes(sizes: Mapping[str, float], names: Sequence[str]) -> int:
    return round(sum(sizes.get(name, 0) for name in names))


def _count_jobs(graph: BlockGraph, owners: list[str], shares: Mapping[str, float], site: str) -> SiteWorkload:
    job_counts = [
        count if owner == site else 0 for count, owner in zip(graph.job_counts, owners, strict=True)
    ]
    other_sites = [other for other, share in shares.items() if share > 0 and other != site]
    exclusive_blocks = [
        block
        for block in range(graph.shard_count, graph.block_count)
        if not any(graph.can_run(block, other) for other in other_sites)
    ]
    dependent_shards = {reader for block in exclusive_blocks for reader in graph.readers[block]}
    return SiteWorkload(
        shard_count=owners[: graph.shard_count].count(site),
        image_job_count=sum(job_counts[graph.shard_count :]),
        patch_job_count=sum(job_counts[: graph.shard_count]),
        exclusive_image_job_count=sum(graph.job_counts[block] for block in exclusive_blocks),
        dependent_patch_job_count=sum(graph.job_counts[shard] for shard in dependent_shards),
    )


def _count_link_images(graph: BlockGraph, owners: list[str]) -> Counter[tuple[str, str]]:
    counts: Counter[tuple[str, str]] = Counter()
    for source, readers, job_count in zip(owners, graph.readers, graph.job_counts, strict=True):
        for target in {owners[reader] for reader in readers} - {source}:
            counts[source, target] += job_count
    return counts
