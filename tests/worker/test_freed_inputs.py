"""A thread that outlives its job gets no wrong value from a freed input, and changes no other result."""

import asyncio
import os
from types import SimpleNamespace

import numpy as np
import pytest
import uvloop

from skyledger.pipeline.columns import FileColumn, InputUnavailableError, StreamedColumn
from skyledger.worker.processes import runner
from skyledger.worker.spooling import SpoolWriter
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, wait_until

VALUES = [b"a" * 5000, b"b" * 9000, b"c"]
READS = {
    "read_value": lambda column, _path: column.read_value(1),
    "read_values": lambda column, _path: column.read_values(np.array([1]))[0].as_py(),
    "copy_value": lambda column, path: column.copy_value(1, path) or path.read_bytes(),
}
parametrize_reads = pytest.mark.parametrize("read", READS.values(), ids=READS)

# The first job's thread caches a value after its cancellation. The second job waits for that.
SOURCE = """
import asyncio, os, time
import pyarrow as pa

CACHE, THREAD_JOBS = {{}}, []

def image(job): return {{"image": b"pixels", "mask": b""}}

def cache_image(job):
    THREAD_JOBS.append(job)
    try:
        while (value := job.inputs[0].read("image")) == b"pixels":
            time.sleep(0.01)
    except Exception:
        value = b"substitute"
    CACHE["image"] = value

async def patch(job):
    if job.attempt == 1:
        await asyncio.to_thread(cache_image, job)
    if job.attempt == 2 and (os.getpid() == {pid}) == {is_in_worker}:
        while not CACHE:
            if THREAD_JOBS:
                os.utime({flag_path!r}, (0, 0))  # `in_worker` forbids creating a file.
            await asyncio.sleep(0.01)
    value = CACHE.get("image") or job.inputs[0].read("image")
    return {{"coadd": b"<%s>" % value, "catalog": pa.table({{"ra": [job.ra], "dec": [job.dec]}})}}
"""


def create_writer():
    async def copy_values(images, write):
        for image in images.tolist():
            write(np.array([image]), 0, memoryview(VALUES[image]))

    sizes = np.array(list(map(len, VALUES)))
    locations = SimpleNamespace(pack_index=np.zeros(3, int), offset=sizes.cumsum() - sizes, size=sizes)
    fetcher = SimpleNamespace(packs=[], locations=locations, copy_values=copy_values)
    writer = SpoolWriter(fetcher, is_in_memory=True, stays_mapped=False)
    asyncio.run(writer.fetch_images(np.ones(3, bool)))
    return writer


@parametrize_reads
def test_evicted_value_is_unavailable_until_it_is_fetched_again(read, tmp_path):
    writer = create_writer()
    asyncio.run(writer.evict_images(np.array([True, False, True])))
    with pytest.raises(InputUnavailableError):
        read(writer.column, tmp_path / "copy")
    assert [writer.column.read_value(image) for image in (0, 2)] == VALUES[::2]
    asyncio.run(writer.fetch_images(np.ones(3, bool)))
    assert read(writer.column, tmp_path / "copy") == VALUES[1]


@pytest.mark.parametrize("name", ["read_value", "copy_value"])
def test_value_that_is_evicted_and_fetched_again_during_a_copy_is_unavailable(name, tmp_path):
    def replace_value(image):
        asyncio.run(writer.evict_images(np.zeros(3, bool)))
        zeros = memoryview(bytes(view_value(image)))
        asyncio.run(writer.fetch_images(np.ones(3, bool)))
        return zeros

    writer = create_writer()
    view_value, writer.column._view_value = writer.column._view_value, replace_value
    with pytest.raises(InputUnavailableError):
        READS[name](writer.column, tmp_path / "copy")
    assert not (tmp_path / "copy").exists()


@parametrize_reads
def test_removed_file_and_closed_stream_are_unavailable(read, tmp_path):
    for column in (
        FileColumn(tmp_path, np.ones(2, int)),
        StreamedColumn(f"{tmp_path}/socket", np.ones(2, int)),
    ):
        with pytest.raises(InputUnavailableError):
            read(column, tmp_path / "copy")


@pytest.mark.slow
@pytest.mark.parametrize("key", ["shares_module_state", "in_worker"])
def test_no_job_counts_after_a_cancelled_one_has_read_a_freed_input(
    install_pipeline, tmp_path_factory, monkeypatch, key
):
    async def run_leases():
        async with site.start_worker(2):
            await site.run_block(IMAGE_BLOCK)
            lease_id = site.grant_lease(PATCH_BLOCK, [0])
            site.grant_lease(PATCH_BLOCK, [1], attempt=2)
            await wait_until(lambda: not flag_path.stat().st_mtime)
            site.cancel_lease(lease_id)
            await site.wait_until_idle()
            if not site.list_done_jobs(PATCH_BLOCK):
                site.grant_lease(PATCH_BLOCK, [1], attempt=3)
                await site.wait_until_idle()

    for name in [name for name in os.environ if name.startswith("AWS_")]:
        monkeypatch.delenv(name)
    monkeypatch.setattr(runner, "MAX_UNSHARED_SLOTS", 1)
    (flag_path := tmp_path_factory.mktemp("flags") / "started").touch()
    source = SOURCE.format(flag_path=str(flag_path), pid=os.getpid(), is_in_worker=key == "in_worker")
    site = install_pipeline(source, patch={key: True, "unchecked_inputs": (str(flag_path),)})
    uvloop.run(run_leases())
    assert site.list_done_jobs(PATCH_BLOCK) == [1] and not site.failures
    assert any(b"<pixels>" in contents for contents in site.files.values())
