"""Chooses the columns of a cone search, and groups them for reading."""

import hashlib
from typing import NamedTuple

import pyarrow as pa

from skyledger.formats.catalog import ADDED_COLUMNS, CATALOG_OUTPUT, INDEX_COLUMN
from skyledger.formats.leaf_columns import remove_extension_types
from skyledger.release.serve.catalog import Catalog
from skyledger.release.serve.leaves import ColumnWindow, list_parquet_columns
from skyledger.release.serve.votable import REQUIRED_FIELDS, encode_header
from skyledger.store.concurrency import split_batches
from skyledger.system.errors import InputError

MAX_NARROW_COLUMNS = 16  # Such a catalog's columns are read with the positions, which saves a round trip.
MAX_WINDOW_COLUMNS = 256


class Projection(NamedTuple):
    fields: list[pa.Field]
    header: bytes  # The VOTable up to its first row.
    windows: list[ColumnWindow]  # The first has the positions.


def list_default_columns(schema: pa.Schema) -> list[str]:
    return [name for name in schema.names if name not in (INDEX_COLUMN, "patch")]


def select_columns(catalog: Catalog, verbosity: int, names: tuple[str, ...]) -> Projection:
    schema, all_names = catalog.schema, catalog.schema.names
    if unknown := set(names) - set(all_names):
        raise InputError(f"COLUMNS: the catalog has no column {min(unknown)!r}")
    selected = {
        *REQUIRED_FIELDS,
        *(names or {1: (), 2: list_default_columns(schema), 3: all_names}[verbosity]),
    }
    is_converted = CATALOG_OUTPUT in catalog.collection.settings.converted_tables
    stored_schema = remove_extension_types(schema)  # As `LeafReader` decodes a leaf.
    first_names = all_names if len(schema) <= MAX_NARROW_COLUMNS else (*REQUIRED_FIELDS, *ADDED_COLUMNS)
    first = [index for index, name in enumerate(all_names) if name in first_names]
    others = (index for index in range(len(schema)) if index not in first)
    windows = []
    for group in (first, *split_batches(others, MAX_WINDOW_COLUMNS)):
        if columns := [index for index in group if all_names[index] in selected]:
            window = ColumnWindow(
                key=hashlib.sha256(repr(columns).encode()).digest(),
                columns=columns,
                chunks=list_parquet_columns(schema, columns),
                has_positions=group is first,
                first_column=group[0],
                is_complete=columns == group,
                schema=pa.schema(map(stored_schema.field, columns)) if is_converted else None,
            )
            windows.append(window)
    fields = [field for field in schema if field.name in selected]
    return Projection(fields, encode_header(catalog.files.campaign, fields), windows)
