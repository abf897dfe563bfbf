"""A pipeline in which every attempt gives different bytes, and the catalog lists the bytes that were read."""

import asyncio
import hashlib
import json
import os
import random
import signal
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa

import skyledger
from skyledger.formats.columns import convert_to_arrow, encode_strings
from tests.history.checker.release import INPUT_COLUMNS, KEY_COLUMNS

FAILURE_RATE = 0.002
EXCLUSION_RATE = 0.001
IMAGE_BYTES = 512
IMAGE_CRASH_PERIOD, PATCH_CRASH_PERIOD = 10_000, 200  # About two jobs of each stage.
FAILING_MAX_ATTEMPTS = 3  # The `max_attempts` of a campaign with the parameter `failing_job_period`.
PERMANENT_CAUSE = "permanent failure"
CATALOG_SCHEMA = pa.schema(
    zip(
        ["ra", "dec", *INPUT_COLUMNS],
        [pa.float64(), pa.float64(), pa.string(), pa.int64(), pa.binary()],
        strict=True,
    )
)


def crash_process(job: skyledger.ImageJob | skyledger.PatchJob, label: str, period: int) -> None:
    """With the parameter `crash_log`, the first attempt of one job in `period` kills its process."""
    if "crash_log" in job.parameters and job.attempt == 1 and not random.Random(label).randrange(period):
        with Path(job.parameters["crash_log"]).open("a") as file:
            print(label, file=file)
        os.kill(os.getpid(), signal.SIGKILL)


async def calibrate_image(job: skyledger.ImageJob) -> dict[str, bytes]:
    if period := job.parameters.get("failing_job_period"):
        remainder = random.Random(f"{job.exposure_id} {job.detector}").randrange(period)
        if remainder == 0:
            raise RuntimeError(PERMANENT_CAUSE)
        if remainder == 1 and job.attempt <= FAILING_MAX_ATTEMPTS:
            raise RuntimeError("failure until a retry")
    await asyncio.sleep(job.parameters["image_seconds"] * random.uniform(0.5, 1.5))
    crash_process(job, f"image-{job.exposure_id}-{job.detector}", IMAGE_CRASH_PERIOD)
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
    crash_process(job, f"patch-{job.patch}", PATCH_CRASH_PERIOD)
    # `pyarrow.array` would import pandas in each of several hundred child processes.
    row_count = len(job.inputs)
    digests = b"".join(hashlib.sha256(item.read("image")).digest() for item in job.inputs)
    columns = [
        convert_to_arrow(np.full(row_count, job.ra)),
        convert_to_arrow(np.full(row_count, job.dec)),
        encode_strings(np.arange(row_count), [str(item.exposure_id) for item in job.inputs]),
        convert_to_arrow(np.array([item.detector for item in job.inputs], np.int64)),
        convert_to_arrow(np.frombuffer(digests, "V32")),
    ]
    catalog = pa.Table.from_arrays(columns, CATALOG_SCHEMA.names).cast(CATALOG_SCHEMA)
    if job.parameters.get("has_schema_conflicts"):  # The type differs between sites. Every value fits each.
        count_type = {"lyra": np.int16, "westhaven": np.int32}.get(job.site, np.int64)
        catalog = catalog.append_column(
            "input_count", convert_to_arrow(np.full(row_count, row_count, count_type))
        )
    return {"coadd": random.randbytes(16), "catalog": catalog}


async def summarize_inputs(job: Any) -> dict[str, bytes | pa.Table]:
    """Run a job of a later stage of graph.toml, and append what it read and returned to `attempt_log`."""
    await asyncio.sleep(job.parameters["image_seconds"] * random.uniform(0.5, 1.5))
    if random.random() < FAILURE_RATE:
        raise RuntimeError("injected failure")
    outputs = {"result": random.randbytes(16)}
    attempt = {
        "campaign": job.parameters.get("label"),
        "stage": job.stage,
        "key": _get_key(job),
        "result": hashlib.sha256(outputs["result"]).hexdigest(),
        "inputs": {
            name: [(_get_key(item), hashlib.sha256(item.read()).hexdigest()) for item in items]
            for name, items in job.inputs.items()
        },
    }
    with Path(job.parameters["attempt_log"]).open("ab", buffering=0) as file:  # One write is atomic.
        file.write(json.dumps(attempt).encode() + b"\n")
    if job.stage == "measure":
        columns = [convert_to_arrow(np.full(1, value)) for value in (job.ra, job.dec)]
        outputs["catalog"] = pa.Table.from_arrays(columns, ["ra", "dec"])
    return outputs


def _get_key(job: Any) -> list[int]:
    return [value for name in KEY_COLUMNS if (value := getattr(job, name, None)) is not None]
