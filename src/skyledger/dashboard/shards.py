"""The owner, the state and the progress of each shard."""

import enum
from collections.abc import Iterable, Mapping, Sequence

import msgspec

from skyledger.ledger.campaign import Campaign
from skyledger.plan.graph import BlockGraph
from skyledger.plan.phases import BlockGroup, Phase
from skyledger.protocol.sites import AgedReport
from skyledger.specs.stages import Dimension

_ShardBlocks = tuple[
    list[int], BlockGroup
]  # One phase's detector blocks that overlap a shard, and its group.


class ShardState(enum.IntEnum):
    """A shard has the state of its first unfinished phase."""

    WAITING = 0
    IMAGES = 1  # Some of the shard's input image jobs are done.
    PATCHES = 2  # All input image jobs are done, or at least one patch job is.
    DONE = 3  # All jobs are done, according to the owner's last report.
    ACCEPTED = 4
    BLOCKED = 5  # One of its jobs, or of the image jobs that it reads, is exhausted.
    CANCELLED = 6


class ShardStates(msgspec.Struct):
    """Lists are by shard."""

    owners: list[int] = []  # Indexes into the cluster's sites.
    states: list[ShardState] = []
    # Each pair counts the detector jobs that overlap a shard, and then its patch and patch-band jobs.
    remaining_job_counts: list[tuple[int, int]] = []


def classify_shards(campaign: Campaign, reports: Mapping[str, AgedReport]) -> ShardStates:
    """`reports` has every site, in the order of `Status.sites`."""
    graph, records, sites = campaign.graph, campaign.records, list(reports)
    remaining_counts = [0 if records[block].seal else count for block, count in enumerate(graph.job_counts)]
    exhausted_counts: dict[int, int] = {}
    for aged in reports.values():
        exhausted_counts.update(campaign.select_current_counts(aged.report, aged.report.exhausted_blocks))
        for block, job_count in campaign.iterate_done_blocks(aged.report):
            remaining_counts[block] -= job_count

    def count_remaining_jobs(blocks: Iterable[int]) -> int:
        return sum(map(remaining_counts.__getitem__, blocks))

    def classify_shard(phases: Sequence[_ShardBlocks]) -> ShardState:
        for index, (images, group) in enumerate(phases):
            if not count_remaining_jobs(group or images):
                continue
            if not exhausted_counts.keys().isdisjoint((*images, *group)):
                return ShardState.BLOCKED
            image_count = count_remaining_jobs(images)
            if not image_count or count_remaining_jobs(group) < campaign.count_jobs(group):
                return ShardState.PATCHES
            is_started = index or image_count < campaign.count_jobs(images)
            return ShardState.IMAGES if is_started else ShardState.WAITING
        is_accepted = all(records[block].seal for images, group in phases for block in group or images)
        return ShardState.ACCEPTED if is_accepted else ShardState.DONE

    result = ShardStates()
    for shard in range(graph.shard_count):
        phases = [_list_shard_blocks(graph, phase, shard) for phase in campaign.phases]
        image_count = sum(count_remaining_jobs(images) for images, _ in phases)
        patch_count = sum(count_remaining_jobs(group) for _, group in phases)
        result.owners.append(sites.index(records[shard].owner))
        result.states.append(ShardState.CANCELLED if campaign.is_cancelled else classify_shard(phases))
        result.remaining_job_counts.append((0, 0) if campaign.is_cancelled else (image_count, patch_count))
    return result


def _list_shard_blocks(graph: BlockGraph, phase: Phase, shard: int) -> _ShardBlocks:
    shifts = [
        graph.stage_blocks[stage.name].start - graph.shard_count
        for stage in phase.stages
        if stage.dimension is Dimension.DETECTOR
    ]
    images = [block + shift for shift in shifts for block in graph.shard_images[shard]]
    return images, phase.groups[shard] if phase.groups else ()
