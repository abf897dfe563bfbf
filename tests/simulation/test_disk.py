"""The `Disk` contract on both implementations, then the faults of the simulated one."""

import errno
from contextlib import closing
from random import Random

import pytest

from skyledger.system.disk import LocalDisk, is_disk_full
from tests.simulation.disk import SimulatedDisk


@pytest.fixture(params=["local", "simulated"])
def disk(request, tmp_path):
    return LocalDisk(tmp_path) if request.param == "local" else SimulatedDisk()


def write_file(disk, path, data):
    with closing(disk.open_file(path, create=True)) as file:
        file.write(0, data)
        file.sync()


def read_file(disk, path):
    with closing(disk.open_file(path)) as file:
        return file.read(0, file.get_size())


def collect_power_loss_states(disk):
    states = set()
    for seed in range(300):
        snapshot = disk.copy()
        snapshot.lose_power(Random(seed))
        states.add(tuple((path, read_file(snapshot, path)) for path in snapshot.list_files()))
    return states


def test_file_contents(disk):
    write_file(disk, "file", b"abc")
    with closing(disk.open_file("file", create=True)) as file:
        file.write(5, memoryview(b"wxyz").cast("I"))
        file.write(1, bytearray(b"B"))
        file.write(50, b"")
        assert (file.read(0, 99), file.read(99, 1)) == (b"aBc\0\0wxyz", b"")
        file.truncate(2)
        file.truncate(3)
    assert read_file(disk, "file") == b"aB\0"


def test_directory_operations(disk):
    disk.make_directory("a/b")
    disk.make_directory("a/b")
    write_file(disk, "source", b"new")
    write_file(disk, "a/target", b"old")
    with closing(disk.open_file("a/target")) as replaced:
        disk.rename_file("source", "a/target")
        assert (replaced.read(0, 3), read_file(disk, "a/target")) == (b"old", b"new")
    assert disk.list_directory("a") == ["b", "target"]
    disk.remove_file("a/target")
    disk.remove_file("missing/target")
    assert disk.list_directory("a") == ["b"]
    disk.remove_directory("a")
    assert disk.list_directory("") == []


@pytest.mark.parametrize(
    ("operation", "paths", "expected"),
    [
        ("open_file", ["missing"], errno.ENOENT),
        ("open_file", ["directory"], errno.EISDIR),
        ("list_directory", ["missing"], errno.ENOENT),
        ("list_directory", ["file"], errno.ENOTDIR),
        ("make_directory", ["file"], errno.EEXIST),
        ("make_directory", ["file/child"], errno.ENOTDIR),
        ("sync_directory", ["missing"], errno.ENOENT),
        ("rename_file", ["missing", "file"], errno.ENOENT),
        ("rename_file", ["file", "missing/file"], errno.ENOENT),
        ("rename_file", ["file", "directory"], errno.EISDIR),
        ("remove_directory", ["missing"], errno.ENOENT),
    ],
)
def test_error_codes(disk, operation, paths, expected):
    write_file(disk, "file", b"")
    disk.make_directory("directory")
    with pytest.raises(OSError) as raised:
        getattr(disk, operation)(*paths)
    assert raised.value.errno == expected


def test_power_loss_affects_only_unsynced_writes():
    disk = SimulatedDisk()
    write_file(disk, "log", b"ab")
    disk.sync_directory("")
    disk.open_file("log").write(1, b"XY")
    assert collect_power_loss_states(disk) == {(("log", content),) for content in (b"ab", b"aX", b"aXY")}


def test_rename_is_atomic_and_durable_after_directory_sync():
    disk = SimulatedDisk()
    write_file(disk, "source", b"x")
    disk.rename_file("source", "target")
    assert collect_power_loss_states(disk) == {(), (("source", b"x"),), (("target", b"x"),)}
    disk.sync_directory("")
    assert collect_power_loss_states(disk) == {(("target", b"x"),)}


def test_synced_file_is_lost_with_its_unsynced_directory():
    disk = SimulatedDisk()
    disk.make_directory("a")
    write_file(disk, "a/file", b"x")
    disk.sync_directory("a")
    assert collect_power_loss_states(disk) == {(), (("a/file", b"x"),)}


def test_corruption_wipe_and_rollback():
    disk = SimulatedDisk()
    write_file(disk, "file", bytes(3))
    snapshot = disk.copy()
    for offset, expected in ((0, b"\xff\0\0"), (2, b"\0\0\xff")):
        disk.flip_bytes("file", offset)
        assert read_file(disk, "file") == expected
        disk.wipe()
        assert disk.list_files() == []
        disk.restore(snapshot)
    assert read_file(disk, "file") == bytes(3)


def test_full_disk_writes_a_prefix():
    disk = SimulatedDisk()
    disk.set_full(free_bytes=2)
    with pytest.raises(OSError) as raised:
        write_file(disk, "file", b"abcd")
    assert is_disk_full(raised.value)
    assert (read_file(disk, "file"), disk.get_free_bytes()) == (b"ab", 0)
    disk.set_full(False)
    write_file(disk, "file", b"abcd")
    assert read_file(disk, "file") == b"abcd"
