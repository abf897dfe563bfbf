"""Converts between columns and Arrow tables, whose metadata may declare units, masks and a pandas index."""

import contextlib
import io
import json
import re
from collections.abc import Iterator, Mapping, Sequence
from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from skyledger.tables.columns import Column, Request, Table, check_query_status, list_keywords
from skyledger.tables.frames import check_coordinate_systems, check_frame_keywords
from skyledger.tables.range_indexes import list_range_indexes

COLUMN_METADATA_KEYS = ("unit", "ucd", "description")
COLUMNS_KEY = b"skyledger.columns.v1"  # In a catalog leaf's footer: that metadata as JSON, by column name.
UNNAMED_INDEX = re.compile(r"__index_level_\d+__")  # Row labels of pandas, unless they are a range.

_ASTROPY_KEY = b"table_meta_yaml"
_VOPARQUET_KEY = b"IVOA.VOTable-Parquet.content"
_FIELDS_KEY = b"skyledger.has_field_metadata"  # The table's annotations by column name may be stale.

_Metadata = Mapping[bytes, bytes]
_Annotations = dict[str, dict[str, str]]  # By column name, then by one of COLUMN_METADATA_KEYS.


def read_parquet(path: Path, request: Request) -> Table:
    with pq.ParquetFile(path, page_checksum_verification=True) as file:
        stored_names, metadata = file.schema_arrow.names, file.metadata.metadata or {}
        if request.sample_row_count:
            return Table(path, stored_names, _sample_text_columns(file, request.sample_row_count))
        is_serialized = _has_serialized_columns(stored_names, metadata)
        data = file.read(None if is_serialized or request.read_all else request.select_names(stored_names))
    is_rewritten = metadata.pop(b"ARROW:schema", None) is not None  # A leaf has no such key.
    data = data.replace_schema_metadata(metadata)
    columns = extract_columns(data if is_rewritten else _attach_leaf_metadata(data))
    names = [column.name for column in columns]
    if not is_serialized:
        names = list(dict.fromkeys(stored_names + names))
    if not request.is_output:
        names = [name for name in names if not UNNAMED_INDEX.fullmatch(name)]
        columns = [column for column in columns if not UNNAMED_INDEX.fullmatch(column.name)]
    columns = [column for column in columns if request.select_names([column.name])]
    return Table(path, names, columns, keywords=[] if request.is_output else _read_keywords(metadata))


def _read_keywords(metadata: _Metadata) -> list[Column]:
    """Call after `extract_columns`, which reports malformed metadata."""
    headers = [{key.decode(errors="replace"): metadata[key].decode(errors="replace") for key in metadata}]
    if _ASTROPY_KEY in metadata:
        import yaml

        header = yaml.load(metadata[_ASTROPY_KEY], yaml.BaseLoader)
        headers.append(_merge_ordered_map(header.get("meta", [])))
    keywords = list_keywords(*headers)
    if _VOPARQUET_KEY in metadata:
        from xml.etree import ElementTree

        for item in ElementTree.fromstring(metadata[_VOPARQUET_KEY]).iterfind(".//{*}TABLE/{*}PARAM"):
            keywords.append(Column(item.get("name", ""), [item.get("value")], item.get("unit", "")))
    return keywords


def _sample_text_columns(file: pq.ParquetFile, row_count: int) -> list[Column]:
    paths = {item.path for item in file.schema if item.physical_type.endswith("BYTE_ARRAY")}
    names = [name for name in file.schema_arrow.names if name in paths]
    batch = next(file.iter_batches(row_count, columns=names), None) if names else None
    return [] if batch is None else list(map(Column, batch.schema.names, batch.columns))


def attach_column_metadata(table: pa.Table) -> pa.Table:
    """Give the fields of a table that was just read from Parquet the units that its footer has by name.

    A job that replaces a column then replaces its unit too.
    """
    table = _attach_leaf_metadata(table)
    metadata = table.schema.metadata or {}
    if _ASTROPY_KEY in metadata or _VOPARQUET_KEY in metadata:
        with contextlib.suppress(ValueError):  # It is raised again if the job publishes the table.
            annotations = _parse_annotations(metadata)
            return _annotate_fields(table, annotations, metadata | {_FIELDS_KEY: b""})
    return table


def _attach_leaf_metadata(table: pa.Table) -> pa.Table:
    metadata = table.schema.metadata or {}
    if COLUMNS_KEY not in metadata:
        return table
    return _annotate_fields(table, json.loads(metadata.pop(COLUMNS_KEY)), metadata)


def _annotate_fields(table: pa.Table, annotations: _Annotations, metadata: _Metadata) -> pa.Table:
    fields = []
    for field in table.schema:
        entry = annotations.get(field.name, {})
        added = {key.encode(): entry[key] for key in COLUMN_METADATA_KEYS if entry.get(key)}
        fields.append(field.with_metadata(added | (field.metadata or {})) if added else field)
    return pa.Table.from_arrays(table.columns, schema=pa.schema(fields, metadata or None))


def _parse_annotations(metadata: _Metadata) -> _Annotations:
    """`COLUMNS_KEY` is not among them: Arrow copies it to any table that a job derives from a leaf."""
    with _translate_metadata_errors():
        annotations = _parse_astropy_header(metadata) | _parse_voparquet_header(metadata)
    if _FIELDS_KEY in metadata:
        return {name: {"datatype": entry.get("datatype", "")} for name, entry in annotations.items()}
    return annotations


@contextlib.contextmanager
def _translate_metadata_errors() -> Iterator[None]:
    try:
        yield
    except (LookupError, TypeError, AttributeError, SyntaxError) as error:
        raise ValueError(f"the table's metadata is malformed: {error!r}") from error


def extract_columns(table: pa.Table) -> list[Column]:
    """Return the columns as the table's metadata declares them. Raises `ValueError`."""
    metadata = table.schema.metadata or {}
    if _has_serialized_columns(table.column_names, metadata):
        return _reassemble_columns(table)
    annotations = _parse_annotations(metadata)
    with _translate_metadata_errors():
        indexes = list_range_indexes(table)
    columns = []
    for field, data in zip(table.schema, table.columns, strict=True):
        declared = annotations.get(field.name, {}) | get_column_metadata(field)
        if declared.get("datatype") == "string" and pa.types.is_binary(field.type):
            # astropy declares all bytes as text, also those of a checksum.
            with contextlib.suppress(pa.ArrowInvalid):
                data = data.cast(pa.string())
        columns.append(_create_column(field.name, data, declared))
    return columns + indexes


def get_column_metadata(field: pa.Field) -> dict[str, str]:
    metadata = field.metadata or {}
    return {
        key: value.decode(errors="replace")
        for key in COLUMN_METADATA_KEYS
        if (value := metadata.get(key.encode()))
    }


def build_arrow_table(columns: Sequence[Column]) -> pa.Table:
    """Return a table with units, UCDs and descriptions as field metadata. Raises `ValueError`."""
    arrays, fields = [], []
    for column in columns:
        if isinstance(column.data, np.ndarray) and column.data.dtype.names:
            raise ValueError(f"column {column.name!r} is structured; store each of its fields as a column")
        try:
            arrays.append(array := _convert_to_array(column.data))
        except (pa.ArrowException, OverflowError) as error:
            raise ValueError(f"column {column.name!r} has an unsupported type: {error}") from error
        fields.append(pa.field(column.name, array.type, metadata=_get_annotation(column) or None))
    return pa.Table.from_arrays(arrays, schema=pa.schema(fields))


def _convert_to_array(data: Any) -> pa.Array | pa.ChunkedArray:
    if not isinstance(data, np.ndarray):
        return pa.array(data) if isinstance(data, list) else data
    values, is_null = np.asarray(data).ravel(), np.ma.getmaskarray(data).ravel()
    if values.dtype.hasobject and any(isinstance(value, np.ndarray) for value in values):
        # Variable-length arrays, each with its own mask.
        lengths = np.zeros(len(values) + 1, np.int32)
        lengths[1:][~is_null] = list(map(len, values[~is_null]))
        items = (
            _convert_to_array(np.ma.hstack(list(values[lengths[1:] > 0]))) if lengths.any() else pa.nulls(0)
        )
        array = pa.ListArray.from_arrays(lengths.cumsum(), items, mask=pa.array(is_null))
    else:
        array = pa.array(values.astype(values.dtype.newbyteorder("="), copy=False), mask=is_null)
    for size in reversed(data.shape[1:]):
        array = pa.FixedSizeListArray.from_arrays(array, size)
    return array


def _reassemble_columns(table: pa.Table) -> list[Column]:
    """astropy converts to numpy, where a null becomes "None", or turns integers into floats."""
    import pyarrow.compute as pc

    from skyledger.tables.astropy_formats import read_serialized_columns

    nullable_data = {
        name: data
        for name, data in zip(table.column_names, table.columns, strict=True)
        if data.null_count or (hasattr(data.type, "value_field") and pc.list_flatten(data).null_count)
    }
    table = table.replace_schema_metadata(table.schema.metadata | _measure_texts(table))
    pq.write_table(table, file := io.BytesIO(), compression="none")  # astropy reads only files.
    file.seek(0)
    columns = read_serialized_columns(file)
    plain_names = {column.name for column in columns if f"{column.name}.mask" not in table.column_names}
    for name in nullable_data:
        if "." in name or name not in plain_names:
            raise ValueError(
                f"column {name!r} has a null, but is part of an astropy mask, time or coordinate"
            )
    for index, column in enumerate(columns):
        if column.name in table.column_names and "." not in column.name:  # A part may have been converted.
            declared = get_column_metadata(table.field(column.name))
            if _FIELDS_KEY not in table.schema.metadata:
                declared = _get_annotation(column) | declared
            columns[index] = _create_column(
                column.name, nullable_data.get(column.name, column.data), declared
            )
    return columns


def _create_column(name: str, data: Any, annotation: Mapping[str, str]) -> Column:
    unit, ucd, description = (annotation.get(key, "") for key in COLUMN_METADATA_KEYS)
    return Column(name, data, unit, ucd, description)


def _get_annotation(column: Column) -> dict[str, str]:
    values = (column.declared_unit, column.ucd, column.description)
    return {key: value for key, value in zip(COLUMN_METADATA_KEYS, values, strict=True) if value}


def _measure_texts(table: pa.Table) -> dict[bytes, bytes]:
    """astropy cuts text to the length in the metadata, which after a concatenation is the first table's."""
    import pyarrow.compute as pc

    lengths = {}
    for name, data in zip(table.column_names, table.columns, strict=True):
        if (key := f"table::len::{name}".encode()) in table.schema.metadata:
            texts = pc.list_flatten(data) if pa.types.is_nested(data.type) else data
            lengths[key] = b"%d" % (pc.max(pc.binary_length(texts)).as_py() or 1)
    return lengths


def _has_serialized_columns(names: Sequence[str], metadata: _Metadata) -> bool:
    """astropy names the parts of an object "NAME.PART"."""
    return b"__serialized_columns__" in metadata.get(_ASTROPY_KEY, b"") and any("." in name for name in names)


def _parse_astropy_header(metadata: _Metadata) -> _Annotations:
    if _ASTROPY_KEY not in metadata:
        return {}
    import yaml

    check_query_status(metadata[_ASTROPY_KEY].decode())
    try:
        # `BaseLoader` constructs no Python objects.
        header = yaml.load(metadata[_ASTROPY_KEY], yaml.BaseLoader)
    except yaml.YAMLError as error:
        raise ValueError(f"{_ASTROPY_KEY.decode()} is malformed: {error}") from error
    table_metadata = _merge_ordered_map(header.get("meta", []))
    check_frame_keywords({key: value for key, value in table_metadata.items() if value != "null"})
    for entry in header["datatype"]:
        if ucd := _merge_ordered_map(entry.get("meta", [])).get("ucd"):
            entry["ucd"] = ucd
    return {entry["name"]: entry for entry in header["datatype"]}


def _merge_ordered_map(items: dict[str, Any] | list[dict[str, Any]]) -> dict[str, Any]:
    """YAML writes an ordered map as a list of maps."""
    return items if isinstance(items, dict) else {key: item[key] for item in items for key in item}


def _parse_voparquet_header(metadata: _Metadata) -> _Annotations:
    if _VOPARQUET_KEY not in metadata:
        return {}
    from xml.etree import ElementTree

    document = ElementTree.fromstring(metadata[_VOPARQUET_KEY])
    for info in document.iterfind(".//{*}INFO"):
        check_query_status(f"{info.get('name')}={info.get('value')}")
    fields = document.findall(".//{*}TABLE")[0].findall("{*}FIELD")
    systems = {
        system.get("ID"): (system.get("system"), system.get("equinox"))
        for system in document.iterfind(".//{*}COOSYS")
    }
    groups = {
        entry.get("ref"): group.get("ref")
        for group in document.iterfind(".//{*}GROUP[@ref]")
        for entry in group.iterfind(".//{*}FIELDref")
    }
    references = {field: {field.get("ref"), groups.get(field.get("ID"))} for field in fields}
    positions = [references[field] for field in fields if "pos.eq" in field.get("ucd", "pos.eq")]
    check_coordinate_systems(systems, set().union(*references.values()), set().union(*positions))
    return {
        field.attrib["name"]: field.attrib | {"description": field.findtext("{*}DESCRIPTION", "").strip()}
        for field in fields
    }
