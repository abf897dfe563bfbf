"""A pipeline in which every attempt gives different bytes, and the catalog lists the bytes that were read."""

import asyncio
import hashlib
import random

import pyarrow as pa

import skyledger
from tests.history.checker.release import INPUT_COLUMNS

FAILURE_RATE = 0.002
EXCLUSION_RATE = 0.001
IMAGE_BYTES = 512
FAILING_MAX_ATTEMPTS = 3  # The `max_attempts` of a campaign with the parameter `failing_job_period`.
PERMANENT_CAUSE = "permanent failure"
CATALOG_SCHEMA = pa.schema(
    zip(
        ["ra", "dec", *INPUT_COLUMNS],
        [pa.float64(), pa.float64(), pa.string(), pa.int64(), pa.binary()],
        strict=True,
    )
)


async def calibrate_image(job: skyledger.ImageJob) -> dict[str, bytes]:
    if period := job.parameters.get("failing_job_period"):
        remainder = random.Random(f"{job.exposure_id} {job.detector}").randrange(period)
        if remainder == 0:
            raise RuntimeError(PERMANENT_CAUSE)
        if remainder == 1 and job.attempt <= FAILING_MAX_ATTEMPTS:
            raise RuntimeError("failure until a retry")
    await asyncio.sleep(job.parameters["image_seconds"] * random.uniform(0.5, 1.5))
    if random.random() < FAILURE_RATE:
        raise RuntimeError("injected failure")
    if random.random() < EXCLUSION_RATE:
        raise skyledger.ExcludeJob("injected exclusion")
    # The size of "sources" identifies the pipeline version that ran.
    return {
        "image": random.randbytes(IMAGE_BYTES),
        "sources": random.randbytes(job.parameters["sources_bytes"]),
    }


def list_inputs(job: skyledger.PatchJob) -> dict[str, bytes | pa.Table]:
    rows = [
        (job.ra, job.dec, str(item.exposure_id), item.detector, hashlib.sha256(item.read("image")).digest())
        for item in job.inputs
    ]
    records = [dict(zip(CATALOG_SCHEMA.names, row, strict=True)) for row in rows]
    return {"coadd": random.randbytes(16), "catalog": pa.Table.from_pylist(records, CATALOG_SCHEMA)}
