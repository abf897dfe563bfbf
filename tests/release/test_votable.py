import io
import math
from xml.etree import ElementTree

import pyarrow as pa
import pytest
from astropy.io import votable

from skyledger.release.serve.blocks import build_blocks
from skyledger.release.serve.votable import encode_header, encode_table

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
            "time": pa.array([10**18 + 1, None], pa.timestamp("ns")),
            "times": pa.array([[{"at": 1}], []], pa.list_(pa.struct({"at": pa.time64("ns")}))),
            "pairs": pa.array([[("a", 1)], []], pa.map_(pa.string(), pa.date32())),
            "token": [b"\xff\x00", b""],
            TEXT: [TEXT, "\x00"],
        }
    )
    fields = [field.with_metadata({"description": TEXT}) for field in table.schema]
    batches = [build_blocks(rows, range(table.num_columns)) for rows in (table[:1], table[1:])]
    parsed = votable.parse_single_table(
        io.BytesIO(b"".join(encode_table(encode_header(TEXT, fields), batches)))
    )
    columns = parsed.to_table(use_names_over_ids=True)
    assert [values.tolist() for values in columns["spectrum"]] == [[1.5, None], [2.5]]
    assert {name: columns[name].tolist() for name in columns.colnames if name != "spectrum"} == {
        "object_id": [str(2**62 + 1), "2"],
        "flux": table["flux"].to_pylist(),
        "flag": [True, None],
        "count": [None, 2**32 - 1],
        "mask": [str(2**64 - 1), "0"],
        "time": ["2001-09-09 01:46:40.000000001", ""],
        "times": ["[{'at': '00:00:00.000000001'}]", "[]"],
        "pairs": ["[('a', '1970-01-02')]", "[]"],
        "token": ["ff00", ""],
        TEXT: [TEXT, "\ufffd"],
    }
    assert columns[TEXT].description == TEXT


@pytest.mark.parametrize("value_type", [pa.timestamp("us"), pa.timestamp("us", "UTC"), pa.date64()], ids=str)
def test_time_beyond_the_calendar_is_well_formed_and_not_another_date(value_type):
    table = pa.table({"valid_until": pa.array([2**63 - 1, 0, None]).view(value_type)})
    reply = b"".join(encode_table(encode_header("dr1", list(table.schema)), [build_blocks(table, [0])]))
    largest, epoch, null = (cell.text for cell in ElementTree.fromstring(reply).findall(".//{*}TD"))
    assert (str(2**63 - 1) in largest, epoch[:10], null) == (True, "1970-01-01", None)


@pytest.mark.parametrize("container", ["list", "struct", "map"])
def test_nested_zoned_time_beyond_the_calendar_is_not_another_date(container):
    times = pa.array([2**63 - 1, 0, None]).view(pa.timestamp("us", "UTC"))
    values = {
        "list": pa.ListArray.from_arrays([0, 1, 3, 3], times, mask=pa.array([False, False, True])),
        "struct": pa.StructArray.from_arrays([times], ["end"], mask=pa.array([False, False, True])),
        "map": pa.MapArray.from_arrays([0, 1, None, 3], ["g", "r", "i"], times),
    }[container]
    table = pa.table({"valid_until": values})
    reply = b"".join(encode_table(encode_header("dr1", list(table.schema)), [build_blocks(table, [0])]))
    largest, epoch, null = (cell.text for cell in ElementTree.fromstring(reply).findall(".//{*}TD"))
    assert (str(2**63 - 1) in largest, "1970-01-01 00:00:00.000000Z" in epoch, null) == (True, True, None)
