"""A dependent row is kept exactly when its object is, and gets the object's id."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.formats.catalog import encode_leaf
from skyledger.plan.healpix import compute_positions
from tests.formats.builders import encode_table_leaf

PATCH, ORDER = 77_777, 9
RA, DEC = compute_positions(PATCH + np.arange(20) % 2, ORDER, *np.random.default_rng(0).random((2, 20)))
CATALOG = pa.table({"ra": RA, "dec": DEC, "label": np.arange(20)})  # Odd rows are outside the patch.


def read_leaf(leaf):
    return pq.read_table(pa.BufferReader(leaf.contents))


def test_dependent_rows_follow_their_objects():
    references = np.random.default_rng(1).integers(0, 20, 100)
    table = pa.table({"catalog_row": references, "label": references})
    objects = {row["label"]: row for row in read_leaf(encode_leaf(CATALOG, PATCH, ORDER)).to_pylist()}
    rows = read_leaf(encode_table_leaf(table, CATALOG, PATCH, ORDER)).to_pylist()
    expected = [objects[label] for label in references if label % 2 == 0]
    assert rows == sorted(expected, key=lambda row: row["object_id"])


def test_own_positions_do_not_decide_whether_a_dependent_row_is_kept():
    table = pa.table({"catalog_row": [0, 1], "ra": RA[[1, 0]], "dec": DEC[[1, 0]]})
    (row,) = read_leaf(encode_table_leaf(table, CATALOG, PATCH, ORDER)).to_pylist()
    assert (row["object_ra"], row["ra"]) == (RA[0], RA[1])


def test_independent_table_is_trimmed_by_its_positions():
    leaf = read_leaf(encode_table_leaf(CATALOG, CATALOG[:0], PATCH, ORDER))
    assert leaf.column_names[:3] == ["_healpix_29", "row_id", "patch"]
    assert sorted(leaf["label"].to_pylist()) == list(range(0, 20, 2))


@pytest.mark.parametrize(
    ("columns", "message"),
    [
        ({"catalog_row": [0, 20]}, "row 1 has catalog_row = 20"),
        ({"catalog_row": [-1]}, "row 0 has catalog_row = -1"),
        ({"catalog_row": [0, None]}, "1 nulls"),
        ({"catalog_row": [0.0]}, "type double"),
        ({"catalog_row": [0] * 3, "dec": [None, np.nan, 200]}, "row 2 has dec = 200"),
        ({"flux": [1.0]}, "either 'ra' and 'dec' or 'catalog_row'"),
        ({"catalog_row": [0], "object_id": [0]}, "expected no 'object_id'"),
        ({"catalog_row": [0], "patch": [0]}, "'patch' is reserved"),
    ],
)
def test_invalid_table_is_refused(columns, message):
    with pytest.raises(ValueError, match=message):
        encode_table_leaf(pa.table(columns), CATALOG, PATCH, ORDER)
