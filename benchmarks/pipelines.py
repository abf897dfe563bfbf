"""Pipeline functions that the benchmarks' workers import."""

import asyncio
import os
import random
import time
from collections.abc import AsyncIterator
from pathlib import Path

import numpy as np

from skyledger.pipeline import BatchResult, ImageBatch, ImageJob, PatchBatch, PatchJob, synthetic

IMAGE_OUTPUTS = ("image", "variance", "mask", "psf", "sources")
START_DTYPE = np.dtype([("job", "i8"), ("attempt", "i2")])


def echo_job(job: ImageJob) -> dict[str, bytes]:
    return dict.fromkeys(IMAGE_OUTPUTS, (job.exposure_id << 16 | job.detector).to_bytes(8, "little"))


async def echo_job_after_sleep(job: ImageJob) -> dict[str, bytes]:
    await asyncio.sleep(random.uniform(1, 3))  # Jobs that end together would share event loop iterations.
    return echo_job(job)


async def sleep_without_output(job: ImageJob) -> dict[str, bytes]:
    """An empty output needs no pack, so only the front ends and the registry do any work."""
    await asyncio.sleep(job.parameters["seconds"] * random.uniform(0.5, 1.5))
    return {"image": b""}


def echo_batch(batch: ImageBatch) -> BatchResult:
    return BatchResult(dict.fromkeys(IMAGE_OUTPUTS, compute_job_ids(batch)))


def run_loop(job: ImageJob) -> dict[str, bytes]:
    started_at, final_cpu_s = time.time(), time.process_time() + job.parameters["cpu_s"]
    while time.process_time() < final_cpu_s:
        sum(range(10_000))
    with open(job.parameters["log"], "a") as log:
        print(started_at, time.time(), file=log)
    return {"image": b""}


def echo_large_image(job: ImageJob) -> dict[str, bytes]:
    outputs = echo_job(job)
    return outputs | {"image": outputs["image"] * 2_500_000}


def skip_patches(batch: PatchBatch) -> BatchResult:
    return BatchResult({"empty": [b""] * len(batch)})


def write_random_image(job: ImageJob) -> dict[str, bytes]:
    return {"image": os.urandom(job.parameters["image_bytes"])}


def read_all_images(job: PatchJob) -> dict[str, bytes]:
    assert sum(len(image.read("image")) for image in job.inputs) == job.parameters["total_bytes"]
    return {"coadd": b""}


def run_logged_batch(batch: ImageBatch | PatchBatch) -> BatchResult:
    """Run either synthetic stage, after logging the start of each job."""
    _log_starts(batch)
    run_batch = synthetic.calibrate_images if isinstance(batch, ImageBatch) else synthetic.stack_patches
    return run_batch(batch)


async def run_logged_batch_with_sleep(batch: ImageBatch | PatchBatch) -> AsyncIterator[BatchResult]:
    _log_starts(batch)
    is_image = isinstance(batch, ImageBatch)
    run_batch = synthetic.calibrate_images_with_sleep if is_image else synthetic.stack_patches_with_sleep
    async for result in run_batch(batch):
        yield result


def compute_job_ids(batch: ImageBatch | PatchBatch) -> np.ndarray:
    """Return an int64 for each job that is unique across both stages."""
    return batch.exposure_id << 16 | batch.detector if isinstance(batch, ImageBatch) else ~batch.patch


def _log_starts(batch: ImageBatch | PatchBatch) -> None:
    starts = np.empty(len(batch), START_DTYPE)
    starts["job"], starts["attempt"] = compute_job_ids(batch), batch.attempt
    path = Path(batch.parameters["start_log_directory"], f"{batch.site}-{os.getpid()}")
    with path.open("ab", buffering=0) as log:
        log.write(starts.tobytes())
