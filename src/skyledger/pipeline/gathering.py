"""The function of the implicit patch stage that partitions another stage's tables by position (R24).

About ten patches read each image, so a call takes many patches and decodes each image once for all of them.
"""

from collections.abc import Iterator, Mapping, Sequence
from itertools import pairwise

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import (
    CATALOG_OUTPUT,
    INDEX_ORDER,
    check_distinct_names,
    compute_row_cells,
    decode_table,
    describe_columns,
)
from skyledger.formats.catalog_schema import unify_schemas, widen_table
from skyledger.formats.flat_tables import filter_rows, find_located_rows, group_by_schema
from skyledger.formats.leaf_columns import take_rows
from skyledger.formats.numeric_types import list_large_integer_columns
from skyledger.pipeline.inputs import InputTable, SourceInputs
from skyledger.pipeline.jobs import PatchBatch
from skyledger.plan.arrays import IntArray, sort_unique

# Summed over a call's jobs. The call then takes about the leader's `HORIZON_S`, so leases fill all slots.
MAX_CALL_INPUT_BYTES = 64 << 20


def gather_tables(batch: PatchBatch) -> dict[str, list[pa.Table]]:
    return {
        name: _merge_tables(batch, source, name)
        for source in batch.inputs.sources
        for name in source.table.columns
        if name != CATALOG_OUTPUT
    }


def count_call_jobs(sources: Sequence[SourceInputs], indexes: IntArray) -> int:
    """Return how many of the jobs at `indexes` one call takes, starting with the first."""
    byte_count = 0
    for job_count, index in enumerate(indexes.tolist()):
        for source in sources:
            rows = source.get_rows(index)
            byte_count += sum(int(column.sizes[rows].sum()) for column in source.table.columns.values())
        if byte_count > MAX_CALL_INPUT_BYTES:
            return max(1, job_count)
    return len(indexes)


def concatenate_tables(tables: Mapping[str, pa.Table]) -> pa.Table:
    """Raises `ValueError` if the types or units of a column conflict. The keys describe the tables' jobs."""
    groups = group_by_schema(tables)
    if len(groups) < 2:
        return pa.concat_tables(tables.values()) if tables else pa.table({})
    merged = {next(iter(group)): pa.concat_tables(group.values()) for group in groups}
    large_columns = {
        name: next(key for key, table in group.items() if list_large_integer_columns(table.select([name])))
        for group, rows in zip(groups, merged.values(), strict=True)
        for name in list_large_integer_columns(rows)
    }
    schema = unify_schemas({key: rows.schema for key, rows in merged.items()}, large_columns, "the job of")
    check_distinct_names(schema.names)
    widened = {}
    for group, rows in zip(groups, merged.values(), strict=True):
        rows, start = widen_table(rows, schema), 0
        for key, table in group.items():
            widened[key] = rows.slice(start, table.num_rows)
            start += table.num_rows
    return pa.concat_tables([widened[key] for key in tables], promote_options="permissive")


def _merge_tables(batch: PatchBatch, source: SourceInputs, name: str) -> list[pa.Table]:
    """Return each job's table. Its rows are in the order of the job's inputs."""
    inputs, job_rows = source.table, [source.get_rows(index) for index in range(len(batch))]
    parts: dict[tuple[int, int], pa.Table] = {}  # By job index and row of `inputs`.
    for rows, row_counts, table in _decode_inputs(inputs, name, sort_unique(np.concatenate(job_rows))):
        input_rows = rows.repeat(row_counts)
        if inputs.patch is None:
            # The image's job has published its rows without a position.
            is_located = find_located_rows(table)
            if not is_located.any():
                continue
            table, input_rows = filter_rows(table, is_located), input_rows[is_located]
            patches = compute_row_cells(table)[1] >> 2 * (INDEX_ORDER - batch.order)
        else:
            patches = inputs.patch[input_rows]
        parts.update(_split_by_job(table, input_rows, patches, batch.patch))
    return [
        concatenate_tables(
            {_format_job(inputs, row): parts[index, row] for row in rows.tolist() if (index, row) in parts}
        )
        for index, rows in enumerate(job_rows)
    ]


def _decode_inputs(
    inputs: InputTable, name: str, rows: IntArray
) -> Iterator[tuple[IntArray, list[int], pa.Table]]:
    """Yield ascending `rows` whose tables have one schema, their row counts, and their concatenation."""
    rows, start = rows[inputs.get_column(name).sizes[rows] > 0], 0
    for values in inputs.read_batches(name, rows):
        batch_rows = rows[start : start + len(values)].tolist()
        start += len(values)
        tables = {
            row: decode_table(value.as_buffer()) for row, value in zip(batch_rows, values.data, strict=True)
        }
        for group in group_by_schema(tables):
            row_counts = [table.num_rows for table in group.values()]
            yield np.array(list(group)), row_counts, describe_columns(pa.concat_tables(group.values()))


def _split_by_job(
    table: pa.Table, input_rows: IntArray, patches: IntArray, job_patches: IntArray
) -> Iterator[tuple[tuple[int, int], pa.Table]]:
    """Yield a job index and an input row with their rows of `table`. `input_rows` are ascending."""
    job_order = job_patches.argsort()
    jobs = job_order.take(job_patches.searchsorted(patches, sorter=job_order), mode="clip")
    rows = np.flatnonzero(job_patches[jobs] == patches)
    rows = rows[jobs[rows].argsort(kind="stable")]
    table, jobs, input_rows = take_rows(table, rows), jobs[rows], input_rows[rows]
    starts = np.flatnonzero(np.diff(jobs, prepend=-1) | np.diff(input_rows, prepend=-1))
    for start, stop in pairwise([*starts.tolist(), len(rows)]):
        yield (jobs.item(start), input_rows.item(start)), table.slice(start, stop - start)


def _format_job(inputs: InputTable, row: int) -> str:
    if inputs.exposure_id is not None and inputs.detector is not None:
        return f"exposure {inputs.exposure_id.item(row)}, detector {inputs.detector.item(row)}"
    assert inputs.band is not None
    return f"band {inputs.band.item(row)!r}"
