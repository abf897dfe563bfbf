"""Sites that are cut off, fenced, destroyed or without workers."""

import asyncio
import contextlib
import itertools
import time

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import Seal
from skyledger.protocol.ledger import PROPOSE_COMMAND, Checkpoint, CheckpointBlock, Proposal, Receipt
from skyledger.protocol.records import MoveReason
from skyledger.protocol.sites import CONFIRM_FILES, OFFER_BLOCK, Offer
from skyledger.protocol.storage import Availability, FetchOptions, Purpose
from skyledger.protocol.store import PUT_PIECES, Piece
from skyledger.store.client import StoreClient
from tests.simulation.cluster import CAMPAIGN, SimulatedCluster
from tests.simulation.network import Cut
from tests.simulation.scripting import list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, WESTHAVEN


async def fence_northmoor(cluster: SimulatedCluster) -> Seal:
    """Return a revoked seal. Northmoor is reachable again, except for its registry, which is still stale."""
    await start_campaign(cluster, done_job_count=1)
    cluster.isolate_site(NORTHMOOR)
    await asyncio.sleep(2)
    cluster.pipeline.job_seconds = 8.0  # The revoked blocks stay unaccepted, so only their epochs differ.
    await cluster.wait_until(lambda: MoveReason.FENCE in list_move_reasons(cluster), "northmoor is fenced")
    await asyncio.sleep(1.5)  # Until the stores' next heartbeats.
    for host in cluster.list_hosts(NORTHMOOR, Role.REGISTRY):
        host.process.pause()
    cluster.heal_site(NORTHMOOR)
    progress = cluster.find_leader(NORTHMOOR).node.registry.latest_campaign.progress
    return next(item.seal for item in progress.values() if item.seal and item.seal.input_bytes)


@pytest.mark.slow
@simulate_cluster()
async def test_a_fenced_site_that_has_not_read_the_ledger_is_refused(cluster: SimulatedCluster) -> None:
    seal = await fence_northmoor(cluster)
    pack = cluster.monitor.files.list_packs(seal.manifest)[0]

    async def count_refused_files() -> int:
        await asyncio.sleep(0.6)
        return (await cluster.operators[LYRA].get_status()).sites[LYRA].refused_file_count

    stale_registry = cluster.connect_client(NORTHMOOR, Role.REGISTRY)
    receiver = LeaderClient(stale_registry, cluster.config.list_nodes(LYRA, Role.REGISTRY))
    initial_count = await count_refused_files()
    with pytest.raises(RpcError) as refusal:
        await receiver.call(OFFER_BLOCK, Offer(seal, with_inputs=True), timeout_s=5)
    assert refusal.value.code == ErrorCode.REVOKED
    assert await count_refused_files() == initial_count + 1

    # Stores take no uploads from another site, and do not fetch a revoked file even if their registry asks.
    pieces = [Piece(pack, 0, cluster.monitor.files.get_contents(pack))]
    with pytest.raises(RpcError) as refusal:
        await cluster.connect_client(NORTHMOOR, Role.STORE).call(
            "lyra-store-0", PUT_PIECES, pieces, timeout_s=5
        )
    assert refusal.value.code == ErrorCode.FORBIDDEN
    stores = StoreClient(cluster.connect_client(LYRA, Role.REGISTRY), cluster.config)
    assert await stores.ensure_replicas([pack], FetchOptions((NORTHMOOR,), Purpose.CHECKPOINT)) != [
        Availability.HELD
    ]
    assert await count_refused_files() == initial_count + 2
    assert list(cluster.monitor.files.count_intact_copies(pack)) == [NORTHMOOR]

    ledger = LeaderClient(stale_registry, [host.name for host in cluster.list_hosts(role=Role.REGISTRY)])
    checkpoint = Checkpoint(CAMPAIGN, [CheckpointBlock(seal, Receipt(seal, LYRA, has_inputs=True))])
    decision = await ledger.call(PROPOSE_COMMAND, Proposal(NORTHMOOR, time.time(), checkpoint), timeout_s=5)
    assert decision.offending_blocks == (seal.manifest.block,)

    for host in cluster.list_hosts(NORTHMOOR, Role.REGISTRY):
        host.process.resume()
    cluster.pipeline.job_seconds = 0.1
    copy = cluster.find_leader(LYRA).node.registry.ledger
    await cluster.wait_until(lambda: not copy.out_of_service_sites, "northmoor rejoins")
    await cluster.finish_campaign()
    status = await cluster.operators[LYRA].get_status()
    assert status.refused_checkpoint_count == 1
    assert status.sites[NORTHMOOR].refused_job_count > 0
    assert not cluster.monitor.files.list_intact_stores(pack)


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=60), worker_count=1, pipeline={"job_seconds": 0.8})
async def test_a_cut_off_site_keeps_working_with_a_frozen_view(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=1)
    cluster.isolate_site(LYRA)
    await asyncio.sleep(3)
    first = await cluster.operators[LYRA].get_status()
    await asyncio.sleep(3)
    second, remote = [await cluster.operators[site].get_status() for site in (LYRA, WESTHAVEN)]
    assert first.stale and second.stale
    assert (second.accepted_job_count, second.done_job_count) == (
        first.accepted_job_count,
        first.done_job_count,
    )
    assert second.local_done_job_count > first.local_done_job_count
    assert not remote.stale and remote.sites[LYRA].stale
    assert remote.accepted_job_count > second.accepted_job_count
    cluster.heal_site(LYRA)
    await cluster.finish_campaign()
    assert (await cluster.operators[LYRA].get_status()).sites[LYRA].refused_job_count == 0


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=60), worker_count=1, pipeline={"job_seconds": 0.8})
async def test_a_frozen_view_survives_a_failover(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=1)
    cluster.isolate_site(LYRA)
    await asyncio.sleep(3)
    first = await cluster.operators[LYRA].get_status()
    await asyncio.sleep(2)
    cluster.find_leader(LYRA).kill()
    second = await cluster.operators[LYRA].get_status()
    assert second.stale and second.local_done_job_count > first.local_done_job_count
    assert (second.accepted_job_count, second.done_job_count) == (
        first.accepted_job_count,
        first.done_job_count,
    )


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=2, reassign="on_demand", keep_intermediates=False))
async def test_two_sites_take_over_on_demand_and_restore_copies(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: cluster.campaign.count_accepted_jobs() >= 25, "a third is accepted")
    cluster.destroy_site(LYRA)
    await cluster.wait_for_acceptance()
    await cluster.wait_for_repairs()  # Before the publication, which would restore the copies itself.
    await cluster.finish_campaign()
    assert (await cluster.operators[WESTHAVEN].get_status()).reassigned_job_count > 0


@pytest.mark.slow
@simulate_cluster()
async def test_the_publishing_site_is_destroyed_during_publication(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    await asyncio.sleep(0.5)
    publication = asyncio.create_task(cluster.publish_release(LYRA))
    await cluster.wait_for_event(lambda event: event.method is CONFIRM_FILES)
    cluster.destroy_site(LYRA)
    assert await publication == await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster()
async def test_a_site_that_missed_the_publication_fetches_its_documents(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    cluster.isolate_site(NORTHMOOR)
    release = await cluster.publish_release(LYRA)
    cluster.heal_site(NORTHMOOR)
    cluster.destroy_site(LYRA)
    assert await cluster.finish_campaign() == release


@pytest.mark.slow
@simulate_cluster()
async def test_a_site_without_workers_gives_its_blocks_away(cluster: SimulatedCluster) -> None:
    for worker in cluster.list_hosts(WESTHAVEN, Role.WORKER):
        worker.kill()
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    assert {record.owner for record in cluster.campaign.records.values()} == {LYRA, NORTHMOOR}
    assert MoveReason.FENCE not in list_move_reasons(cluster)


@pytest.mark.slow
@simulate_cluster(
    policy=Policy(fence_after_s=2, reassign="on_demand"), shares=(1, 0, 1), pipeline={"job_seconds": 0.1}
)
async def test_sites_that_wait_for_a_silent_site_take_its_blocks(cluster: SimulatedCluster) -> None:
    for worker in cluster.list_hosts(WESTHAVEN, Role.WORKER):
        worker.kill()
    await cluster.submit_campaign()
    records, readers = cluster.campaign.records, cluster.plan.graph.readers
    border = next(
        record
        for block, record in records.items()
        if any(records[reader].owner != record.owner for reader in readers[block])
    )
    cluster.destroy_site(border.owner)
    await cluster.finish_campaign()
    assert cluster.campaign.records[border.block].epoch > border.epoch


@pytest.mark.slow
@pytest.mark.parametrize("has_failovers", [False, True])
def test_silence_adds_up_across_faults_of_the_other_sites(has_failovers: bool) -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        await cluster.submit_campaign()
        cluster.destroy_site(NORTHMOOR)
        for period_index in range(5):
            await asyncio.sleep(5)
            if MoveReason.FENCE in list_move_reasons(cluster):
                assert period_index > 0
                return
            cluster.isolate_site(WESTHAVEN)
            for leader in map(cluster.find_leader, (LYRA, WESTHAVEN) if has_failovers else ()):
                leader.kill()
                leader.start()
            await asyncio.sleep(3)
            cluster.heal_site(WESTHAVEN)
        pytest.fail("northmoor was not fenced")

    simulate_cluster(policy=Policy(fence_after_s=9), worker_count=0)(run_script)()


simulate_long_jobs = simulate_cluster(
    policy=Policy(fence_after_s=5.0, reassign="all"), pipeline={"job_seconds": 5.0}
)


async def kill_leader_of_northmoor(cluster: SimulatedCluster) -> list:
    """Return its followers."""
    await start_campaign(cluster, done_job_count=1)
    leader = cluster.find_leader(NORTHMOOR)
    leader.kill()
    return [host for host in cluster.list_hosts(NORTHMOOR, Role.REGISTRY) if host is not leader]


async def expect_fence(cluster: SimulatedCluster, min_delay_s: float, max_delay_s: float) -> None:
    await asyncio.sleep(min_delay_s)
    assert MoveReason.FENCE not in list_move_reasons(cluster)
    await asyncio.sleep(max_delay_s - min_delay_s)
    assert MoveReason.FENCE in list_move_reasons(cluster)


@pytest.mark.slow
@simulate_long_jobs
async def test_a_slow_election_of_a_working_majority_causes_no_fence(cluster: SimulatedCluster) -> None:
    cores = [host.node.registry_group._driver.core for host in await kill_leader_of_northmoor(cluster)]
    for core in cores:
        core.handle_tick = lambda: None
    await asyncio.sleep(120)
    for core in cores:
        del core.handle_tick
    await cluster.wait_for_acceptance()
    assert MoveReason.FENCE not in list_move_reasons(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["partition", "one_direction", "reboot", "hung_disk"])
def test_a_majority_that_answers_but_cannot_elect_is_fenced_after_a_minute(fault: str) -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        first, second = await kill_leader_of_northmoor(cluster)
        if fault == "reboot":
            first.kill(reboot=True)
            first.start()
        elif fault != "hung_disk":
            cut = Cut.BOTH_DIRECTIONS if fault == "partition" else Cut.DIALS
            cluster.fabric.cut_node_link(first.name, second.name, cut)
        with first.hang_disk() if fault == "hung_disk" else contextlib.nullcontext():
            await expect_fence(cluster, 57, 63)

    simulate_long_jobs(run_script)()


def cut_outbound_dials(cluster: SimulatedCluster, site: str) -> None:
    for source, target in itertools.product(cluster.list_hosts(site), cluster.list_hosts()):
        if target.site != site:
            cluster.fabric.cut_node_link(source.name, target.name, Cut.DIALS)


@pytest.mark.slow
@simulate_long_jobs
async def test_a_site_that_answers_but_cannot_dial_is_fenced_after_30_s(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=1)
    cut_outbound_dials(cluster, NORTHMOOR)
    await expect_fence(cluster, 29, 40)
    cluster.pipeline.job_seconds = 0.1
    await cluster.wait_for_acceptance()
    await cluster.publish_release()
    cluster.fabric.heal_all()
    copy = cluster.find_leader(LYRA).node.registry.ledger
    await cluster.wait_until(lambda: not copy.out_of_service_sites, "northmoor rejoins")
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=80), worker_count=0)
async def test_time_without_a_quorum_adds_up_across_failovers(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    cut_outbound_dials(cluster, NORTHMOOR)
    await asyncio.sleep(45)
    for leader in list(map(cluster.find_leader, (LYRA, WESTHAVEN, NORTHMOOR))):
        leader.kill()
        leader.start()
    await expect_fence(cluster, 34, 50)


@pytest.mark.slow
@simulate_long_jobs
async def test_an_outage_of_the_whole_ledger_causes_no_fence(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=1)
    hosts = cluster.list_hosts(role=Role.REGISTRY)
    cores = {host: host.node.ledger_group._driver.core for host in hosts}
    leader = next(host for host in hosts if host.node.ledger_group.is_leader)
    leader.kill()
    del cores[leader]
    for core in cores.values():
        core.handle_tick = lambda: None
    await asyncio.sleep(50)
    assert (await cluster.operators[LYRA].get_status()).stale
    for core in cores.values():
        del core.handle_tick
    cluster.pipeline.job_seconds = 0.1
    await cluster.wait_for_acceptance()
    assert MoveReason.FENCE not in list_move_reasons(cluster)


def cut_store_links(cluster: SimulatedCluster, site: str, cut: Cut, *, is_inbound: bool = False) -> None:
    for store, other in itertools.product(cluster.list_hosts(site, Role.STORE), cluster.list_hosts()):
        if other.site != site:
            cluster.fabric.cut_node_link(*(other.name, store.name)[:: 1 if is_inbound else -1], cut)


@pytest.mark.slow
@pytest.mark.parametrize(
    ("cut", "is_inbound"), [(Cut.BOTH_DIRECTIONS, False), (Cut.DIALS, False), (Cut.DIALS, True)]
)
def test_a_site_whose_stores_are_cut_off_gives_its_blocks_away(cut: Cut, is_inbound: bool) -> None:
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster, done_job_count=1)
        cut_store_links(cluster, NORTHMOOR, cut, is_inbound=is_inbound)
        await asyncio.sleep(38)
        assert MoveReason.STALL not in list_move_reasons(cluster)
        await asyncio.sleep(10)
        problems = (await cluster.operators[LYRA].get_status()).problems
        assert any("the stores of northmoor have no route" in text for text in problems)
        cluster.pipeline.job_seconds = 0.1
        await cluster.wait_for_acceptance()
        await cluster.publish_release()

    simulate_long_jobs(run_script)()


@pytest.mark.slow
@simulate_long_jobs
async def test_outage_of_the_other_sites_stores_revokes_nothing(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=1)
    hosts = [host for host in cluster.list_hosts(role=Role.STORE) if not host.name.startswith(LYRA)]
    for host in hosts:
        host.kill()
    await asyncio.sleep(100)
    assert "stores of lyra have no route" not in str((await cluster.operators[LYRA].get_status()).problems)
    for host in hosts:
        host.start()
    await asyncio.sleep(40)
    history = (await cluster.operators[LYRA].get_records()).history
    assert (LYRA, MoveReason.STALL) not in [(event.previous_owner, event.reason) for event in history]


@pytest.mark.slow
@simulate_long_jobs
async def test_no_site_gives_up_its_blocks_while_all_stores_are_cut_off(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=1)
    for site in (LYRA, NORTHMOOR):
        cut_store_links(cluster, site, Cut.BOTH_DIRECTIONS)
    await asyncio.sleep(80)
    cluster.fabric.heal_all()
    cluster.pipeline.job_seconds = 0.1
    await cluster.finish_campaign()
    assert set(list_move_reasons(cluster)) <= {MoveReason.REBALANCE}
