"""Large inputs are fetched once for all leases, and no job can damage them for another."""

import os
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest
import uvloop

from skyledger.pipeline.columns import FileColumn
from skyledger.protocol.files import FileKind
from skyledger.protocol.resources import Resources
from skyledger.worker import cache, staging
from tests.worker.pipelines import calibrate_image, concatenate_inputs, parametrize_forms
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, PIPELINE_MODULE
from tests.worker.test_inputs import compute_expected_inputs, join_images

FUNCTIONS = """
import os, pathlib, tempfile
from tests.worker.pipelines import calibrate_image as image

def patch(job):
    directory = pathlib.Path(tempfile.gettempdir())
    assert not os.listdir(directory)
    (directory / "coadd").write_bytes(b"".join(item.get_path("image").read_bytes() for item in job.inputs))
    (directory / "catalog").write_text(f"ra,dec\\n{job.ra},{job.dec}\\n")
    return {name: directory / name for name in ("coadd", "catalog")}
"""
DAMAGING_FUNCTIONS = """
import numpy as np
from tests.worker.pipelines import calibrate_image as image, concatenate_inputs, wrap_async, wrap_batch

mappings = []

def patch(job):
    paths = [item.get_path("image") for item in job.inputs]
    while mappings:  # Those of the previous job.
        mappings.pop()[:] = 0
    outputs = concatenate_inputs(job) | {{"coadd": b"".join(path.read_bytes() for path in paths)}}
    for path in paths:
        {statement}
    return outputs

patch_batch = wrap_async(wrap_batch(patch))
"""


@pytest.fixture(autouse=True)
def temporary_directory(tmp_path, monkeypatch):
    (directory := tmp_path / "temporary").mkdir()
    monkeypatch.setattr(tempfile, "tempdir", str(directory))
    monkeypatch.setattr(staging, "MIN_CACHED_VALUE_BYTES", 3)  # Images are cached, and masks are spooled.
    yield directory
    assert not list(directory.glob("skyledger-job-*"))


def run_patches(site, jobs_per_lease=30, before_patches=lambda: None):
    """Lease the remaining patch jobs until all are done or one has an unreadable input."""

    async def run_campaign():
        async with site.start_worker(2, resources=Resources(2, 1000)):
            await site.run_block(IMAGE_BLOCK)
            before_patches()
            while jobs := sorted(set(range(site.plan.graph.patch_job_count)) - set(site.list_done_jobs(0))):
                for start in range(0, len(jobs), jobs_per_lease):
                    site.grant_lease(PATCH_BLOCK, jobs[start : start + jobs_per_lease])
                await site.wait_until_idle()
                assert not site.failures, site.failures[0].message
                if any(poll.unreadable_blocks for poll in site.polls):
                    return
            site.seal_block(PATCH_BLOCK)
            assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(compute_expected_inputs(site))

    uvloop.run(run_campaign())


@pytest.mark.slow
@pytest.mark.parametrize("max_bytes", [100, 1 << 20])
def test_leases_share_a_bounded_cache(create_site, monkeypatch, temporary_directory, max_bytes):
    def stack(job):
        file_names.append({path.name for path in temporary_directory.glob("*/[0-9]*")})
        values = [value for batch in job.read_batches("image") for value in batch.data.to_pylist()]
        return concatenate_inputs(job) | {"coadd": b"".join(values)}

    monkeypatch.setattr(cache, "MAX_BYTES_PER_SLOT", max_bytes)
    site, file_names = create_site(patch=stack), []
    run_patches(site, jobs_per_lease=1)
    fetch_count, peak_count = len(set().union(*file_names)), max(map(len, file_names))
    assert fetch_count == 189 if max_bytes > 100 else peak_count < 60


@pytest.mark.slow
@pytest.mark.parametrize(
    "statement", ['test "$(stat -c %F%h "$path")" = "regular file1"', 'echo x > "$path"']
)
def test_command_gets_its_own_regular_files(install_pipeline, statement):
    script = f'printf "ra,dec\\n$0,$1\\n" > catalog; shift; cat "$@" > coadd; for path; do {statement}; done'
    command = ("sh", "-ec", script, "{ra}", "{dec}", "{inputs.image}")
    run_patches(site := install_pipeline(FUNCTIONS, patch={"function": None, "command": command}))
    assert not site.cancelled_slot_seconds


@pytest.mark.slow
@pytest.mark.parametrize(
    ("statement", "min_cached_bytes", "keys"),
    [
        ("path.unlink()", 3, {}),
        ("np.memmap(path)[:] += 1", 3, {}),
        ("mappings.append(np.memmap(path))", 3, {}),
        ("path.write_text('')", 1000, {"function": None, "batch_function": f"{PIPELINE_MODULE}:patch_batch"}),
    ],
)
def test_function_changes_only_its_own_inputs(
    install_pipeline, monkeypatch, statement, min_cached_bytes, keys
):
    monkeypatch.setattr(staging, "MIN_CACHED_VALUE_BYTES", min_cached_bytes)
    run_patches(site := install_pipeline(DAMAGING_FUNCTIONS.format(statement=statement), patch=keys))
    assert not site.cancelled_slot_seconds


def test_only_an_intact_copy_is_lent_again(tmp_path):
    column, path = FileColumn(tmp_path, np.array([6])), tmp_path / "input"
    column.file_numbers[0] = 7
    (tmp_path / "7").write_bytes(b"pixels")
    column.create_copy(0, path)
    for contents, is_lent_again in ((b"pixels", True), (b"pixelz", False), (b"pixels!", False)):
        path.write_bytes(contents)
        os.utime(path, (0, 0))
        column.reclaim_copy(0, path)
        column.create_copy(0, path)
        assert (path.read_bytes(), path.stat().st_mtime == 0) == (b"pixels", is_lent_again)


@pytest.mark.slow
@pytest.mark.parametrize("min_cached_bytes", [3, sys.maxsize])
def test_function_takes_and_returns_paths(install_pipeline, monkeypatch, min_cached_bytes):
    monkeypatch.setattr(staging, "MIN_CACHED_VALUE_BYTES", min_cached_bytes)
    run_patches(site := install_pipeline(FUNCTIONS))
    assert set(site.seal_block(PATCH_BLOCK)["catalog_row_count"].to_pylist()) == {1}


@pytest.mark.slow
@parametrize_forms
def test_every_form_can_return_a_path(create_site, tmp_path, wrap, is_batch):
    def calibrate(job):
        outputs, path = calibrate_image(job), Path(tmp_path, str(job.detector))
        path.write_bytes(outputs["image"])
        return outputs | {"image": path}

    run_patches(site := create_site(wrap(calibrate), batch_stages=["image"] * is_batch))
    assert PATCH_BLOCK in site.manifests


def test_corrupt_input_never_enters_the_cache(create_site):
    def corrupt_pack():
        (pack,) = [file for file in site.files if file.kind is FileKind.INPUT]
        site.files[pack][:] = bytes(pack.size)

    run_patches(site := create_site(), before_patches=corrupt_pack)
    assert not site.list_done_jobs(PATCH_BLOCK)
    assert {block for poll in site.polls for block in poll.unreadable_blocks} == {IMAGE_BLOCK}
