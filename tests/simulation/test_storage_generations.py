"""R16.5: only the storage that the registry has recorded confirms a write or proves a loss."""

import asyncio
import re
from contextlib import closing

import pytest

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind
from skyledger.protocol.site_storage import CONFIRM_WRITE, FIND_FILES, LOCATE_STORAGE, REVIEW_GENERATION
from skyledger.protocol.storage import SEND_HEARTBEAT, Availability
from skyledger.store import direct
from skyledger.store.client import StoreClient
from skyledger.store.site_storage import SiteStorage
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.mount import LOOKUP_CACHE_S
from tests.simulation.scripting import count_done_jobs, simulate_cluster
from tests.simulation.settings import LYRA, WESTHAVEN
from tests.simulation.test_site_storage_views import (
    AT_LYRA,
    MARKER_PATH,
    STORE,
    finish_without_losses,
    wait_for_status_text,
)
from tests.simulation.test_stalls import SHORT_JOBS
from tests.store.harness import LOCAL, make_file

pytestmark = pytest.mark.slow


@pytest.mark.parametrize(("running_store_count", "restarts_registry"), [(1, False), (2, True), (3, False)])
def test_stores_that_restart_on_an_old_copy_confirm_no_write(running_store_count, restarts_registry) -> None:
    @simulate_cluster(**AT_LYRA, store_count=3, pipeline=SHORT_JOBS)
    async def run_script(cluster: SimulatedCluster) -> None:
        filesystem = cluster.filesystems[LYRA]
        await asyncio.sleep(5)
        old_copy = filesystem.disk.copy()
        await asyncio.sleep(8)
        filesystem.old_copies = dict.fromkeys(cluster.hosts, old_copy)
        stopped_hosts = cluster.list_hosts(LYRA, Role.STORE)[running_store_count:]
        for host in cluster.list_hosts(LYRA):
            if restarts_registry or host.role != Role.REGISTRY:
                host.kill()
                if host not in stopped_hosts:
                    host.start()
        await cluster.submit_campaign(site=WESTHAVEN)
        await asyncio.sleep(15)
        assert count_done_jobs(cluster, LYRA) == 0
        await wait_for_status_text(cluster, "which the registry has recorded")
        with pytest.raises(RpcError, match="lacks the latest generation"):  # It is no witness either.
            await cluster.connect_client(LYRA, Role.STORE).call(STORE, FIND_FILES, [], timeout_s=5)
        filesystem.old_copies.clear()
        for host in stopped_hosts:
            host.start()
        await finish_without_losses(cluster)

    run_script()


@pytest.mark.parametrize("fault", ["old_copy", "gateway_page"])
def test_other_contents_at_the_storage_url_prove_no_loss(fault) -> None:
    @simulate_cluster(**AT_LYRA, pipeline=SHORT_JOBS)
    async def run_script(cluster: SimulatedCluster) -> None:
        filesystem = cluster.filesystems[LYRA]
        await asyncio.sleep(5)
        other_disk = filesystem.disk.copy()
        await cluster.submit_campaign()
        await cluster.finish_campaign()
        await asyncio.sleep(8)
        if fault == "gateway_page":
            other_disk = filesystem.disk.copy()
            for path in other_disk.list_files():
                with closing(other_disk.open_file(path)) as file:
                    file.truncate(0)
                    file.write(0, b"<html>closed for maintenance</html>")
        filesystem.old_copies = dict.fromkeys(cluster.hosts, other_disk)
        files = filesystem.disk.list_intact_files()
        pack = next(file for file in files if file.kind == FileKind.INTERMEDIATE)
        client = StoreClient(cluster.connect_client(LYRA, Role.REGISTRY), cluster.config)
        for _ in range(10):
            assert await client.ensure_replicas([pack], LOCAL) == [Availability.UNREACHABLE]
            await asyncio.sleep(2 * LOOKUP_CACHE_S)
        filesystem.old_copies.clear()
        await finish_without_losses(cluster)

    run_script()


@simulate_cluster(**AT_LYRA, store_count=3, worker_count=0)
async def test_outvoted_store_on_a_fresh_copy_does_not_stop_restarted_stores(cluster) -> None:
    filesystem = cluster.filesystems[LYRA]
    await asyncio.sleep(7)
    filesystem.old_copies[STORE] = filesystem.disk.copy()
    await asyncio.sleep(20)
    for host in cluster.list_hosts(LYRA, Role.STORE)[1:]:
        host.kill()
        host.start()
    await asyncio.sleep(10)
    assert (await cluster.operators[LYRA].get_status()).sites[LYRA].store_count == 2


@simulate_cluster(**AT_LYRA, worker_count=0)
async def test_store_without_a_witness_or_a_registry_confirms_no_write(cluster) -> None:
    await asyncio.sleep(5)
    network, (file, contents) = cluster.connect_client(LYRA, Role.WORKER), make_file(100)
    storage = SiteStorage(await network.call(STORE, LOCATE_STORAGE, None, timeout_s=5), 0.0)
    direct._write_files(storage, [(file, contents)])
    for host in cluster.list_hosts(LYRA, Role.STORE)[1:]:
        host.kill()
    assert await network.call(STORE, CONFIRM_WRITE, [file], timeout_s=15)
    for host in cluster.list_hosts(LYRA, Role.REGISTRY):
        host.kill()
    await asyncio.sleep(21)
    with pytest.raises(RpcError, match="no registry leader"):
        await network.call(STORE, CONFIRM_WRITE, [file], timeout_s=15)


async def adopt_storage(cluster: SimulatedCluster) -> None:
    """Write the first text that `status` prints."""
    async with asyncio.timeout(30):
        while not (match := re.search(r"adopt \d+", str(await cluster.operators[LYRA].get_status()))):
            await asyncio.sleep(0.1)
    marker = cluster.filesystems[LYRA].disk.open_file(MARKER_PATH)
    marker.truncate(0)
    marker.write(0, match[0].encode())


@pytest.mark.parametrize("heartbeat_delay_s", [0.2, 8])
def test_first_adoption_is_valid_if_a_generation_was_written_but_not_reported(heartbeat_delay_s) -> None:
    @simulate_cluster(**AT_LYRA, worker_count=0)
    async def run_script(cluster: SimulatedCluster) -> None:
        disk = cluster.filesystems[LYRA].disk
        await asyncio.sleep(5)
        backup = disk.copy()
        await asyncio.sleep(10)
        review = await cluster.wait_for_event(lambda event: event.method is REVIEW_GENERATION and event.reply)
        cluster.fabric.refusals.append(
            (
                lambda event: event.method is SEND_HEARTBEAT and event.source == review.source,
                ErrorCode.UNAVAILABLE,
            )
        )
        await asyncio.sleep(0.1)
        disk.restore(backup)
        await asyncio.sleep(heartbeat_delay_s)
        cluster.fabric.refusals.clear()
        await adopt_storage(cluster)
        await asyncio.sleep(20)
        assert not (await cluster.operators[LYRA].get_status()).problems

    run_script()


@simulate_cluster(**AT_LYRA, pipeline=SHORT_JOBS)
async def test_status_blames_no_store_while_an_adopted_copy_lacks_intermediates(cluster) -> None:
    disk = cluster.filesystems[LYRA].disk
    await asyncio.sleep(5)
    backup = disk.copy()
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    disk.restore(backup)
    await adopt_storage(cluster)
    problems = set()
    for _ in range(150):
        await asyncio.sleep(0.2)
        problems.update((await cluster.operators[LYRA].get_status()).problems)
    assert "too few of its stores" not in str(problems) and "neither found nor proved lost" in str(problems)
