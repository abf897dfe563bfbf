"""A catalog's value is converted only exactly, and a type that one patch's values gave fails no other."""

from datetime import UTC, date, datetime, time
from decimal import Decimal

import numpy as np
import pyarrow as pa
import pytest
from astropy.io import fits

from skyledger.formats.catalog import decode_table, encode_leaf, read_leaf_schema
from skyledger.formats.catalog_schema import convert_leaf, extract_schema, unify_schemas, widen_table
from skyledger.formats.numeric_types import list_large_integer_columns
from skyledger.pipeline.catalog_files import read_catalog
from skyledger.pipeline.catalog_types import cast_catalog, cast_column, resolve_column_types
from skyledger.protocol.release import SchemaSample
from skyledger.release.collection.schemas import choose_schema
from skyledger.specs.pipeline import StageSpec

LARGE_ID = 3836251234567890177
NOON = datetime(2025, 1, 1, 12)


def build_leaf(values, types=None):
    table = pa.table({"ra": [45.0] * len(values), "dec": [45.0] * len(values), "a": values})
    return encode_leaf(cast_catalog(table, types or {}), 0, 0).contents


def publish_leaves(first, second):
    """Return the release's column, if the first leaf fixes the schema."""
    leaves = [first, convert_leaf(second, extract_schema(first, 0))]
    tables = list(map(decode_table, leaves))
    large_columns = {name: 0 for table in tables for name in list_large_integer_columns(table)}
    schema = unify_schemas(dict(enumerate(map(read_leaf_schema, leaves))), large_columns)
    return pa.concat_tables(widen_table(table, schema) for table in tables)["a"]


@pytest.fixture
def read_text_column(tmp_path):
    def read_text_column(*texts, declared_type=None):
        (path := tmp_path / "catalog.csv").write_text(
            "ra,dec,a\n" + "".join(f"1,1,{text}\n" for text in texts)
        )
        return read_catalog(path, {"a": declared_type} if declared_type else None)["a"]

    return read_text_column


@pytest.mark.parametrize(
    ("values", "target_type"),
    [
        ([float(LARGE_ID), None], pa.int64()),
        ([2.0**53], pa.uint64()),
        ([-(2.0**53)], pa.int64()),
        ([float(LARGE_ID)], pa.string()),
        (pa.array([2.0**24], pa.float32()), pa.int32()),
        (pa.array(np.array([2048], np.float16)), pa.int16()),
        ([[1.0, float(LARGE_ID)]], pa.list_(pa.int64())),
        (pa.array([[2.0**24]], pa.list_(pa.float32(), 1)), pa.list_(pa.int64())),
        (pa.array([float(LARGE_ID)]).dictionary_encode(), pa.int64()),
        ([LARGE_ID], pa.float64()),
        ([2**24 + 1], pa.float32()),
        ([str(LARGE_ID)], pa.float64()),
        (["1", str(2**24 + 1)], pa.float32()),
        ([Decimal(f"{LARGE_ID}.00")], pa.float64()),
        ([Decimal("1.5")], pa.int64()),
        ([NOON], pa.date32()),
        ([NOON], pa.timestamp("us", "UTC")),
        ([time(12)], pa.timestamp("us")),
        ([60000], pa.timestamp("us")),
        (pa.array([1], pa.timestamp("ns")), pa.timestamp("us")),
    ],
)
def test_declared_type_is_refused_unless_the_value_is_exact(values, target_type):
    with pytest.raises(ValueError, match="catalog column 'a' cannot be cast"):
        cast_column("a", pa.chunked_array([values]), target_type)


@pytest.mark.parametrize(
    ("values", "target_type", "expected"),
    [
        ([2.0**53 - 1, None], pa.int64(), [2**53 - 1, None]),
        (pa.array([2.0**24 - 1], pa.float32()), pa.int32(), [2**24 - 1]),
        (pa.array([1e30, 1.0])[1:], pa.int8(), [1]),
        (["0.5", str(2**24 + 1)], pa.float32(), [0.5, 2**24]),
        ([str(2**60)], pa.float32(), [2**60]),
        ([Decimal(LARGE_ID)], pa.int64(), [LARGE_ID]),
        ([date(2025, 1, 1)], pa.timestamp("us"), [datetime(2025, 1, 1)]),
    ],
)
def test_declared_type_keeps_an_exact_value(values, target_type, expected):
    assert cast_column("a", pa.chunked_array([values]), target_type).to_pylist() == expected


@pytest.mark.parametrize("nest", [lambda value: value, lambda value: [value], lambda value: {"id": value}])
def test_rounded_ids_never_join_exact_ones(nest):
    exact, rounded = build_leaf([nest(LARGE_ID)]), build_leaf([nest(float(LARGE_ID)), None])
    with pytest.raises(ValueError, match=f"column 'a' .* {float(LARGE_ID):.0f} may be a rounded integer"):
        publish_leaves(exact, rounded)
    with pytest.raises(ValueError, match="column 'a' has type"):
        publish_leaves(rounded, exact)


@pytest.mark.parametrize(("untyped", "typed"), [([[]], [[1]]), ({"flux": None}, {"flux": 1.5})])
def test_untyped_item_of_the_first_patch_refuses_no_release(untyped, typed):
    first = build_leaf([untyped])
    leaves = [first, convert_leaf(build_leaf([typed]), extract_schema(first, 0))]
    samples = [
        SchemaSample(bytes(read_leaf_schema(leaf).serialize()), patch) for patch, leaf in enumerate(leaves)
    ]
    schema, _ = choose_schema("catalog", samples)
    assert [widen_table(decode_table(leaf), schema)["a"][0].as_py() for leaf in leaves] == [untyped, typed]


def test_large_float32_stays_a_float():
    column = publish_leaves(build_leaf([1]), build_leaf(pa.array([2.0**24 + 2], pa.float32())))
    assert (column.type, column.to_pylist()) == (pa.float64(), [1, 2**24 + 2])


@pytest.mark.parametrize(
    "columns",
    [
        (pa.array([1], pa.timestamp("s")), pa.array([1], pa.timestamp("us"))),
        (pa.array([1], pa.timestamp("ms", "UTC")), pa.array([1], pa.timestamp("ns", "UTC"))),
        (pa.array([date(2025, 1, 1)]), pa.array([NOON])),
        (pa.array([1], pa.time32("s")), pa.array([1], pa.time64("us"))),
        (pa.array([[1]], pa.list_(pa.timestamp("s"))), pa.array([[1]], pa.list_(pa.timestamp("ns")))),
        (pa.array([Decimal("123.5")]), pa.array([Decimal("0.125")])),
        (pa.array([{"flux": 1, "band": "r"}]), pa.array([{"flux": 1.5, "band": "g"}])),
    ],
    ids=lambda columns: str(columns[0].type),
)
@pytest.mark.parametrize("step", [1, -1])
def test_incidental_types_are_widened_in_either_order(columns, step):
    first, second = map(build_leaf, columns[::step])
    assert extract_schema(first, 0).is_compatible(extract_schema(second, 1))
    published = publish_leaves(first, second)
    assert published.equals(pa.chunked_array([column.cast(published.type) for column in columns[::step]]))


@pytest.mark.parametrize(
    "columns",
    [
        ([NOON], [NOON.replace(tzinfo=UTC)]),
        ([NOON], [time(12)]),
        ([NOON], [1]),
        ([datetime(9999, 1, 1)], pa.array([1], pa.timestamp("ns"))),
    ],
)
@pytest.mark.parametrize("step", [1, -1])
def test_times_without_a_common_type_fail_the_attempt(columns, step):
    first, second = map(build_leaf, columns[::step])
    with pytest.raises(ValueError, match="column 'a' has type"):
        convert_leaf(second, extract_schema(first, 0))


@pytest.mark.parametrize("text", ["2025-01-01T03:04:05", "2025-01-01 03:04:05.25", "9999-01-01T00:00:00.5"])
def test_times_in_text_have_one_type(read_text_column, text):
    column = read_text_column(text)
    assert (column.type, column.to_pylist()) == (pa.timestamp("us"), [datetime.fromisoformat(text)])


def test_text_keeps_its_nanoseconds(read_text_column):
    assert read_text_column("1970-01-01T00:00:00.000000001").cast(pa.int64()).to_pylist() == [1]


@pytest.mark.parametrize(
    ("alias", "text", "expected"),
    [
        ("date", "2025-01-01", NOON.date()),
        ("timestamp", "2025-01-01T12:00:00", NOON),
        ("timestamp_utc", "2025-01-01T14:00:00+02:00", NOON.replace(tzinfo=UTC)),
    ],
)
def test_times_can_be_declared(read_text_column, alias, text, expected):
    columns = ("ra: float64", "dec: float64", f"a: {alias}")
    types = resolve_column_types(StageSpec(function="a:b", outputs=("catalog",), catalog_columns=columns))
    assert read_text_column(text, declared_type=types["a"]).to_pylist() == [expected]


def test_integer_with_decimals_is_not_rounded_to_a_float(read_text_column):
    with pytest.raises(ValueError, match=f"would round {LARGE_ID}.000"):
        read_text_column(f"{LARGE_ID}.000")


def test_fits_offset_does_not_round_integers(tmp_path):
    columns = [
        fits.Column(name, "K", array=[value]) for name, value in (("ra", 1), ("dec", 1), ("a", LARGE_ID))
    ]
    fits.BinTableHDU.from_columns(columns).writeto(path := tmp_path / "catalog.fits")
    fits.setval(path, "TZERO3", value=1000, ext=1)
    with pytest.raises(ValueError, match="TZERO3 would round the integers of column 'a'"):
        read_catalog(path)


@pytest.mark.parametrize(
    ("values", "expected_type"),
    [
        (pa.array([1000], pa.timestamp("ns", "UTC")), pa.timestamp("us", "UTC")),
        (pa.array([1001], pa.timestamp("ns")), pa.timestamp("ns")),
        (pa.array(np.array([0.1], np.float16)), pa.float32()),
    ],
)
def test_types_that_spark_lacks_are_replaced_if_that_is_exact(values, expected_type):
    column = decode_table(build_leaf(values))["a"]
    assert (column.type, column.to_pylist()) == (expected_type, values.to_pylist())
