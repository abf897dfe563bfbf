"""What `BlobStore` promises, on every backend."""

import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, nullcontext, suppress
from random import Random

import pytest

from skyledger.blobs.backends import open_blob_store
from skyledger.blobs.filesystem import LocalBlobStore, SharedBlobStore
from skyledger.system.disk import LocalDisk
from tests.blobs.seaweedfs import BUCKET, requires_seaweedfs
from tests.simulation.disk import SimulatedDisk

S3 = pytest.param("s3", marks=[requires_seaweedfs, pytest.mark.xdist_group("s3")])
KEY = "files/dr1/-1/dr1+-1+0+document+00ff+12@345"


@pytest.fixture(params=["local", "shared", S3])
def blobs(request, tmp_path):
    if request.param == "local":
        return LocalBlobStore(LocalDisk(tmp_path))
    if request.param == "shared":
        return open_blob_store(tmp_path.as_uri(), 8)
    request.getfixturevalue("s3_address")
    return open_blob_store(f"s3://{BUCKET}/sky survey/{uuid.uuid4()}", 8)


def put_bytes(blobs, key, contents):
    blobs.put_blob(key, [contents[:5], b"", memoryview(contents)[5:]], len(contents))


def read_bytes(blobs, key):
    with closing(blobs.open_blob(key)) as blob:
        return blob.read(0, blob.get_size())


@pytest.mark.parametrize("size", [0, 1, 16 << 10, 100_000])
def test_every_range_equals_the_written_bytes(blobs, size):
    put_bytes(blobs, KEY, contents := Random(size).randbytes(size))
    blobs.sync_blobs([KEY])
    with closing(blobs.open_blob(KEY)) as blob:
        assert blob.get_size() == size
        for offset in (0, 1, size // 2, size, size + 1):
            for length in (0, 1, 20_000, size + 1):
                assert blob.read(offset, length) == contents[offset : offset + length]


def test_blob_of_several_upload_parts_can_be_read(blobs, monkeypatch):
    monkeypatch.setattr("skyledger.blobs.s3.PART_BYTES", 5 << 20)  # The least that S3 allows.
    put_bytes(blobs, KEY, contents := Random(0).randbytes(11 << 20))
    assert read_bytes(blobs, KEY) == contents


def test_absent_and_deleted_keys_are_not_found(blobs):
    put_bytes(blobs, "a/deleted", b"contents")
    for _ in range(2):
        blobs.delete_blob("a/deleted")
    for key in ("absent", "absent/absent", "a/deleted"):
        with pytest.raises(FileNotFoundError):
            blobs.open_blob(key)


def test_listing_has_the_blobs_and_directories_of_one_level(blobs):
    for key in ("a/1/x", "a/10/y", "a/b+c@d", "ab/z"):
        put_bytes(blobs, key, b"")
    assert blobs.list_names("a") == ["1", "10", "b+c@d"]
    assert blobs.list_names("a/1") == ["x"]
    assert blobs.list_names("absent") == []


@pytest.mark.slow
@pytest.mark.parametrize("blobs", [S3], indirect=True)
def test_listing_continues_after_a_thousand_names(blobs):
    names = [f"{index:04}" for index in range(1001)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda name: put_bytes(blobs, f"a/{name}", b""), names))
    assert blobs.list_names("a") == names


def test_failed_put_leaves_the_previous_contents_and_nothing_else(blobs):
    def iterate_parts():
        yield b"new"
        raise OSError("the source failed")

    put_bytes(blobs, "a/key", b"old")
    with pytest.raises(OSError, match="the source failed"):
        blobs.put_blob("a/key", iterate_parts(), 6)
    assert (blobs.list_names("a"), read_bytes(blobs, "a/key")) == (["key"], b"old")


def test_concurrent_writers_of_one_key_never_expose_a_partial_blob(blobs):
    contents, is_written = Random(0).randbytes(200_000), threading.Event()

    def write_and_read(_, retry_count=5):
        try:
            put_bytes(blobs, KEY, contents)
        except OSError as error:  # SeaweedFS can fail a contended write, which the stores' callers repeat.
            if "PutObject returned 500" not in str(error) or not retry_count:
                raise
            with nullcontext() if is_written.is_set() else suppress(FileNotFoundError):
                assert read_bytes(blobs, KEY) == contents
            return write_and_read(None, retry_count - 1)
        is_written.set()
        return read_bytes(blobs, KEY)

    with ThreadPoolExecutor(4) as executor:
        assert set(executor.map(write_and_read, range(16))) == {contents}


@pytest.mark.parametrize("backend", [LocalBlobStore, SharedBlobStore])
def test_put_is_durable_in_directories_that_a_crashed_writer_created(backend):
    disk = SimulatedDisk()
    disk.make_directory("files/dr1")
    put_bytes(backend(disk), KEY, b"contents")
    assert disk.is_durable(KEY)


@pytest.mark.parametrize("backend", [LocalBlobStore, SharedBlobStore])
def test_sync_completes_a_put_that_crashed_after_its_rename(backend):
    disk = SimulatedDisk()
    put_bytes(backend(disk), "a/temporary", b"contents")
    disk.rename_file("a/temporary", "a/key")
    assert not disk.is_durable("a/key")
    backend(disk).sync_blobs(["a/key"])
    assert disk.is_durable("a/key")


def test_sync_completes_a_put_that_crashed_before_it_synced_the_ancestors():
    disk = SimulatedDisk()
    disk.make_directory("a/b")
    disk.open_file("a/b/key", create=True).sync()
    SharedBlobStore(disk).sync_blobs(["a/b/key"])
    assert disk.is_durable("a/b/key")


def test_put_syncs_no_directory_that_is_known_to_be_durable():
    disk, synced_paths = SimulatedDisk(), []
    put_bytes(SharedBlobStore(disk), "files/dr1/0/key", b"contents")
    disk.observe_sync = lambda path, _data: synced_paths.append(path.partition(".tmp-")[0])
    for key in ("files/dr1/1/first", "files/dr1/1/second"):
        put_bytes(SharedBlobStore(disk), key, b"contents")
        assert disk.is_durable(key)
    assert synced_paths == ["files/dr1", *2 * ["files/dr1/1/", "files/dr1/1"]]


def test_has_blob_finds_only_existing_keys_and_leaves_no_file(blobs):
    assert not blobs.has_blob("a/present")
    put_bytes(blobs, "a/present", b"contents")
    assert blobs.has_blob("a/present") and not blobs.has_blob("a/absent")
    assert blobs.list_names("a") == ["present"]


def test_stale_listing_does_not_show_that_a_deleted_blob_exists(monkeypatch):
    put_bytes(blobs := SharedBlobStore(disk := SimulatedDisk()), "a/deleted", b"contents")
    stale_names = disk.list_directory("a")
    blobs.delete_blob("a/deleted")
    monkeypatch.setattr(disk, "list_directory", lambda _: stale_names)
    assert not blobs.has_blob("a/deleted")
