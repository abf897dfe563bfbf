"""Runs the worker's own conversion and hashing outside a worker, so that every contender shares them."""

import os
from typing import BinaryIO

import numpy as np

from skyledger.formats.digests import Digests, hash_ranges
from skyledger.pipeline import BatchResult, ImageBatch, PatchBatch
from skyledger.plan.images import describe_images
from skyledger.plan.plan import Plan
from skyledger.worker.results import ByteColumn, ResultConverter

SITE = "lyra"


def build_image_batch(plan: Plan, exposure_index: np.ndarray, detector: np.ndarray) -> ImageBatch:
    images = describe_images(plan.exposures, plan.camera, exposure_index, detector)
    return ImageBatch(**vars(images), site=SITE, attempt=1, parameters=plan.pipeline.parameters)


def encode_outputs(plan: Plan, batch: ImageBatch | PatchBatch, result: BatchResult) -> dict[str, ByteColumn]:
    """Return the bytes to store. A catalog becomes a Parquet leaf."""
    converter = ResultConverter(batch, plan.pipeline.stages[batch.stage_name])
    results = converter.convert_batch_result(np.arange(len(batch)), result)
    if results.failures:
        raise RuntimeError(f"a job failed, and is not retried: {next(iter(results.failures.values()))}")
    return results.outputs


def get_sizes(column: ByteColumn) -> np.ndarray:
    return np.frombuffer(column.sizes, np.int64)


def hash_column(column: ByteColumn) -> Digests:
    return hash_ranges(memoryview(column.data), np.append(0, get_sizes(column).cumsum()))


def sync_file(file: BinaryIO) -> None:
    file.flush()
    os.fdatasync(file.fileno())
