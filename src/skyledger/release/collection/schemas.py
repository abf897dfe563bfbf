"""Chooses each table's schema from those of its leaves."""

from collections.abc import Sequence

import pyarrow as pa

from skyledger.formats.catalog import ADDED_COLUMNS, CATALOG_OUTPUT, check_distinct_names, format_schema
from skyledger.formats.catalog_schema import format_compatible_schema, unify_schemas
from skyledger.formats.numeric_types import has_untyped_item
from skyledger.formats.table_leaves import unify_leaf_schemas
from skyledger.protocol.release import SchemaSample
from skyledger.release import hats
from skyledger.specs.pipeline import UNLOCATED_SUFFIX
from skyledger.system.errors import ReleaseRefusedError


def choose_schema(
    table: str,
    samples: Sequence[SchemaSample],
    stage_key: str = "patch",
    *,
    is_flat: bool = False,
    has_unchecked_ids: bool = False,
    has_unchecked_names: bool = False,
) -> tuple[pa.Schema, bool]:
    """Return the table's schema, and whether any leaf has another. `stage_key` is below `pipeline`.

    With `has_unchecked_ids`, the samples may not report large integers under the names of `ADDED_COLUMNS`.
    With `has_unchecked_names`, column names may differ only in letter case, as an earlier build allowed.
    """
    distinct: dict[str, tuple[int, pa.Schema]] = {}
    large_columns: dict[str, int] = {}
    for sample in sorted(samples, key=lambda sample: sample.patch):
        schema = pa.ipc.read_schema(pa.py_buffer(sample.schema))
        large_columns |= {name.decode(): int(patch) for name, patch in (schema.metadata or {}).items()}
        if has_unchecked_ids:
            large_columns |= {name: sample.patch for name in ADDED_COLUMNS if name in schema.names}
        distinct.setdefault(format_schema(schema), (sample.patch, schema))
    # Workers convert the catalog's leaves, so any other difference is a defect.
    if table == CATALOG_OUTPUT and not _are_compatible([schema for _, schema in distinct.values()]):
        reasons = [
            f"catalog schemas differ: patch {patch} has columns {columns}"
            for columns, (patch, _) in distinct.items()
        ]
        raise ReleaseRefusedError(reasons, is_permanent=True)
    try:
        if is_flat:  # Jobs of different blocks may have equal indexes.
            schemas = dict(enumerate(schema for _, schema in distinct.values()))
            schema = unify_schemas(schemas, dict.fromkeys(large_columns, 0), "schema")
        else:
            schema = unify_leaf_schemas(dict(distinct.values()), large_columns) or hats.EMPTY_CATALOG_SCHEMA
        if not has_unchecked_names:
            check_distinct_names(schema.names)
        return schema, len(distinct) > 1
    except ValueError as error:
        name = table.removesuffix(UNLOCATED_SUFFIX) if is_flat else table
        key = "catalog_columns" if name == CATALOG_OUTPUT else f"table_columns.{name}"
        reason = (
            f"table {table!r} has no common schema: {error}; "
            f"run its jobs again in a new campaign that declares pipeline.{stage_key}.{key}"
        )
        raise ReleaseRefusedError([reason], is_permanent=True) from error


def _are_compatible(schemas: Sequence[pa.Schema]) -> bool:
    """An item that had no value in the first leaf, such as a struct's field, may have any type in others."""
    untyped = {field.name for schema in schemas for field in schema if has_untyped_item(field.type)}
    typed_schemas = (pa.schema(field for field in schema if field.name not in untyped) for schema in schemas)
    return len(set(map(format_compatible_schema, typed_schemas))) <= 1
