"""Gives every patch's catalog positions in degrees and the stage's `catalog_columns`.

`pyarrow.compute` is imported on first use, because it would add 60 ms to the start of every worker.
"""

from collections.abc import Mapping

import pyarrow as pa

from skyledger.formats.catalog import ADDED_COLUMNS
from skyledger.formats.leaf_columns import convert_durations, use_portable_types
from skyledger.formats.numeric_types import find_rounded_integer
from skyledger.pipeline.row_labels import drop_row_numbers
from skyledger.specs.pipeline import StageSpec
from skyledger.tables.arrow import build_arrow_table, extract_columns, get_column_metadata
from skyledger.tables.units import compute_unit_scale

_TEXT_TYPES = (pa.string(), pa.large_string(), pa.string_view(), pa.binary(), pa.large_binary())
_TIME_TYPES = {
    "date": pa.date32(),
    "timestamp": pa.timestamp("us"),
    "timestamp_utc": pa.timestamp("us", "UTC"),
}


def resolve_column_types(config: StageSpec, output: str = "catalog") -> dict[str, pa.DataType]:
    return {name: _resolve_type(alias) for name, alias in config.parse_table_columns(output).items()}


def build_catalog_schema(config: StageSpec) -> pa.Schema:
    """Return the columns that every leaf of the catalog has, as far as `config` determines them."""
    types = resolve_column_types(config) or dict.fromkeys(("ra", "dec"), pa.float64())
    return pa.schema(dict.fromkeys(ADDED_COLUMNS, pa.int64()) | types)


def _resolve_type(alias: str) -> pa.DataType:
    name = alias.removesuffix("[]")
    item_type = _TIME_TYPES[name] if name in _TIME_TYPES else pa.type_for_alias(name)
    return pa.list_(item_type) if alias.endswith("[]") else item_type


def cast_catalog(table: pa.Table, types: Mapping[str, pa.DataType]) -> pa.Table:
    """Apply the table's metadata, then reorder and cast to `types`, if any. Raises `ValueError`."""
    if not table.num_rows:
        return table
    if table.schema.metadata:
        table = build_arrow_table(extract_columns(table))
    table = drop_row_numbers(table, types)
    for name in ("ra", "dec"):
        table = _convert_to_degrees(table, name)
    if not types:
        return use_portable_types(table)
    if sorted(table.column_names) != sorted(types):
        raise ValueError(f"catalog has the columns {table.column_names}; catalog_columns has {list(types)}")
    table = convert_durations(table)
    columns = [cast_column(name, table[name], column_type) for name, column_type in types.items()]
    fields = [pa.field(name, types[name], metadata=table.field(name).metadata) for name in types]
    return pa.Table.from_arrays(columns, schema=pa.schema(fields))


def _convert_to_degrees(table: pa.Table, name: str) -> pa.Table:
    index = table.schema.get_field_index(name)
    if index < 0 or not (metadata := get_column_metadata(table.field(index))).get("unit", "").strip():
        return table
    import pyarrow.compute as pc

    try:
        if (scale := compute_unit_scale(metadata["unit"].strip(), "deg")) == 1:
            return table
        degrees = pc.multiply(table[name].cast(pa.float64()), scale)
    except ValueError as error:
        raise ValueError(
            f"catalog column {name!r} cannot be converted from its unit {metadata['unit']!r} to degrees"
        ) from error
    return table.set_column(index, pa.field(name, pa.float64(), metadata=metadata | {"unit": "deg"}), degrees)


def cast_column(name: str, column: pa.ChunkedArray, target_type: pa.DataType) -> pa.ChunkedArray:
    """Raises `ValueError` if a value would change by more than a float's rounding."""
    if column.type == target_type:
        return column
    if (number := find_rounded_integer(column, target_type)) is not None:
        raise ValueError(
            f"catalog column {name!r} cannot be cast to {target_type}: {column.type} may have rounded "
            f"{number:.0f}; return integers, such as pandas's Int64 if some are missing"
        )
    try:
        return check_cast(name, column, column.cast(target_type))
    except pa.ArrowException as error:
        raise ValueError(f"catalog column {name!r} cannot be cast to {target_type}: {error}") from error


def check_cast(name: str, column: pa.ChunkedArray, result: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return `result`, or raise `ValueError` for a change that Arrow's safe cast permits."""
    import pyarrow.compute as pc

    source, target = _flatten_values(column), _flatten_values(result)
    if pa.types.is_null(source.type):
        return result
    prefix = f"catalog column {name!r} cannot be cast to {result.type}"
    is_text = source.type in _TEXT_TYPES
    if not (is_text or target.type == pa.string()) and _get_time_kind(source.type) != _get_time_kind(
        target.type
    ):
        raise ValueError(f"{prefix}: {source.type} would lose its unit and epoch, or its time zone")
    if pa.types.is_date(target.type) and not is_text:
        is_changed = pc.not_equal(source, target.cast(source.type))
    elif pa.types.is_boolean(target.type) and not is_text:
        source = source.cast(pa.float64(), safe=False)
        is_changed = pc.not_equal(source, target.cast(pa.float64()))
    elif pa.types.is_floating(target.type):
        if is_text or pa.types.is_decimal(source.type):
            _check_whole_numbers(prefix, source, target)
        # Only an infinite or zero result can come from an overflow or an underflow.
        is_extreme = pc.or_(pc.is_inf(target), pc.invert(target.cast(pa.bool_())))
        source = source.cast(pa.string() if is_text else pa.float64()).filter(is_extreme)
        target = target.filter(is_extreme)
        is_changed = (
            pc.match_substring_regex(source, "^[^eE]*[1-9]") if is_text else pc.not_equal(source, target)
        )
    elif is_text and pa.types.is_signed_integer(target.type):  # Hexadecimal text can set the sign bit.
        is_changed = pc.and_not(pc.less(target, 0), pc.starts_with(source.cast(pa.string()), "-"))
    else:
        return result
    if pc.any(is_changed).as_py():
        raise ValueError(
            f"{prefix}: {source.filter(is_changed)[0]} would become {target.filter(is_changed)[0]}"
        )
    return result


def _get_time_kind(column_type: pa.DataType) -> object:
    """Return equal values for the types of one kind of time, and False for a number."""
    if pa.types.is_timestamp(column_type) or pa.types.is_date(column_type):
        return "UTC" if getattr(column_type, "tz", None) else "local"
    return pa.types.is_temporal(column_type)


def _check_whole_numbers(prefix: str, source: pa.ChunkedArray, floats: pa.ChunkedArray) -> None:
    """Like a column of integers, text or decimals that are all integers must not be rounded."""
    import pyarrow.compute as pc

    floats = floats.cast(pa.float64())
    if not pc.any(is_large := pc.greater_equal(pc.abs(floats), 2.0**24)).as_py():
        return
    texts = source.cast(pa.string())
    pattern = r"^-?\d{1,20}(\.0*)?$" if pa.types.is_decimal(source.type) else r"^-?\d{1,20}$"
    if pc.all(pc.match_substring_regex(texts, pattern)).as_py():
        for text, number in zip(
            *(item.filter(is_large).to_pylist() for item in (texts, floats)), strict=True
        ):
            if int(text.partition(".")[0]) != number:
                raise ValueError(f"{prefix}: {text} would become {number:.0f}")


def _flatten_values(column: pa.ChunkedArray) -> pa.ChunkedArray:
    import pyarrow.compute as pc

    while hasattr(column.type, "value_type"):
        is_dictionary = pa.types.is_dictionary(column.type)
        column = column.cast(column.type.value_type) if is_dictionary else pc.list_flatten(column)
    return column
