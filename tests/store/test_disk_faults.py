import asyncio
import errno
from unittest import mock

import pytest

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.storage import Availability
from skyledger.protocol.store import PUT_PIECES, Piece
from skyledger.store import quarantine
from skyledger.store.layout import create_directories, format_path
from skyledger.store.receiver import FAILED_WRITE_EXPIRY_S
from skyledger.system.disk_monitor import STALL_TIMEOUT_S, DiskMonitor
from tests.simulation.disk import SimulatedDisk, SimulatedFile
from tests.simulation.loop import SimulatedProcess
from tests.store.harness import (
    LOCAL,
    make_file,
    measure_duration,
    simulate_test,
    start_cluster,
    wait_for_heartbeats,
)


def fail_reads(disks, file, offset=0):
    """Make the reads of `file` on `disks` fail with EIO, if they extend beyond `offset`."""
    original_read = SimulatedFile.read

    def read_range(handle, start, size):
        if handle._disk in disks and handle._path == format_path(file) and start + size > offset:
            raise OSError(errno.EIO, "Input/output error")
        return original_read(handle, start, size)

    return mock.patch.object(SimulatedFile, "read", read_range)


@simulate_test
async def test_io_errors_on_every_copy_delete_nothing_and_prove_no_loss():
    cluster = await start_cluster(sites=["lyra"])
    file, contents = await cluster.put_file(1000)
    holders, client = cluster.list_holders(file), cluster.connect_client()
    with fail_reads(list(cluster.disks.values()), file):
        with pytest.raises(RpcError) as raised:
            await client.read_file(file)
        assert raised.value.code == ErrorCode.UNREACHABLE
        assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.UNREACHABLE]
    assert await client.read_file(file) == contents
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]
    assert cluster.list_holders(file) == holders


@simulate_test
async def test_copy_with_a_bad_sector_is_kept_but_not_counted():
    cluster = await start_cluster(sites=["lyra"])
    heartbeats = cluster.registries["lyra"].heartbeats
    file, _ = await cluster.put_file(100_000)
    store = cluster.list_holders(file)[0]
    cluster.disks[store].set_full()  # Otherwise the repair replaces the unreadable copy.
    tokens = [heartbeats[store].contents_token]
    with fail_reads([cluster.disks[store]], file, offset=90_000):
        for _ in range(2):
            await asyncio.sleep(15)
            tokens.append(heartbeats[store].contents_token)
        assert tokens[0] != tokens[1] == tokens[2]
        assert heartbeats[store].unreadable_file_count == 1
        assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]
        assert len(cluster.list_holders(file)) == 3
    await asyncio.sleep(15)
    assert heartbeats[store].unreadable_file_count == 0


@pytest.mark.parametrize("size", [1000, 3_000_000])
@simulate_test
async def test_unreadable_copy_at_the_coordinator_is_replaced_from_another_site(size):
    def read_range(handle, *arguments):
        if handle._inode is damaged_inode:
            raise OSError(errno.EIO, "Input/output error")
        return original_read(handle, *arguments)

    cluster = await start_cluster()
    file, contents = await cluster.put_file(size)
    assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.HELD]
    coordinator, other_store = cluster.list_holders(file, "westhaven")
    cluster.disks[other_store].remove_file(format_path(file))
    damaged_inode = cluster.disks[coordinator].open_file(format_path(file))._inode
    original_read = SimulatedFile.read
    with mock.patch.object(SimulatedFile, "read", read_range):
        assert await cluster.ensure_replicas("westhaven", [file]) == [Availability.HELD]
        assert await cluster.connect_client("westhaven").read_file(file) == contents


@simulate_test
async def test_corrupt_bytes_are_quarantined():
    cluster = await start_cluster(sites=["lyra"])
    file, contents = await cluster.put_file(1000)
    disk = cluster.disks[cluster.list_holders(file)[0]]
    disk.flip_bytes(format_path(file), 500)
    corrupt_bytes = disk.read_file(format_path(file))
    assert await cluster.connect_client().read_file(file) == contents
    assert disk.read_file(format_path(file)) is None
    assert disk.read_file(f"{format_path(file, 'quarantine')}.0") == corrupt_bytes


@pytest.mark.parametrize(
    ("sizes", "expected_sequences"), [([1] * 12, [9, 10, 11]), ([60, 30, 20], [1, 2]), ([1, 500], [1])]
)
def test_quarantine_keeps_the_newest_files_within_its_limits(monkeypatch, sizes, expected_sequences):
    monkeypatch.setattr(quarantine, "MAX_QUARANTINED_BYTES", 100)
    monkeypatch.setattr(quarantine, "MAX_QUARANTINED_FILES", 3)
    disk = SimulatedDisk()
    create_directories(disk)
    for size in sizes:
        file, _ = make_file(size)
        disk.open_file(format_path(file), create=True)
        quarantine.quarantine_file(disk, file, format_path(file))
    names = disk.list_directory("quarantine")
    assert sorted(int(name.rpartition(".")[2]) for name in names) == expected_sequences


@simulate_test
async def test_hung_store_ends_running_calls_and_refuses_new_ones_until_its_disk_returns():
    cluster = await start_cluster(sites=["lyra"])
    heartbeats, store = cluster.registries["lyra"].heartbeats, "lyra-store-0"
    network, (file, contents) = cluster.connect_network(), make_file(1000)

    async def put_piece():
        try:
            await network.call(store, PUT_PIECES, [Piece(file, 0, contents)], timeout_s=600)
        except RpcError as error:
            return error.code

    cluster.processes[store].block_threads()
    for min_s, max_s in ((STALL_TIMEOUT_S, STALL_TIMEOUT_S + 3), (0, 0.1)):
        duration_s, code = await measure_duration(put_piece())
        assert code == ErrorCode.UNREACHABLE
        assert min_s < duration_s < max_s
    await wait_for_heartbeats()
    assert "the disk hangs" in heartbeats[store].disk_failure
    cluster.processes[store].unblock_threads()
    await wait_for_heartbeats()
    assert heartbeats[store].disk_failure is None
    assert await put_piece() is None


@pytest.mark.parametrize("is_paused", [False, True])
@simulate_test
async def test_probe_that_waits_on_a_busy_disk_or_in_a_paused_process_is_no_failure(is_paused):
    monitor, process, changes = DiskMonitor(SimulatedDisk(), "probe"), SimulatedProcess(), []
    monitor.listeners.append(lambda: changes.append(monitor.failure))
    process.block_threads()
    process.create_task(monitor.run())
    await asyncio.sleep(2)
    if is_paused:
        process.pause()
    for _ in range(8):
        await asyncio.sleep(0.7 * STALL_TIMEOUT_S)
        if not is_paused:
            monitor.disk.open_file("pack", create=True).sync()
    process.resume()
    await asyncio.sleep(2)
    assert changes == []


@pytest.mark.parametrize(("size", "is_writable_later"), [(3_000_000, False), (40_000_000, True)])
@simulate_test
async def test_store_without_room_for_a_failed_file_stays_unwritable(size, is_writable_later):
    def write_or_fail(handle, offset, data):
        if handle._path != "temporary/probe" and len(data) > 100_000:
            raise OSError(errno.ENOSPC, "No space left on device")
        original_write(handle, offset, data)

    cluster, original_write = await start_cluster(sites=["lyra"], store_count=2), SimulatedFile.write
    heartbeats = cluster.registries["lyra"].heartbeats
    with (
        mock.patch.object(SimulatedFile, "write", write_or_fail),
        mock.patch.object(SimulatedDisk, "get_free_bytes", return_value=int(0.9 * size)),
    ):
        with pytest.raises(RpcError, match="No space left"):
            await cluster.put_file(size)
        await asyncio.sleep(FAILED_WRITE_EXPIRY_S / 2)
        assert not heartbeats["lyra-store-0"].is_writable
        await asyncio.sleep(FAILED_WRITE_EXPIRY_S)
        assert heartbeats["lyra-store-0"].is_writable == is_writable_later
    await asyncio.sleep(3)
    assert heartbeats["lyra-store-0"].is_writable
