"""R16.4: one host's view of site storage proves nothing."""

import asyncio
import re
from unittest import mock

import pytest

from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.files import FileKind
from skyledger.protocol.records import MoveReason
from skyledger.protocol.site_storage import CONFIRM_WRITE, FIND_FILES, LOCATE_STORAGE
from skyledger.protocol.storage import Availability
from skyledger.store import direct
from skyledger.store.client import StoreClient
from skyledger.store.site_storage import SiteStorage
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.disk import SimulatedDisk
from tests.simulation.mount import LOOKUP_CACHE_S
from tests.simulation.scripting import list_move_reasons, simulate_cluster, start_campaign
from tests.simulation.settings import LYRA, ONLY_LYRA
from tests.simulation.test_stalls import SHORT_JOBS, finish_without_problems
from tests.store.harness import LOCAL, make_file

AT_LYRA = {"storage_sites": (LYRA,), "shares": ONLY_LYRA, "policy": Policy(fence_after_s=3600)}
STORE, WORKER = "lyra-store-0", "lyra-worker-0"
MARKER_PATH = "simulated/lyra/marker"


async def wait_for_status_text(cluster: SimulatedCluster, expected_text: str) -> None:
    async with asyncio.timeout(60):
        while expected_text not in str(await cluster.operators[LYRA].get_status()):
            await asyncio.sleep(0.5)


async def finish_without_losses(cluster: SimulatedCluster) -> None:
    await cluster.finish_campaign()
    await asyncio.sleep(15)
    await finish_without_problems(cluster)
    assert MoveReason.LOSS not in list_move_reasons(cluster)


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [2, 3])
def test_store_that_reads_wrong_bytes_is_named_and_removes_no_file(store_count: int) -> None:
    @simulate_cluster(**AT_LYRA, store_count=store_count)
    async def run_script(cluster: SimulatedCluster) -> None:
        filesystem = cluster.filesystems[LYRA]
        await start_campaign(cluster)
        filesystem.misread_counts[STORE] += 1
        await cluster.finish_campaign()
        files = filesystem.disk.list_intact_files()
        await wait_for_status_text(cluster, f"{STORE}: reading some files")
        await asyncio.sleep(15)
        filesystem.misread_counts.clear()
        await finish_without_losses(cluster)
        assert filesystem.disk.list_intact_files() == files

    run_script()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["corrupt", "absent"])
def test_loss_needs_two_hosts_and_ends_when_the_bytes_are_readable(fault: str) -> None:
    @simulate_cluster(**AT_LYRA, pipeline=SHORT_JOBS)
    async def run_script(cluster: SimulatedCluster) -> None:
        await cluster.submit_campaign()
        await cluster.finish_campaign()
        disk, others = cluster.filesystems[LYRA].disk, cluster.list_hosts(LYRA, Role.STORE)[1:]
        pack = next(file for file in disk.list_intact_files() if file.kind == FileKind.INTERMEDIATE)
        client, backup = StoreClient(cluster.connect_client(LYRA, Role.REGISTRY), cluster.config), disk.copy()

        async def check_pack() -> Availability:
            await asyncio.sleep(20)  # The backoff of the callers.
            await client.ensure_replicas([pack], LOCAL)
            await asyncio.sleep(2 * LOOKUP_CACHE_S)
            return (await client.ensure_replicas([pack], LOCAL))[0]

        for host in others:
            host.kill()
        disk.flip_bytes(disk.paths[pack], 0) if fault == "corrupt" else disk.lose_file(pack)
        assert await check_pack() == Availability.UNREACHABLE
        others[0].start()
        assert await check_pack() == Availability.LOST
        disk.flip_bytes(disk.paths[pack], 0) if fault == "corrupt" else disk.restore(backup)
        await asyncio.sleep(LOOKUP_CACHE_S)
        assert await client.ensure_replicas([pack], LOCAL) == [Availability.HELD]

    run_script()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("hosts", "store_count", "copy_age_s", "restarts"),
    [
        ([WORKER], 3, 6, True),
        ([WORKER], 3, 0, False),
        ([STORE], 2, 6, True),
        ([STORE], 2, 6, False),
        ([STORE], 3, 0, False),
        ([STORE, "lyra-store-1", WORKER], 3, 6, True),
    ],
)
def test_host_with_an_old_copy_is_named_and_stores_no_result(
    hosts, store_count, copy_age_s, restarts
) -> None:
    """The monitor checks that the files of done jobs and sealed blocks are on the storage (R2)."""

    @simulate_cluster(**AT_LYRA, store_count=store_count, pipeline={"job_seconds": 3.0})
    async def run_script(cluster: SimulatedCluster) -> None:
        filesystem = cluster.filesystems[LYRA]
        await start_campaign(cluster, 4)
        old_copy = filesystem.disk.copy()
        await asyncio.sleep(copy_age_s)
        filesystem.old_copies = dict.fromkeys(hosts, old_copy)
        for name in hosts if restarts else ():
            cluster.hosts[name].kill()
            cluster.hosts[name].start()
        await wait_for_status_text(cluster, "one side reads an old copy" if STORE in hosts else "an old copy")
        await cluster.wait_for_acceptance()
        filesystem.old_copies.clear()
        await finish_without_losses(cluster)

    run_script()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["unmounted", "old_copy"])
def test_store_confirms_no_write_after_it_lost_the_mount_that_it_shares_with_the_worker(fault: str) -> None:
    @simulate_cluster(**AT_LYRA, worker_count=0)
    async def run_script(cluster: SimulatedCluster) -> None:
        filesystem, (file, contents) = cluster.filesystems[LYRA], make_file(100)
        await asyncio.sleep(5)
        other_disk = SimulatedDisk() if fault == "unmounted" else filesystem.disk.copy()
        await asyncio.sleep(6)

        def change_mount(*_: object) -> object:
            hosts = ["client", *(host.name for host in cluster.list_hosts(LYRA, Role.STORE))]
            filesystem.old_copies = dict.fromkeys(hosts, other_disk)
            return mock.DEFAULT

        client = StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config)
        with (
            mock.patch.object(direct, "_write_files", wraps=direct._write_files, side_effect=change_mount),
            pytest.raises(RpcError, match=r"marker is missing|does not see the files"),
        ):
            await client.put_files([(file, contents)])
        assert not filesystem.disk.has_intact_copy(file)

    run_script()


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [2, 3])
def test_store_and_worker_that_switch_to_a_fresh_copy_do_not_confirm_each_other(store_count: int) -> None:
    @simulate_cluster(**AT_LYRA, store_count=store_count, worker_count=0)
    async def run_script(cluster: SimulatedCluster) -> None:
        filesystem, (file, contents) = cluster.filesystems[LYRA], make_file(100)
        await asyncio.sleep(5)
        network = cluster.connect_client(LYRA, Role.WORKER)
        storage = SiteStorage(await network.call(STORE, LOCATE_STORAGE, None, timeout_s=5), 0.0)
        filesystem.old_copies = dict.fromkeys([STORE, "client"], filesystem.disk.copy())
        direct._write_files(storage, [(file, contents)])
        assert storage.has_files([file]) and not filesystem.disk.has_intact_copy(file)
        with pytest.raises(RpcError, match="one side reads an old copy"):
            async with asyncio.timeout(12):
                while not await network.call(STORE, CONFIRM_WRITE, [file], timeout_s=5):
                    await asyncio.sleep(0.1)

    run_script()


@pytest.mark.slow
@simulate_cluster(**AT_LYRA, worker_count=0)
async def test_rejected_stores_stay_out_of_service_while_the_winner_is_down(
    cluster: SimulatedCluster,
) -> None:
    filesystem, (winner, *others) = cluster.filesystems[LYRA], cluster.list_hosts(LYRA, Role.STORE)
    await asyncio.sleep(5)
    old_copy = filesystem.disk.copy()
    await asyncio.sleep(6)
    filesystem.old_copies = {host.name: old_copy for host in others}
    await asyncio.sleep(9)
    network = cluster.connect_client(LYRA, Role.WORKER)
    await network.call(winner.name, LOCATE_STORAGE, None, timeout_s=5)
    winner.kill()
    await asyncio.sleep(9)
    for host in others:
        with pytest.raises(RpcError, match="one side reads an old copy"):
            await network.call(host.name, LOCATE_STORAGE, None, timeout_s=5)


@pytest.mark.slow
@simulate_cluster(**AT_LYRA, pipeline=SHORT_JOBS)
async def test_storage_that_is_restored_from_a_backup_is_used_and_repaired(cluster: SimulatedCluster) -> None:
    disk = cluster.filesystems[LYRA].disk
    await asyncio.sleep(5)
    backup = disk.copy()
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await asyncio.sleep(10)
    packs = [file for file in disk.list_intact_files() if file.kind == FileKind.PUBLISHED]
    disk.restore(backup)
    assert packs and not any(map(disk.has_intact_copy, packs))
    await wait_for_status_text(cluster, f"' to {MARKER_PATH}")
    await asyncio.sleep(10)
    assert not any(map(disk.has_intact_copy, packs))
    adoption = re.search(r"adopt \d+", str(await cluster.operators[LYRA].get_status()))[0]
    disk.open_file(MARKER_PATH).truncate(0)
    disk.open_file(MARKER_PATH).write(0, f"{adoption}\r\n".encode())
    adopted_copy = disk.copy()
    await cluster.wait_until(lambda: all(map(disk.has_intact_copy, packs)), "the packs are restored")
    await asyncio.sleep(10)
    disk.restore(adopted_copy)  # The adoption in its marker has expired.
    await wait_for_status_text(cluster, "lacks the latest generation")
    await asyncio.sleep(10)
    assert not any(map(disk.has_intact_copy, packs))


@pytest.mark.slow
@pytest.mark.parametrize("store_count", [2, 3])
def test_stores_that_all_disagree_stay_out_of_service_until_they_agree(store_count: int) -> None:
    @simulate_cluster(**AT_LYRA, store_count=store_count, worker_count=0)
    async def run_script(cluster: SimulatedCluster) -> None:
        filesystem, operator = cluster.filesystems[LYRA], cluster.operators[LYRA]
        await asyncio.sleep(5)
        for host in cluster.list_hosts(LYRA, Role.STORE):
            filesystem.old_copies[host.name] = filesystem.disk.copy()
            host.kill()
            host.start()
        await asyncio.sleep(4)
        for _ in range(8):
            assert (await operator.get_status()).sites[LYRA].store_count == 0
            await asyncio.sleep(0.7)
        filesystem.old_copies.clear()
        await asyncio.sleep(9)
        assert (await operator.get_status()).sites[LYRA].store_count == store_count

    run_script()


@pytest.mark.slow
@simulate_cluster(**AT_LYRA, store_count=3, worker_count=0, seed=370009)
async def test_private_copy_is_not_recorded_before_its_store_has_compared_probes(cluster):
    filesystem, operator = cluster.filesystems[LYRA], cluster.operators[LYRA]
    await asyncio.sleep(7.43)  # Two stores are then rejected before the third writes a generation.
    for host in cluster.list_hosts(LYRA, Role.STORE):
        filesystem.old_copies[host.name] = filesystem.disk.copy()
    await asyncio.sleep(20)
    assert (await operator.get_status()).sites[LYRA].store_count == 0
    filesystem.old_copies.clear()
    await asyncio.sleep(15)
    assert (await operator.get_status()).sites[LYRA].store_count == 3


@pytest.mark.slow
@simulate_cluster(**AT_LYRA, worker_count=0)
async def test_write_is_confirmed_by_stores_that_cached_a_failed_lookup(cluster):
    file, contents = make_file(100)
    await asyncio.sleep(5)
    network = cluster.connect_client(LYRA, Role.WORKER)
    store_network = cluster.connect_client(LYRA, Role.STORE)
    storage = SiteStorage(await network.call(STORE, LOCATE_STORAGE, None, timeout_s=5), 0.0)
    with mock.patch("tests.simulation.mount.LOOKUP_CACHE_S", 60.0):
        for host in cluster.list_hosts(LYRA, Role.STORE):
            assert not await store_network.call(host.name, FIND_FILES, [file], timeout_s=5)
    direct._write_files(storage, [(file, contents)])
    assert await network.call(STORE, CONFIRM_WRITE, [file], timeout_s=5)
    cluster.filesystems[LYRA].disk.lose_file(file)
    assert not await network.call(STORE, CONFIRM_WRITE, [file], timeout_s=5)


@pytest.mark.slow
@simulate_cluster(storage_sites=(LYRA,))
async def test_write_of_a_refused_file_is_not_confirmed(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    await asyncio.sleep(5)
    client = StoreClient(cluster.connect_client(LYRA, Role.WORKER), cluster.config)
    with pytest.raises(RpcError, match="revoked or no longer needed") as caught:
        await client.put_files([make_file(9, epoch=cluster.campaign.records[1].epoch - 1)])
    assert caught.value.code == ErrorCode.REVOKED
