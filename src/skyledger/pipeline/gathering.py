"""The function of the implicit patch stage that partitions another stage's tables by position (R24)."""

from collections.abc import Mapping

import pyarrow as pa

from skyledger.formats.catalog import (
    CATALOG_OUTPUT,
    INDEX_ORDER,
    check_distinct_names,
    compute_row_cells,
    decode_described_table,
)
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
    tables = {}
    for item in inputs:
        if contents := item.read():
            table = decode_described_table(contents)
            if item.detector is None:
                tables[f"band {item.band!r}"] = table
            else:  # Other patches read an image too, and its job has published its rows without a position.
                key = f"exposure {item.exposure_id}, detector {item.detector}"
                tables[key] = _select_patch_rows(job, table)
    return concatenate_tables({key: table for key, table in tables.items() if table.num_rows})


def concatenate_tables(tables: Mapping[str, pa.Table]) -> pa.Table:
    """Raises `ValueError` if the types or units of a column conflict. The keys describe the tables' jobs."""
    if not tables:
        return pa.table({})
    large_columns = {name: key for key, table in tables.items() for name in list_large_integer_columns(table)}
    schema = unify_schemas({key: table.schema for key, table in tables.items()}, large_columns, "the job of")
    check_distinct_names(schema.names)
    widened = [widen_table(table, schema) for table in tables.values()]
    return pa.concat_tables(widened, promote_options="permissive")


def _select_patch_rows(job: PatchJob, table: pa.Table) -> pa.Table:
    table, _ = split_unlocated_rows(table)
    if not table.num_rows:
        return table
    return filter_rows(table, compute_row_cells(table)[1] >> 2 * (INDEX_ORDER - job.order) == job.patch)
