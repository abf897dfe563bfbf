"""No directory of a store grows without bound, and the migration to subdirectories loses no file."""

import errno
import itertools
from collections import Counter
from contextlib import suppress
from random import Random
from unittest import mock

import pytest

from skyledger.protocol.storage import Availability, Retention
from skyledger.store import directory
from skyledger.store.container import open_container
from skyledger.store.directory import StoreDirectory
from skyledger.store.layout import create_directories, format_nested_path, format_path, format_subdirectory
from tests.simulation.disk import SimulatedDisk
from tests.store.harness import (
    LOCAL,
    StoreCluster,
    make_file,
    simulate_test,
    start_cluster,
    wait_for_heartbeats,
)

MAX_FLAT_FILES = 4
FILES = dict(make_file(100, index, block=index % 5) for index in range(14))


class PowerLossError(Exception):
    pass


@pytest.fixture(autouse=True)
def limit_flat_files(monkeypatch):
    monkeypatch.setattr(directory, "MAX_FLAT_FILES", MAX_FLAT_FILES)


def write_file(disk, file, path):
    disk.make_directory(path.rpartition("/")[0])
    with open_container(disk, path, file, create=True) as container:
        container.write_chunks(0, FILES[file])
    disk.sync_filesystem()


def write_flat_files(disk):
    create_directories(disk)
    for file in FILES:
        write_file(disk, file, format_path(file))


def count_files_by_directory(disk):
    return Counter(path.rpartition("/")[0] for path in disk.list_files() if path.startswith("files/"))


def check_all_files(disk):
    store_directory = StoreDirectory(disk)
    assert set(store_directory.load_files()) == set(FILES)
    assert not any(store_directory.check_file(file, reads_contents=True) for file in FILES)
    counts = count_files_by_directory(disk)
    assert counts.total() == len(FILES) and counts["files"] <= MAX_FLAT_FILES


def interrupt_call(disk, call_index):
    """Raise `PowerLossError` instead of one of the calls that change `disk`."""
    indexes = itertools.count()

    def wrap_method(method):
        def run_call(*arguments):
            if next(indexes) == call_index:
                raise PowerLossError
            return method(*arguments)

        return run_call

    names = ("make_directory", "sync_directory", "sync_filesystem", "rename_file", "remove_file")
    return mock.patch.multiple(disk, **{name: wrap_method(getattr(disk, name)) for name in names})


@pytest.mark.parametrize("seed", range(4))
@simulate_test
async def test_files_beyond_the_limit_are_nested_and_durable(seed):
    cluster = await start_cluster(sites=["lyra"], store_count=2, seed=seed)
    client = cluster.connect_client()
    for _ in range(2):  # A repeated upload adds no second copy.
        await client.put_files(list(FILES.items()))
        await cluster.restart_stores(cluster.list_stores())
        await wait_for_heartbeats()
        for disk in cluster.disks.values():
            counts = count_files_by_directory(disk)
            assert counts.total() == len(FILES) and max(counts.values()) == counts["files"] == MAX_FLAT_FILES
        assert await client.read_files(list(FILES)) == list(FILES.values())
    cluster.registries["lyra"].retentions += [Retention("dr1", block, 2, None, False) for block in range(5)]
    await wait_for_heartbeats()
    assert not any(map(count_files_by_directory, cluster.disks.values()))
    file, _ = await cluster.put_file(10, epoch=2)
    assert len(cluster.list_holders(file)) == 2  # The deletions have made room in files/.


@pytest.mark.parametrize("loses_power", [True, False])
@pytest.mark.parametrize("seed", range(6))
def test_migration_survives_an_interruption_at_every_step(seed, loses_power):
    write_flat_files(original := SimulatedDisk())
    write_file(original, duplicate := next(iter(FILES)), format_nested_path(duplicate))
    random = Random(seed)
    for call_index in itertools.count():
        disk, is_complete = original.copy(), False
        with interrupt_call(disk, call_index), suppress(PowerLossError):
            is_complete = bool(StoreDirectory(disk).load_files())
        if loses_power:
            disk.lose_power(random)
        with interrupt_call(disk, random.randrange(20)), suppress(PowerLossError):
            StoreDirectory(disk).load_files()
        disk.lose_power(random)
        check_all_files(disk)
        if is_complete:
            assert call_index > len(FILES)
            return


@simulate_test
async def test_store_that_cannot_migrate_on_a_full_disk_serves_and_deletes_its_files():
    cluster = StoreCluster(store_count=2, sites=["lyra"])
    for store, disk in cluster.disks.items():
        write_flat_files(disk)
        disk.set_full()
        cluster.start_store(store)
    await wait_for_heartbeats()
    assert set(await cluster.ensure_replicas("lyra", list(FILES), LOCAL)) == {Availability.HELD}
    await cluster.apply_retention("lyra", Retention("dr1", 4, 2, None, False))
    kept_count = sum(file.block != 4 for file in FILES)
    assert list(map(count_files_by_directory, cluster.disks.values())) == [{"files": kept_count}] * 2


def test_migration_continues_after_a_full_directory_refuses_a_subdirectory():
    def make_or_fail(path):
        if path == format_subdirectory(list(FILES)[-1]):
            raise OSError(errno.ENOSPC, "No space left on device")
        SimulatedDisk.make_directory(disk, path)

    write_flat_files(disk := SimulatedDisk())
    with mock.patch.object(disk, "make_directory", make_or_fail):
        assert set(StoreDirectory(disk).load_files()) == set(FILES)
    assert MAX_FLAT_FILES < count_files_by_directory(disk)["files"] < len(FILES)
    check_all_files(disk)


@pytest.mark.parametrize("format_damaged_path", [format_path, format_nested_path])
def test_intact_copy_of_a_merged_backup_is_kept(format_damaged_path):
    write_flat_files(disk := SimulatedDisk())
    write_file(disk, file := next(iter(FILES)), format_nested_path(file))
    disk.flip_bytes(format_damaged_path(file), 90)
    check_all_files(disk)
