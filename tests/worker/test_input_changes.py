"""A path that named another file while a job ran, and names the first one again."""

import os
import subprocess

import pytest

from skyledger.worker.input_changes import PathSnapshot
from tests.software.attempts import write_files


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("mv v1/flat backup; mv backup v1/flat", "v1/flat"),
        ("cp -p v1/flat backup; echo 2 > v1/flat; cp -p backup v1/flat", "v1/flat"),
        ("mv v1 backup; mv backup v1", "v1"),
        ("ln -sfn v2 release; ln -sfn v1 release", "release"),
        ("touch v1/dark other; ln v1/flat link", None),
    ],
)
def test_restored_path_is_found(tmp_path, script, expected):
    write_files(tmp_path, {"v1/flat": "1", "release": "->v1", "current": "->release"})
    os.utime(tmp_path / "v1", (0, 0))
    snapshot = PathSnapshot(f"{tmp_path}/v1/../current/flat")
    # The file's times have the resolution of a clock tick.
    wait = 'until touch tick && [ -n "$(find tick -newercc v1)" ]; do :; done'
    subprocess.run(["sh", "-ec", f"{wait}; {script}"], cwd=tmp_path, check=True)
    assert snapshot.find_restored_path(has_hard_link=False) == (expected and str(tmp_path / expected))
