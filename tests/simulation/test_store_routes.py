"""A store that lacks links which the other stores of its site have stops nothing, and `status` names it."""

import asyncio
import itertools

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.protocol.control import DrainSite
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.records import MoveReason
from skyledger.registry.leader.store_isolation import StoreIsolation
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.network import Cut
from tests.simulation.scripting import list_move_reasons, simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, WESTHAVEN, Settings


async def list_link_problems(cluster: SimulatedCluster) -> list[str]:
    status = await cluster.operators[WESTHAVEN].get_status()
    return [item.cause for item in status.problem_details if item.kind == ProblemKind.LINK]


@pytest.mark.slow
@pytest.mark.parametrize("sites", [(WESTHAVEN, NORTHMOOR), (LYRA,)], ids=["remote", "local"])
@pytest.mark.parametrize("store", [f"lyra-store-{index}" for index in range(3)])
def test_store_without_links_stops_no_campaign(sites: tuple[str, ...], store: str) -> None:
    @simulate_cluster(pipeline={"job_seconds": 0.1})
    async def run_script(cluster: SimulatedCluster) -> None:
        for host in cluster.list_hosts(role=Role.STORE):
            if host.site in sites and host.name != store:
                cluster.fabric.cut_node_link(store, host.name)
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        await cluster.publish_release()
        await asyncio.sleep(20)
        causes = await list_link_problems(cluster)
        assert len(causes) == len(sites) and all(f"{store} cannot reach" in cause for cause in causes)
        cluster.fabric.heal_all()
        await asyncio.sleep(10)
        assert not await list_link_problems(cluster)

    run_script()


@pytest.mark.slow
def test_site_whose_stores_cannot_reach_each_other_gives_up_its_blocks() -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        await cluster.submit_campaign()
        cluster.fabric.cut_node_link("lyra-store-0", "lyra-store-1")
        cluster.monitor.allowed_moves.add(MoveReason.STALL)
        await cluster.wait_for_acceptance()
        assert MoveReason.STALL in list_move_reasons(cluster)

    run_cluster(
        run_script, Settings(store_count=2, policy=Policy(fence_after_s=10.0), liveness_timeout_s=90.0)
    )


@pytest.mark.slow
@pytest.mark.parametrize("reachable_store", [f"lyra-store-{index}" for index in range(3)])
def test_stores_that_other_sites_cannot_dial_stop_no_campaign(reachable_store: str) -> None:
    @simulate_cluster(pipeline={"job_seconds": 0.1})
    async def run_script(cluster: SimulatedCluster) -> None:
        for host, store in itertools.product(cluster.list_hosts(), cluster.list_hosts(LYRA, Role.STORE)):
            if host.site != LYRA and store.name != reachable_store:
                cluster.fabric.cut_node_link(host.name, store.name, Cut.DIALS)
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
        await cluster.publish_release()

    run_script()


@pytest.mark.parametrize(
    ("routes", "expected"),
    [
        ({"a": {WESTHAVEN: False}, "b": {WESTHAVEN: True}}, {"a"}),
        ({"a": {WESTHAVEN: False}, "b": {WESTHAVEN: False}}, set()),
        ({"a": {WESTHAVEN: False}, "b": {}}, set()),
        ({"a": {LYRA: False}, "b": {LYRA: False}}, set()),
        ({"a": {WESTHAVEN: False, NORTHMOOR: True}, "b": {WESTHAVEN: True, NORTHMOOR: False}}, set()),
        ({"a": {WESTHAVEN: False, NORTHMOOR: False}, "b": {WESTHAVEN: True, NORTHMOOR: False}}, {"a"}),
    ],
)
def test_store_is_isolated_only_if_another_has_long_had_strictly_more_routes(routes, expected) -> None:
    isolation = StoreIsolation(LYRA, store_count=2)
    for now in (0, 5):
        isolation.update_routes(routes, now, can_store_packs=True)
        assert not isolation.isolated_stores
    isolation.update_routes(routes, 10, can_store_packs=True)
    assert isolation.isolated_stores == expected


@pytest.mark.slow
@pytest.mark.parametrize("has_finite_capacity", [False, True])
@pytest.mark.parametrize(
    "sites", [(LYRA, NORTHMOOR, WESTHAVEN), (NORTHMOOR, WESTHAVEN)], ids=["all", "remote"]
)
def test_status_names_stores_that_other_stores_cannot_dial(sites, has_finite_capacity) -> None:
    @simulate_cluster(pipeline={"job_seconds": 0.1}, has_finite_capacity=has_finite_capacity)
    async def run_script(cluster: SimulatedCluster) -> None:
        stores = [f"{LYRA}-store-{index}" for index in range(2)]
        for host, store in itertools.product(cluster.list_hosts(role=Role.STORE), stores):
            if host.name != store and host.site in sites:
                cluster.fabric.cut_node_link(host.name, store, Cut.DIALS)
        await cluster.submit_campaign()
        await asyncio.sleep(70)
        expected = f"the stores of {' and '.join(sites)} cannot dial {', '.join(stores)}"
        assert expected in await list_link_problems(cluster)
        cluster.fabric.heal_all()
        await asyncio.sleep(20)
        assert not await list_link_problems(cluster)

    run_script()


def cut_store_links(cluster: SimulatedCluster, site: str, other_sites: list[str]) -> None:
    for source, target in itertools.product(
        cluster.list_hosts(site, Role.STORE), cluster.list_hosts(role=Role.STORE)
    ):
        if target.site in other_sites:
            cluster.fabric.cut_node_link(source.name, target.name)


@pytest.mark.slow
@simulate_cluster(shares=ONLY_LYRA, policy=Policy(), worker_count=0)
async def test_drained_site_takes_offers_if_the_third_has_no_store_routes(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.operators[NORTHMOOR].commit_action(None, DrainSite(NORTHMOOR))
    cut_store_links(cluster, WESTHAVEN, [LYRA, NORTHMOOR])
    cluster.add_worker(LYRA, 4)
    await asyncio.sleep(45)
    await cluster.wait_for_acceptance()


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1}, has_finite_capacity=True)
async def test_drain_waits_while_the_site_relays_for_the_other_sites_stores(
    cluster: SimulatedCluster,
) -> None:
    cut_store_links(cluster, LYRA, [WESTHAVEN])
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(10)
    await cluster.operators[NORTHMOOR].commit_action(None, DrainSite(NORTHMOOR))
    await asyncio.sleep(15)
    site = (await cluster.operators[LYRA].get_status()).sites[NORTHMOOR]
    assert site.drain == "draining" and all("no direct link" in item for item in site.drain_blockers)
    assert ["third site relays" in cause for cause in await list_link_problems(cluster)] == [True]
    cluster.fabric.heal_all()
    await asyncio.sleep(15)
    assert (await cluster.operators[LYRA].get_status()).sites[NORTHMOOR].drain == "drained"
