"""R21: maintenance costs what has changed, and not what is stored."""

import asyncio
from unittest import mock

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.files import FileKind
from skyledger.protocol.store import ENSURE_BLOCK_REPLICAS
from skyledger.store.site_storage import SiteStorage
from tests.simulation.cluster import run_cluster
from tests.simulation.settings import LYRA, Settings

pytestmark = pytest.mark.slow


async def publish_campaign(cluster):
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await asyncio.sleep(15)


def test_election_checks_no_confirmed_block():
    async def run_script(cluster):
        await publish_campaign(cluster)
        requests = []
        cluster.fabric.observers.append(
            lambda event: event.method is ENSURE_BLOCK_REPLICAS and requests.extend(event.request)
        )
        (leader := cluster.find_leader(LYRA)).kill()
        await asyncio.sleep(30)
        assert cluster.find_leader(LYRA) not in (None, leader) and not requests

    run_cluster(run_script, Settings(min_confirmed_blocks=1))


def test_new_leader_repairs_a_confirmed_block_that_a_store_lost_during_the_election():
    async def run_script(cluster):
        await publish_campaign(cluster)
        assert cluster.find_leader(LYRA).node.registry.confirmed_blocks
        cluster.find_leader(LYRA).kill()
        store = max(cluster.list_hosts(LYRA, Role.STORE), key=lambda host: len(host.disk.paths))
        store.kill()
        file = next(file for file in store.disk.list_intact_files() if file.kind == FileKind.PUBLISHED)
        store.disk.lose_file(file)
        store.start()
        await asyncio.sleep(15)
        assert cluster.monitor.files.count_intact_copies(file)[LYRA] == 2

    with mock.patch("skyledger.node.store.run_scrub"):
        run_cluster(run_script, Settings(min_confirmed_blocks=1))


def test_idle_site_lists_its_storage_only_to_scrub_it():
    async def run_script(cluster):
        await publish_campaign(cluster)
        with mock.patch.object(SiteStorage, "scan_block", return_value=[]) as scan_block:
            await asyncio.sleep(30)
        scan_block.assert_not_called()

    with mock.patch("skyledger.node.store.run_scrub"):
        run_cluster(run_script, Settings(storage_sites=(LYRA,)))
