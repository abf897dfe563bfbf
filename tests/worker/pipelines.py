"""Small pipeline functions, and adapters from a plain `function` to each of the other four forms."""

import asyncio

import pyarrow as pa
import pytest

import skyledger


def calibrate_image(job):
    return {"image": f"<{job.exposure_id}/{job.detector}>".encode(), "mask": b"m" * (job.detector % 3)}


def concatenate_inputs(job):
    catalog = pa.table({"ra": [job.ra, job.ra + 20], "dec": [job.dec, job.dec]})
    return {"coadd": b"".join(item.read("image") for item in job.inputs), "catalog": catalog}


def wrap_async(function):
    async def run_function(argument):
        await asyncio.sleep(0)
        return function(argument)

    return run_function


def wrap_batch(function):
    def run_batch(batch):
        rows = [function(job) for job in batch]
        return {name: [row[name] for row in rows if name in row] for name in rows[0]}

    return run_batch


def wrap_generator(function):
    async def run_batch(batch):
        for index in reversed(range(len(batch))):
            yield skyledger.BatchResult(wrap_batch(function)([batch[index]]), indexes=[index])

    return run_batch


parametrize_forms = pytest.mark.parametrize(
    ("wrap", "is_batch"),
    [
        pytest.param(lambda function: function, False, id="function"),
        pytest.param(wrap_async, False, id="async_function"),
        pytest.param(wrap_batch, True, id="batch"),
        pytest.param(lambda function: wrap_async(wrap_batch(function)), True, id="async_batch"),
        pytest.param(wrap_generator, True, id="generator"),
    ],
)
