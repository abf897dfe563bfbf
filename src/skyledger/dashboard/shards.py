"""The owner, the state and the progress of each shard."""

import enum
from collections.abc import Mapping

import msgspec

from skyledger.ledger.campaign import Campaign
from skyledger.protocol.sites import AgedReport


class ShardState(enum.IntEnum):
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
    # Each pair counts the jobs of a shard's input blocks, and then the shard's own jobs.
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

    def classify_shard(shard: int, image_count: int, patch_count: int) -> ShardState:
        if not patch_count:
            return ShardState.ACCEPTED if records[shard].seal else ShardState.DONE
        if not exhausted_counts.keys().isdisjoint((shard, *graph.inputs[shard])):
            return ShardState.BLOCKED
        if not image_count or patch_count < graph.job_counts[shard]:
            return ShardState.PATCHES
        is_started = image_count < campaign.count_jobs(graph.inputs[shard])
        return ShardState.IMAGES if is_started else ShardState.WAITING

    result = ShardStates()
    for shard in range(graph.shard_count):
        counts = sum(map(remaining_counts.__getitem__, graph.inputs[shard])), remaining_counts[shard]
        result.owners.append(sites.index(records[shard].owner))
        result.states.append(
            ShardState.CANCELLED if campaign.is_cancelled else classify_shard(shard, *counts)
        )
        result.remaining_job_counts.append((0, 0) if campaign.is_cancelled else counts)
    return result
