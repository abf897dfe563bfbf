"""A leaf adopts another leaf's schema only if no value changes."""

import re

import pyarrow as pa
import pytest
from msgspec.structs import replace

from skyledger.formats.catalog import encode_leaf
from skyledger.formats.catalog_schema import convert_leaf, extract_schema
from skyledger.protocol.records import MAX_CATALOG_SCHEMA_BYTES

REQUIRED_LISTS = pa.list_(pa.field("element", pa.list_(pa.int64()), nullable=False))


def build_leaf(columns, metadata=None):
    """`metadata` applies to each of `columns`."""
    table = pa.table({"ra": [45.0], "dec": [45.0]})
    for name, values in columns.items():
        array = pa.array(values)
        table = table.append_column(pa.field(name, array.type, metadata=metadata), array)
    return encode_leaf(table, 0, 0).contents


@pytest.mark.parametrize(
    ("actual", "expected"),
    [
        ({"a": [1], "b": ["x"]}, {"b": ["x"], "a": [1.0]}),
        ({"a": [2.0]}, {"a": [2]}),
        ({"a": pa.array([1.5], pa.float32())}, {"a": [1.5]}),
        ({"a": [None]}, {"a": pa.array([None], pa.struct({"b": pa.string()}))}),
        ({"a": [[]]}, {"a": pa.array([[]], pa.list_(pa.int16()))}),
        ({"a": [[1, 2]]}, {"a": pa.array([[1.0, 2.0]], pa.list_(pa.float32(), 2))}),
        ({"a": pa.array(["x"]).dictionary_encode()}, {"a": pa.array(["x"], pa.large_string())}),
    ],
)
def test_converted_leaf_equals_one_written_with_the_schema(actual, expected):
    expected_leaf = build_leaf(expected, {"description": "kept"})
    assert convert_leaf(build_leaf(actual), extract_schema(expected_leaf, 0)) == expected_leaf


@pytest.mark.parametrize(
    ("actual", "expected", "metadata", "message"),
    [
        ({"a": [1]}, {"b": [1]}, {}, "column 'a' is unexpected; column 'b' is missing"),
        ({"a": [1.5]}, {"a": [2**53 + 1]}, {}, "column 'a' has type double, expected int64"),
        ({"a": [[float("nan")]]}, {"a": [[None, -(2**60)]]}, {}, "has type list<element: double>"),
        ({"a": [2**53 + 1]}, {"a": [1.0]}, {}, "has type int64"),
        ({"a": [[None]]}, {"a": pa.array([[[1]]], REQUIRED_LISTS)}, {}, "column 'a' has null list items"),
        ({"a": ["1"]}, {"a": [1]}, {}, "has type string"),
        ({"a": [1]}, {"a": [1]}, {"unit": "nJy"}, "has unit None, expected 'nJy'"),
        ({f"a{index}": [1] for index in range(25)}, {}, {}, "; 5 more columns differ"),
    ],
)
def test_inexact_conversion_names_the_columns(actual, expected, metadata, message):
    with pytest.raises(ValueError, match=re.escape(message)):
        convert_leaf(build_leaf(actual), extract_schema(build_leaf(expected, metadata), 0))


@pytest.mark.parametrize(
    ("actual", "expected"),
    [
        ([1.5], [1]),
        ([float("nan")], [1]),
        ([1e17], [1]),
        ([0.1], pa.array([1], pa.float32())),
        ([2**60], pa.array([1], pa.int8())),
        ([-1], pa.array([1], pa.uint64())),
        ([[1.5]], [[1]]),
    ],
)
def test_wider_column_keeps_its_type_unless_an_earlier_build_fixed_the_schema(actual, expected):
    schema = extract_schema(build_leaf({"a": expected, "b": ["x"]}), 0)
    leaf = build_leaf({"b": ["x"], "a": actual})
    assert convert_leaf(leaf, schema) == build_leaf({"a": actual, "b": ["x"]})
    if actual != [1e17]:
        with pytest.raises(ValueError, match="column 'a' has type"):
            convert_leaf(leaf, replace(schema, compatibility_digest=b""))


@pytest.mark.parametrize(
    ("columns", "is_compatible"),
    [
        ({"b": [[1]], "a": [1.5]}, True),
        ({"a": [2**60], "b": [[1.5]]}, False),
        ({"a": ["1"], "b": [[1.5]]}, False),
        ({"a": [1]}, False),
    ],
)
def test_only_order_and_small_numbers_may_differ_between_shards(columns, is_compatible):
    schema = extract_schema(build_leaf({"a": [1.0], "b": [[1.5]]}), 0)
    assert extract_schema(build_leaf(columns), 1).is_compatible(schema) == is_compatible


@pytest.mark.parametrize("value", [None, []])
def test_untyped_column_defines_no_schema(value):
    with pytest.raises(ValueError, match="column 'a' has no value from which to infer its type"):
        extract_schema(build_leaf({"a": [value]}), 0)


@pytest.mark.parametrize("value", [{"b": 1, "unused": None}, [[]]])
def test_column_with_a_nested_null_type_defines_a_schema(value):
    leaf = build_leaf({"a": [value]})
    assert convert_leaf(leaf, extract_schema(leaf, 0)) == leaf


def test_oversized_schema_is_refused():
    with pytest.raises(ValueError, match=f"the limit is {MAX_CATALOG_SCHEMA_BYTES}"):
        extract_schema(build_leaf({"a": [1]}, {"description": "x" * MAX_CATALOG_SCHEMA_BYTES}), 0)
