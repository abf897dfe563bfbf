"""Chooses each table's schema from those of its leaves."""

from collections.abc import Sequence

import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT, format_schema
from skyledger.formats.table_leaves import unify_leaf_schemas
from skyledger.protocol.release import SchemaSample
from skyledger.release import hats
from skyledger.system.errors import ReleaseRefusedError


def choose_schema(table: str, samples: Sequence[SchemaSample]) -> tuple[pa.Schema, bool]:
    """Return the table's schema, and whether any leaf has another."""
    distinct: dict[str, tuple[int, pa.Schema]] = {}
    for sample in sorted(samples, key=lambda sample: sample.patch):
        schema = pa.ipc.read_schema(pa.py_buffer(sample.schema))
        distinct.setdefault(format_schema(schema), (sample.patch, schema))
    if table == CATALOG_OUTPUT and len(distinct) > 1:  # Workers convert its leaves, so this is a defect.
        reasons = [
            f"catalog schemas differ: patch {patch} has columns {columns}"
            for columns, (patch, _) in distinct.items()
        ]
        raise ReleaseRefusedError(reasons, is_permanent=True)
    try:
        return unify_leaf_schemas(dict(distinct.values())) or hats.EMPTY_CATALOG_SCHEMA, len(distinct) > 1
    except ValueError as error:
        reason = (
            f"table {table!r} has no common schema: {error}; "
            f"run the patch jobs again in a new campaign that declares pipeline.patch.table_columns.{table}"
        )
        raise ReleaseRefusedError([reason], is_permanent=True) from error
