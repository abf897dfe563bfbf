"""A path that named another file while a job ran, and names the first one again."""

import os
import subprocess

import pytest
import uvloop

from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.worker.input_changes import PathSnapshot
from tests.software.attempts import write_files
from tests.worker.test_observation import run_job


@pytest.mark.parametrize(
    ("script", "expected"),
    [
        ("mv v1/flat backup; mv backup v1/flat", "v1/flat"),
        ("cp -p v1/flat backup; echo 2 > v1/flat; cp -p backup v1/flat", "v1/flat"),
        ("mv v1 backup; mv backup v1", "v1"),
        ("ln -sfn v2 release; ln -sfn v1 release", "release"),
        ("touch v1/dark other; ln v1/flat link", None),
        ("mkdir night; touch -d @5 night; cp -a night/. v1", None),
        ("chmod g+w v1", None),
    ],
)
def test_restored_path_is_found(tmp_path, script, expected):
    write_files(tmp_path, {"v1/flat": "1", "release": "->v1", "current": "->release"})
    os.utime(tmp_path / "v1", (0, 0))
    (tmp_path / "v2").mkdir()
    snapshot = PathSnapshot(path := f"{tmp_path}/v1/../current/flat")
    # The file's times have the resolution of a clock tick.
    wait = 'until touch v2/tick && [ -n "$(find v2/tick -newercc v2)" ]; do :; done'
    subprocess.run(["sh", "-ec", f"{wait}; {script}"], cwd=tmp_path, check=True)
    assert snapshot.find_restored_path(has_hard_link=False) == (expected and str(tmp_path / expected))
    assert not expected or PathSnapshot(path).change_times_ns != snapshot.change_times_ns


@pytest.mark.slow
@pytest.mark.parametrize("keys", [{"observe": False}, {"shares_module_state": True}], ids=["import", "link"])
def test_process_is_replaced_if_it_may_have_cached_another_state(install_function, tmp_path_factory, keys):
    async def change_input():
        async with site.start_worker(1):
            await run_job(site, 0)
            write_files(directory, {"current": "->v1"} if "shares_module_state" in keys else {"v1/flat": "2"})
            await run_job(site, 1)

    write_files(directory := tmp_path_factory.mktemp("data"), {"v1/flat": "1", "current": "->v1"})
    inputs = {"flat": ExternalInputSpec(f"{directory}/current/flat")}
    body, header = "return {'image': IMPORTER, 'mask': b''}", "IMPORTER = b'pid %d' % os.getpid()"
    site = install_function(body, header=header, external_inputs=inputs, **keys)
    uvloop.run(change_input())
    assert len({bytes(site.files[pack]) for item in site.completions for pack in item.packs} - {b""}) == 2
