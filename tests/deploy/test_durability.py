"""What a command reports as written survives a power loss."""

import os
import stat

import pytest

from skyledger.config.cluster import write_cluster
from skyledger.deploy.replacement import write_replacement
from skyledger.deploy.upgrade import stamp_directories
from skyledger.net.certificates import create_certificates
from tests.deploy.machines import CLUSTER


@pytest.fixture
def is_durable(monkeypatch, tmp_path):
    """Return whether a file's contents and each new directory entry on its path were fsynced."""
    synced_files, synced_entries = set(), set()

    def record_fsync(descriptor):
        status = os.fstat(descriptor)
        if stat.S_ISDIR(status.st_mode):
            entries = ((name, os.stat(name, dir_fd=descriptor).st_ino) for name in os.listdir(descriptor))
            synced_entries.update(entries)
        else:
            synced_files.add((status.st_ino, status.st_size))

    def check_path(path):
        entries = {
            (each.name, each.stat().st_ino) for each in (path, *path.parents) if tmp_path in each.parents
        }
        return (path.stat().st_ino, path.stat().st_size) in synced_files and entries <= synced_entries

    monkeypatch.setattr(os, "fsync", record_fsync)
    return check_path


def test_replacement_is_durable_and_keeps_other_files(tmp_path, is_durable):
    write_cluster(CLUSTER, path := tmp_path / "cluster.toml")
    (draft_path := tmp_path / "cluster.toml.new").write_text("draft")
    write_replacement(path, CLUSTER.nodes["a-store-0"], "spare:1", 1)
    assert is_durable(path)
    assert sorted(tmp_path.iterdir()) == [path, draft_path] and draft_path.read_text() == "draft"


def test_certificates_are_durable(tmp_path, is_durable):
    create_certificates(CLUSTER, tmp_path)
    paths = list(tmp_path.glob("certificates/*/*"))
    assert paths and all(map(is_durable, paths))


def test_upgrade_marker_is_durable_and_a_repeated_upgrade_restores_it(tmp_path, is_durable):
    create_certificates(CLUSTER, tmp_path)
    (tmp_path / "a-store-0/files").mkdir(parents=True)
    for _ in range(2):
        stamp_directories(CLUSTER, tmp_path / "cluster.toml", ["localhost"], tmp_path)
        assert is_durable(tmp_path / "a-store-0.upgraded")
        (tmp_path / "a-store-0.upgraded").unlink()
