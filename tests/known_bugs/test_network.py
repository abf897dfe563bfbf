"""Open bugs of the links between sites."""

import asyncio
import contextlib
import itertools

import pytest
from skyledger.config.campaign import Policy
from skyledger.config.cluster import ClusterConfig, ProxyConfig
from skyledger.config.hosts import split_address
from skyledger.net.rpc import RpcError
from skyledger.protocol.problems import ProblemKind
from skyledger.testbed.ports import reserve_address
from tests.handoff.test_caps import set_cap
from tests.handoff.test_transfer import put_blocks, time_transfer
from tests.net.harness import run_on_loop
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, SITES, Settings
from tests.store.harness import simulate_test, start_cluster

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="2.18: a saturated link counts as down")
@pytest.mark.parametrize(
    "shows_outage",
    [
        lambda status: "down" in status.sites[LYRA].routes.values(),
        lambda status: any(problem.kind == ProblemKind.NO_QUORUM for problem in status.problem_details),
    ],
    ids=["route", "ledger_quorum"],
)
def test_saturated_links_cause_no_outage(shows_outage):
    async def run_script(cluster):
        await asyncio.sleep(5)
        await cluster.submit_campaign()
        for pair in itertools.combinations(SITES, 2):
            cluster.fabric.set_bandwidth(*pair, 62_500)  # 0.5 Mbit/s.
        for _ in range(120):
            await asyncio.sleep(1)
            status = await cluster.operators[LYRA].get_status()
            assert not shows_outage(status), (status.sites[LYRA].routes, status.problems)

    run_cluster(
        run_script,
        Settings(exposure_count=192, slot_count=8, policy=Policy(), pipeline={"image_bytes": 48_000}),
    )


@pytest.mark.xfail(raises=RpcError, strict=True, reason="2.22: a rejected connection is not relayed")
@run_on_loop
async def test_traffic_is_relayed_if_a_firewall_rejects_connections(harness, short_timeouts):
    async def reject_connection(reader, writer):
        with contextlib.closing(writer):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(b"HTTP/1.1 502 Bad Gateway\r\n\r\n")  # A proxy's report of ECONNREFUSED.

    address = harness.stack.enter_context(reserve_address())
    firewall = await asyncio.start_server(reject_connection, *split_address(address))
    harness.stack.callback(firewall.close)
    other_proxies = [proxy for proxy in harness.cluster.proxies if "c" in proxy.sites]
    harness.cluster = ClusterConfig(harness.cluster.sites, (ProxyConfig(("a", "b"), address), *other_proxies))
    client, *_ = await harness.start_processes("a-store-0", "b-store-0", "c-store-0", "c-store-1")
    for _ in range(10):  # The first calls may fail while the client detects the fault.
        with contextlib.suppress(RpcError):
            await client.check_echo("b-store-0")
        await asyncio.sleep(0.3)
    await client.check_echo("b-store-0")


@pytest.mark.xfail(raises=AssertionError, reason="2.22: two arbiters each grant the whole link_mbit_s")
@simulate_test
async def test_link_cap_holds_during_a_partition_inside_the_site():
    cluster = await start_cluster()
    set_cap(cluster.config, LYRA, 4)
    files = await put_blocks(cluster, 40, 5, 100_000)  # 40 s at the cap.
    arbiter, *other_stores = cluster.list_stores(LYRA)
    for store in other_stores:
        cluster.fabric.cut_node_link(arbiter, store)
    assert await time_transfer(cluster, files) > 40 - 2.5  # The documented burst is 2.5 s.
