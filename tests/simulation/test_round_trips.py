"""Distant sites stay fresh and reachable."""

import asyncio

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.store import PING_STORE
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.settings import LYRA, WESTHAVEN, Settings


@pytest.mark.slow
@pytest.mark.parametrize("round_trip_s", [0.9, 1.4])
def test_no_view_is_stale_on_a_long_round_trip(monkeypatch, round_trip_s):
    async def run_script(cluster: SimulatedCluster) -> None:
        await asyncio.sleep(30)
        for _ in range(50):
            await asyncio.sleep(0.13)
            for operator in cluster.operators.values():
                status = await operator.get_status()
                assert not any(each.stale for each in (status, *status.sites.values()))
        await cluster.submit_campaign()
        await cluster.finish_campaign()

    monkeypatch.setattr("tests.simulation.links.REMOTE_DELAY_S", round_trip_s / 2)
    run_cluster(run_script, Settings())


@pytest.mark.slow
def test_first_call_to_another_site_succeeds_on_the_longest_round_trip(monkeypatch):
    async def run_script(cluster: SimulatedCluster) -> None:
        await asyncio.sleep(1)
        network = cluster.connect_client(LYRA, Role.OPERATOR)
        for store in cluster.config.list_nodes(WESTHAVEN, Role.STORE):
            await network.call(store, PING_STORE, None, timeout_s=60)

    monkeypatch.setattr("tests.simulation.links.REMOTE_DELAY_S", 1.4 / 2)
    run_cluster(run_script, Settings(has_finite_capacity=True, worker_count=0))
