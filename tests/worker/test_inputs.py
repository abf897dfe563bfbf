"""Patch jobs read exactly their verified inputs."""

import asyncio
import tempfile
from hashlib import sha256
from itertools import pairwise
from types import SimpleNamespace

import pytest

from skyledger import ExcludeJob
from skyledger.net.rpc import ErrorCode
from skyledger.pipeline import inputs
from skyledger.plan.expansion import PlanExpander
from skyledger.protocol.files import FileKind
from skyledger.protocol.store import READ_RANGES
from skyledger.worker import fetching, staging
from tests.simulation.loop import run_simulation
from tests.worker.pipelines import calibrate_image, concatenate_inputs, parametrize_forms
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, FakeSite, build_one_shard_plan


async def run_campaign(site):
    async with site.start_worker(3):
        await site.run_block(IMAGE_BLOCK)
        return await site.run_block(PATCH_BLOCK)


def compute_expected_inputs(site, is_excluded=lambda detector: False):
    """Return, for each patch job, the outputs of its image jobs."""
    shard = PlanExpander(site.plan).expand_shard(PATCH_BLOCK)
    ids = site.plan.exposures.ids[shard.exposure_index]
    return [
        [
            calibrate_image(SimpleNamespace(exposure_id=ids[image], detector=int(shard.detector[image])))
            for image in shard.images[start:stop]
            if not is_excluded(shard.detector[image])
        ]
        for start, stop in pairwise(shard.offsets)
    ]


def join_images(expected_inputs):
    return [b"".join(outputs["image"] for outputs in patch) for patch in expected_inputs]


@parametrize_forms
def test_every_form_reads_its_inputs_in_order_on_a_real_loop(create_site, wrap, is_batch):
    site = create_site(patch=wrap(concatenate_inputs), batch_stages=["patch"] * is_batch, exposure_count=3)
    asyncio.run(run_campaign(site))
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(compute_expected_inputs(site))


@pytest.mark.parametrize("modulus", [1, 4])
def test_excluded_inputs_are_skipped_and_not_in_the_digest(create_site, modulus):
    def calibrate(job):
        if job.detector % modulus == 0:
            raise ExcludeJob("cloud")
        return calibrate_image(job)

    site = create_site(calibrate, exposure_count=3)
    manifest = run_simulation(run_campaign(site))
    expected = compute_expected_inputs(site, lambda detector: detector % modulus == 0)
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(expected)
    assert manifest["input_count"].to_pylist() == list(map(len, expected))
    assert manifest["input_digest"].to_pylist() == [
        sha256(b"".join(sha256(item[name]).digest() for item in patch for name in sorted(item))).digest()
        for patch in expected
    ]


def test_large_inputs_are_spooled_and_streamed_in_bounded_batches(create_site, monkeypatch):
    def stack(job):
        batches = list(job.read_batches("image"))
        assert all(batch.view_data("u1").size <= 20 for batch in batches)
        assert [value for batch in batches for value in batch.detector] == [
            item.detector for item in job.inputs
        ]
        outputs = concatenate_inputs(job)
        assert b"".join(value for batch in batches for value in batch.data.to_pylist()) == outputs["coadd"]
        return outputs

    monkeypatch.setattr(staging, "MAX_MEMORY_BYTES", 0)
    monkeypatch.setattr(fetching, "MAX_CHUNK_BYTES", 500)
    monkeypatch.setattr(inputs, "MAX_BATCH_BYTES", 20)
    site = create_site(patch=stack, exposure_count=3)
    run_simulation(run_campaign(site))
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(compute_expected_inputs(site))
    assert max(sum(read.sizes) for read in site.reads if read.file.kind is FileKind.INPUT) < 520


def test_manifest_is_read_once_and_inputs_once_per_lease(create_site):
    async def run_leases():
        async with site.start_worker(2):
            for first_job in (0, 1):
                site.grant_lease(IMAGE_BLOCK, range(first_job, 3 * 189, 2))
                await site.wait_until_idle()
            site.seal_block(IMAGE_BLOCK)
            for first_job in range(5):
                site.grant_lease(PATCH_BLOCK, range(first_job, site.plan.graph.patch_job_count, 5))
            await site.wait_until_idle()

    site = create_site(exposure_count=3)
    run_simulation(run_leases())
    site.seal_block(PATCH_BLOCK)
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(compute_expected_inputs(site))
    read_kinds = [read.file.kind for read in site.reads]
    assert read_kinds.count(FileKind.MANIFEST) == 1
    assert read_kinds.count(FileKind.INPUT) == 5 * 2 * 2  # Leases, packs and input names.


def test_lease_fetches_no_byte_between_its_inputs(create_site):
    async def run_leases():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            site.grant_lease(PATCH_BLOCK, jobs)
            await site.wait_until_idle()

    site = create_site(exposure_count=3)
    jobs = [0, site.plan.graph.patch_job_count // 2, site.plan.graph.patch_job_count - 1]
    run_simulation(run_leases())
    shard = PlanExpander(site.plan).expand_shard(PATCH_BLOCK)
    images = {image for job in jobs for image in shard.images[shard.offsets[job] : shard.offsets[job + 1]]}
    outputs = [
        site.read_outputs(IMAGE_BLOCK, name) for name in site.plan.pipeline.get_inputs("patch")["image"]
    ]
    expected_bytes = sum(len(values[shard.job[image]]) for values in outputs for image in images)
    assert site.list_done_jobs(PATCH_BLOCK) == jobs
    assert sum(sum(read.sizes) for read in site.reads if read.file.kind is FileKind.INPUT) == expected_bytes


@pytest.mark.parametrize("kind", [FileKind.INPUT, FileKind.MANIFEST])
@pytest.mark.parametrize("is_corrupt", [False, True])
@pytest.mark.parametrize("chunk_bytes", [3, fetching.MAX_CHUNK_BYTES])
def test_unreadable_input_drops_the_lease_without_an_outcome(
    create_site, monkeypatch, kind, is_corrupt, chunk_bytes
):
    monkeypatch.setattr(fetching, "MAX_CHUNK_BYTES", chunk_bytes)

    async def run_leases():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            (file,) = [file for file in site.files if file.kind is kind]
            if is_corrupt:
                site.files[file][100] ^= 1
            else:
                del site.files[file]
            site.grant_lease(PATCH_BLOCK)
            await site.wait_until_idle()
            await asyncio.sleep(5)

    site = create_site()
    run_simulation(run_leases())
    assert not site.failures and not site.list_done_jobs(PATCH_BLOCK)
    assert [block for poll in site.polls for block in poll.unreadable_blocks] == [IMAGE_BLOCK]


def test_other_leases_run_while_an_input_read_is_retried(create_site):
    async def run_leases():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            await site.wait_until_idle()
            site.errors[READ_RANGES.name] = ErrorCode.UNREACHABLE
            site.grant_lease(PATCH_BLOCK, [0])
            site.grant_lease(IMAGE_BLOCK, [0])
            await asyncio.sleep(0.5)
            assert [completion.block for completion in site.completions] == [IMAGE_BLOCK, IMAGE_BLOCK]
            site.errors.clear()
            await site.wait_until_idle()

    site = create_site()
    run_simulation(run_leases())
    assert site.list_done_jobs(PATCH_BLOCK) == [0]


def test_spool_failure_drops_the_lease_without_blaming_the_input(create_site, monkeypatch, tmp_path, caplog):
    async def run_leases():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            site.grant_lease(PATCH_BLOCK)
            await site.wait_until_idle()

    monkeypatch.setattr(staging, "MAX_MEMORY_BYTES", 0)
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    site = create_site()
    run_simulation(run_leases())
    assert "cannot spool" in caplog.text
    assert not site.failures and not any(poll.unreadable_blocks for poll in site.polls)


@pytest.mark.parametrize("sleep_s", [0.0, 0.1])
@pytest.mark.parametrize("row_count", [0, 30])
def test_synthetic_pipeline_runs_to_a_catalog(sleep_s, row_count):
    site = FakeSite(
        build_one_shard_plan(image_seconds=sleep_s, patch_seconds=sleep_s, rows_per_patch=row_count)
    )
    manifest = run_simulation(run_campaign(site))
    assert set(manifest["catalog_row_count"].to_pylist()) == {row_count}


def test_value_larger_than_a_chunk_is_read_in_parts(create_site, monkeypatch):
    monkeypatch.setattr(fetching, "MAX_CHUNK_BYTES", 3)
    site = create_site()
    run_simulation(run_campaign(site))
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(compute_expected_inputs(site))
    assert max(sum(read.sizes) for read in site.reads if read.file.kind is FileKind.INPUT) < 6
