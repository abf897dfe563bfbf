"""A worker notices each change to the software that a stage uses or searches for, and no other (R19)."""

import contextlib
import ctypes
import os
import runpy
import shutil
import sqlite3
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from skyledger.pipeline.environment import digests, removals
from skyledger.pipeline.environment.libraries import Distribution
from skyledger.pipeline.wal_databases import ReaderMonitor
from skyledger.system import inotify
from skyledger.system.inotify import Inotify
from tests.pipeline.test_data_files import block_mount  # noqa: F401
from tests.pipeline.test_environment import (
    FUNCTION,
    LIBRARY,
    SHELL,
    WRAPPER,
    build_stage_file,
    build_wrapper_file,
    installation,  # noqa: F401
)

# ruff: noqa: F811

TABLE = "lib/gains/data/table.txt"
PLUGIN = {"lib/extra-1.dist-info/entry_points.txt": "[survey.models]\nextra = unused:run\n"}
# Each has a stage, its files at the load, and the files that are installed later.
INSTALLATIONS = {
    "program": (FUNCTION, build_stage_file("subprocess.run(['fit'])"), {"bin/fit": SHELL}),
    "program with a prefix": (WRAPPER, build_wrapper_file("fit-$BAND"), {"bin/fit-g": SHELL}),
    "program by path": (WRAPPER, build_wrapper_file("ROOT/opt/bin/fit"), {"opt/bin/fit": SHELL}),
    "joined program": (
        FUNCTION,
        build_stage_file("subprocess.run([os.path.join('ROOT/opt', 'bin', 'fit')])"),
        {"opt/bin/fit": SHELL},
    ),
    "sourced file": (WRAPPER, build_wrapper_file(". ROOT/opt/settings"), {"opt/settings": "GAIN=1"}),
    "shadow of a library's program": (
        FUNCTION,
        build_stage_file("import gains") | {LIBRARY: "os.system('cat')"},
        {"bin/cat": SHELL},
    ),
    "shared library": (FUNCTION, build_stage_file("ctypes.CDLL('libfit.so')"), {"so/libfit.so.1": "\0"}),
    "shadow of a shared library": ({"command": ["cat"]}, {}, {"so/libc.so.6": "\0"}),
    "module": (FUNCTION, build_stage_file("def run(job):\n    import fit"), {"lib/fit.py": ""}),
    "package": (FUNCTION, build_stage_file("def run(job):\n    import fit"), {"lib/fit/__init__.py": ""}),
    "optional import": (
        FUNCTION,
        build_stage_file("import gains") | {LIBRARY: "import fit"},
        {"lib/fit.py": ""},
    ),
    "module of a package": (FUNCTION, build_stage_file("import gains"), {"lib/gains/fit.py": ""}),
    "namespace package": (
        FUNCTION,
        build_stage_file("import survey.fit") | {"lib/survey/other/__init__.py": ""},
        {"lib/survey/fit/__init__.py": ""},
    ),
    "editable installation": (FUNCTION, build_stage_file("import fit"), {"lib/fit-1.dist-info/RECORD": ""}),
    "plugin": (FUNCTION, build_stage_file("load_plugins('survey.models')"), PLUGIN),
    "failed inspection": (WRAPPER, build_wrapper_file("python3 -m fit"), {"lib/fit.py": ""}),
}


@pytest.mark.parametrize("name", INSTALLATIONS)
def test_installation_after_the_load_is_a_change(installation, monkeypatch, name):
    stage, files, later_files = INSTALLATIONS[name]
    monkeypatch.setenv("LD_LIBRARY_PATH", f"{installation.root}/so")
    installation.write_files(files)
    environment = installation.measure_stage(stage)
    assert not environment.detect_change()
    installation.write_files(later_files)
    assert environment.detect_change() and environment.changed_path


def test_program_that_becomes_executable_is_a_change(installation):
    installation.write_files(build_wrapper_file("fit") | {"bin/fit": "echo"})
    environment = installation.measure_stage(WRAPPER)
    (installation.root / "bin/fit").chmod(0o755)
    assert environment.detect_change()


def test_installation_during_the_measurement_is_a_change(installation, monkeypatch):
    def describe_data(*_):
        installation.write_files({"bin/fit": SHELL})
        return [], []

    installation.write_files(build_wrapper_file("fit"))
    monkeypatch.setattr(digests, "_describe_data", describe_data)
    assert installation.measure_stage(WRAPPER).changed_path == f"{installation.root}/bin/fit"


@pytest.mark.parametrize("keys", [{}, {"environment": "sha256:0a"}])
@pytest.mark.parametrize(
    ("owner", "step_name"), [(digests, "_describe_data"), (Distribution, "bundles_shared_libraries")]
)
def test_removal_during_the_measurement_is_a_change(installation, monkeypatch, keys, owner, step_name):
    def remove_and_continue(*arguments):
        path.unlink(missing_ok=True)
        return run_step(*arguments)

    installation.write_files(build_stage_file("import tables_a"))
    installation.install_distribution("other_name", {"tables_a/__init__.py": "", "tables_a/gain.py": ""})
    path, run_step = installation.root / "lib/tables_a/gain.py", getattr(owner, step_name)
    monkeypatch.setattr(owner, step_name, remove_and_continue)
    environment = installation.measure_stage(FUNCTION | keys)
    assert environment.changed_path == environment.read_installation()[1] == str(path)
    path.touch()
    assert environment.read_installation()[1] is None


def test_dangling_link_in_a_library_is_no_change(installation):
    installation.write_files(build_stage_file("import gains"))
    (installation.root / "lib/gains/link.py").symlink_to("absent.py")
    time.sleep(0.05)
    assert not installation.measure_stage(FUNCTION).detect_change()


def test_unrelated_files_and_hard_links_are_no_change(installation):
    source = "import gains, subprocess\nsubprocess.run(['tool', 'logs', 'ROOT/results', 'summary'])"
    installation.write_files(build_stage_file(source))
    environment = installation.measure_stage(FUNCTION)
    names = ["lib/other.py", "lib/other-1.dist-info/RECORD", "pipeline/logs/job.log", "results/summary"]
    installation.write_files(dict.fromkeys([*names, "lib/gains/data/cache.json"], "") | {"bin/other": SHELL})
    os.link(installation.root / LIBRARY, installation.root / "copy.py")
    assert not environment.detect_change()


def rename_and_restore(path):
    path.rename(backup := path.with_name("backup"))
    backup.rename(path)


def overwrite_with_equal_times(path, contents=None):
    status = path.stat()
    path.write_bytes(contents or path.read_bytes())
    os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))


@pytest.mark.parametrize(
    ("name", "revert_change", "has_hard_link"),
    [
        ("opt/1/fit", overwrite_with_equal_times, False),
        ("opt/1/fit", rename_and_restore, False),
        ("opt/1/fit", rename_and_restore, True),
        ("opt/1", rename_and_restore, False),
        ("opt/current", rename_and_restore, False),
    ],
)
def test_reverted_upgrade_is_a_change(installation, name, revert_change, has_hard_link):
    installation.write_files(build_wrapper_file("ROOT/opt/current/fit") | {"opt/1/fit": SHELL})
    (installation.root / "opt/current").symlink_to("1")
    if has_hard_link:
        os.link(installation.root / "opt/1/fit", installation.root / "cached")
    os.utime(installation.root / "opt/1", (time.time() - 60,) * 2)
    environment = installation.measure_stage(WRAPPER)
    assert not environment.detect_change()
    revert_change(installation.root / name)
    assert environment.detect_change() and environment.changed_path


@pytest.mark.parametrize("is_linked", [False, True])
def test_written_data_file_marks_results_without_discarding_them(installation, is_linked):
    installation.write_files(build_stage_file("import gains"))
    if is_linked:
        (installation.root / TABLE).rename(installation.root / "table.txt")
        (installation.root / TABLE).symlink_to("../../../table.txt")
    environment = installation.measure_stage(FUNCTION)
    installation.edit_file(TABLE)
    assert environment.detect_change()
    assert (environment.changed_path, environment.get_recorded_digest()) == (None, "changed")
    installation.edit_file(LIBRARY)
    assert environment.detect_change() and environment.changed_path == f"{installation.root}/{LIBRARY}"


def test_unchecked_inputs_exempts_a_librarys_data_but_not_its_code(installation):
    installation.write_files(build_stage_file("import gains"))
    stage = FUNCTION | {"unchecked_inputs": [f"{installation.root}/lib"]}
    environment = installation.measure_stage(stage)
    installation.edit_file(TABLE)
    assert not environment.detect_change() and installation.measure_stage(stage).digest == environment.digest
    assert installation.check_coverage(stage, LIBRARY).detect_change()


def test_mount_that_hangs_after_the_load_does_not_block_the_checks(installation, block_mount):
    installation.write_files(build_wrapper_file("fit ROOT/flats") | {"flats/g.fits": ""})
    environment = installation.measure_stage(WRAPPER)
    installation.write_files({"flats/r.fits": ""})
    block_mount()
    started_at = time.monotonic()
    assert not any(environment.detect_change() for _ in range(10))
    assert time.monotonic() - started_at < 5
    installation.write_files({"bin/fit": SHELL})
    assert environment.detect_change()


def add_and_remove_files(installation, files):
    installation.write_files(files)
    for name in files:
        (installation.root / name).unlink()
        if name.count("/") > 1:
            shutil.rmtree((installation.root / name).parent)


def hide_events(monkeypatch):
    """inotify does not report the changes of a shared filesystem's other clients."""
    monkeypatch.setattr("skyledger.system.inotify.Inotify.read_events", lambda _: iter(()))


def measure_with_old_directories(installation, stage):
    """A change within the resolution of timestamps would leave a directory's times equal."""
    for path in installation.root.iterdir():
        os.utime(path, (time.time() - 60,) * 2)
    return installation.measure_stage(stage)


@pytest.mark.parametrize("is_remote", [False, True])
@pytest.mark.parametrize(
    "name", ["program", "shadow of a library's program", "module", "package", "editable installation"]
)
def test_software_that_is_removed_before_the_next_check_is_a_change(
    installation, monkeypatch, name, is_remote
):
    stage, files, later_files = INSTALLATIONS[name]
    installation.write_files(files)
    environment = measure_with_old_directories(installation, stage)
    if is_remote:
        hide_events(monkeypatch)
    assert not environment.detect_change()
    add_and_remove_files(installation, later_files)
    assert environment.detect_change() and environment.changed_path


def test_search_directory_that_exists_briefly_is_a_change(installation, monkeypatch):
    monkeypatch.setenv("PATH", f"{installation.root}/opt/bin:{os.environ['PATH']}")
    environment = installation.measure_stage({"command": ["cat"]})
    installation.write_files({"opt/bin/cat": SHELL})
    shutil.rmtree(installation.root / "opt")
    assert environment.detect_change()


def test_search_directory_that_is_briefly_another_is_a_change(installation, monkeypatch):
    installation.write_files({"opt/1/other": SHELL, "opt/2/cat": SHELL})
    (link := installation.root / "opt/current").symlink_to("1")
    monkeypatch.setenv("PATH", f"{link}:{os.environ['PATH']}")
    environment = installation.measure_stage({"command": ["cat"]})
    link.rename(backup := link.with_name("backup"))
    link.symlink_to("2")
    backup.replace(link)
    assert environment.detect_change()


def test_temporary_files_are_no_change(installation, monkeypatch):
    installation.write_files(build_stage_file("import gains, subprocess\nsubprocess.run(['cat', 'work'])"))
    environment = measure_with_old_directories(installation, FUNCTION)
    add_and_remove_files(installation, dict.fromkeys(["bin/sed1", "lib/work.txt", "pipeline/work/1"], ""))
    assert not environment.detect_change()
    assert not environment.detect_change()
    hide_events(monkeypatch)
    add_and_remove_files(installation, {"pipeline/lock": ""})
    installation.write_files({"bin/other": SHELL, "lib/other.py": ""})
    assert not environment.detect_change()


def test_temporary_files_of_other_machines_do_not_discard_every_load(installation, monkeypatch):
    hide_events(monkeypatch)
    monkeypatch.setattr(removals, "MAX_UNEXPLAINED_CHANGES", 1)
    for is_change in (True, False):
        environment = measure_with_old_directories(installation, {"command": ["cat"]})
        add_and_remove_files(installation, {"bin/lock": ""})
        assert environment.detect_change() == is_change


@pytest.mark.parametrize("change_file", [lambda path: path.write_text("GAIN = 20"), rename_and_restore])
def test_edit_inside_a_large_distribution_is_a_change_at_once(installation, monkeypatch, change_file):
    monkeypatch.setattr(digests, "MAX_SMALL_LIBRARY_FILES", 1)
    installation.install_distribution("fit", {"fit/__init__.py": "", "fit/values.py": "GAIN = 1"})
    installation.write_files(build_stage_file("import fit"))
    environment = installation.measure_stage(FUNCTION)
    installation.write_files({"lib/fit/__pycache__/values.cpython-311.pyc": ""})
    assert not environment.detect_change()
    change_file(installation.root / "lib/fit/values.py")
    assert environment.detect_change() and environment.changed_path


def install_table(installation, has_record):
    if has_record:
        installation.install_distribution("gains", {"gains/values.py": "", "gains/data/table.txt": "1"})
    installation.write_files(build_stage_file("import gains"))
    return installation.root / TABLE


@pytest.mark.parametrize("has_record", [False, True])
def test_temporary_hard_link_to_a_data_file_is_no_change(installation, has_record):
    path = install_table(installation, has_record)
    environment = installation.measure_stage(FUNCTION)
    os.link(path, link := installation.root / "staged.txt")
    link.unlink()
    path.chmod(0o644)
    assert not environment.detect_change()


@pytest.mark.parametrize("has_record", [False, True])
@pytest.mark.parametrize("link_file", [None, os.link, os.symlink])
@pytest.mark.parametrize("name", [TABLE, LIBRARY])
def test_overwrite_with_equal_size_and_times_is_a_change(installation, name, link_file, has_record):
    install_table(installation, has_record)
    (path := installation.root / name).write_text("#1")
    if link_file:
        link_file(path.rename(installation.root / "cached"), path)
    environment = installation.measure_stage(FUNCTION)
    overwrite_with_equal_times(path, b"#2")
    assert environment.detect_change() and environment.changed_path
    assert installation.measure_stage(FUNCTION).software_digest != environment.software_digest


def test_hard_link_makes_only_one_check_read_the_file(installation, monkeypatch):
    path = install_table(installation, has_record=False)
    environment = installation.measure_stage(FUNCTION)
    monkeypatch.setattr(digests, "_hash_file", hash_file := mock.Mock(wraps=digests._hash_file))
    os.link(path, installation.root / "staged.txt")
    assert not any(environment.detect_change() for _ in range(3))
    assert [call.args[0].path for call in hash_file.call_args_list] == [str(path)]


@pytest.mark.parametrize("change_file", [lambda path: path.chmod(0o600), rename_and_restore])
def test_new_mode_or_reverted_rename_of_a_data_file_is_a_change(installation, change_file):
    path = install_table(installation, has_record=False)
    environment = installation.measure_stage(FUNCTION)
    change_file(path)
    assert environment.detect_change() and environment.changed_path == str(path)


def test_unchecked_inputs_exempts_a_distributions_data_but_not_its_code(installation):
    install_table(installation, has_record=True)
    stage = FUNCTION | {"unchecked_inputs": [f"{installation.root}/lib"]}
    environment = installation.measure_stage(stage)
    installation.edit_file(TABLE)
    assert not environment.detect_change() and installation.measure_stage(stage).digest == environment.digest
    assert installation.check_coverage(stage, LIBRARY).detect_change()


def test_lock_directory_on_the_module_path_is_no_change(installation):
    installation.write_files(build_stage_file("import gains\nos.mkdir('lock')"))
    environment = measure_with_old_directories(installation, FUNCTION)
    (path := installation.root / "lib/lock").mkdir()
    path.rmdir()
    assert not environment.detect_change()


@pytest.mark.parametrize("is_linked", [False, True])
@pytest.mark.parametrize("source", ["import gains", "import other", "load_plugin('gains')"])
def test_package_that_briefly_shadows_another_is_a_change(installation, monkeypatch, source, is_linked):
    files = {"lib/other.py": "import gains", "overrides/README": "", "next/gains/__init__.py": ""}
    installation.write_files(build_stage_file(source) | files)
    monkeypatch.setattr(sys, "path", [f"{installation.root}/overrides", *sys.path])
    environment = measure_with_old_directories(installation, FUNCTION)
    shadow, package = installation.root / "overrides/gains", installation.root / "next/gains"
    shadow.symlink_to(package) if is_linked else shutil.copytree(package, shadow)
    shadow.unlink() if is_linked else shutil.rmtree(shadow)
    assert environment.detect_change() and environment.changed_path == str(shadow)


@pytest.mark.parametrize("name", ["lib/gains/data/2026.txt", "lib/gains/data-2026/table.txt"])
def test_new_version_of_a_data_file_marks_results_unless_it_is_unchecked(installation, name):
    installation.write_files(build_stage_file("import gains"))
    environment = installation.measure_stage(FUNCTION)
    unchecked = installation.measure_stage(FUNCTION | {"unchecked_inputs": [f"{installation.root}/{name}"]})
    (installation.root / name).parent.mkdir(exist_ok=True)
    assert not environment.detect_change()
    installation.write_files({name: "2"})
    assert environment.detect_change() and not unchecked.detect_change()
    assert (environment.changed_path, environment.get_recorded_digest()) == (None, "changed")


@pytest.mark.parametrize(
    ("name", "is_change"),
    [
        ("gains/data/2026.txt", True),
        ("gains/data-2026/table.txt", True),
        ("gains/data/cache.txt", False),
        ("gains/~ata/table.txt", False),
        ("gains/__pycache__/values.cpython-311.pyc", False),
        ("other/table.txt", False),
    ],
)
def test_new_data_file_in_a_distributions_package_marks_results(installation, name, is_change):
    install_table(installation, has_record=True)
    environment = installation.measure_stage(FUNCTION)
    unchecked = installation.measure_stage(FUNCTION | {"unchecked_inputs": [f"{installation.root}/lib"]})
    installation.write_files({f"lib/{name}": "2"})
    assert environment.detect_change() == is_change and not unchecked.detect_change()
    assert environment.changed_path is None


def test_logs_and_temporary_files_in_a_library_are_no_change(installation):
    files = dict.fromkeys(["lib/gains/LICENSE", "lib/gains/1.log"], "")
    installation.write_files(build_stage_file("import gains") | files)
    environment = installation.measure_stage(FUNCTION)
    names = [
        "tmp1",
        "2.log",
        "data/.hidden.txt",
        "data/tmpk3x9a_1b.txt",
        "cache/1.txt",
        "__pycache__/table.txt",
    ]
    installation.write_files({f"lib/gains/{name}": "" for name in names})
    assert not environment.detect_change()


def test_reinstallation_is_incomplete_without_its_data(installation):
    installation.write_files(build_stage_file("import gains"))
    environment = installation.measure_stage(FUNCTION)
    (installation.root / TABLE).unlink()
    assert environment.read_installation()[1] == f"{installation.root}/{TABLE}"
    installation.write_files({TABLE: ""})
    partial_state = environment.read_installation()
    installation.write_files({TABLE: "1"})
    assert partial_state[1] is None and environment.read_installation() != partial_state


def open_database(path):
    return contextlib.closing(sqlite3.connect(path, isolation_level=None))


def create_wal_database(path):
    path.parent.mkdir(exist_ok=True)
    with open_database(path) as writer:
        writer.executescript("pragma journal_mode=wal; create table gains as select 1 as gain")


@pytest.mark.parametrize("directory", ["lib/gains", "flats"])
def test_readers_of_a_wal_database_change_no_digest(installation, directory):
    installation.write_files(build_stage_file("import gains\nDIRECTORY = 'ROOT/flats'"))
    create_wal_database(path := installation.root / directory / "gains.db")
    first = installation.measure_stage(FUNCTION)
    with open_database(path) as reader:
        reader.execute("select * from gains").fetchall()
        second = installation.measure_stage(FUNCTION)
        assert second.digest == first.digest and not first.detect_change()
    assert not second.detect_change()


@pytest.mark.parametrize("is_open_at_load", [False, True])
def test_logged_write_to_a_librarys_database_marks_results(installation, is_open_at_load):
    installation.write_files(build_stage_file("import gains"))
    create_wal_database(path := installation.root / "lib/gains/gains.db")
    with open_database(path) as writer:
        if is_open_at_load:
            writer.execute("select * from gains").fetchall()
        environment = installation.measure_stage(FUNCTION)
        writer.execute("update gains set gain = 2")
        assert environment.detect_change() and environment.get_recorded_digest() == "changed"


def test_database_readers_need_no_further_inotify_instance(installation, monkeypatch):
    create_wal_database(path := installation.root / "lib/gains.db")
    installation.write_files(build_stage_file("import gains"))
    environment = installation.measure_stage(FUNCTION)
    monkeypatch.setattr("skyledger.system.inotify.Inotify.__init__", lambda _: pytest.fail("a new instance"))
    readers = ReaderMonitor([path], [path.parent])
    with open_database(path) as reader:
        reader.execute("select * from gains").fetchall()
    assert not environment.detect_change() and readers.is_changed_only_by_readers(path.parent)
    add_and_remove_files(installation, {"lib/gains.py": ""})
    assert not readers.is_changed_only_by_readers(path.parent) and environment.detect_change()


def test_inotify_instance_is_requested_again_after_a_failure(tmp_path, monkeypatch):
    libc = ctypes.CDLL(None)
    monkeypatch.setattr(ctypes, "CDLL", lambda _: libc)
    with monkeypatch.context() as shortage:
        shortage.setattr(libc, "inotify_init1", lambda _: -1)
        inotify = Inotify()
        assert inotify.add_watch(tmp_path) is None
    watch = inotify.add_watch(tmp_path)
    (tmp_path / "gains.db-wal").touch()
    assert inotify.add_watch(tmp_path) == watch
    assert [(event.watch, event.name) for event in inotify.read_events()] == [(watch, "gains.db-wal")]


@pytest.mark.parametrize(
    ("name", "is_change"),
    [
        ("tmpl_2026.txt", True),
        ("tmpl_2026_01.txt", True),
        ("tmpl_elliptical.txt", True),
        ("tmpl_3x9a1b.txt", False),
        ("tmpl_3x9a1b_flat.txt", False),
        ("tmpk3x9a_1bflat.txt", False),
        ("tmplist.txt", False),
    ],
)
def test_new_template_is_distinguished_from_a_temporary_file(installation, name, is_change):
    install_table(installation, has_record=False)
    environment = installation.measure_stage(FUNCTION)
    installation.write_files({f"lib/gains/data/{name}": "2"})
    assert environment.detect_change() == is_change


def measure_with_concurrent_write(installation, monkeypatch, name):
    def describe_data(*_):
        installation.write_files({name: "2"})
        return [], []

    install_table(installation, has_record=False)
    with monkeypatch.context() as patch:
        patch.setattr(digests, "_describe_data", describe_data)
        return installation.measure_stage(FUNCTION)


@pytest.mark.parametrize(("name", "is_change"), [("2026.txt", True), ("cache.txt", False), ("1.json", False)])
def test_data_file_that_is_added_during_the_measurement_is_new(installation, monkeypatch, name, is_change):
    environment = measure_with_concurrent_write(installation, monkeypatch, f"lib/gains/data/{name}")
    assert environment.detect_change() == is_change
    assert not installation.measure_stage(FUNCTION).detect_change()


@pytest.mark.parametrize(
    ("name", "is_change"),
    [("data-2026/table.txt", True), ("cache/table.txt", False), ("data-2026/1.txt", False)],
)
def test_data_directory_that_is_added_during_the_measurement_is_new(
    installation, monkeypatch, name, is_change
):
    environment = measure_with_concurrent_write(installation, monkeypatch, f"lib/gains/{name}")
    assert environment.detect_change() == is_change
    assert not installation.measure_stage(FUNCTION).detect_change()


def test_data_directory_that_is_moved_in_during_the_measurement_is_new(installation, monkeypatch):
    def describe_data(*_):
        staged_directory.rename(installation.root / "lib/gains/data-2026")
        return [], []

    install_table(installation, has_record=False)
    installation.write_files({"staged/table.txt": "2"})
    os.utime(staged_directory := installation.root / "staged", (time.time() - 60,) * 2)
    with monkeypatch.context() as patch:
        patch.setattr(digests, "_describe_data", describe_data)
        assert installation.measure_stage(FUNCTION).detect_change()
    assert not installation.measure_stage(FUNCTION).detect_change()


def test_concurrent_threads_share_one_inotify_dispatcher(monkeypatch):
    module = runpy.run_path(inotify.__file__)  # A copy that no thread has used.
    monkeypatch.setattr(module["Inotify"], "__init__", lambda _: time.sleep(0.2))
    with ThreadPoolExecutor(2) as pool:
        first, second = map(pool.submit, [module["get_dispatcher"]] * 2)
    assert first.result() is second.result()


@pytest.mark.parametrize(("name", "is_change"), [("data/2026.txt", True), ("build-1/fit", False)])
def test_executable_data_files_are_searched_but_not_programs(installation, name, is_change):
    install_table(installation, has_record=False).chmod(0o755)
    installation.write_files({"lib/gains/bin/fit": SHELL})
    environment = installation.measure_stage(FUNCTION)
    assert not environment.detect_change()
    installation.write_files({f"lib/gains/{name}": "2"})
    assert environment.detect_change() == is_change


@pytest.mark.parametrize("expression", ["'ROOT/run', 'jobs.log'", "'ROOT/run/jobs.log'"])
@pytest.mark.parametrize(("text", "is_program"), [("started", False), ("#!/bin/sh", True)])
def test_executable_log_is_software_only_with_a_program_header(installation, expression, text, is_program):
    installation.write_files(build_stage_file(f"import subprocess\nos.path.join({expression})"))
    installation.write_files({"run/notes.md": ""})
    for _ in range(2):  # A job creates the file, and another one rewrites it.
        environment = installation.measure_stage(FUNCTION)
        with (path := installation.root / "run/jobs.log").open("a") as file:
            file.write(f"{text}\n")
        path.chmod(0o755)
        assert environment.detect_change() == is_program


@pytest.mark.parametrize("expression", ["'ROOT/run', 'history'", "'ROOT/run/history'"])
@pytest.mark.parametrize(("text", "is_program"), [("module load perl", False), ("#!/bin/sh", True)])
def test_unchecked_executable_is_software_only_with_a_header(installation, expression, text, is_program):
    installation.write_files(build_stage_file(f"import subprocess\nos.path.join({expression})"))
    installation.write_files({"run/notes.md": ""})
    stage, software_digests = FUNCTION | {"unchecked_inputs": [f"{installation.root}/run"]}, set()
    for _ in range(2):  # A job creates the file, and another one rewrites it.
        environment = installation.measure_stage(stage)
        software_digests.add(environment.software_digest)
        with (path := installation.root / "run/history").open("a") as file:
            file.write(f"{text}\n")
        path.chmod(0o755)
        assert environment.detect_change() == is_program
    assert len(software_digests) == 1 + is_program
