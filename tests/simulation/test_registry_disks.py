"""A registry node whose disk hangs is routed around, and named."""

import asyncio

import pytest

from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.protocol.storage import READ_ROWS, RowsRequest
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, Settings

SELECTORS = {
    "registry leader": lambda node: node.registry_group.is_leader,
    "ledger leader": lambda node: node.ledger_group.is_leader,
    "follower": lambda node: not (node.registry_group.is_leader or node.ledger_group.is_leader),
}


def select_host(cluster, role):
    return next(host for host in cluster.list_hosts(role=Role.REGISTRY) if SELECTORS[role](host.node))


async def count_disk_problems(cluster, host):
    problems = (await cluster.operators[LYRA].get_status()).problems
    return sum(host.name in problem and "the disk hangs" in problem for problem in problems)


@pytest.mark.slow
@pytest.mark.parametrize("role", SELECTORS)
def test_campaign_is_published_while_a_registry_disk_hangs(role):
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster)
        host = select_host(cluster, role)
        with host.hang_disk():
            await cluster.wait_for_acceptance()
            await cluster.publish_release()
            await asyncio.sleep(21)
            assert SELECTORS["follower"](host.node)
            assert await count_disk_problems(cluster, host) == 1
            store = cluster.connect_client(host.site, Role.STORE)
            with pytest.raises(RpcError, match="the disk hangs"):
                await store.call(host.name, READ_ROWS, RowsRequest([1]), timeout_s=0.1)
        await asyncio.sleep(4)
        assert await count_disk_problems(cluster, host) == 0
        await cluster.finish_campaign()

    run_cluster(run_script, Settings(liveness_timeout_s=30.0))


@pytest.mark.slow
@simulate_cluster()
async def test_idle_leader_with_a_hung_disk_steps_down(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(8)
    host = select_host(cluster, "registry leader")
    with host.hang_disk():
        await cluster.wait_until(
            lambda: cluster.find_leader(host.site) not in (None, host), "another node leads"
        )
