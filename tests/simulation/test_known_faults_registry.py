"""Counts after restarts, log growth and throttling. See journal/known-faults.md."""

import asyncio
from unittest import mock

import pytest

from skyledger.client import triage
from skyledger.client.jobs import JobsClient
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.registry.scheduling.queue import RunQueue
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import count_done_jobs, simulate_cluster, start_campaign, wait_until_blocked
from tests.simulation.settings import LYRA, ONLY_LYRA, SITES


@pytest.mark.slow
@simulate_cluster(
    policy=Policy(), pipeline={"job_seconds": 0.1, "failure_rate": 0.3, "failing_jobs": {(1, 0): "no flat"}}
)
async def test_status_equals_a_recount_after_retries_and_a_power_loss(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=25)
    for host in cluster.list_hosts():
        host.lose_power()
        host.start()
    await wait_until_blocked(cluster)
    await asyncio.sleep(1)
    assert sum(count > 1 for count in cluster.pipeline.start_counts.values()) > 5
    for operator in cluster.operators.values():
        status = await operator.get_status()
        assert status.accepted_job_count == cluster.campaign.count_accepted_jobs()
        assert status.done_job_count == count_done_jobs(cluster) > status.accepted_job_count
        for site in SITES:
            assert status.sites[site].done_job_count == count_done_jobs(cluster, site)
        assert sum(site.failed_job_count for site in status.sites.values()) == 1
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    (cause,) = triage.summarize_failures(await client.list_failures())
    assert (cause.cause, cause.retrying_job_count) == ("RuntimeError: no flat", 0)


@pytest.mark.slow
@simulate_cluster(
    policy=Policy(max_attempts=20), pipeline={"job_seconds": 0.01, "failing_jobs": {(1, 0): "x" * 2000}}
)
async def test_a_block_that_is_never_accepted_does_not_prevent_compaction(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    status = await cluster.operators[LYRA].get_status()
    site = next(name for name, site in status.sites.items() if site.failed_job_count)
    hosts = cluster.list_hosts(site, Role.REGISTRY)
    assert all(any(host.node.registry.iterate_rows()) for host in hosts)
    await cluster.wait_until(
        lambda: all(host.node.registry_group.log_bytes < 20_000 for host in hosts),
        "the 40,000 bytes of failure reports are compacted",
    )


@pytest.mark.slow
@simulate_cluster(policy=Policy(max_unaccepted_jobs=1), shares=ONLY_LYRA, worker_count=1)
async def test_the_lowest_unaccepted_limit_causes_no_deadlock(cluster: SimulatedCluster) -> None:
    throttled_sites, update_throttle = set(), RunQueue.update_throttle

    def record_throttle(queue: RunQueue, **options: bool) -> None:
        update_throttle(queue, **options)
        if queue.is_throttled and queue._unopened:
            throttled_sites.add(queue._campaign.site)

    with mock.patch.object(RunQueue, "update_throttle", record_throttle):
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
    assert throttled_sites, "no site reached the limit while it had unstarted blocks"
