import numpy as np
import pyarrow as pa

from skyledger.formats.leaf_columns import convert_durations, take_rows


def test_view_types_become_their_plain_types():
    table = pa.table(
        {"a": pa.array(["x", "y"], pa.string_view()), "b": pa.array([b"x", None], pa.binary_view())}
    )
    assert take_rows(convert_durations(table), np.array([1])).to_pylist() == [{"a": "y", "b": None}]
