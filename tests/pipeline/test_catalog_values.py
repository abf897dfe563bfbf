"""A leaf has the values that the pipeline returned, or the attempt fails."""

import math
from datetime import datetime
from decimal import Decimal

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.formats import leaf_columns
from skyledger.formats.catalog import encode_leaf, read_leaf_schema
from skyledger.pipeline.catalog_types import cast_catalog, cast_column

PATCH = 4  # At order 0, it is centred on ra = 0 and dec = 0.


def publish_table(table, types=None):
    contents = encode_leaf(cast_catalog(table, types or {}), PATCH, 0).contents
    return pq.ParquetFile(pa.BufferReader(contents)).read().cast(read_leaf_schema(contents))


def create_table(**columns):
    return pa.table({"ra": [1.0], "dec": [0.0]} | columns)


def create_position(value, unit):
    return pa.table(
        [[value], [value]],
        pa.schema(pa.field(name, pa.float64(), metadata={"unit": unit}) for name in ("ra", "dec")),
    )


@pytest.mark.parametrize(
    ("value", "target_type"),
    [
        (1e39, pa.float32()),
        (1e-60, pa.float32()),
        ("1e39", pa.float32()),
        ("1e999", pa.float64()),
        (Decimal("1e40"), pa.float32()),
        ([1.0, -1e39], pa.list_(pa.float32())),
        (math.nan, pa.bool_()),
        (0.5, pa.bool_()),
        (2, pa.bool_()),
        ([0, 2], pa.list_(pa.bool_())),
        (math.nan, pa.int64()),
        (2.0**63, pa.int64()),
        ("0xFF", pa.int8()),
        (2**53 + 1, pa.float64()),
        (datetime(2026, 1, 1), pa.int64()),
    ],
)
def test_cast_that_changes_a_value_is_refused(value, target_type):
    with pytest.raises(ValueError, match="column 'x' cannot be cast"):
        cast_column("x", pa.chunked_array([[None, value]]), target_type)


@pytest.mark.parametrize(
    ("values", "target_type", "expected"),
    [
        ([0.1, math.inf, math.nan, 0.0, None], pa.float32(), [0.1, math.inf, math.nan, 0, None]),
        ([None], pa.list_(pa.bool_()), [None]),
        (["-inf", "0.0e12"], pa.float32(), [-math.inf, 0]),
        ([0.0, 1.0, None], pa.bool_(), [False, True, None]),
    ],
)
def test_cast_may_round_floats(values, target_type, expected):
    assert cast_column("x", pa.chunked_array([values]), target_type).to_pylist() == pytest.approx(
        expected, nan_ok=True
    )


@pytest.mark.parametrize(
    ("value", "unit"), [(math.pi / 12, "rad"), (1, "hourangle"), (15, "Degrees"), (15e3, "mdeg")]
)
def test_positions_are_converted_to_degrees(value, unit):
    leaf = publish_table(create_position(value, unit))
    assert leaf["ra"].to_pylist() == leaf["dec"].to_pylist() == pytest.approx([15])
    assert leaf.field("ra").metadata == {b"unit": b"Degrees" if unit == "Degrees" else b"deg"}


@pytest.mark.parametrize(
    ("ra", "column_type", "expected"),
    [(-0.5, "float64", 359.5), (360, "float64", 0), (-1e-9, "float32", 0), (361, "int32", 1)],
)
def test_ra_is_wrapped(ra, column_type, expected):
    assert publish_table(create_table(ra=pa.array([ra], column_type)))["ra"][0] == pa.scalar(
        expected, column_type
    )


@pytest.mark.parametrize("types", [None, {"ra": pa.float64(), "dec": pa.float64(), "x": pa.int64()}])
def test_duration_keeps_its_unit(types):
    leaf = publish_table(create_table(x=pa.array([1500], pa.duration("ms"))), types)
    assert (leaf["x"].to_pylist(), leaf.field("x").metadata) == ([1500], {b"unit": b"ms"})


def test_pixel_count_may_be_named_npix():
    assert publish_table(create_table(npix=[7]))["npix"].to_pylist() == [7]


def test_named_pandas_index_is_published():
    frame = pd.DataFrame({"ra": [1.0], "dec": [0.0]}, pd.RangeIndex(7, 8, name="source"))
    assert publish_table(pa.Table.from_pandas(frame))["source"].to_pylist() == [7]


def test_range_index_that_may_predate_a_sort_is_refused():
    frame = pd.DataFrame(
        {"ra": [1.0, 1.0], "dec": [0.0, 0.0], "flux": [9, 3]}, pd.RangeIndex(2, name="source")
    )
    with pytest.raises(ValueError, match=r"index 'source'.*preserve_index=True"):
        publish_table(pa.Table.from_pandas(frame).sort_by("flux"))
    table = publish_table(pa.Table.from_pandas(frame, preserve_index=True).sort_by("flux"))
    assert table.sort_by("source")["flux"].to_pylist() == [9, 3]


@pytest.mark.parametrize(
    ("table", "message"),
    [
        (create_position(1, "pix"), "unit 'pix'"),
        (create_table(ra=[-999.0]), "ra = -999"),
        (create_table(Norder=[3]), "'Norder' is reserved"),
        (create_table(OBJECT_ID=[3]), "'OBJECT_ID' is reserved"),
        (create_table(dir=[3]), "'dir' is reserved"),
        (create_table(b=[1], B=[2]), "'B' is a duplicate of 'b'"),
        (
            create_table(x=pa.array([{"a": 1}], pa.struct({"a": pa.duration("s")}))),
            "contains the type duration",
        ),
    ],
)
def test_catalog_that_would_be_misread_is_refused(table, message):
    with pytest.raises(ValueError, match=message):
        publish_table(table)


def test_large_binary_column_gets_64_bit_offsets_but_keeps_its_stored_type(monkeypatch):
    table = pa.concat_tables([create_table(x=[b"abc"]), create_table(x=[b"def"])])
    expected = publish_table(table)
    monkeypatch.setattr(leaf_columns, "MAX_ARRAY_BYTES", 5)
    assert leaf_columns.take_rows(table, np.arange(2)).field("x").type == pa.large_binary()
    assert publish_table(table) == expected
