"""A function reads large inputs on demand if they would not fit under TMPDIR."""

import pytest
import uvloop

from skyledger.protocol.files import FileKind
from skyledger.software.records import Record
from skyledger.worker import fetching, staging
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, wait_until
from tests.worker.test_inputs import compute_expected_inputs, join_images

pytestmark = pytest.mark.slow

FUNCTIONS = """
import pathlib
import pyarrow as pa
from tests.worker.pipelines import calibrate_image as image

def patch(job):
    try:
        values = [item.read("image") for item in job.inputs]
        assert values == [item.get_path("image").read_bytes() for item in job.inputs]
        assert values == [value for batch in job.read_batches("image") for value in batch.data.to_pylist()]
    except Exception:
        values = [b"ignored an error"]
    return {"coadd": b"".join(values), "catalog": pa.table({"ra": [job.ra], "dec": [job.dec]})}
"""


@pytest.fixture
def site(install_pipeline, monkeypatch):
    monkeypatch.setattr(staging, "MIN_CACHED_VALUE_BYTES", 3)  # Images are large, and masks are spooled.
    monkeypatch.setattr(staging, "MAX_STAGED_DISK_SHARE", 0)
    monkeypatch.setattr(staging, "CacheWriter", type("UnusedWriter", (), {}))
    monkeypatch.setattr(fetching, "MAX_CHUNK_BYTES", 8)
    return install_pipeline(FUNCTIONS, image={"shares_module_state": True})


def test_function_reads_every_input_without_a_cached_file_or_an_opaque_fact(site):
    async def run_campaign():
        async with site.start_worker(2):
            await site.run_block(IMAGE_BLOCK)
            await site.run_block(PATCH_BLOCK)

    uvloop.run(run_campaign())
    assert site.read_outputs(PATCH_BLOCK, "coadd") == join_images(compute_expected_inputs(site))
    assert not site.cancelled_slot_seconds
    files = {file for item in site.completions for file in item.list_records()}
    facts = [fact for file in files for fact in Record.decode(bytes(site.files[file])).facts]
    assert facts and not [name for aspect, name in facts if aspect == "opaque" or "stream-" in name]


def test_job_that_ignores_a_corrupt_input_is_given_back_without_an_outcome(site):
    async def run_campaign():
        async with site.start_worker(1):
            await site.run_block(IMAGE_BLOCK)
            for pack in [file for file in site.files if file.kind is FileKind.INPUT]:
                site.files[pack][:] = bytes(pack.size)
            site.grant_lease(PATCH_BLOCK, [0, 1, 2])
            await site.wait_until_idle()
            await wait_until(lambda: site.cancelled_slot_seconds)

    uvloop.run(run_campaign())
    assert not site.list_done_jobs(PATCH_BLOCK) and not site.failures
    assert {block for poll in site.polls for block in poll.unreadable_blocks} == {IMAGE_BLOCK}
