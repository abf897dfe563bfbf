"""R22: a store that outlives a restore deletes nothing on the facts of the undone history."""

import asyncio
from collections import Counter
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.control import Cancel, Prune, ResumeSite
from skyledger.protocol.storage import CONFIRM_HISTORY, Availability
from skyledger.store.client import StoreClient
from skyledger.store.layout import format_staged_deletion
from skyledger.system.clock import get_time
from tests.simulation.cluster import CAMPAIGN, run_cluster
from tests.simulation.invariants.view import MAX_UNMARKED_SILENCE_S
from tests.simulation.loop import SimulatedProcess, run_simulation
from tests.simulation.scripting import start_campaign
from tests.simulation.settings import LYRA, NORTHMOOR, ONLY_LYRA, SITES, WESTHAVEN, Settings
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.suspensions import Backup, suspend_stores
from tests.store.harness import LOCAL, make_file

SETTINGS = Settings(shares=ONLY_LYRA, storage_sites=(LYRA,), pipeline={"job_seconds": 0.1})


def test_suspended_process_loses_no_time_of_its_own_clock_or_timers():
    async def measure_sleep():
        started_at = get_time()
        await asyncio.sleep(10)
        return get_time() - started_at

    async def run_script():
        task = (process := SimulatedProcess()).create_task(measure_sleep())
        await asyncio.sleep(4)
        process.suspend()
        await asyncio.sleep(100)
        process.resume()
        return await task, get_time()

    assert run_simulation(run_script()) == pytest.approx((10, 110))


@pytest.mark.slow
def test_suspended_registry_marks_a_silent_site_as_stale_by_its_own_clock():
    async def run_script(cluster):
        await start_campaign(cluster)
        processes = [host.process for host in cluster.list_hosts(NORTHMOOR, Role.REGISTRY)]
        cluster.isolate_site(WESTHAVEN)
        for process in processes:
            process.suspend()
        await asyncio.sleep(2 * MAX_UNMARKED_SILENCE_S)
        for process in processes:
            process.resume()
        assert not (await cluster.operators[NORTHMOOR].get_status()).sites[WESTHAVEN].stale
        await asyncio.sleep(MAX_UNMARKED_SILENCE_S)
        assert (await cluster.operators[NORTHMOOR].get_status()).sites[WESTHAVEN].stale

    run_cluster(run_script, Settings())


@pytest.mark.slow
@pytest.mark.parametrize("has_new_observer", [False, True])
def test_report_that_a_resumed_leader_relays_leaves_a_silent_site_stale(has_new_observer):
    async def run_script(cluster):
        await start_campaign(cluster)
        # Lyra then has a later report of Northmoor than Westhaven has.
        observers = [host.process for host in cluster.list_hosts(WESTHAVEN, Role.REGISTRY)]
        relays = [host.process for host in cluster.list_hosts(LYRA, Role.REGISTRY)]
        for process in observers:
            process.suspend()
        await asyncio.sleep(1)
        cluster.isolate_site(NORTHMOOR)
        for process in relays:
            process.suspend()
        for process in observers:
            process.resume()
        await asyncio.sleep(MAX_UNMARKED_SILENCE_S)
        if has_new_observer:
            cluster.find_leader(WESTHAVEN).kill()
        await asyncio.sleep(2 * MAX_UNMARKED_SILENCE_S)
        for process in relays:
            process.resume()
        for _ in range(40):
            assert (await cluster.operators[WESTHAVEN].get_status()).sites[NORTHMOOR].stale
            await asyncio.sleep(0.1)

    run_cluster(run_script, Settings())


@pytest.mark.slow
@pytest.mark.parametrize("is_cancelled", [False, True])
def test_store_that_is_suspended_across_a_restore_deletes_no_accepted_pack(is_cancelled):
    async def run_script(cluster):
        await cluster.submit_campaign()
        backup, store = Backup(cluster), cluster.list_hosts(LYRA, Role.STORE)[0]
        await cluster.wait_for_acceptance()
        if is_cancelled:
            await cluster.operators[LYRA].commit_action(CAMPAIGN, Cancel())
        for _ in range(10):  # The restored ledger then accepts the blocks at lower sequences.
            await commit_ledger_entries(cluster)
        await suspend_stores(cluster, [store])
        await backup.restore_cluster([store])
        await cluster.finish_campaign()
        for _ in range(30):
            await commit_ledger_entries(cluster)
        (leader := cluster.find_leader(LYRA)).kill()
        await asyncio.sleep(5)
        leader.start()
        store.process.resume()
        await asyncio.sleep(20)
        await cluster.wait_for_repairs()

    run_cluster(run_script, SETTINGS)


async def restore_during_deletion(cluster, confirmation_count):
    """Undo a cancellation while a store is suspended after that many confirmations. Return the store."""

    def is_last_confirmation(event):
        if event.method is CONFIRM_HISTORY and event.reply and event.source.startswith(LYRA):
            counts[event.source] += 1
        return counts[event.source] == confirmation_count

    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    backup, counts = Backup(cluster), Counter()
    cancellation = asyncio.create_task(cluster.operators[LYRA].commit_action(CAMPAIGN, Cancel()))
    event = await cluster.wait_for_event(is_last_confirmation)
    (store := cluster.hosts[event.source]).process.suspend()
    await cancellation
    await backup.restore_cluster([store])
    return store


@pytest.mark.slow
@pytest.mark.parametrize("delay_s", [0, 30])
@pytest.mark.parametrize("confirmation_count", [1, 2])
def test_store_that_is_suspended_during_a_deletion_spares_the_restored_storage(confirmation_count, delay_s):
    async def run_script(cluster):
        store = await restore_during_deletion(cluster, confirmation_count)
        files = (disk := cluster.filesystems[LYRA].disk).list_intact_files()
        await asyncio.sleep(delay_s)
        store.process.resume()
        await asyncio.sleep(10)
        assert files and all(map(disk.has_intact_copy, files))

    run_cluster(run_script, SETTINGS)


@pytest.mark.slow
def test_files_whose_deletion_a_crashed_store_has_staged_return():
    async def run_script(cluster):
        store = await restore_during_deletion(cluster, 1)
        files = (disk := cluster.filesystems[LYRA].disk).list_intact_files()
        store.process.resume()
        await cluster.wait_for_event(lambda event: event.method is CONFIRM_HISTORY and not event.reply)
        store.kill()
        assert not all(map(disk.has_intact_copy, files))
        await cluster.wait_until(lambda: all(map(disk.has_intact_copy, files)), "the files return")
        await cluster.finish_campaign()

    run_cluster(run_script, SETTINGS)


@pytest.mark.slow
def test_staged_deletion_proves_no_loss():
    async def run_script(cluster):
        await asyncio.sleep(6)
        client = StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config)
        file, contents = make_file(100)
        await client.put_files([(file, contents)])
        disk = cluster.filesystems[LYRA].disk
        disk.rename_file(disk.paths[file], format_staged_deletion(disk.paths[file], 1))
        registry_client = StoreClient(cluster.connect_client(LYRA, Role.REGISTRY), cluster.config)
        async with asyncio.timeout(120):
            while (results := await registry_client.ensure_replicas([file], LOCAL)) != [Availability.HELD]:
                assert results != [Availability.LOST]
                await asyncio.sleep(1)

    with (
        mock.patch("skyledger.store.cleanup.Cleaner.run_listings"),
        mock.patch("skyledger.node.store.run_scrub"),
    ):
        run_cluster(run_script, SETTINGS)


@pytest.mark.slow
@pytest.mark.parametrize("storage_sites", [(), (LYRA, NORTHMOOR)], ids=["own disks", "site storage"])
@pytest.mark.parametrize("is_successor_in_backup", [False, True])
def test_restore_that_undoes_the_pruning_of_reused_packs_keeps_them(storage_sites, is_successor_in_backup):
    async def run_script(cluster):
        await submit_plan(cluster, "first", first_plan := build_variant_plan(cluster))
        await cluster.wait_for_acceptance()
        backup, plan = Backup(cluster), first_plan
        await submit_plan(cluster, "second", build_variant_plan(cluster, [0]), reuse_from="first")
        if is_successor_in_backup:
            backup, plan = Backup(cluster), cluster.plan
        await cluster.finish_campaign()
        assert (await cluster.operators[LYRA].get_status()).reused_job_count
        stores = [cluster.list_hosts(site, Role.STORE)[0] for site in SITES]
        for name in ("first", "second"):
            await cluster.operators[LYRA].commit_action(name, Prune())
        await asyncio.sleep(15)
        await suspend_stores(cluster, stores)
        await backup.restore_cluster(stores)
        cluster.plan = plan
        await asyncio.sleep(10)
        for store in stores:
            store.process.resume()
        await cluster.finish_campaign()
        source = cluster.campaign.spec.name
        await submit_plan(cluster, "third", build_variant_plan(cluster, [1]), reuse_from=source)
        await cluster.finish_campaign()
        assert (await cluster.operators[LYRA].get_status()).reused_job_count
        await cluster.operators[LYRA].commit_action("first", Prune())
        await asyncio.sleep(30)
        await cluster.finish_campaign()

    run_cluster(run_script, Settings(storage_sites=storage_sites, pipeline={"job_seconds": 0.1}))


async def commit_ledger_entries(cluster):
    await cluster.operators[NORTHMOOR].commit_action(CAMPAIGN, ResumeSite(NORTHMOOR))
