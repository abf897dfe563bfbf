"""One registry machine that works only in part neither stops its site nor costs it a done job."""

import asyncio
import itertools

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.node import leadership
from skyledger.protocol.leadership import PROBE_ROUTE, TAKE_LEADERSHIP
from skyledger.protocol.records import MoveReason
from skyledger.raft.driver import BULK_LANE
from skyledger.registry.spool import RowSpool
from tests.simulation.cluster import run_cluster
from tests.simulation.network import Cut, SimulatedNetwork
from tests.simulation.scripting import start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, WESTHAVEN, Settings

POLICY = Policy(fence_after_s=15.0, reassign="all")  # The stall timeout is then the production minimum.
SLOW = pytest.mark.slow


def run_script(script, **options):
    run_cluster(script, Settings(liveness_timeout_s=60.0, policy=POLICY, **options))


def find_ledger_leader(cluster):
    hosts = cluster.list_hosts(role=Role.REGISTRY)
    return next((host for host in hosts if host.node and host.node.ledger_group.is_leader), None)


async def wait_for_leaders(cluster):
    await cluster.wait_for_repairs()
    await cluster.wait_until(
        lambda: find_ledger_leader(cluster) and all(map(cluster.find_leader, SITES)),
        "all groups have leaders",
    )


def list_terms(cluster):
    nodes = [host.node for host in cluster.list_hosts(role=Role.REGISTRY) if host.node]
    return [(node.registry_group.term, node.ledger_group.term) for node in nodes]


def cut_links(cluster, sources, targets, cut=Cut.BOTH_DIRECTIONS):
    for source, target in itertools.product(sources, targets):
        if source is not target:
            cluster.fabric.cut_node_link(source.name, target.name, cut)


def list_remote_hosts(cluster):
    return [host for host in cluster.list_hosts() if host.site != LYRA]


async def select_store_links(cluster):
    return cluster.find_leader(LYRA), cluster.list_hosts(LYRA, Role.STORE)


async def select_remote_links(cluster):
    return cluster.find_leader(LYRA), list_remote_hosts(cluster)


async def select_link_between_site_leaders(cluster):
    return cluster.find_leader(LYRA), [cluster.find_leader(site) for site in (WESTHAVEN, NORTHMOOR)]


async def select_local_links_of_ledger_leader(cluster):
    host = find_ledger_leader(cluster)
    return host, cluster.list_hosts(host.site)


async def select_link_to_ledger_leader(cluster):
    while (host := find_ledger_leader(cluster)) is cluster.find_leader(host.site):
        host.kill()
        await asyncio.sleep(3)
        host.start()
        await wait_for_leaders(cluster)
    return cluster.find_leader(host.site), [host]


SELECTORS = (
    select_store_links,
    select_remote_links,
    select_link_between_site_leaders,
    select_local_links_of_ledger_leader,
    select_link_to_ledger_leader,
)
CUTS = [(Cut.BOTH_DIRECTIONS, False), (Cut.ONE_DIRECTION, True), (Cut.DIALS, False), (Cut.DIALS, True)]


@pytest.mark.slow
@pytest.mark.parametrize(
    ("select_links", "cut", "is_inbound", "has_finite_capacity"),
    [
        pytest.param(selector, *cut, index % 3 == 2, marks=[SLOW] if index else [])
        for index, (selector, cut) in enumerate(itertools.product(SELECTORS, CUTS))
    ],
)
def test_campaign_is_published_while_links_of_a_leader_are_cut(
    select_links, cut, is_inbound, has_finite_capacity
):
    async def script(cluster):
        cluster.monitor.allowed_moves = {MoveReason.REBALANCE}
        await wait_for_leaders(cluster)
        host, others = await select_links(cluster)
        await start_campaign(cluster)
        cut_links(cluster, *((others, [host]) if is_inbound else ([host], others)), cut)
        await cluster.wait_for_acceptance()
        await cluster.publish_release()
        await asyncio.sleep(15)
        terms = list_terms(cluster)
        await asyncio.sleep(25)
        assert list_terms(cluster) == terms

    run_script(script, has_finite_capacity=has_finite_capacity)


async def delay_links(cluster, sources, targets, delay_s):
    """Raise the one-way delay to `delay_s` gradually, so that no connection times out."""
    pairs = [frozenset((source.name, target.name)) for source, target in itertools.product(sources, targets)]
    for step in range(1, 21):
        cluster.fabric.topology.extra_delays_s.update(dict.fromkeys(pairs, delay_s * step / 20))
        await asyncio.sleep(0.5)


def list_local_stores(cluster):
    return cluster.list_hosts(LYRA, Role.STORE)


@pytest.mark.slow
@pytest.mark.parametrize("has_finite_capacity", [False, pytest.param(True, marks=SLOW)])
@pytest.mark.parametrize("delay_s", [1.0, pytest.param(1.5, marks=SLOW), pytest.param(4.0, marks=SLOW)])
@pytest.mark.parametrize("list_targets", [list_remote_hosts, pytest.param(list_local_stores, marks=SLOW)])
def test_leader_with_delayed_links_hands_over(list_targets, delay_s, has_finite_capacity):
    async def script(cluster):
        await wait_for_leaders(cluster)
        leader = cluster.find_leader(LYRA)
        await delay_links(cluster, [leader], list_targets(cluster), delay_s)
        await asyncio.sleep(20)
        assert cluster.find_leader(LYRA) not in (None, leader)

    run_script(script, worker_count=0, has_finite_capacity=has_finite_capacity)


@SLOW
@pytest.mark.parametrize("delay_s", [0.625, 0.725, 1.0, 4.0])
def test_shared_delay_causes_no_election(delay_s):
    async def script(cluster):
        await wait_for_leaders(cluster)
        group = cluster.find_leader(LYRA).node.registry_group
        term, hosts = group.term, cluster.list_hosts(LYRA)
        await delay_links(cluster, hosts, list_remote_hosts(cluster), delay_s)
        await asyncio.sleep(40)
        assert group.term == term

    run_script(script, worker_count=0)


@SLOW
def test_delay_in_the_event_loop_of_the_leader_causes_no_election(monkeypatch):
    async def measure_with_loop_delay(network, node, targets):
        probes, loop_delay_s = await measure_routes(network, node, targets)
        return probes, loop_delay_s + 3.0 * (node in busy_nodes)

    async def script(cluster):
        await wait_for_leaders(cluster)
        leader = cluster.find_leader(LYRA)
        busy_nodes.add(leader.name)
        await delay_links(cluster, [leader], list_remote_hosts(cluster), 1.0)
        await asyncio.sleep(30)
        assert cluster.find_leader(LYRA) is leader

    busy_nodes, measure_routes = set(), leadership.measure_routes
    monkeypatch.setattr(leadership, "measure_routes", measure_with_loop_delay)
    run_script(script, worker_count=0)


@SLOW
def test_leader_without_links_hands_over_to_a_peer_with_delayed_links():
    async def script(cluster):
        await wait_for_leaders(cluster)
        leader = cluster.find_leader(LYRA)
        await delay_links(cluster, cluster.list_hosts(LYRA), list_remote_hosts(cluster), 0.9)
        cut_links(cluster, [leader], list_remote_hosts(cluster))
        await cluster.wait_until(lambda: cluster.find_leader(LYRA) not in (None, leader), "a peer leads")

    run_script(script, worker_count=0)


def block_new_connections(cluster, host):
    cluster.fabric.nodes_without_new_connections.add(host.name)


def drop_large_segments(cluster, host):
    cluster.fabric.max_segment_bytes[host.name] = 2500


@pytest.mark.slow
@pytest.mark.parametrize("has_finite_capacity", [False, pytest.param(True, marks=SLOW)])
@pytest.mark.parametrize("group", ["registry_group", pytest.param("ledger_group", marks=SLOW)])
@pytest.mark.parametrize(
    "inject_fault", [drop_large_segments, pytest.param(block_new_connections, marks=SLOW)]
)
def test_leader_whose_heartbeats_alone_arrive_hands_over(inject_fault, group, has_finite_capacity):
    async def script(cluster):
        await wait_for_leaders(cluster)
        host = cluster.find_leader(LYRA) if group == "registry_group" else find_ledger_leader(cluster)
        inject_fault(cluster, host)
        submission = asyncio.create_task(cluster.submit_campaign(site=WESTHAVEN))
        await asyncio.sleep(35)
        assert getattr(host.node, group).leader not in (None, host.name)
        await submission
        await cluster.wait_for_acceptance()
        await asyncio.sleep(30)
        terms = list_terms(cluster)
        await asyncio.sleep(40)
        assert list_terms(cluster) == terms

    run_script(script, has_finite_capacity=has_finite_capacity)


def block_all_new_connections(cluster):
    for host in cluster.list_hosts(role=Role.REGISTRY):
        block_new_connections(cluster, host)


def drop_large_segments_of_site(cluster):
    site = next(site for site in SITES if site != find_ledger_leader(cluster).site)
    for host in cluster.list_hosts(site, Role.REGISTRY):
        drop_large_segments(cluster, host)


def drop_large_segments_of_one_store(cluster):
    drop_large_segments(cluster, cluster.list_hosts(LYRA, Role.STORE)[0])


def cut_remote_links_of_follower(cluster):
    site = next(site for site in SITES if site != find_ledger_leader(cluster).site)
    hosts = [
        host for host in cluster.list_hosts(site, Role.REGISTRY) if host is not cluster.find_leader(site)
    ]
    cut_links(cluster, hosts[:1], [host for host in cluster.list_hosts() if host.site != site])


def cut_all_store_links(cluster):
    cut_links(cluster, cluster.list_hosts(LYRA, Role.REGISTRY), cluster.list_hosts(LYRA, Role.STORE))


def cut_another_store_link_of_each_node(cluster):
    for node, store in zip(
        *(cluster.list_hosts(LYRA, role) for role in (Role.REGISTRY, Role.STORE)), strict=True
    ):
        cut_links(cluster, [node], [store])


def isolate_site_without_ledger_leader(cluster):
    cluster.isolate_site(next(site for site in SITES if site != find_ledger_leader(cluster).site))


def overload_probes_of_leader(cluster):
    name = cluster.find_leader(LYRA).name
    cluster.fabric.refusals.append(
        (lambda event: event.method is PROBE_ROUTE and event.source == name, ErrorCode.OVERLOADED)
    )


@pytest.mark.slow
@pytest.mark.parametrize("has_finite_capacity", [False, pytest.param(True, marks=SLOW)])
@pytest.mark.parametrize(
    "inject_fault",
    [
        isolate_site_without_ledger_leader,
        pytest.param(cut_remote_links_of_follower, marks=SLOW),
        pytest.param(cut_all_store_links, marks=SLOW),
        pytest.param(block_all_new_connections, marks=SLOW),
        pytest.param(drop_large_segments_of_site, marks=SLOW),
        pytest.param(drop_large_segments_of_one_store, marks=SLOW),
        pytest.param(cut_another_store_link_of_each_node, marks=SLOW),
        pytest.param(overload_probes_of_leader, marks=SLOW),
    ],
)
def test_shared_fault_or_overload_causes_no_election(inject_fault, has_finite_capacity):
    async def script(cluster):
        await wait_for_leaders(cluster)
        terms = list_terms(cluster)
        inject_fault(cluster)
        await asyncio.sleep(40)
        for site in SITES:
            cluster.heal_site(site)
        cluster.fabric.heal_all()
        await asyncio.sleep(15)
        assert list_terms(cluster) == terms

    run_script(script, worker_count=0, has_finite_capacity=has_finite_capacity)


@SLOW
def test_leadership_stays_at_the_node_with_the_least_harmful_fault():
    async def script(cluster):
        await wait_for_leaders(cluster)
        leader = cluster.find_leader(LYRA)
        *others, fittest = (host for host in cluster.list_hosts(LYRA, Role.REGISTRY) if host is not leader)
        stores, term = cluster.list_hosts(LYRA, Role.STORE), leader.node.registry_group.term
        cut_links(cluster, [leader], stores)
        cut_links(cluster, others, list_remote_hosts(cluster))
        cut_links(cluster, [fittest], stores[:1])
        await asyncio.sleep(60)
        assert cluster.find_leader(LYRA) is fittest
        assert fittest.node.registry_group.term == term + 1

    run_script(script, worker_count=0, registry_count=5, store_count=5)


@SLOW
def test_leader_keeps_serving_and_retries_if_its_successor_does_not_take_over():
    async def script(cluster):
        await wait_for_leaders(cluster)
        leader = cluster.find_leader(LYRA)
        cluster.fabric.refusals.append((lambda event: event.method is TAKE_LEADERSHIP, ErrorCode.UNAVAILABLE))
        cut_links(cluster, [leader], cluster.list_hosts(LYRA, Role.STORE)[:1])
        await cluster.wait_for_event(lambda event: event.method is TAKE_LEADERSHIP)
        await start_campaign(cluster)
        await cluster.wait_for_acceptance()
        assert cluster.find_leader(LYRA) is leader
        cluster.fabric.refusals.clear()
        await cluster.wait_until(lambda: cluster.find_leader(LYRA) not in (None, leader), "a peer leads")

    run_script(script)


@SLOW
def test_idle_leader_with_a_full_disk_hands_over_and_is_named():
    async def script(cluster):
        cluster.monitor.allowed_moves = {MoveReason.REBALANCE}
        await asyncio.sleep(12)  # The site's log is idle by then.
        host = cluster.find_leader(LYRA)
        host.disk.set_full()
        await cluster.submit_campaign(site=WESTHAVEN)
        await cluster.wait_for_acceptance()
        problems = (await cluster.operators[LYRA].get_status()).problems
        assert any(host.name in problem and "the disk is full" in problem for problem in problems)

    run_script(script)


@pytest.mark.slow
def test_status_names_full_disks_of_all_registry_nodes():
    async def script(cluster):
        await start_campaign(cluster)
        for host in cluster.list_hosts(LYRA, Role.REGISTRY):
            host.disk.set_full()
        await asyncio.sleep(3)
        with pytest.raises(RpcError, match="the disk is full"):
            async with cluster.operators[LYRA].explain_outage():
                await cluster.operators[LYRA].get_status()

    run_script(script)


async def start_endless_restore(cluster, monkeypatch):
    """Return a follower that never finishes restoring its spool."""
    await wait_for_leaders(cluster)
    monkeypatch.setattr(RowSpool, "restore_files", lambda _: asyncio.Event().wait())
    *_, host = (
        each for each in cluster.list_hosts(LYRA, Role.REGISTRY) if each is not cluster.find_leader(LYRA)
    )
    host.wipe_disk()
    host.start()
    await asyncio.sleep(3)
    return host


@SLOW
def test_voters_campaign_before_a_node_that_restores_its_spool(monkeypatch):
    async def script(cluster):
        host = await start_endless_restore(cluster, monkeypatch)
        for _ in range(8):
            (leader := cluster.find_leader(LYRA)).kill()
            leader.start()
            await asyncio.sleep(2)
            assert cluster.find_leader(LYRA) not in (None, host)

    run_script(script, worker_count=0)


@pytest.mark.slow
def test_elected_node_that_cannot_restore_its_spool_hands_over(monkeypatch):
    async def script(cluster):
        host = await start_endless_restore(cluster, monkeypatch)
        group = host.node.registry_group
        host.process.create_task(group.take_leadership(group.term))
        await cluster.wait_until(lambda: group.leader == host.name, "the restoring node is elected")
        await cluster.wait_until(lambda: cluster.find_leader(LYRA), "a voter leads")

    run_script(script, worker_count=0)


@SLOW
@pytest.mark.parametrize("lagging_count", [1, 3])
def test_leader_hands_over_if_only_its_ledger_replica_lags(monkeypatch, lagging_count):
    def send_unless_dropped(network, target, method, message, *, lane=0):
        if not (lane == BULK_LANE and "ledger" in method.name and target in lagging_nodes):
            send(network, target, method, message, lane=lane)

    async def script(cluster):
        await wait_for_leaders(cluster)
        await cluster.submit_campaign()
        site = next(site for site in SITES if site != find_ledger_leader(cluster).site)
        leader = cluster.find_leader(site)
        lagging_nodes.extend(
            host.name
            for host in cluster.list_hosts(site, Role.REGISTRY)
            if lagging_count > 1 or host is leader
        )
        await asyncio.sleep(25)
        assert (cluster.find_leader(site) is leader) == (lagging_count > 1)
        if lagging_count > 1:
            lagging_nodes.clear()
        await cluster.wait_for_acceptance()

    lagging_nodes, send = [], SimulatedNetwork.send
    monkeypatch.setattr(SimulatedNetwork, "send", send_unless_dropped)
    run_script(script)
