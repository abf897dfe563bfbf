"""The function of the implicit patch stage that partitions another stage's tables by position (R24)."""

import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT, INDEX_ORDER, compute_row_cells, decode_described_table
from skyledger.formats.catalog_schema import unify_schemas, widen_table
from skyledger.formats.flat_tables import filter_rows
from skyledger.formats.numeric_types import list_large_integer_columns
from skyledger.formats.table_leaves import split_unlocated_rows
from skyledger.pipeline.inputs import InputSequence
from skyledger.pipeline.jobs import PatchJob


def gather_tables(job: PatchJob) -> dict[str, pa.Table]:
    names = {key: key.partition(".")[2] for key in job.inputs}
    return {
        name: _merge_tables(job, job.inputs[key]) for key, name in names.items() if name != CATALOG_OUTPUT
    }


def _merge_tables(job: PatchJob, inputs: InputSequence) -> pa.Table:
    tables = []
    for item in inputs:
        if contents := item.read():
            table = decode_described_table(contents)
            # Other patches read an image too, and its own job has published its rows without a position.
            tables.append(table if item.detector is None else _select_patch_rows(job, table))
    if not (tables := [table for table in tables if table.num_rows]):
        return pa.table({})
    if all(table.schema.equals(tables[0].schema) for table in tables):
        return pa.concat_tables(tables)
    large_columns = {
        name: index for index, table in enumerate(tables) for name in list_large_integer_columns(table)
    }
    schema = unify_schemas(dict(enumerate(table.schema for table in tables)), large_columns, "input")
    return pa.concat_tables([widen_table(table, schema) for table in tables], promote_options="permissive")


def _select_patch_rows(job: PatchJob, table: pa.Table) -> pa.Table:
    table, _ = split_unlocated_rows(table)
    if not table.num_rows:
        return table
    return filter_rows(table, compute_row_cells(table)[1] >> 2 * (INDEX_ORDER - job.order) == job.patch)
