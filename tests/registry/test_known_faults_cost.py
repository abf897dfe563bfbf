"""The leader's cost must not grow with the plan, accepted work or the fleet. See journal/known-faults.md."""

import sys
from collections.abc import Callable

import pytest

from skyledger.protocol.work import DurationSample
from skyledger.registry.scheduling.health import FAILED_PROBES_TO_BREAK, MAX_PROBE_DELAY_S
from tests.ledger.fixtures import NORTHMOOR, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph, decode_jobs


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
    shards = list(filter(graph.is_shard, site.scheduler.queue.ranks))
    for shard in shards[:accepted_count]:
        process_shard(shard)
    return count_executed_lines(lambda: process_shard(shards[accepted_count]))


@pytest.mark.slow
def test_cost_per_shard_is_independent_of_plan_size_and_progress():
    baseline = measure_shard_cost(shard_count=20, accepted_count=10)
    assert measure_shard_cost(shard_count=1000, accepted_count=10) < 1.1 * baseline
    assert measure_shard_cost(shard_count=1000, accepted_count=990) < 1.1 * baseline


def measure_failure_cost(machine_count: int, *, is_outage: bool) -> int:
    """Measure a report, and the ticks and polls of eight machines. Every machine has exhausted a job."""

    def run_job(name: str, *, should_fail: bool) -> None:
        samples = []
        for lease in site.poll_work(name, 1):
            if not should_fail:
                samples.append(DurationSample(lease.block, 100.0, 1, lease.lease_id))
                site.complete_jobs(lease.block, decode_jobs(lease))
            elif not lease.is_probe:
                site.fail_jobs(lease.block, decode_jobs(lease), lease.attempt, worker=name)
        site.poll_work(name, 0, samples=samples)

    def run_round() -> None:
        for index in range(8):
            run_job(str(index), should_fail=is_outage)
        assert site.scheduler.attributor.classify_all_jobs()
        site.scheduler.list_refused_workers()

    graph = build_strip_graph(1, interior_jobs=100_000)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * 2, graph, on_exhausted="exclude", max_attempts=1))
    site.machine.observers.pop()  # The invariant checker is not part of the leader's cost.
    run_job("first", should_fail=False)
    machines = site.scheduler.attributor.machines
    for name in map(str, range(machine_count)):
        run_job(name, should_fail=True)
    for name in map(str, range(machine_count * is_outage)):
        for _ in range(FAILED_PROBES_TO_BREAK):
            machines.get_health(name, "image").record_failed_probe(-MAX_PROBE_DELAY_S)
        machines.update_indexes(name, "image")
    return count_executed_lines(run_round)


@pytest.mark.parametrize("is_outage", [False, True])
@pytest.mark.parametrize("machine_count", [1000, pytest.param(40_000, marks=pytest.mark.slow)])
def test_cost_of_failures_is_independent_of_the_machine_count(machine_count, is_outage):
    baseline = measure_failure_cost(300, is_outage=is_outage)
    assert measure_failure_cost(machine_count, is_outage=is_outage) < 1.1 * baseline
