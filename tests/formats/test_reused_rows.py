import numpy as np
import pyarrow as pa

from skyledger.formats.columns import encode_strings
from skyledger.formats.reused_rows import SourceRows, _take_rows


def test_reused_row_carries_no_reason_of_another_row():
    """Parquet stores a column's whole dictionary, and an earlier build's reason may have a credential."""
    reasons = encode_strings(np.array([0, 0]), ["password"], np.array([False, True]))
    source = SourceRows("dr1", [], {}, pa.table({"exclusion_reason": reasons}))
    column = _take_rows(source, np.array([1]), {}, {})["exclusion_reason"]
    assert (column.type, column.to_pylist()) == (reasons.type, [None])
    assert "password" not in column.combine_chunks().dictionary.to_pylist()
