import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.formats.catalog import Leaf, encode_leaf, read_leaf_schema
from skyledger.plan.healpix import compute_cells, compute_positions
from skyledger.tables.arrow import get_column_metadata

ORDER = 9
PATCH = 2_234_567


def make_table(patches, order=ORDER):
    generator = np.random.default_rng(0)
    ra, dec = compute_positions(patches, order, *generator.uniform(0.01, 0.99, (2, len(patches))))
    return pa.table({"ra": ra, "dec": dec, "source_row": np.arange(len(patches))})


def read_leaf(leaf):
    return pq.ParquetFile(pa.BufferReader(leaf.contents)).read().to_pydict()


def test_leaf_keeps_rows_inside_the_patch_sorted_by_cell():
    leaf = encode_leaf(make_table([PATCH, PATCH + 1] * 600), PATCH, ORDER)
    columns = read_leaf(leaf)
    assert list(columns) == ["_healpix_29", "object_id", "patch", "ra", "dec", "source_row"]
    assert sorted(columns["source_row"]) == list(range(0, 1200, 2))
    assert columns["patch"] == [PATCH] * leaf.row_count
    cells = compute_cells(columns["ra"], columns["dec"], 29).tolist()
    assert columns["_healpix_29"] == cells == sorted(cells)


def test_rows_at_one_position_get_distinct_ids_in_input_order():
    object_ids = []
    for patch in (0, 1, 12 * 4**13 - 1):
        table = make_table([patch], 13).take([0] * 100).set_column(2, "source_row", pa.array(range(100)))
        columns = read_leaf(encode_leaf(table, patch, 13))
        assert columns["source_row"] == list(range(100))
        object_ids += columns["object_id"]
    assert object_ids == sorted(set(object_ids))


def test_leaf_of_a_base_cell_is_sorted_stably():
    table = (
        make_table([11] * 100, 0).take(list(range(100)) * 2).set_column(2, "source_row", pa.array(range(200)))
    )
    columns = read_leaf(encode_leaf(table, 11, 0))
    keys = list(zip(columns["_healpix_29"], columns["source_row"], strict=True))
    assert len(keys) == 200 and keys == sorted(keys)


def test_leaf_does_not_depend_on_chunks_or_slices():
    table = make_table([PATCH] * 10)
    chunked = pa.concat_tables([table[2:5], table[5:]])
    assert encode_leaf(chunked, PATCH, ORDER) == encode_leaf(table[2:], PATCH, ORDER)


def test_schema_id_depends_only_on_the_schema():
    table = make_table([PATCH] * 3)
    renamed = table.rename_columns(["ra", "dec", "other"])
    ids = [encode_leaf(item, PATCH, ORDER).schema_id for item in (table, table[:1], renamed)]
    assert ids[0] == ids[1] != ids[2]


@pytest.mark.parametrize("table", [pa.table({}), pa.table({"ra": [], "dec": []}), make_table([PATCH + 1])])
def test_table_without_rows_in_the_patch_has_no_leaf(table):
    assert encode_leaf(table, PATCH, ORDER) == Leaf(b"", 0, 0, table.num_rows)


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"RA": [1.0], "dec": [1.0]}, "no 'ra' column"),
        ({"ra": [1.0, np.nan], "dec": [1.0, 1.0]}, "row 1 has ra = nan"),
        ({"ra": [1.0], "dec": [np.inf]}, "row 0 has dec = inf"),
        ({"ra": [1.0], "dec": [-91]}, "row 0 has dec = -91"),
        ({"ra": [1.0, None], "dec": [1.0, 1.0]}, "1 nulls"),
        ({"ra": ["12:00:00"], "dec": [1.0]}, "type string"),
        ({"ra": [1.0], "dec": [1.0], "object_id": [1]}, "'object_id' is reserved"),
    ],
)
def test_invalid_table_is_rejected(columns, message):
    with pytest.raises(ValueError, match=message):
        encode_leaf(pa.table(columns), PATCH, ORDER)


def test_column_metadata_is_kept_and_changes_the_schema_id():
    table = make_table([PATCH] * 3)
    metadata = {"unit": "nJy", "ucd": "phot.flux.density", "description": 'Flux in a 2" aperture'}
    annotated = table.cast(table.schema.set(2, table.field(2).with_metadata(metadata | {"other": "x"})))
    leaf = encode_leaf(annotated, PATCH, ORDER)
    assert get_column_metadata(read_leaf_schema(leaf.contents).field("source_row")) == metadata
    assert leaf.schema_id != encode_leaf(table, PATCH, ORDER).schema_id


def test_row_groups_of_array_columns_are_bounded_in_bytes():
    table = make_table(np.full(1000, PATCH))
    spectra = pa.FixedSizeListArray.from_arrays(np.zeros(1000 * 6000, np.float32), 6000)
    for source, group_count in ((table, 1), (table.append_column("spectrum", spectra), 3)):
        metadata = pq.read_metadata(pa.BufferReader(encode_leaf(source, PATCH, ORDER).contents))
        assert (metadata.num_rows, metadata.num_row_groups) == (1000, group_count)
