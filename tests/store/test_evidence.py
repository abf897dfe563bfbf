"""R22 on a store's own disk: an error or an incomplete answer destroys nothing and proves no loss."""

import asyncio
import errno
from contextlib import ExitStack
from unittest import mock

import pytest

from skyledger.net.rpc import RpcError
from skyledger.protocol.storage import Availability
from skyledger.store import quarantine
from skyledger.store.layout import format_path
from tests.simulation.disk import ReadFault, SimulatedDisk, SimulatedFile
from tests.store.harness import LOCAL, simulate_test, start_cluster, wait_for_heartbeats

IO_ERROR = OSError(errno.EIO, "Input/output error")
STORE = "lyra-store-0"


async def start_with_file():
    cluster = await start_cluster(sites=["lyra"], store_count=2)
    return cluster, *await cluster.put_file(100_000)


async def check_recovery(cluster, file, contents):
    await asyncio.sleep(15)
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]
    assert await cluster.connect_client().read_file(file) == contents
    assert not any("quarantine" in disk.list_directory("") for disk in cluster.disks.values())


@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize(
    ("method", "code"),
    [
        ("read", None),
        ("read", errno.EIO),
        ("open_file", errno.ENOENT),
        ("open_file", errno.ESTALE),
        ("get_size", errno.EIO),
        ("list_directory", None),
        ("list_directory", errno.EIO),
    ],
)
@simulate_test
async def test_read_fault_on_every_copy_proves_no_loss(method, code, restarts):
    cluster, file, contents = await start_with_file()
    with ExitStack() as faults:
        for disk in cluster.disks.values():
            faults.enter_context(disk.fail_reads(ReadFault(method, code, "files")))
        if restarts:
            await cluster.restart_stores(cluster.list_stores())
        for _ in range(3):
            await asyncio.sleep(12)  # The scrub reads the file.
            try:
                assert await cluster.ensure_replicas("lyra", [file], LOCAL) != [Availability.LOST]
            except RpcError:
                assert cluster.registries["lyra"].heartbeats[STORE].disk_failure
    await check_recovery(cluster, file, contents)


@simulate_test
async def test_disk_that_is_unmounted_below_a_running_store_proves_no_loss():
    cluster, file, contents = await start_with_file()
    snapshots = {disk: disk.copy() for disk in cluster.disks.values()}
    for disk in snapshots:
        disk.wipe()
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.UNREACHABLE]
    await asyncio.sleep(15)
    assert "mount its disk again" in cluster.registries["lyra"].heartbeats[STORE].disk_failure
    with pytest.raises(RpcError):
        await cluster.put_file(10)
    for disk, snapshot in snapshots.items():
        disk.restore(snapshot)
    await check_recovery(cluster, file, contents)


@pytest.mark.parametrize("is_interrupted", [False, True])
@simulate_test
async def test_repair_sets_an_unreadable_copy_aside(monkeypatch, is_interrupted):
    def rename_or_fail(source, target):
        if is_interrupted and target == format_path(file):
            raise IO_ERROR
        SimulatedDisk.rename_file(disk, source, target)

    monkeypatch.setattr(quarantine, "MAX_QUARANTINED_FILES", 0)
    cluster, file, contents = await start_with_file()
    disk = cluster.disks[STORE]
    container = disk.read_file(format_path(file))
    with disk.fail_sector(format_path(file), 0), mock.patch.object(disk, "rename_file", rename_or_fail):
        expected = Availability.DEGRADED if is_interrupted else Availability.HELD
        assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [expected]
        assert disk.read_file(f"{format_path(file, 'unreadable')}.0") == container
        cluster.disks["lyra-store-1"].remove_file(format_path(file))
        await asyncio.sleep(15)
        assert await cluster.ensure_replicas("lyra", [file], LOCAL) != [Availability.LOST]
    await cluster.restart_stores([STORE])
    await check_recovery(cluster, file, contents)


@simulate_test
async def test_copy_that_was_set_aside_prevents_a_verdict_of_loss():
    cluster, file, contents = await start_with_file()
    with cluster.disks[STORE].fail_sector(format_path(file), 0):
        assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]
    for disk in cluster.disks.values():
        disk.flip_bytes(format_path(file), 0)
    await asyncio.sleep(15)
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) != [Availability.LOST]
    assert await cluster.ensure_replicas("lyra", [file], LOCAL) == [Availability.HELD]
    assert await cluster.connect_client().read_file(file) == contents


@pytest.mark.parametrize("method", ["sync_directory", "sync_filesystem", "list_directory", "make_directory"])
@simulate_test
async def test_store_that_starts_on_a_failing_disk_reports_it_and_waits(method):
    cluster, file, contents = await start_with_file()
    heartbeats = cluster.registries["lyra"].heartbeats
    with (
        mock.patch.object(cluster.disks[STORE], method, side_effect=IO_ERROR),
        mock.patch.object(SimulatedFile, "sync", side_effect=IO_ERROR),
    ):
        await cluster.restart_stores([STORE])
        await asyncio.sleep(5)
        assert "Input/output error" in heartbeats[STORE].disk_failure
        assert not heartbeats[STORE].is_writable
    await check_recovery(cluster, file, contents)
    await wait_for_heartbeats()
    assert heartbeats[STORE].disk_failure is None
