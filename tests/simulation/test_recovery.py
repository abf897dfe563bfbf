"""Crashes, power losses, and full or lost disks."""

import asyncio

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.frontend import RELAY_REPORTS
from skyledger.protocol.ledger import PROPOSE_COMMAND, Checkpoint
from skyledger.protocol.records import MoveReason
from skyledger.protocol.store import PUT_PIECES
from skyledger.protocol.work import REPORT_WORK
from skyledger.system.clock import get_time
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.network import NetworkEvent
from tests.simulation.scripting import count_done_jobs, list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, SITES, WESTHAVEN

NO_FENCING = Policy(fence_after_s=3600)


@pytest.mark.slow
@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_reboot_with_f_nodes_down_waits_for_the_missing_node(is_replaced: bool) -> None:
    @simulate_cluster(policy=NO_FENCING)
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster)
        missing, rebooted, survivor = cluster.list_hosts(LYRA, Role.REGISTRY)
        missing.lose_power()
        rebooted.lose_power()
        rebooted.start()
        await asyncio.sleep(0.1)
        done_job_count = count_done_jobs(cluster, LYRA)
        with pytest.raises(RpcError):
            await cluster.operators[LYRA].get_status(timeout_s=5)
        assert count_done_jobs(cluster, LYRA) == done_job_count
        for host in (rebooted, survivor):
            status = await cluster.operators[LYRA].get_node_status(host.name)
            assert status.registry.awaited_nodes == [missing.name]
        if is_replaced:
            missing.wipe_disk()
        missing.start()
        await cluster.finish_campaign()
        assert count_done_jobs(cluster, LYRA) > done_job_count

    run_script()


@pytest.mark.slow
@simulate_cluster(registry_count=5)
async def test_a_power_loss_of_all_sites_repeats_no_done_job(cluster: SimulatedCluster) -> None:
    cluster.monitor.allowed_moves = {MoveReason.REBALANCE}
    await start_campaign(cluster, done_job_count=30)
    for host in cluster.list_hosts():
        host.lose_power()
    remaining_job_count = sum(cluster.plan.graph.job_counts) - count_done_jobs(cluster)
    cluster.pipeline.start_counts.clear()
    await asyncio.sleep(60)
    for host in cluster.list_hosts():
        host.start()
    await cluster.finish_campaign()
    assert 0 < len(cluster.pipeline.start_counts) <= remaining_job_count


@pytest.mark.slow
@simulate_cluster(slot_count=1, pipeline={"job_seconds": 0.6})
async def test_a_leader_failover_takes_2_s_and_restarts_no_job(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=6)
    leader = cluster.find_leader(LYRA)
    await cluster.wait_for_event(lambda event: event.method is RELAY_REPORTS and event.target == leader.name)
    leader.kill(reboot=True)
    killed_at = get_time()
    await cluster.wait_for_event(
        lambda event: event.method is REPORT_WORK and event.reply and event.target.startswith(LYRA)
    )
    assert get_time() - killed_at <= 2.0
    leader.start()
    await cluster.finish_campaign()
    assert set(cluster.pipeline.start_counts.values()) == {1}


@pytest.mark.slow
@simulate_cluster(registry_count=5)
async def test_a_minority_crash_at_every_site_revokes_nothing(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    for site in SITES:
        for _ in range(2):
            await cluster.wait_until(lambda site=site: cluster.find_leader(site), "the site has a leader")
            cluster.find_leader(site).destroy()
        cluster.list_hosts(site, Role.STORE)[0].destroy()
    await cluster.finish_campaign()
    status = await cluster.operators[LYRA].get_status()
    assert status.reassigned_job_count == 0
    assert not any(site.refused_job_count for site in status.sites.values())


@pytest.mark.slow
@pytest.mark.parametrize("role", [Role.REGISTRY, Role.STORE])
def test_full_disks_pause_a_site_and_lose_nothing(role: Role) -> None:
    @simulate_cluster(policy=NO_FENCING)
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_campaign(cluster)
        for host in cluster.list_hosts(LYRA, role):
            host.disk.set_full()
        await asyncio.sleep(0.2)
        done_job_count = count_done_jobs(cluster, LYRA)
        await asyncio.sleep(4)
        assert count_done_jobs(cluster, LYRA) == done_job_count
        for host in cluster.list_hosts(LYRA, role):
            host.disk.set_full(False)
        await cluster.finish_campaign()
        assert set(cluster.pipeline.start_counts.values()) == {1}

    run_script()


@simulate_cluster(store_count=2)
async def test_a_store_that_starts_on_an_empty_full_disk_waits(cluster: SimulatedCluster) -> None:
    disk = cluster.hosts["lyra-store-0"].disk
    disk.set_full()
    await asyncio.sleep(2)
    disk.set_full(False)
    await asyncio.sleep(3)
    assert (await cluster.operators[LYRA].get_status()).sites[LYRA].store_count == 2


@pytest.mark.slow
@simulate_cluster()
async def test_a_copy_lost_between_upload_and_report_is_restored(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    event = await cluster.wait_for_event(
        lambda event: event.method is PUT_PIECES and "worker" in event.source
    )
    worker, store = cluster.hosts[event.source].process, cluster.hosts[event.target]
    worker.pause()
    await asyncio.sleep(0.2)
    store.wipe_disk()
    store.start()
    await asyncio.sleep(3)  # The audit of the empty store ends before the registry knows the packs.
    worker.resume()
    await cluster.finish_campaign()
    for piece in event.request:
        assert cluster.monitor.files.count_intact_copies(piece.file)[store.site] >= 2


@pytest.mark.slow
@simulate_cluster(policy=NO_FENCING)
async def test_a_cut_off_site_that_loses_all_stores_recomputes(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster, done_job_count=20)
    cluster.isolate_site(WESTHAVEN)
    await asyncio.sleep(2.5)
    cluster.wipe_stores(WESTHAVEN)
    for worker in cluster.list_hosts(WESTHAVEN, Role.WORKER):  # They need the plan from the stores again.
        worker.kill()
        worker.start()
    await asyncio.sleep(3)
    cluster.heal_site(WESTHAVEN)
    await cluster.finish_campaign()
    assert MoveReason.LOSS in list_move_reasons(cluster)


@pytest.mark.slow
@simulate_cluster(policy=NO_FENCING)
async def test_a_plan_lost_during_a_partition_is_fetched_again(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.wait_until(lambda: len(cluster.pipeline.start_counts) >= 12, "every slot is busy")
    workers = cluster.list_hosts(WESTHAVEN, Role.WORKER)
    for worker in workers:
        worker.kill()
    cluster.isolate_site(WESTHAVEN)
    await asyncio.sleep(2.5)
    cluster.wipe_stores(WESTHAVEN)
    for worker in workers:
        worker.start()
    await asyncio.sleep(3)
    cluster.heal_site(WESTHAVEN)
    files, plan = cluster.monitor.files, cluster.campaign.spec.plan
    await cluster.wait_until(lambda: files.count_intact_copies(plan)[WESTHAVEN] == 2, "the plan is restored")
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_a_repeated_report_is_a_duplicate(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    first = await cluster.wait_for_event(lambda event: event.method is REPORT_WORK and event.reply)
    cluster.fabric.reset_connections(first.source)  # Loses the reply.
    second = await cluster.wait_for_event(lambda event: event.request == first.request and event.reply)
    assert second.reply.verdicts[0].duplicate_jobs == first.request.completions[0].jobs
    await cluster.finish_campaign()


@pytest.mark.slow
@simulate_cluster(policy=NO_FENCING, pipeline={"job_seconds": 0.2})
async def test_a_block_lost_while_its_checkpoint_is_in_flight_is_fetched(cluster: SimulatedCluster) -> None:
    def find_patch_manifest(event: NetworkEvent) -> FileRef | None:
        """No job reads a patch block, so only the audit can notice its loss."""
        if event.method is not PROPOSE_COMMAND or not isinstance(event.request.command, Checkpoint):
            return None
        manifests = (item.seal.manifest for item in event.request.command.blocks)
        return next((file for file in manifests if cluster.plan.graph.is_shard(file.block)), None)

    await cluster.submit_campaign()
    event = await cluster.wait_for_event(
        lambda event: find_patch_manifest(event) and not event.target.startswith(event.request.site)
    )
    site, manifest = event.request.site, find_patch_manifest(event)
    cluster.isolate_site(site)
    cluster.wipe_stores(site)
    await asyncio.sleep(8)  # Until the audit has found the loss.
    cluster.heal_site(site)
    files = cluster.monitor.files
    await cluster.wait_until(
        lambda: files.count_intact_copies(manifest)[site] == 2, "the owner has two copies"
    )
    assert cluster.campaign.get_manifest(manifest.block) == manifest


@pytest.mark.slow
@simulate_cluster(policy=NO_FENCING, worker_count=0)
async def test_a_warm_restart_applies_the_last_entry_of_an_idle_ledger(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await asyncio.sleep(1)
    host = next(
        host for host in cluster.list_hosts(role=Role.REGISTRY) if not host.node.ledger_group.is_leader
    )
    sequence = host.node.ledger.ledger.sequence
    host.kill()
    host.start()
    await asyncio.sleep(3)
    assert host.node.ledger.ledger.sequence == sequence > 0
