import os
import stat
import subprocess
import sys
from contextlib import closing

import pytest

from skyledger.blobs.backends import open_blob_store
from skyledger.blobs.filesystem import SharedDisk
from skyledger.config.storage import parse_storage_url
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import InputError


@pytest.mark.parametrize(
    ("url", "expected"),
    [
        ("file:///lustre//sky survey/./", "file:///lustre/sky%20survey"),
        ("FILE:///lustre/sky%20survey", "file:///lustre/sky%20survey"),
        ("s3://bucket/", "s3://bucket"),
        ("s3://tenant_1:2026-images/a/", "s3://tenant_1:2026-images/a"),
        ("S3://bucket/a%20b/c/", "s3://bucket/a%20b/c"),
    ],
)
def test_spellings_of_a_location_have_one_url(url, expected):
    assert parse_storage_url(url).format_url() == expected


@pytest.mark.parametrize(
    "url",
    [
        "",
        "/lustre",
        "file://lustre/a",
        "file:///",
        "file:///a/../b",
        "file:///a%00",
        "s3://",
        "s3://key:secret@b/c",
        "s3://key:secret/more@bucket/c",
        "s3://host:9000/bucket",
    ],
)
def test_invalid_url_is_refused_without_repeating_it(url):
    with pytest.raises(ValueError, match='expected "file:///ABSOLUTE') as failure:
        parse_storage_url(url)
    assert "secret" not in str(failure.value)


@pytest.mark.parametrize("disk_type", [LocalDisk, SharedDisk])
def test_short_read_is_continued(tmp_path, monkeypatch, disk_type):
    """Otherwise an intact file would fail its checksum, and be quarantined."""
    (tmp_path / "key").write_bytes(b"0123456789")
    pread = os.pread
    monkeypatch.setattr(os, "pread", lambda descriptor, size, offset: pread(descriptor, min(size, 3), offset))
    with closing(disk_type(tmp_path).open_file("key")) as file:
        assert (file.read(1, 8), file.read(5, 20), file.read(10, 1)) == (b"12345678", b"56789", b"")


def test_absent_directory_is_named_and_not_created(tmp_path):
    blobs = open_blob_store((tmp_path / "absent").as_uri(), 1)
    for operation in (lambda: blobs.open_blob("a/key"), lambda: blobs.put_blob("a/key", [], 0)):
        with pytest.raises(OSError, match="absent is not a directory on "):
            operation()
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize(
    ("root_mode", "expected_modes"), [(0o770, [0o2770, 0o2770, 0o640]), (0o750, [0o700, 0o700, 0o600])]
)
def test_new_entries_are_shared_with_a_group_that_may_write_to_the_root(tmp_path, root_mode, expected_modes):
    group = 54321 if os.geteuid() == 0 else max([os.getegid(), *os.getgroups()])
    os.chown(tmp_path, -1, group)
    tmp_path.chmod(root_mode)
    umask = os.umask(0o077)
    try:
        open_blob_store(tmp_path.as_uri(), 1).put_blob("a/b/key", [], 0)
    finally:
        os.umask(umask)
    statuses = [(tmp_path / path).stat() for path in ("a", "a/b", "a/b/key")]
    assert [stat.S_IMODE(status.st_mode) for status in statuses] == expected_modes
    assert {status.st_gid for status in statuses} == {group if root_mode == 0o770 else os.getegid()}


def test_missing_client_library_names_the_extra(monkeypatch):
    monkeypatch.setitem(sys.modules, "boto3", None)
    with pytest.raises(InputError, match='needs boto3; install skyledger with its "s3" extra'):
        open_blob_store("s3://bucket", 1)


@pytest.mark.slow
def test_nodes_do_not_import_the_client_library():
    program = "import sys, skyledger.node.store, skyledger.worker.service; print('botocore' in sys.modules)"
    assert subprocess.check_output([sys.executable, "-c", program], text=True) == "False\n"
