"""The owner and the state of each shard."""

import enum
from collections.abc import Mapping

import msgspec

from skyledger.ledger.state import Campaign
from skyledger.protocol.sites import AgedReport


class ShardState(enum.IntEnum):
    WAITING = 0
    STARTED = 1  # One of its patch jobs, or of the image jobs that they read, is done.
    DONE = 2  # According to its owner's last report.
    ACCEPTED = 3


class ShardStates(msgspec.Struct):
    """Lists are by shard."""

    owners: list[int] = []  # Indexes into the cluster's sites.
    states: list[ShardState] = []


def classify_shards(campaign: Campaign, reports: Mapping[str, AgedReport]) -> ShardStates:
    """`reports` has every site, in the order of `Status.sites`."""
    graph, records, sites = campaign.graph, campaign.records, list(reports)
    done_counts = {
        block: job_count
        for aged in reports.values()
        for block, job_count in campaign.iterate_done_blocks(aged.report)
    }

    def classify_shard(shard: int) -> ShardState:
        if records[shard].seal:
            return ShardState.ACCEPTED
        if done_counts.get(shard) == graph.job_counts[shard]:
            return ShardState.DONE
        is_started = any(
            records[block].seal or done_counts.get(block) for block in (shard, *graph.inputs[shard])
        )
        return ShardState.STARTED if is_started else ShardState.WAITING

    shards = range(graph.shard_count)
    return ShardStates(
        [sites.index(records[shard].owner) for shard in shards], list(map(classify_shard, shards))
    )
