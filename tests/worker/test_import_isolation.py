"""R19: a pipeline's code changes neither its worker nor the jobs of a later version or campaign."""

import os
import resource
import socket
import sys

import pytest
import uvloop
from msgspec.structs import replace

from skyledger.pipeline.loader import verify_pipeline
from skyledger.worker.processes.inspection import load_stages
from skyledger.worker.processes.workspace import read_process_settings
from tests.worker.site import IMAGE_BLOCK, wait_until

SOURCE = """
import os, socket, sys
{header}

async def image(job):
    {body}
    return {{"image": b"", "mask": b""}}

def patch(job): ...
"""


@pytest.fixture(autouse=True)
def isolate_settings(monkeypatch):
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    yield
    os.environ.pop("GAIN", None)
    socket.setdefaulttimeout(None)


def run_around_change(site, apply_change):
    """Run job 0, call `apply_change`, and run job 1 on the same worker."""

    async def run_jobs():
        async with site.start_worker(1):
            for job in (0, 1):
                site.grant_lease(IMAGE_BLOCK, [job])
                await wait_until(lambda job=job: site.failures or job in site.list_done_jobs(), 60)
                assert not site.failures, site.failures[0].message
                if job == 0:
                    apply_change()

    uvloop.run(run_jobs())


@pytest.mark.slow
@pytest.mark.parametrize("in_worker", [False, True])
def test_import_changes_neither_the_worker_nor_the_next_version(install_pipeline, in_worker):
    def install_version(gain):
        header = (
            f"os.environ.setdefault('GAIN', '{gain}'); sys.path.append('/gain{gain}')\n"
            "socket.setdefaulttimeout(60)"
        )
        body = f"assert os.environ['GAIN'] == '{gain}' and '/gain{gain - 1}' not in sys.path"
        return install_pipeline(
            SOURCE.format(header=header, body=body), inspects_in_child=True, image={"in_worker": in_worker}
        )

    def update_pipeline():
        assert "GAIN" not in os.environ and "/gain1" not in sys.path and not socket.getdefaulttimeout()
        site.pipeline = replace(install_version(2).pipeline, version="2")

    run_around_change(site := install_version(1), update_pipeline)


@pytest.mark.slow
def test_next_campaign_inherits_no_state_from_jobs_in_the_worker(install_pipeline):
    # A failure would move the job to a child, so the output reports the state.
    body = """if hasattr(socket, "flat_cache") or "/flats" in sys.path:
        return {"image": b"inherited state", "mask": b""}
    socket.flat_cache = {}; sys.path.append("/flats")"""
    site = install_pipeline(SOURCE.format(header="", body=body), image={"in_worker": True})
    run_around_change(site, lambda: site.start_campaign("successor"))
    assert vars(socket).pop("flat_cache") == {}
    assert not any(b"inherited state" in contents for contents in site.files.values())


def test_resource_limit_counts_as_a_process_setting():
    settings, (soft_limit, hard_limit) = read_process_settings(), resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit - 1, hard_limit))
    try:
        assert read_process_settings() != settings
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, (soft_limit, hard_limit))


@pytest.mark.slow
def test_import_has_the_resource_variables_of_its_jobs(install_pipeline, tmp_path):
    source = """
import os
assert (os.environ["SKYLEDGER_CORES"], os.environ["SKYLEDGER_MEMORY_MIB"]) == ("2", "512")
image = patch = print"""
    keys = {"cores": 2, "memory_gb": 0.5}
    site = install_pipeline(source, inspects_in_child=True, image=keys, patch=keys)
    pipeline = verify_pipeline(site.pipeline, site.pipeline.list_permissions(), tmp_path)
    assert uvloop.run(load_stages(pipeline, ["image"], tmp_path)).stages["image"].config.cores == 2
