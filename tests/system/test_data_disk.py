"""R22: a node uses only the directory on which it has started. A rename stands in for an unmount."""

import errno
import shutil

import pytest

from skyledger.node.directory import DataDisk
from skyledger.node.stamp import read_file, write_file


@pytest.fixture
def disk(tmp_path):
    write_file(disk := DataDisk(tmp_path / "data"), "file", b"contents")
    return disk


@pytest.mark.parametrize("has_mount_point", [False, True])
def test_every_call_fails_until_the_directory_returns(disk, tmp_path, has_mount_point):
    disk.root.rename(tmp_path / "unmounted")
    if has_mount_point:
        disk.root.mkdir()
    for call in (
        lambda: read_file(disk, "file"),
        lambda: write_file(disk, "file", b""),
        lambda: disk.list_directory(""),
        lambda: disk.make_directory("group"),
        lambda: disk.remove_file("file"),
        lambda: disk.rename_file("file", "other"),
        lambda: disk.sync_directory(""),
    ):
        with pytest.raises(OSError, match="was unmounted") as caught:
            call()
        assert caught.value.errno == errno.ESTALE
    (tmp_path / "unmounted").replace(disk.root)  # Fails unless the mount point is still empty.
    assert read_file(disk, "file") == b"contents"


def test_deleted_directory_is_a_confirmed_absence(disk):
    for _ in range(2):
        shutil.rmtree(disk.root)
        assert read_file(disk, "file") is None
        write_file(disk, "file", b"new")
        assert (disk.root / "file").read_bytes() == b"new"


def test_directory_that_replaces_a_deleted_one_is_not_used(disk):
    shutil.rmtree(disk.root)
    disk.root.mkdir()
    with pytest.raises(OSError, match="restart the node"):
        write_file(disk, "file", b"")
