"""Divides the audit of a release's blocks among its shards, each of which is one task."""

from collections import defaultdict
from collections.abc import Iterator

from skyledger.plan.plan import Plan
from skyledger.release.verification.manifests import list_digest_columns
from skyledger.specs.stages import Dimension

MAX_GROUP_DIGESTS = 6_000_000  # 192 MB, which a task holds in memory.
MAX_GROUP_GROWTH = 1.25  # For a group whose first block exceeds that limit by itself, as in a deep field.


def assign_blocks(plan: Plan, blocks: list[int]) -> dict[int, list[int]]:
    """Divide `blocks` among shards at their position, which then share most manifests and expansions."""
    graph = plan.graph
    shards, shard_blocks = set(filter(graph.is_shard, blocks)), defaultdict[int, list[int]](list)
    groups = [[block] for block in blocks if graph.get_dimension(block) is not Dimension.EXPOSURE]
    groups += _group_exposure_blocks(plan, blocks)
    for group in groups:
        positions = graph.get_shards(group[len(group) // 2]) or blocks[:1]
        shard_blocks[next(filter(shards.__contains__, positions), positions[0])] += group
    return shard_blocks


def _group_exposure_blocks(plan: Plan, blocks: list[int]) -> Iterator[list[int]]:
    """Yield runs of adjacent exposure blocks.

    An exposure is wider than a shard, so a task for each block would read each image's digest about 25 times.
    """
    graph = plan.graph
    column_counts = {stage.name: len(list_digest_columns(plan.pipeline, stage)) for stage in graph.stages}

    def count_digests(inputs: set[int]) -> int:
        return sum(graph.job_counts[block] * column_counts[graph.get_stage_name(block)] for block in inputs)

    exposure_blocks = (block for block in blocks if graph.get_dimension(block) is Dimension.EXPOSURE)
    group, group_inputs, free_count = list[int](), set[int](), 0.0
    for block in sorted(exposure_blocks, key=graph.get_shards):
        inputs = set(graph.all_inputs[block])
        if group and (added_count := count_digests(inputs - group_inputs)) <= free_count:
            group.append(block)
            group_inputs |= inputs
            free_count -= added_count
            continue
        if group:
            yield group
        digest_count = count_digests(inputs)
        group, group_inputs = [block], inputs
        free_count = max(MAX_GROUP_DIGESTS, MAX_GROUP_GROWTH * digest_count) - digest_count
    if group:
        yield group
