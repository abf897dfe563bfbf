"""A worker notices each change to the software that a stage uses or searches for, and no other (R19)."""

import os
import time

import pytest

from skyledger.pipeline.environment import digests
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


def overwrite_with_equal_times(path):
    status = path.stat()
    path.write_bytes(path.read_bytes())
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
