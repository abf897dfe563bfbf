"""What a store concludes from the contents of a site storage path."""

import asyncio
from unittest import mock

import pytest

from skyledger.config.cluster import ClusterConfig, SiteConfig
from skyledger.protocol.site_storage import GenerationChange, Probe, StorageAddress
from skyledger.store.site_generation import GenerationTracker
from skyledger.store.site_monitor import StorageMonitor
from skyledger.store.site_storage import GENERATION_FILE_COUNT, SiteStorage
from skyledger.system import mounts
from tests.store.harness import make_file


@pytest.mark.parametrize("relative_path", ["survey data", "survey data/skyledger", "link/skyledger"])
def test_marker_is_created_only_once_the_filesystem_is_mounted(tmp_path, monkeypatch, relative_path):
    (tmp_path / "survey data/skyledger").mkdir(parents=True)
    (tmp_path / "link").symlink_to("survey data")
    entry = f"server:/export\t{tmp_path}/survey\\040data/ nfs defaults 0 0\n"
    for name, text in (("FSTAB_PATH", f"#old {tmp_path} nfs\n\n{entry}"), ("MOUNTS_PATH", "")):
        monkeypatch.setattr(mounts, name, tmp_path / name)
        (tmp_path / name).write_text(text)
    storage = SiteStorage(StorageAddress((tmp_path / relative_path).as_uri(), "cluster/lyra"), 0.0)
    storage.write_probe(Probe("lyra-store-1", 0, 0))
    with pytest.raises(OSError, match="survey data is not mounted"):
        storage.create_marker("lyra-store-0", ["lyra-store-1"])
    with pytest.raises(FileNotFoundError):
        storage.check_marker()
    mounts.MOUNTS_PATH.write_text(entry)
    storage.create_marker("lyra-store-0", ["lyra-store-1"])
    storage.check_marker()


def test_object_of_another_size_confirms_no_write(tmp_path):
    storage, (file, _) = SiteStorage(StorageAddress(tmp_path.as_uri(), "cluster/lyra"), 0.0), make_file(100)
    storage.create_marker("lyra-store-0", ["lyra-store-0"])
    storage.put_container(file, [b"maintenance"], 11)
    assert not storage.has_files([file])


@pytest.mark.parametrize("remedy", ["mount", "flag"])
def test_stores_of_one_host_create_no_marker_in_an_undeclared_local_directory(tmp_path, monkeypatch, remedy):
    monkeypatch.setattr(mounts, "MOUNTS_PATH", tmp_path / "mounts")
    mounts.MOUNTS_PATH.write_text(table := f"server:/ / nfs4 rw 0 0\n/dev/sda1 {tmp_path} ext4 rw 0 0\n")
    (directory := tmp_path / "lustre").mkdir()
    storage = SiteStorage(StorageAddress(directory.as_uri(), "cluster/lyra"), 0.0)
    with pytest.raises(OSError, match="may be an unmounted mount point"):
        storage.create_marker("lyra-store-0", ["lyra-store-0"], shares_host=True)
    assert not any(directory.iterdir())
    if remedy == "mount":
        mounts.MOUNTS_PATH.write_text(f"{table}mds@tcp:/fs {directory} lustre rw 0 0\n")
    else:
        (directory / "skyledger-local").touch()
    storage.create_marker("lyra-store-0", ["lyra-store-0"], shares_host=True)
    storage.check_marker()


@pytest.mark.parametrize(
    ("text", "is_adopted"),
    [("", False), ("\n", False), ("adopt 6", False), ("adopt 77", False), ("\ufeffadopt 7\r\n", True)],
)
def test_marker_adopts_a_copy_only_for_the_generation_that_it_names(tmp_path, text, is_adopted):
    storage = SiteStorage(StorageAddress(tmp_path.as_uri(), "cluster/lyra"), 0.0)
    storage.create_marker("lyra-store-0", ["lyra-store-0"])
    (tmp_path / "cluster/lyra/marker").write_bytes(text.encode())
    assert (storage.find_generation_failure(7) is None) == is_adopted


@pytest.mark.parametrize("index", [0, -1])
@pytest.mark.parametrize("fault", ["missing", "corrupt", "unreadable"])
def test_generation_survives_one_damaged_file(tmp_path, fault, index):
    storage = SiteStorage(StorageAddress(tmp_path.as_uri(), "cluster/lyra"), 0.0)
    storage.create_marker("lyra-store-0", ["lyra-store-0"])
    storage.write_generation(GenerationChange(0, 7))
    (path := sorted(tmp_path.glob("cluster/lyra/probes/generation-*"))[index]).unlink()
    if fault == "corrupt":
        path.write_bytes(b"\x01" * 4096)
    elif fault == "unreadable":
        path.symlink_to(path)
    assert storage.find_generation_failure(7) is None
    assert storage.find_generation_failure(8)


def test_generation_file_that_cannot_be_read_is_not_replaced(tmp_path):
    storage = SiteStorage(StorageAddress(tmp_path.as_uri(), "cluster/lyra"), 0.0)
    storage.create_marker("lyra-store-0", ["lyra-store-0"])
    storage.write_generation(GenerationChange(0, later_generation := 7 + GENERATION_FILE_COUNT))
    with mock.patch.object(storage, "has_probe", side_effect=OSError("Input/output error")):
        storage.write_generation(GenerationChange(6, 7))
    assert storage.find_generation_failure(later_generation) is None


def test_first_generation_is_not_written_to_a_bare_mount_point(tmp_path):
    storage = SiteStorage(StorageAddress(tmp_path.as_uri(), "cluster/lyra"), 0.0)
    tracker = GenerationTracker(StorageMonitor("lyra-store-0", storage, list, shares_host=False), mock.Mock())
    change = GenerationChange(0, 7)
    tracker.apply_update(mock.Mock(storage_generation=0, admission_s=20.0, generation_change=None), 0.0)
    with pytest.raises(FileNotFoundError, match="marker is missing"):
        asyncio.run(tracker._write_generation(change))
    assert not list(tmp_path.iterdir())
    storage.create_marker("lyra-store-0", ["lyra-store-0"])
    assert asyncio.run(tracker._write_generation(change))


@pytest.mark.parametrize("delayed_name", ["generation-7", "generation-7.copy"])
def test_delayed_write_does_not_replace_a_later_generation(tmp_path, monkeypatch, delayed_name):
    address = StorageAddress(tmp_path.as_uri(), "cluster/lyra")
    storage, slow_storage = SiteStorage(address, 0.0), SiteStorage(address, 0.0)
    storage.create_marker("lyra-store-0", ["lyra-store-0"])
    later_generation = 7 + GENERATION_FILE_COUNT

    def write_after_delay(probe):
        if probe.store == delayed_name:
            storage.write_generation(GenerationChange(later_generation - 1, later_generation))
        storage.write_probe(probe)

    monkeypatch.setattr(slow_storage, "write_probe", write_after_delay)
    slow_storage.write_generation(GenerationChange(6, 7))
    assert storage.find_generation_failure(later_generation) is None


@pytest.mark.parametrize(
    ("hosts", "expected"),
    [
        (("127.0.0.1", "localhost", "[::1]"), False),
        (("node1", "Localhost", "NODE1"), False),
        (("node1", "node2", "localhost"), True),
    ],
)
def test_aliases_of_the_local_host_count_as_no_additional_host(hosts, expected):
    sites = {
        site: SiteConfig((f"{host}:1",) * 3, (f"{host}:2",)) for site, host in zip("abc", hosts, strict=True)
    }
    assert ClusterConfig(sites).has_multiple_hosts() == expected
