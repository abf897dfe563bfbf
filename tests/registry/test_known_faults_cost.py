"""The cost of a shard must not grow with the plan or with accepted work. See journal/known-faults.md."""

import sys
from collections.abc import Callable

from tests.ledger.fixtures import NORTHMOOR, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph


def count_executed_lines(function: Callable[[], object]) -> int:
    """Unlike a duration, this is reproducible. It omits loops inside C functions."""
    line_count, previous_tracer = 0, sys.gettrace()

    def trace_line(*_arguments):
        nonlocal line_count
        line_count += 1
        return trace_line

    sys.settrace(trace_line)
    try:
        function()
    finally:
        sys.settrace(previous_tracer)
    return line_count


def measure_shard_cost(shard_count: int, accepted_count: int) -> int:
    def process_shard(shard: int) -> None:
        assert site.poll_work("a", 100)
        seals = [
            site.seal_block(block)
            for block in (*graph.inputs[shard], shard)
            if site.campaign.is_assigned(block)
        ]
        assert site.ledger.accept_blocks(NORTHMOOR, *seals).refusal is None
        site.copy_ledger()

    graph = build_strip_graph(shard_count)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph))
    shards = list(filter(graph.is_patch_block, site.scheduler.queue.ranks))
    for shard in shards[:accepted_count]:
        process_shard(shard)
    return count_executed_lines(lambda: process_shard(shards[accepted_count]))


def test_cost_per_shard_is_independent_of_plan_size_and_progress():
    baseline = measure_shard_cost(shard_count=20, accepted_count=10)
    assert measure_shard_cost(shard_count=1000, accepted_count=10) < 1.1 * baseline
    assert measure_shard_cost(shard_count=1000, accepted_count=990) < 1.1 * baseline
