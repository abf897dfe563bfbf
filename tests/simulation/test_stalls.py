"""A stall raises a problem with its cause, never blocks the campaign, and leaves no problem behind."""

import asyncio
from unittest import mock

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.release.publish import publish_release
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.failures import InfrastructureError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, SITES

SHORT_JOBS = {"job_seconds": 0.05}
FAILURE = {"side_effect": RpcError(ErrorCode.UNAVAILABLE, "planted")}


async def wait_for_problem(cluster: SimulatedCluster, *expected_parts: str, site: str = LYRA) -> None:
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while True:
            status = await cluster.operators[site].get_status()
            assert status.state == "running"
            if any(all(part in text for part in (*expected_parts, "remedy")) for text in status.problems):
                return
            await asyncio.sleep(0.5)


async def finish_without_problems(cluster: SimulatedCluster) -> None:
    await cluster.wait_for_acceptance()
    await asyncio.sleep(1)
    assert (await cluster.operators[LYRA].get_status()).problems == []


@pytest.mark.slow
@simulate_cluster(worker_count=0, pipeline=SHORT_JOBS)
async def test_missing_workers_and_stores_are_problems(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await wait_for_problem(cluster, "northmoor has no workers")
    stores = cluster.list_hosts(NORTHMOOR, Role.STORE)[:2]
    for host in stores:
        host.kill()
    await wait_for_problem(cluster, "northmoor has 1 writable store(s), and needs 2")
    for host in stores:
        host.start()
    for site in SITES:
        cluster.add_worker(site, 4)
    await finish_without_problems(cluster)


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=3600), pipeline=SHORT_JOBS)
async def test_an_isolated_site_is_a_problem_on_both_sides(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign(site=NORTHMOOR)
    cluster.isolate_site(NORTHMOOR)
    await wait_for_problem(cluster, "northmoor has no ledger quorum", site=NORTHMOOR)
    await wait_for_problem(cluster, "northmoor has been silent", "site fence northmoor")
    cluster.heal_site(NORTHMOOR)
    await finish_without_problems(cluster)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("target", "behavior", "expected_parts"),
    [
        ("store.client.StoreClient.seal_block", FAILURE, ("cannot seal block", "planted")),
        ("registry.leader.receiving.Receiver.receive_offer", FAILURE, ("complete a checkpoint", "planted")),
        (
            "registry.scheduling.scheduler.Scheduler.grant_leases",
            {"return_value": []},
            ("makes no progress",),
        ),
    ],
    ids=["seal", "checkpoint", "unknown"],
)
def test_a_step_that_never_succeeds_is_a_problem(target, behavior, expected_parts) -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        with mock.patch(f"skyledger.{target}", **behavior):
            await cluster.submit_campaign()
            await wait_for_problem(cluster, *expected_parts)
        await finish_without_problems(cluster)

    simulate_cluster(pipeline=SHORT_JOBS)(run_script)()


@pytest.mark.slow
@simulate_cluster(slot_count=32, pipeline={"job_seconds": 11.0})
async def test_jobs_that_outlast_the_stall_timeout_are_no_problem(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    while (status := await cluster.operators[LYRA].get_status()).state == "running":
        assert status.problems == []
        await asyncio.sleep(0.5)


@pytest.mark.slow
@simulate_cluster(worker_count=0)
async def test_nodes_that_start_on_a_hung_disk_are_named(cluster: SimulatedCluster) -> None:
    async def wait_for_names(expected: list[str]) -> None:
        async with asyncio.timeout(cluster.settings.liveness_timeout_s):
            while True:
                text = str((await cluster.operators[LYRA].get_status()).problems)
                if sorted(name for name in cluster.hosts if name in text) == expected:
                    return
                await asyncio.sleep(0.5)

    registries = cluster.list_hosts(role=Role.REGISTRY)
    await cluster.wait_until(lambda: all(host.is_voter for host in registries), "the cluster has formed")
    registry, store = (cluster.list_hosts(NORTHMOOR, role)[0] for role in (Role.REGISTRY, Role.STORE))
    with registry.hang_disk(), store.hang_disk():
        for host in (registry, store):
            host.kill()
            host.start()
        await wait_for_names([registry.name, store.name])
    await wait_for_names([])


@pytest.mark.slow
@simulate_cluster(pipeline=SHORT_JOBS)
async def test_refusal_for_returned_jobs_is_not_permanent(cluster: SimulatedCluster) -> None:
    def fail_one_job(key):
        if key == next(iter(cluster.pipeline.start_counts)):
            raise InfrastructureError("TMPDIR is full")

    cluster.pipeline.on_start = fail_one_job
    await cluster.submit_campaign()
    async with asyncio.timeout(300):
        while (await cluster.operators[LYRA].get_status()).state != "blocked":
            await asyncio.sleep(1)
    with pytest.raises(ReleaseRefusedError, match="keep giving back") as refusal:
        await publish_release(cluster.operators[LYRA])
    assert not refusal.value.is_permanent
    cluster.pipeline.on_start = lambda key: None
    await finish_without_problems(cluster)
