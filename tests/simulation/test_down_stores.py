"""R10: a release waits for no store that is down, and still survives the whole fault budget."""

import asyncio
from functools import partial
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.files import FileKind
from skyledger.registry.entries import DocumentPart
from skyledger.registry.machine import RegistryMachine
from skyledger.release.publish import publish_release
from skyledger.system.errors import ReleaseRefusedError
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, SITES, WESTHAVEN, Settings
from tests.simulation.test_site_restore import restart_as_restored

pytestmark = pytest.mark.slow

KEEPING = "skyledger.registry.leader.document_keeping"
SETTINGS = Settings(store_count=2, liveness_timeout_s=75.0, pipeline={"job_seconds": 0.1})


async def complete_and_kill_stores(cluster, sites):
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    dead_stores = [cluster.list_hosts(site, Role.STORE)[1] for site in sites]
    for host in dead_stores:
        host.kill()
    await asyncio.sleep(15)
    return dead_stores


def count_kept_documents(cluster):
    hosts = cluster.list_hosts(role=Role.REGISTRY)
    return sum(len(host.node.registry.kept_documents) for host in hosts if host.node)


@pytest.mark.parametrize("sites", [SITES[1:], SITES[:2], SITES], ids=["others", "own and another", "all"])
def test_campaign_publishes_while_one_of_two_stores_is_dead_at_several_sites(sites):
    async def run_script(cluster):
        dead_stores = await complete_and_kill_stores(cluster, sites)
        await publish_release(cluster.operators[LYRA])
        assert count_kept_documents(cluster)
        for host in dead_stores:
            host.start()
        await cluster.wait_for_repairs()
        await cluster.wait_until(lambda: not count_kept_documents(cluster), "the logs drop the documents")

    run_cluster(run_script, SETTINGS)


def test_release_with_dead_stores_survives_the_whole_fault_budget():
    async def run_script(cluster):
        dead_stores = await complete_and_kill_stores(cluster, SITES[1:])
        with mock.patch(f"{KEEPING}.MAX_DELTA_PART_BYTES", 1000):
            release = await publish_release(cluster.operators[LYRA])
        cluster.destroy_site(LYRA)
        for site in (WESTHAVEN, NORTHMOOR):
            hosts = cluster.list_hosts(site, Role.STORE)[0], cluster.find_leader(site)
            for host in hosts:
                host.wipe_disk()
            for host in hosts:
                host.start()
        assert not any(map(cluster.monitor.files.list_intact_stores, release.documents.values()))
        for host in dead_stores:
            host.start()
        await cluster.wait_for_repairs()

    run_cluster(run_script, SETTINGS)


def test_documents_beyond_the_limit_of_the_log_wait_for_a_store():
    async def run_script(cluster):
        dead_stores = await complete_and_kill_stores(cluster, SITES[1:])
        with mock.patch(f"{KEEPING}.MAX_KEPT_BYTES", 100):
            with pytest.raises(ReleaseRefusedError) as refusal:
                await publish_release(cluster.operators[LYRA])
            assert not refusal.value.is_permanent and cluster.campaign.release is None
            for host in dead_stores:
                assert any(host.name in reason for reason in refusal.value.reasons)
            dead_stores[0].start()
            async with asyncio.timeout(20):
                await cluster.publish_release()

    run_cluster(run_script, SETTINGS)


def test_new_replica_with_one_copy_does_not_count():
    async def run_script(cluster):
        await complete_and_kill_stores(cluster, SITES)
        records = cluster.campaign.records.values()
        record = next(item for item in records if len(item.holders) == 2)
        for host in cluster.list_hosts(record.holders[1], Role.STORE):
            host.kill()
        await asyncio.sleep(5)
        with pytest.raises(
            ReleaseRefusedError, match=f"{FileKind.MANIFEST.name.lower()} .* block {record.block},"
        ):
            await publish_release(cluster.operators[record.holders[0]])

    run_cluster(run_script, SETTINGS)


def test_replica_that_a_restored_site_has_fetched_only_once_does_not_count():
    async def run_script(cluster):
        dead_stores = await complete_and_kill_stores(cluster, SITES)
        record = next(item for item in cluster.campaign.records.values() if len(item.holders) == 2)
        site, restored_site = record.holders
        stores = cluster.list_hosts(restored_site, Role.STORE)
        for host in stores:  # The backup precedes every file.
            host.wipe_disk()
        restart_as_restored(cluster.list_hosts(restored_site, Role.REGISTRY))
        stores[0].start()
        await asyncio.sleep(40)
        with pytest.raises(ReleaseRefusedError) as refusal:
            await publish_release(cluster.operators[site])
        assert not refusal.value.is_permanent
        for host in dead_stores:
            host.start()
        await cluster.publish_release()

    run_cluster(run_script, SETTINGS)


def test_documents_survive_a_failover_between_their_parts_and_a_snapshot():
    async def run_script(cluster):
        def kill_leader(leader, entry):
            if isinstance(entry, DocumentPart) and entry.offset and leader not in killed_leaders:
                killed_leaders.append(leader)
                asyncio.get_running_loop().call_soon(leader.kill)

        dead_stores, killed_leaders = await complete_and_kill_stores(cluster, SITES), []
        for leader in map(cluster.find_leader, SITES[1:]):
            leader.node.registry.observers.append(partial(kill_leader, leader))
        with mock.patch(f"{KEEPING}.MAX_DELTA_PART_BYTES", 1000):
            release = await cluster.publish_release()
        assert len(killed_leaders) == 2
        files = set(release.documents.values()) - {cluster.campaign.spec.plan}
        expected = {file: cluster.monitor.files.get_contents(file) for file in files}
        machines = [RegistryMachine(site) for site in SITES]
        for machine in machines:
            machine.restore(cluster.find_leader(machine.site).node.registry.take_snapshot())
        assert sum(expected.items() <= machine.kept_documents.items() for machine in machines) >= 2
        for host in (*killed_leaders, *dead_stores):
            host.start()
        await cluster.wait_until(lambda: not count_kept_documents(cluster), "the logs drop the documents")

    run_cluster(run_script, SETTINGS)
