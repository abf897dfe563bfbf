"""The jobs of `[pipeline.synthetic.stages]`: random outputs whose seed depends on all input bytes."""

from typing import Any

import numpy as np
import pyarrow as pa
import xxhash

from skyledger.formats.columns import convert_to_arrow, get_value_buffers
from skyledger.pipeline import PatchBatch, SurveyBatch
from skyledger.pipeline.inputs import InputTable, SourceInputs
from skyledger.pipeline.jobs import Batch
from skyledger.pipeline.synthetic.draws import Seeds, Stream, derive_seeds, draw_bits, draw_uniform
from skyledger.plan.arrays import FloatArray, IntArray
from skyledger.plan.healpix import compute_positions

_KEY_NAMES = ("exposure_id", "detector", "patch", "band")
_MAX_CHUNK_WORDS = 1 << 16  # Keeps the temporary arrays in the CPU cache.
_IMAGE_SCATTER_DEG = 1e-4  # Rows lie this close to a detector's centre, and so inside any camera's detector.
_TABLE_SCHEMA = pa.schema(
    [
        pa.field("ra", pa.float64()),
        pa.field("dec", pa.float64()),
        pa.field("flux", pa.float32(), metadata={"unit": "ct", "ucd": "phot.count"}),
    ]
)


def derive_job_seeds(batch: Batch) -> Seeds:
    """A job's seed depends on its stage and its key."""
    keys = [key for name in _KEY_NAMES if (key := getattr(batch, name, None)) is not None]
    stage_seed = xxhash.xxh3_64_intdigest(batch.stage.encode())
    return derive_seeds(np.full(len(batch), stage_seed, np.uint64), *keys)


def generate_outputs(batch: Batch, _job_seeds: Seeds, noise_seeds: Seeds) -> dict[str, Any]:
    seeds = derive_seeds(noise_seeds, *map(_hash_source, batch.inputs.sources))
    sizes: dict[str, int] = batch.parameters["output_bytes"]
    data, start = _draw_bytes(seeds, sum(sizes.values())), 0
    outputs: dict[str, Any] = {}
    for name, size in sizes.items():
        outputs[name] = data[:, start : start + size]
        start += size
    for name in batch.parameters["table_outputs"]:
        outputs[name] = _build_tables(batch, derive_seeds(seeds, name))
    return outputs


def _hash_source(source: SourceInputs) -> Seeds:
    """A shared input has one item. Reading it in every call would take longer than the jobs themselves."""
    if source.job_rows is None:
        return np.frombuffer(source.shared_digest, np.uint64, 1)
    return np.array([_hash_rows(source.table, rows) for rows in source.job_rows], np.uint64)


def _hash_rows(table: InputTable, rows: IntArray) -> int:
    digest = xxhash.xxh3_64()
    for name in table.columns:
        for inputs in table.read_batches(name, rows):
            digest.update(get_value_buffers(inputs.data)[0])
    return digest.intdigest()


def _draw_bytes(seeds: Seeds, byte_count: int) -> np.ndarray[Any, np.dtype[np.uint8]]:
    """Return an array with the shape (jobs, byte_count)."""
    words = np.empty((len(seeds), (byte_count + 7) // 8), np.uint64)
    chunk_size = max(1, _MAX_CHUNK_WORDS // len(seeds))
    for start in range(0, words.shape[1], chunk_size):
        chunk = words[:, start : start + chunk_size]
        chunk[:] = draw_bits(seeds, Stream.PADDING, chunk.shape[1], start).T
    return words.view(np.uint8)[:, :byte_count]


def _build_tables(batch: Batch, seeds: Seeds) -> list[pa.Table]:
    row_count = batch.parameters["rows_per_job"]
    x, y, flux = np.split(draw_uniform(seeds, Stream.POSITION, 3 * row_count).T, 3, axis=1)
    columns = (*_compute_positions(batch, x, y), flux.astype(np.float32))
    arrays = [convert_to_arrow(column.ravel()) for column in columns]
    table = pa.Table.from_arrays(arrays, schema=_TABLE_SCHEMA)
    return [table.slice(index * row_count, row_count) for index in range(len(batch))]


def _compute_positions(batch: Any, x: FloatArray, y: FloatArray) -> tuple[FloatArray, FloatArray]:
    """Map fractions with the shape (jobs, rows) to each job's part of the sky."""
    if isinstance(batch, PatchBatch):  # The margin keeps rounding from moving a row into the next patch.
        return compute_positions(batch.patch[:, None], batch.order, 0.001 + 0.998 * x, 0.001 + 0.998 * y)
    if isinstance(batch, SurveyBatch):
        return 360 * x, 180 * y - 90
    ra = (batch.ra[:, None] + _IMAGE_SCATTER_DEG * (x - 0.5)) % 360
    return ra, np.clip(batch.dec[:, None] + _IMAGE_SCATTER_DEG * (y - 0.5), -90, 90)
