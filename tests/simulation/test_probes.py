"""A probe that reruns an accepted shard needs INPUT packs that no repair keeps (R20)."""

import asyncio
from unittest.mock import patch

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.files import FileKind
from skyledger.registry.failures import ExhaustedState
from skyledger.worker.fetching import UnreadableInputError
from skyledger.worker.preparation import LeasePreparer
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, WESTHAVEN, build_shared_expander
from tests.simulation.test_expected_failures import create_policy, list_exclusion_reasons

pytestmark = pytest.mark.slow

EXCLUDE_AFTER_S = 15
simulate_one_machine = simulate_cluster(
    policy=create_policy(1.0, EXCLUDE_AFTER_S),
    shares=ONLY_LYRA,
    worker_count=1,
    pipeline={"job_seconds": 0.1},
)


async def accept_all_shards_but_one(cluster: SimulatedCluster) -> set[int]:
    """All jobs of shard 0 fail, so probes must use accepted shards. Return the blocks that shard 0 reads."""
    patches = build_shared_expander(cluster.plan).list_patches(0)
    cluster.pipeline.failing_jobs = {(int(patch_id),): "no PSF" for patch_id in patches}
    for site in (WESTHAVEN, NORTHMOOR):  # An idle worker would take shard 0 to its site.
        for host in cluster.list_hosts(site, Role.WORKER):
            host.kill()
    await cluster.submit_campaign()
    blocks = range(1, cluster.plan.graph.block_count)
    await cluster.wait_until(lambda: all(map(cluster.campaign.get_manifest, blocks)), "only shard 0 is left")
    return set(cluster.plan.graph.inputs[0])


def lose_input_packs(cluster: SimulatedCluster, kept_blocks: set[int]) -> None:
    for disk in cluster.monitor.files.disks.values():
        for file in disk.list_intact_files():
            if file.kind == FileKind.INPUT and file.block not in kept_blocks:
                disk.lose_file(file)


async def check_exclusion_without_operator(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(2 * EXCLUDE_AFTER_S)
    await cluster.wait_for_acceptance()
    assert len(list_exclusion_reasons(cluster)) == len(cluster.pipeline.failing_jobs)
    assert "blocked" not in cluster.monitor.view.states


async def wait_for_blocking_problem(cluster: SimulatedCluster) -> str:
    async with asyncio.timeout(120):
        while (status := await cluster.operators[LYRA].get_status()).state != "blocked":
            await asyncio.sleep(0.5)
    return "\n".join(problem.cause for problem in status.problem_details if problem.is_blocking)


@simulate_one_machine
async def test_inputs_lost_with_the_stores_are_fetched_for_a_probe(cluster: SimulatedCluster) -> None:
    await accept_all_shards_but_one(cluster)
    cluster.wipe_stores(LYRA)
    await check_exclusion_without_operator(cluster)
    await cluster.finish_campaign()


@simulate_one_machine
async def test_probes_skip_shards_whose_inputs_no_site_has(cluster: SimulatedCluster) -> None:
    graph = cluster.plan.graph
    kept_blocks = await accept_all_shards_but_one(cluster) | set(graph.inputs[graph.shard_count - 1])
    lose_input_packs(cluster, kept_blocks)
    await check_exclusion_without_operator(cluster)


@simulate_one_machine
async def test_the_loss_of_all_probe_inputs_is_not_a_machine_fault(cluster: SimulatedCluster) -> None:
    lose_input_packs(cluster, await accept_all_shards_but_one(cluster))
    assert ExhaustedState.NO_SUCCESS in await wait_for_blocking_problem(cluster)


@simulate_one_machine
async def test_a_machine_that_cannot_read_stored_inputs_fails_its_probes(cluster: SimulatedCluster) -> None:
    prepare_batch = LeasePreparer.prepare_batch

    async def fail_probes(preparer, lease):
        if lease.grant.is_probe:
            raise UnreadableInputError(cluster.plan.graph.inputs[lease.grant.block][0], "no route")
        return await prepare_batch(preparer, lease)

    await accept_all_shards_but_one(cluster)
    with patch.object(LeasePreparer, "prepare_batch", fail_probes):
        assert ExhaustedState.BROKEN_MACHINES in await wait_for_blocking_problem(cluster)
    await asyncio.sleep(60)
    await cluster.finish_campaign()
    assert len(list_exclusion_reasons(cluster)) == len(cluster.pipeline.failing_jobs)
