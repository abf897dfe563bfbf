"""The synthetic pipeline's batch functions, with their simulated sleeps, failures and stragglers."""

import asyncio
import secrets
from collections.abc import AsyncIterator, Callable, Mapping
from functools import partial
from typing import Any, TypeVar

import numpy as np

from skyledger.pipeline import BatchResult, ImageBatch, PatchBatch
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.synthetic.draws import Seeds, Stream, derive_seeds, draw_normal, draw_uniform
from skyledger.pipeline.synthetic.graph_stages import derive_job_seeds, generate_outputs
from skyledger.pipeline.synthetic.imaging import process_images
from skyledger.pipeline.synthetic.stacking import process_patches
from skyledger.plan.arrays import BoolArray
from skyledger.system.clock import get_time

STRAGGLER_FACTOR = 100
MAX_INLINE_BYTES = 1 << 18  # About 1 ms of computation, for which a switch to a thread is not worthwhile.
TIMER_RESOLUTION_S = 0.001  # uvloop truncates its clock and rounds its timers to this.
FAILURE_MESSAGE = "synthetic failure, drawn with pipeline.synthetic.failure_rate"

_BatchT = TypeVar("_BatchT", bound=Batch)
_Process = Callable[[_BatchT, Seeds, Seeds], Mapping[str, Any]]


def calibrate_images(batch: ImageBatch) -> BatchResult:
    return _run_jobs(process_images, batch, derive_seeds(batch.exposure_id, batch.detector))


def stack_patches(batch: PatchBatch) -> BatchResult:
    return _run_jobs(process_patches, batch, derive_seeds(batch.patch))


async def calibrate_images_with_sleep(batch: ImageBatch) -> AsyncIterator[BatchResult]:
    job_seeds = derive_seeds(batch.exposure_id, batch.detector)
    # Rendering uses about eight float32 arrays per image.
    job_bytes = 32 * batch.parameters["image_pixels"] ** 2 + batch.parameters["image_bytes"]
    median_s, is_small = batch.parameters["image_seconds"], len(batch) * job_bytes <= MAX_INLINE_BYTES
    async for result in _run_jobs_with_sleep(process_images, batch, job_seeds, median_s, is_small=is_small):
        yield result


async def stack_patches_with_sleep(batch: PatchBatch) -> AsyncIterator[BatchResult]:
    job_seeds, median_s = derive_seeds(batch.patch), batch.parameters["patch_seconds"]
    async for result in _run_jobs_with_sleep(process_patches, batch, job_seeds, median_s, is_small=False):
        yield result


def run_stage(batch: Batch) -> BatchResult:
    return _run_jobs(generate_outputs, batch, derive_job_seeds(batch))


async def run_stage_with_sleep(batch: Batch) -> AsyncIterator[BatchResult]:
    parameters, job_seeds = batch.parameters, derive_job_seeds(batch)
    reads_inputs = any(source.job_rows for source in batch.inputs.sources)
    byte_count = len(batch) * sum(parameters["output_bytes"].values())
    is_small = byte_count <= MAX_INLINE_BYTES and not (reads_inputs or parameters["table_outputs"])
    async for result in _run_jobs_with_sleep(
        generate_outputs, batch, job_seeds, parameters["seconds"], is_small=is_small
    ):
        yield result


def _run_jobs(process: _Process[_BatchT], batch: _BatchT, job_seeds: Seeds) -> BatchResult:
    noise_seeds, is_failed, _ = _draw_attempts(batch, job_seeds)
    return BatchResult(process(batch, job_seeds, noise_seeds), _list_errors(is_failed))


async def _run_jobs_with_sleep(
    process: _Process[_BatchT], batch: _BatchT, job_seeds: Seeds, median_s: float, *, is_small: bool
) -> AsyncIterator[BatchResult]:
    """Yield each job after its share of the batch's computation plus its own sleep."""
    started_at = get_time()
    noise_seeds, is_failed, is_straggler = _draw_attempts(batch, job_seeds)
    deviates = draw_normal(job_seeds, Stream.DURATION, 1)[0].astype(np.float64)
    sleep_s = median_s * np.exp(batch.parameters["duration_sigma"] * deviates)
    sleep_s[is_straggler] *= STRAGGLER_FACTOR

    # In order of completion, so that each yield is a slice.
    order = sleep_s.argsort(kind="stable")
    compute = partial(process, batch.select_jobs(order), job_seeds[order], noise_seeds[order])
    outputs = compute() if is_small else await asyncio.to_thread(compute)
    errors = _list_errors(is_failed[order])
    computation_s = (get_time() - started_at) / len(batch)
    deadlines = sleep_s[order] + (started_at + computation_s + TIMER_RESOLUTION_S)
    start = 0
    while start < len(batch):
        while (remaining_s := deadlines.item(start) - get_time()) > 0:
            await asyncio.sleep(max(remaining_s, TIMER_RESOLUTION_S))
        rows = slice(start, int(deadlines.searchsorted(get_time(), "right")))
        columns = {name: column[rows] for name, column in outputs.items()}
        yield BatchResult(columns, errors and errors[rows], order[rows])
        start = rows.stop


def _draw_attempts(batch: Batch, job_seeds: Seeds) -> tuple[Seeds, BoolArray, BoolArray]:
    """Return the seed of each attempt's noise, whether it fails, and whether it is a straggler."""
    parameters = batch.parameters
    if parameters["deterministic"]:
        noise_seeds, fault_seeds = job_seeds, derive_seeds(job_seeds, batch.site, batch.attempt)
    else:
        noise_seeds = fault_seeds = derive_seeds(job_seeds, secrets.randbits(63))
    failure, straggler = draw_uniform(fault_seeds, Stream.FAULT, 2)
    return noise_seeds, failure < parameters["failure_rate"], straggler < parameters["straggler_rate"]


def _list_errors(is_failed: BoolArray) -> list[str | None] | None:
    if not is_failed.any():
        return None
    return [FAILURE_MESSAGE if has_failed else None for has_failed in is_failed.tolist()]
