"""Gives every patch's catalog the stage's `catalog_columns`, because a release has one schema."""

from collections.abc import Mapping

import pyarrow as pa

from skyledger.config.pipeline import StageConfig


def resolve_column_types(config: StageConfig) -> dict[str, pa.DataType]:
    return {name: _resolve_type(alias) for name, alias in config.parse_catalog_columns().items()}


def _resolve_type(alias: str) -> pa.DataType:
    item_type = pa.type_for_alias(alias.removesuffix("[]"))
    return pa.list_(item_type) if alias.endswith("[]") else item_type


def cast_catalog(table: pa.Table, types: Mapping[str, pa.DataType]) -> pa.Table:
    """Reorder and cast the columns, unless `types` is empty. Raises `ValueError` if they do not fit."""
    if not types or not table.num_rows:
        return table
    if sorted(table.column_names) != sorted(types):
        raise ValueError(f"catalog has the columns {table.column_names}; catalog_columns has {list(types)}")
    columns = []
    for name, column_type in types.items():
        try:
            columns.append(table[name].cast(column_type))
        except pa.ArrowException as error:
            raise ValueError(f"catalog column {name!r} cannot be cast to {column_type}: {error}") from error
    fields = [pa.field(name, types[name], metadata=table.field(name).metadata) for name in types]
    return pa.Table.from_arrays(columns, schema=pa.schema(fields))
