"""Pipeline versions, operators' exclusions and draining."""

import asyncio

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.net.rpc import ErrorCode
from skyledger.protocol.files import FileKind
from skyledger.protocol.work import POLL_WORK
from skyledger.system.clock import get_time
from tests.simulation.loop import run_simulation
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, PIPELINE_MODULE, wait_until

SOURCE = """
import asyncio

async def image(job):
    await asyncio.sleep(10 if "{code}" == "old" else 0)
    return {{"image": b"{code}%d" % job.parameters["gain"], "mask": b""}}

def patch(job): ...
"""


def list_outputs_by_version(site):
    manifest = site.seal_block(IMAGE_BLOCK)
    return list(
        zip(manifest["pipeline_version"].to_pylist(), site.read_outputs(IMAGE_BLOCK, "image"), strict=True)
    )


def test_running_jobs_keep_their_version_and_queued_jobs_wait_for_the_new_code(install_pipeline, tmp_path):
    async def update_pipeline():
        async with site.start_worker(2, is_inline=True):
            site.grant_lease(IMAGE_BLOCK)
            await asyncio.sleep(3)
            site.pipeline = new_version
            await site.wait_until_idle()
            assert site.list_done_jobs() == [0, 1]
            assert site.polls[-1].pipeline_version is None
            assert f"version '2' has code_digest {new_version.code_digest[:12]}" in site.polls[-1].problem
            (tmp_path / f"{PIPELINE_MODULE}.py").write_text(SOURCE.format(code="new"))
            site.grant_lease(IMAGE_BLOCK, range(2, 189))
            await site.wait_until_idle()
            assert (site.polls[-1].pipeline_version, site.polls[-1].problem) == ("2", None)

    new_version = replace(
        install_pipeline(SOURCE.format(code="new")).pipeline, version="2", parameters={"gain": 3}
    )
    site = install_pipeline(SOURCE.format(code="old"))
    run_simulation(update_pipeline())
    assert list_outputs_by_version(site) == [("1.0", b"old2")] * 2 + [("2", b"new3")] * 187


def test_pipeline_that_is_not_allowed_is_reported_until_it_is_replaced(create_site):
    async def replace_pipeline():
        async with site.start_worker(1):
            await wait_until(lambda: site.polls and site.polls[-1].problem)
            assert "'unlisted' is not in this site's allowed_pipelines" in site.polls[-1].problem
            site.pipeline = site.plan.pipeline
            await site.run_block(IMAGE_BLOCK)

    site = create_site()
    site.pipeline = replace(
        site.pipeline, version="0", image=replace(site.pipeline.image, function="unlisted:run")
    )
    run_simulation(replace_pipeline())


def test_pipeline_runs_only_while_the_reloaded_cluster_file_allows_it(install_pipeline):
    async def allow_pipeline():
        async with site.start_worker(1, is_inline=True):
            config = site.cluster.sites["lyra"]
            site.cluster.sites["lyra"] = replace(config, allowed_pipelines=())
            await asyncio.sleep(5)
            assert "allowed_pipelines" in site.polls[-1].problem
            site.cluster.sites["lyra"] = config
            await asyncio.sleep(5)
            assert site.polls[-1].problem is None
            site.cluster.sites["lyra"] = replace(config, allowed_pipelines=())
            await asyncio.sleep(8)
            assert "allowed_pipelines" in site.polls[-1].problem

    site = install_pipeline(SOURCE.format(code="old"))
    run_simulation(allow_pipeline())


@pytest.mark.slow
def test_drain_is_reported_at_once(install_pipeline):
    """Otherwise a preemption's SIGKILL may come first, and count as a lost attempt."""

    async def drain_worker():
        async with site.start_worker(1, drain := asyncio.Event(), is_inline=True):
            site.grant_lease(IMAGE_BLOCK, [0])
            await wait_until(lambda: site.polls and site.polls[-1].leases)
            await asyncio.sleep(0.3)
            drain.set()
            await asyncio.sleep(0.01)
            assert site.polls[-1].is_draining

    site = install_pipeline(SOURCE.format(code="old"))
    run_simulation(drain_worker())


@pytest.mark.parametrize("block", [IMAGE_BLOCK, PATCH_BLOCK])
def test_excluded_lease_is_recorded_without_reading_inputs(create_site, block):
    async def exclude_block():
        async with site.start_worker(1):
            if block == PATCH_BLOCK:
                await site.run_block(IMAGE_BLOCK)
            site.grant_lease(block, exclusion_reason="satellite trail")
            await site.wait_until_idle()

    site = create_site()
    run_simulation(exclude_block())
    assert set(site.seal_block(block)["exclusion_reason"].to_pylist()) == {"satellite trail"}
    assert not any(read.file.kind is FileKind.INPUT for read in site.reads)


@pytest.mark.slow
def test_drain_reports_running_jobs_and_gives_back_the_others(install_pipeline):
    async def drain_worker():
        drain = asyncio.Event()
        async with site.start_worker(2, drain, is_inline=True) as worker:
            site.grant_lease(IMAGE_BLOCK, range(100))
            await asyncio.sleep(3)
            drain.set()
            site.grant_lease(IMAGE_BLOCK, range(100, 189))
            await asyncio.sleep(2)
            (lease,) = site.polls[-1].leases
            assert (site.polls[-1].slot_count, list(BitMap.deserialize(lease.unfinished_jobs))) == (0, [0, 1])
            await worker

    site = install_pipeline(SOURCE.format(code="old"))
    run_simulation(drain_worker())
    assert site.list_done_jobs() == [0, 1] and not site.polls[-1].leases


def test_idle_worker_drains_without_a_leader(create_site):
    async def measure_drain():
        drain, started_at = asyncio.Event(), get_time()
        async with site.start_worker(1, drain) as worker:
            drain.set()
            await worker
        return get_time() - started_at

    site = create_site()
    site.errors[POLL_WORK.name] = ErrorCode.UNREACHABLE
    assert run_simulation(measure_drain()) < 5
