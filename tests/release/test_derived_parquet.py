"""A derived file's footer tells readers which rows to skip, so it must be true of the values."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.release.collection.parquet import WRITER_KEY, encode_table, is_other_encoding, merge_footers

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
