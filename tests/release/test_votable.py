import io
import math

import pyarrow as pa
from astropy.io import votable

from skyledger.release.serve.votable import encode_table

TEXT = '<b>"λ" & δ</b>'


def test_astropy_reads_every_kind_of_column():
    table = pa.table(
        {
            "object_id": [2**62 + 1, 2],
            "flux": pa.array([-math.inf, 0.1], pa.float32()),
            "flag": [True, None],
            "count": pa.array([None, 2**32 - 1], pa.uint32()),
            "mask": pa.array([2**64 - 1, 0], pa.uint64()),
            "spectrum": [[1.5, None], [2.5]],
            "token": [b"\xff\x00", b""],
            TEXT: [TEXT, "\x00"],
        }
    )
    fields = [field.with_metadata({"description": TEXT}) for field in table.schema]
    parsed = votable.parse_single_table(
        io.BytesIO(encode_table(TEXT, fields, [table[:1], table[:0], table[1:]]))
    )
    columns = parsed.to_table(use_names_over_ids=True)
    assert [values.tolist() for values in columns["spectrum"]] == [[1.5, None], [2.5]]
    assert {name: columns[name].tolist() for name in columns.colnames if name != "spectrum"} == {
        "object_id": [str(2**62 + 1), "2"],
        "flux": table["flux"].to_pylist(),
        "flag": [True, None],
        "count": [None, 2**32 - 1],
        "mask": [str(2**64 - 1), "0"],
        "token": ["ff00", ""],
        TEXT: [TEXT, "\ufffd"],
    }
    assert columns[TEXT].description == TEXT
