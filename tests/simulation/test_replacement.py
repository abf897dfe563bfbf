"""A replaced machine boots with its old cluster file (R12.6)."""

import asyncio
from random import Random

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.node.store import run_store
from skyledger.protocol.storage import SEND_HEARTBEAT
from skyledger.system.errors import find_first_error
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.hosts import Host
from tests.simulation.scripting import simulate_cluster, start_campaign
from tests.simulation.settings import LYRA


async def replace_store(cluster: SimulatedCluster, host: Host) -> None:
    host.wipe_disk()
    cluster.config.incarnations[host.name] = 1
    host.start()
    await asyncio.sleep(5)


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


@simulate_cluster()
async def test_the_audit_is_repeated_after_a_replaced_store_stops_serving(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    host = cluster.list_hosts(LYRA, Role.STORE)[0]
    event = await cluster.wait_for_event(
        lambda event: (
            event.method is SEND_HEARTBEAT and event.source == host.name and event.request.ledger_sequence
        )
    )
    await replace_store(cluster, host)
    registry = cluster.find_leader(LYRA).node.registry
    token = registry.audited_tokens[host.name]
    network = cluster.connect_client(LYRA, Role.STORE)
    with pytest.raises(RpcError, match="was replaced"):
        await network.call(event.target, SEND_HEARTBEAT, event.request, timeout_s=1)
    await cluster.wait_until(lambda: registry.audited_tokens[host.name] != token, "another audit ends")
