"""Open bugs by which a worker misses a change of software, or discards attempts without one."""

import os

import pytest
from skyledger.pipeline.wal_databases import ReaderMonitor
from tests.pipeline.test_environment import FUNCTION, SHELL, Installation
from tests.pipeline.test_software_changes import (
    add_and_remove_files,
    create_wal_database,
    hide_events,
    install_table,
    open_database,
)

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(
    raises=AssertionError, strict=True, reason="it cannot be told from an unrelated installation"
)
def test_other_machines_brief_shadow_during_an_unrelated_installation_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    environment = installation.measure_stage({"command": ["cat"]})
    hide_events(monkeypatch)
    add_and_remove_files(installation, {"bin/cat": SHELL})
    installation.write_files({"bin/other": SHELL})
    assert environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a hard link also sets only the ctime")
def test_data_file_that_is_overwritten_with_equal_size_and_times_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    status = (path := install_table(installation, has_record=False)).stat()
    environment = installation.measure_stage(FUNCTION)
    path.write_text("2")
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
    assert environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a reverted upgrade also sets only the ctime")
def test_temporary_hard_link_to_a_program_is_no_change(tmp_path, monkeypatch):
    environment = Installation(tmp_path, monkeypatch).measure_stage({"command": ["tool"]})
    os.link(tmp_path / "bin/tool", link := tmp_path / "staged")
    link.unlink()
    assert not environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it cannot be told from a job's cache file")
def test_librarys_new_data_file_with_a_new_suffix_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    install_table(installation, has_record=False)
    environment = installation.measure_stage(FUNCTION)
    installation.write_files({"lib/gains/data/overrides.json": "2"})
    assert environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="timestamps do not name the changed entry")
def test_database_readers_are_recognized_without_inotify(tmp_path, monkeypatch):
    monkeypatch.setattr("skyledger.system.inotify.Inotify.add_watch", lambda *_: None)
    create_wal_database(path := tmp_path / "gains.db")
    readers = ReaderMonitor([path], [tmp_path])
    with open_database(path) as reader:
        reader.execute("select * from gains").fetchall()
    assert readers.is_changed_only_by_readers(tmp_path)
