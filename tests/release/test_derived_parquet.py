"""A derived file's footer tells readers which rows to skip, so it must be true of the values."""

import struct
import sys

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.release.collection.parquet import WRITER_KEY, encode_table, is_other_encoding, merge_footers
from skyledger.release.verify import _select_encoding

ROWS = pa.table({"_healpix_29": [7, 8, 9], "flux": [1.0, float("nan"), None], "fluxes": [[1], [], None]})


def encode_with_other_writer(rows=ROWS, footer_keys=(), **options):
    sink = pa.BufferOutputStream()
    with pq.ParquetWriter(sink, rows.schema, store_schema=False, **options) as writer:
        writer.write_table(rows)
        writer.add_key_value_metadata({WRITER_KEY: "another build", **dict(footer_keys)})
    return bytes(sink.getvalue())


@pytest.mark.parametrize("rows", [ROWS, ROWS[:0]])
def test_other_writer_of_the_same_rows_is_accepted(rows):
    assert is_other_encoding(encode_with_other_writer(rows), encode_table(rows))


def test_other_writer_may_store_a_uuid_as_bytes():
    rows = pa.table({"id": pa.array([bytes(16)], pa.binary(16))})
    expected = encode_table(rows.cast(pa.schema({"id": pa.uuid()})))
    assert is_other_encoding(encode_with_other_writer(rows), expected)


def test_false_null_count_is_rejected():
    prefix = b"\x18\x08" + (7).to_bytes(8, "little") + b"\x16"  # Thrift: the minimum, then the null count.
    changed = encode_with_other_writer().replace(prefix + b"\x00", prefix + b"\x06")
    assert pq.read_metadata(pa.BufferReader(changed)).row_group(0).column(0).statistics.null_count == 3
    assert not is_other_encoding(changed, encode_table(ROWS))


def test_false_bounds_are_rejected_where_this_build_writes_none():
    rows = pa.table({"name": ["a" * 5000, "b" * 5000]})
    expected, other = encode_table(rows), encode_with_other_writer(rows)
    # Thrift: the null count, to which a maximum and a minimum are appended.
    start, _, end = other[:-8].rpartition(b"\x1c\x36\x00")
    footer_size = int.from_bytes(other[-8:-4], "little") + 6
    changed = start + b"\x1c\x36\x00\x28\x01z\x18\x01z" + end + footer_size.to_bytes(4, "little") + b"PAR1"
    assert pq.read_metadata(pa.BufferReader(changed)).row_group(0).column(0).statistics.min == "z"
    assert (is_other_encoding(other, expected), is_other_encoding(changed, expected)) == (True, False)


@pytest.mark.parametrize(
    "options",
    [
        {"footer_keys": {"pandas": "{}"}},
        {"sorting_columns": [pq.SortingColumn(0, descending=True)]},
        {"write_page_index": True},
        {"write_statistics": ["_healpix_29"]},
    ],
)
def test_unexpected_footer_contents_are_rejected(options):
    assert not is_other_encoding(encode_with_other_writer(**options), encode_table(ROWS))


@pytest.mark.parametrize("path", ["a.parquet", "b.parquet"])
def test_metadata_must_name_the_same_files(monkeypatch, path):
    contents = encode_table(ROWS)
    expected = merge_footers(ROWS.schema, [("a.parquet", contents)])
    monkeypatch.setattr("skyledger.release.collection.parquet.get_writer_id", lambda: "another build")
    assert is_other_encoding(merge_footers(ROWS.schema, [(path, contents)]), expected) == (
        path == "a.parquet"
    )


@pytest.mark.parametrize(("directory", "has_position_bounds"), [("catalog", False), ("tables/forced", True)])
def test_metadata_has_a_columns_statistics_for_all_rows_or_none(
    table_release, directory, has_position_bounds
):
    groups = pq.read_metadata(table_release / directory / "dataset/_metadata").to_dict()["row_groups"]
    (names,) = {
        tuple(chunk["path_in_schema"] for chunk in group["columns"] if chunk["is_stats_set"])
        for group in groups
    }
    assert ("_healpix_29" in names, "ra" in names) == (True, has_position_bounds)


@pytest.mark.slow
def test_list_column_of_over_2_gib_is_encoded():
    leaf = pa.table({"cutouts": [[bytes(1 << 20)]] * 64})
    file = pq.ParquetFile(pa.BufferReader(encode_table(pa.concat_tables([leaf] * 33))))
    assert file.metadata.num_rows == 33 * 64
    assert file.read_row_group(file.num_row_groups - 1)[-64:].equals(leaf)


NAN_BOUNDS, INFINITE_BOUNDS = (float("nan"),) * 2, (float("inf"), float("-inf"))


@pytest.mark.parametrize("column_type", [pa.float32(), pa.float64()])
@pytest.mark.parametrize(
    ("actual_bounds", "expected_bounds", "is_accepted"),
    [
        (NAN_BOUNDS, INFINITE_BOUNDS, True),
        (INFINITE_BOUNDS, NAN_BOUNDS, True),
        (NAN_BOUNDS, (float("inf"),) * 2, False),
        (INFINITE_BOUNDS, (None, None), False),
        ((1.0, 2.0), NAN_BOUNDS, False),
    ],
)
def test_builds_may_differ_in_the_bounds_of_only_nan(
    tmp_path, column_type, actual_bounds, expected_bounds, is_accepted
):
    def build_rows(bounds):
        columns = [pa.array([1.5, bound, None], column_type) for bound in bounds]
        return pa.table(columns, ["flux::min_value", "flux::max_value"])

    path = "catalog/per_partition_statistics.parquet"
    (tmp_path / "catalog").mkdir()
    (tmp_path / path).write_bytes(actual := encode_with_other_writer(build_rows(actual_bounds)))
    selected = _select_encoding(tmp_path, path, encode_table(build_rows(expected_bounds)))
    assert (selected == actual) == is_accepted


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize(("bound", "is_accepted"), [(sys.float_info.max, True), (1e300, False)])
def test_builds_may_bound_only_infinities_by_the_largest_finite_value(sign, bound, is_accepted):
    rows = pa.table({"flux": [sign * float("inf")]})
    contents = encode_with_other_writer(rows)
    infinity, finite = (struct.pack("<d", sign * value) for value in (float("inf"), sys.float_info.max))
    # The footer's `max_value` and `min_value` are adjacent Thrift fields of 8 bytes each.
    *written, changed = (
        b"\x18\x08".join([infinity, value][::sign])
        for value in (infinity, finite, struct.pack("<d", sign * bound))
    )
    (original,) = (bounds for bounds in written if bounds in contents)
    assert is_other_encoding(contents.replace(original, changed), encode_table(rows)) == is_accepted


def test_other_writer_must_store_the_same_units():
    def encode_with_unit(unit, writer_id=None):
        schema = pa.schema([pa.field("sky", pa.float64(), metadata={"unit": unit})])
        return encode_table(pa.table([[5.0]], schema), writer_id, stores_schema=True)

    assert is_other_encoding(encode_with_unit("nJy", "other"), encode_with_unit("nJy"))
    assert not is_other_encoding(encode_with_unit("mJy", "other"), encode_with_unit("nJy"))
