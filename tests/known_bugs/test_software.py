"""Open bugs by which a worker misses a change of software, or discards attempts without one."""

import os

import pytest
from skyledger.pipeline.wal_databases import ReaderMonitor
from tests.pipeline.test_environment import FUNCTION, SHELL, Installation, build_stage_file
from tests.pipeline.test_software_changes import (
    add_and_remove_files,
    create_wal_database,
    hide_events,
    install_table,
    measure_with_old_directories,
    open_database,
    overwrite_with_equal_times,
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
def test_data_file_that_is_overwritten_and_restored_between_checks_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    path = install_table(installation, has_record=False)
    environment = installation.measure_stage(FUNCTION)
    for contents in (b"2", path.read_bytes()):
        overwrite_with_equal_times(path, contents)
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


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="it cannot be told from a reverted rename")
def test_hard_link_to_a_data_file_beside_a_replaced_cache_is_no_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    path = install_table(installation, has_record=False)
    stage = FUNCTION | {"unchecked_inputs": [str(cache_path := path.with_name("cache.json"))]}
    environment = measure_with_old_directories(installation, stage)
    os.link(path, tmp_path / "staged.txt")
    cache_path.write_text("{}")
    assert not environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="an executable file is checked as a program")
def test_temporary_hard_link_to_an_executable_data_file_is_no_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    (path := install_table(installation, has_record=False)).chmod(0o755)
    environment = installation.measure_stage(FUNCTION)
    os.link(path, link := tmp_path / "staged.txt")
    link.unlink()
    assert not environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="only the files in its RECORD are covered")
def test_new_data_file_of_an_indirect_dependency_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    install_table(installation, has_record=True)
    installation.install_distribution("fit", {"fit.py": "import gains"}, "Requires-Dist: gains")
    installation.write_files(build_stage_file("import fit"))
    environment = installation.measure_stage(FUNCTION)
    installation.write_files({"lib/gains/data/2026.txt": "2"})
    assert environment.detect_change()


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="the name has the form of a temporary file's")
def test_new_template_with_8_characters_after_tmp_is_a_change(tmp_path, monkeypatch):
    installation = Installation(tmp_path, monkeypatch)
    install_table(installation, has_record=False)
    environment = installation.measure_stage(FUNCTION)
    installation.write_files({"lib/gains/data/tmpl_galaxy.txt": "2"})
    assert environment.detect_change()
