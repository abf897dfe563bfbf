"""A replaced machine boots with its old cluster file (R12.6)."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.deploy.replacement import choose_incarnation
from skyledger.net.rpc import RpcError
from skyledger.node.store import run_store
from skyledger.protocol.storage import SEND_HEARTBEAT
from skyledger.registry.machine import RegistryMachine
from skyledger.system.clock import get_time
from skyledger.system.errors import find_first_error
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.hosts import Host
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA


async def replace_store(cluster: SimulatedCluster, host: Host, delay_s: float = 5.0) -> None:
    host.wipe_disk()
    cluster.config.incarnations[host.name] = 1
    host.start()
    await asyncio.sleep(delay_s)


async def wait_for_admitted_heartbeat(cluster: SimulatedCluster, host: Host):
    return await cluster.wait_for_event(
        lambda event: (
            event.method is SEND_HEARTBEAT and event.source == host.name and event.request.ledger_sequence
        )
    )


@pytest.mark.slow
@simulate_cluster()
async def test_a_replaced_store_exits(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    host, old_config = cluster.list_hosts(LYRA, Role.STORE)[0], replace(cluster.config, incarnations={})
    await replace_store(cluster, host)
    network = cluster.connect_client(LYRA, Role.STORE)
    with pytest.raises(ExceptionGroup) as errors:
        await asyncio.wait_for(run_store(host.name, old_config, network, SimulatedDisk(), Random(0)), 5)
    assert "was replaced by incarnation 1" in str(find_first_error(errors.value))
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster()
async def test_the_audit_is_repeated_after_a_replaced_store_stops_serving(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    host = cluster.list_hosts(LYRA, Role.STORE)[0]
    event = await wait_for_admitted_heartbeat(cluster, host)
    await replace_store(cluster, host)
    registry = cluster.find_leader(LYRA).node.registry
    token = registry.audited_tokens[host.name]
    network = cluster.connect_client(LYRA, Role.STORE)
    with pytest.raises(RpcError, match="was replaced"):
        await network.call(event.target, SEND_HEARTBEAT, event.request, timeout_s=1)
    await cluster.wait_until(lambda: registry.audited_tokens[host.name] != token, "another audit ends")


@pytest.mark.slow
@simulate_cluster()
async def test_a_new_leader_refuses_a_replaced_store(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    host = cluster.list_hosts(LYRA, Role.STORE)[0]
    event = await wait_for_admitted_heartbeat(cluster, host)
    await replace_store(cluster, host)
    await wait_for_admitted_heartbeat(cluster, host)
    host.kill()
    for registry_host in cluster.list_hosts(LYRA, Role.REGISTRY):
        registry_host.kill()
        registry_host.start()
    await asyncio.sleep(8)
    network, leader = cluster.connect_client(LYRA, Role.STORE), cluster.find_leader(LYRA)
    with pytest.raises(RpcError, match="was replaced by incarnation 1"):
        await network.call(leader.name, SEND_HEARTBEAT, event.request, timeout_s=1)
    network, old_config = (
        cluster.connect_client(LYRA, Role.OPERATOR),
        replace(cluster.config, incarnations={}),
    )
    assert await choose_incarnation(network, old_config, host.name) == 2
    restored_machine = RegistryMachine(LYRA)
    restored_machine.restore(leader.node.registry.take_snapshot())
    assert restored_machine.store_incarnations == {host.name: 1}


@pytest.mark.slow
@simulate_cluster()
async def test_two_incarnations_of_a_store_are_never_admitted_together(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    host = cluster.list_hosts(LYRA, Role.STORE)[0]
    event, sent_at = await wait_for_admitted_heartbeat(cluster, host), get_time()
    network = cluster.connect_client(LYRA, Role.STORE)
    update = await network.call(cluster.find_leader(LYRA).name, SEND_HEARTBEAT, event.request, timeout_s=1)
    await replace_store(cluster, host, update.admission_s / 2)
    problems = (await cluster.operators[LYRA].get_status()).problems
    await wait_for_admitted_heartbeat(cluster, host)
    assert get_time() >= sent_at + update.admission_s
    assert any(f"the replacement of {host.name}" in text for text in problems)


@pytest.mark.slow
@simulate_cluster(store_count=2, worker_count=0)
async def test_only_the_incarnation_of_a_removed_store_is_reset(cluster: SimulatedCluster) -> None:
    await asyncio.sleep(3)
    cluster.config.incarnations["lyra-store-1"] = 1
    cluster.hosts["lyra-store-1"].kill()
    cluster.hosts["lyra-store-1"].start()
    registries = [host.node.registry for host in cluster.list_hosts(LYRA, Role.REGISTRY)]
    for registry in registries:
        registry.store_incarnations.update({"lyra-store-1": 1, "lyra-store-2": 1})
    await asyncio.sleep(3)
    for registry in registries:
        assert registry.store_incarnations == {"lyra-store-1": 1, "lyra-store-2": 0}
