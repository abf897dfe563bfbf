"""The status shows links, follower lag, repairs and the finish time as they really are."""

import asyncio
import os
from unittest import mock

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.expiry import Expiry
from skyledger.protocol.problems import ProblemKind
from skyledger.system.clock import get_time
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN

IMAGE_JOB_S = float(os.environ.get("SIMULATED_IMAGE_JOB_S", 3))  # With 60, the test takes minutes.


async def wait_for_status(cluster, predicate):
    async with asyncio.timeout(cluster.settings.liveness_timeout_s):
        while not predicate(status := await cluster.operators[LYRA].get_status()):
            await asyncio.sleep(0.25)
    return status


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=3600))
async def test_a_link_is_direct_relayed_or_down(cluster: SimulatedCluster) -> None:
    cluster.fabric.cut_link(LYRA, WESTHAVEN)
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(3)
    status = await cluster.operators[LYRA].get_status()
    assert (status.get_route(LYRA, WESTHAVEN), status.get_route(LYRA, NORTHMOOR)) == ("relayed", "direct")
    assert [problem.kind for problem in status.problem_details] == [ProblemKind.LINK]
    lyra = status.sites[LYRA]
    assert lyra.relayed_bytes[WESTHAVEN] == sum(lyra.inbound_links[WESTHAVEN].values()) > 0
    assert lyra.relayed_bytes[NORTHMOOR] == 0

    cluster.fabric.heal_link(LYRA, WESTHAVEN)
    await wait_for_status(cluster, lambda status: not status.problems)
    cluster.isolate_site(NORTHMOOR)
    status = await wait_for_status(cluster, lambda status: status.get_route(NORTHMOOR, LYRA) == "down")
    assert status.get_route(LYRA, WESTHAVEN) == "direct"


@pytest.mark.slow
@simulate_cluster()
async def test_follower_lag_and_repairs_rise_and_return_to_zero(cluster: SimulatedCluster) -> None:
    def get_lag(status):
        return status.sites[NORTHMOOR].follower_lags["registry"][follower.name]

    await cluster.submit_campaign()
    leader, stores = cluster.find_leader(NORTHMOOR), cluster.list_hosts(NORTHMOOR, Role.STORE)
    follower = next(host for host in cluster.list_hosts(NORTHMOOR, Role.REGISTRY) if host is not leader)
    follower.kill()
    await cluster.wait_for_acceptance()
    await wait_for_status(cluster, lambda status: get_lag(status) > 10)
    follower.start()
    await wait_for_status(cluster, lambda status: get_lag(status) == 0)

    for host in stores:
        host.kill()
    await wait_for_status(cluster, lambda status: status.sites[NORTHMOOR].repair_block_count)
    await wait_for_status(cluster, lambda status: status.underreplicated_block_count)
    for host in stores:
        host.start()
    status = await wait_for_status(cluster, lambda status: not status.sites[NORTHMOOR].repair_block_count)
    assert status.underreplicated_block_count == 0


@pytest.mark.slow
@mock.patch("tests.simulation.cluster.SIMULATION_TIMEOUT_S", 5000)
@simulate_cluster(registry_count=1, store_count=2, worker_count=1, pipeline={"job_seconds": IMAGE_JOB_S})
async def test_finish_estimate_with_slow_patch_jobs(cluster: SimulatedCluster) -> None:
    cluster.pipeline.first_start_delays_s = {(int(patch),): 4 * IMAGE_JOB_S for patch in cluster.plan.patches}
    await cluster.submit_campaign()
    started_at, estimates_s, bound_count = get_time(), [], 0
    while any((status := await cluster.operators[LYRA].get_status()).remaining_job_counts.values()):
        has_seen_patch = status.remaining_job_counts["patch"] < len(cluster.plan.patches)
        if has_seen_patch and status.done_job_count >= 0.2 * status.total_job_count:
            # A move can need a link that has carried nothing yet. The bound must then be as accurate.
            assert status.remaining_s is not None or "the unmeasured rate" in status.finish_limit
            bound_count += status.remaining_s is None
            estimates_s.append(get_time() - started_at + (status.remaining_s or status.min_remaining_s))
        await asyncio.sleep(IMAGE_JOB_S / 2)
    assert len(estimates_s) - bound_count > 10 and bound_count <= len(estimates_s) / 4
    assert estimates_s == pytest.approx([get_time() - started_at] * len(estimates_s), rel=0.2)


@pytest.mark.slow
def test_stall_invariant_rejects_a_problem_of_the_wrong_kind() -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        await cluster.submit_campaign()
        await asyncio.sleep(15)

    with (
        mock.patch("skyledger.registry.stalls.StallDetector._find_missing_nodes", return_value=[]),
        pytest.raises(ViolationError, match="no no_workers problem"),
    ):
        simulate_cluster(worker_count=0)(run_script)()


@pytest.mark.slow
@simulate_cluster(policy=Policy())
async def test_transfer_totals_survive_restarts(cluster):
    async def count_manifest_bytes():
        await asyncio.sleep(5)
        status = await cluster.operators[LYRA].get_status()
        return sum(counters["manifest_bytes"] for counters in status.sites[LYRA].inbound_links.values())

    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    byte_count = await count_manifest_bytes()
    for host in cluster.list_hosts(LYRA, Role.STORE):
        host.kill()
        host.start()
    assert await count_manifest_bytes() >= byte_count > 0  # A repair may add some.
    byte_count = await count_manifest_bytes()
    for host in cluster.list_hosts(LYRA):
        host.kill()
        host.start()
    assert await count_manifest_bytes() >= byte_count


@pytest.mark.slow
@simulate_cluster()
async def test_status_names_a_certificate_that_only_a_store_sees(cluster):
    expiry = Expiry("worker.crt", 0.0)
    cluster.fabric.endpoints[cluster.list_hosts(LYRA, Role.STORE)[0].name].expiry_tracker.add_use(expiry)
    await asyncio.sleep(5)
    problems = (await cluster.operators[LYRA].get_status()).problem_details
    assert [item.cause for item in problems if item.kind == ProblemKind.CERTIFICATE] == [str(expiry)]
