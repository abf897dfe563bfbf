"""Splits an image block that has much of a campaign's work into parts, which other sites can run."""

from dataclasses import replace

import msgspec
import numpy as np

from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import Plan
from skyledger.specs.stages import Dimension

_MAX_BLOCK_SHARE = 0.08  # Of all image jobs. The sites can balance around smaller blocks.
_PART_SHARE = 0.02
_MIN_PART_JOBS = 500


def split_large_blocks(plan: Plan) -> Plan:
    graph, expander = plan.graph, PlanExpander(plan)
    total_count = sum(graph.job_counts[block] for block in graph.image_blocks)
    part_size = max(_PART_SHARE * total_count, _MIN_PART_JOBS)
    part_counts = {  # By the block's offset, the job count of each part.
        graph.get_offset(block): _count_part_jobs(expander, block, part_size)
        for block in graph.image_blocks
        if graph.job_counts[block] > max(_MAX_BLOCK_SHARE * total_count, 2 * part_size)
    }
    if not part_counts:
        return plan
    job_counts: list[int] = []
    for block, job_count in enumerate(graph.job_counts):
        is_split = graph.get_dimension(block) is Dimension.DETECTOR and graph.get_offset(block) in part_counts
        job_counts += part_counts[graph.get_offset(block)] if is_split else [job_count]
    offsets = [offset for offset in range(len(graph.image_blocks)) for _ in part_counts.get(offset, [0])]
    split_graph = msgspec.structs.replace(
        graph,
        job_counts=job_counts,
        image_shards=graph.image_shards[: graph.shard_count]
        + [graph.image_shards[graph.shard_count + offset] for offset in offsets],
        site_set_indexes=[graph.site_set_indexes[offset] for offset in offsets] if graph.site_sets else [],
    )
    return replace(plan, graph=split_graph)


def _count_part_jobs(expander: PlanExpander, block: int, part_size: float) -> list[int]:
    """The number of parts is a power of two, so that a successor with a few more images has the same ones."""
    hashes = expander.plan.exposures.id_hashes[expander.expand_image_block(block).exposure_index]
    part_count = 1 << int(len(hashes) / part_size).bit_length()
    while not (job_counts := np.bincount(hashes % part_count, minlength=part_count)).all():
        part_count //= 2
    return list(map(int, job_counts))
