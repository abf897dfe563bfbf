"""The reader honours what a file declares, or refuses the file and names the cause."""

import bz2
import gzip
import lzma
import threading
import warnings

import astropy.table
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.coordinates import SkyCoord
from astropy.io import fits
from astropy.time import Time

from skyledger.system.errors import InputError
from skyledger.tables import delimited, reader
from skyledger.tables.strict_warnings import raise_warnings

POSITIONS = {"ra": [1.5, 2.5], "dec": [3.5, 4.5]}
VOTABLE = """<?xml version="1.0"?><VOTABLE version="1.3"><RESOURCE>{extra}<TABLE name="first" {attributes}>
<FIELD name="ra" datatype="double" unit="rad"/><FIELD name="dec" datatype="double"/><FIELD name="x" {field}/>
<DATA>{data}</DATA></TABLE></RESOURCE></VOTABLE>"""


def format_votable(field='datatype="short"', value="1", extra="", attributes="", data=None):
    data = data or f"<TABLEDATA><TR><TD>1</TD><TD>2</TD><TD>{value}</TD></TR></TABLEDATA>"
    return VOTABLE.format(field=field, extra=extra, attributes=attributes, data=data).encode()


@pytest.fixture
def path(tmp_path):
    return tmp_path / "table"


def read_file(path, table_name=None):
    return reader.read_table(path, ["ra", "dec"], table_name, read_all=True)


def read_values(path, table_name=None):
    return {column.name: column.values for column in read_file(path, table_name).columns}


def write_hdus(path, *names):
    hdus = [
        fits.BinTableHDU(astropy.table.Table({"ra": [index], "dec": [0]}), name=name)
        for index, name in enumerate(names)
    ]
    fits.HDUList([fits.PrimaryHDU(), *hdus]).writeto(path, checksum=True)


@pytest.mark.parametrize("compress", [bytes, gzip.compress, bz2.compress, lzma.compress])
@pytest.mark.parametrize("file_format", ["fits", "votable", "parquet", "ascii.ecsv", "ascii.ipac"])
def test_units_and_masks_are_read(path, file_format, compress):
    table = astropy.table.Table(POSITIONS | {"count": np.ma.masked_equal([7, 0], 0)}, units={"ra": "rad"})
    table.write(path, format=file_format)
    path.write_bytes(compress(path.read_bytes()))
    assert read_values(path) == POSITIONS | {"count": [7, None]}
    assert [column.unit for column in read_file(path).columns] == ["rad", "", ""]


@pytest.mark.parametrize("file_format", ["fits", "parquet", "ascii.ecsv"])
def test_sky_coordinates_are_converted_to_icrs(path, file_format):
    astropy.table.Table({"coord": SkyCoord([0], [90], unit="deg", frame="galactic")}).write(
        path, format=file_format
    )
    values = read_values(path)
    assert values["coord.ra"] + values["coord.dec"] == pytest.approx([192.85948, 27.12825], abs=1e-4)


@pytest.mark.parametrize("file_format", ["parquet", "ascii.ecsv"])
def test_times_are_modified_julian_dates(path, file_format):
    astropy.table.Table({"time": Time([2460000.75], format="jd")}).write(path, format=file_format)
    assert read_values(path) == {"time": [60000.25]}


def test_fits_nulls_are_stored_values(path):
    columns = [
        fits.Column("flag", "L", array=[True, False]),
        fits.Column("count", "I", bzero=32768, null=32767, array=np.array([32767, 65535], np.uint16)),
    ]
    fits.BinTableHDU.from_columns(columns).writeto(path)
    path.write_bytes(path.read_bytes().replace(b"F\x7f\xff", b"\0\x7f\xff"))
    assert read_values(path) == {"flag": [True, None], "count": [32767, None]}


def test_unsigned_fits_nulls_written_by_astropy_are_read(path):
    table = astropy.table.Table(
        {dtype: np.ma.array([1, 2], dtype, mask=[0, 1]) for dtype in ("u1", "u2", "u4", "u8")}
    )
    table.write(path, format="fits")
    assert list(read_values(path).values()) == [[1, None]] * 4


def test_fits_ascii_table_nulls_are_read(path):
    fits.TableHDU.from_columns([fits.Column("count", "I5", null="-99", array=[0, -99])]).writeto(path)
    assert read_values(path) == {"count": [0, None]}


def test_ldac_tables_are_concatenated(path):
    write_hdus(path, *["LDAC_IMHEAD", "LDAC_OBJECTS"] * 2)
    assert read_values(path)["ra"] == [1, 3]


def test_other_tables_require_a_choice(path):
    write_hdus(path, "NORTH", "SOUTH")
    with pytest.raises(InputError, match=r"several matching tables: \['NORTH', 'SOUTH'\]"):
        read_file(path)
    assert read_values(path, "SOUTH")["ra"] == [1]


@pytest.mark.parametrize(("size", "message"), [(5765, "truncated"), (9000, "Header size")])
def test_truncated_fits_file_is_refused(path, size, message):
    write_hdus(path, "LDAC_OBJECTS", "LDAC_OBJECTS")
    path.write_bytes(path.read_bytes()[:size])
    with pytest.raises(InputError, match=message):
        read_file(path)


def test_fits_checksum_is_verified(path):
    write_hdus(path, "NORTH")
    path.write_bytes(path.read_bytes()[:-2880] + b"\1" + bytes(2879))
    with pytest.raises(InputError, match="verification failed"):
        read_file(path)


@pytest.mark.parametrize(
    ("index", "expected"),
    [
        (pd.Index(np.array([101, 102]), name="visit"), {"visit": [101, 102]}),
        (pd.RangeIndex(101, 103), {}),
        (pd.Index(["b", "a"], name="visit"), {"visit": ["b", "a"]}),
        (pd.Index([4, 4]), {}),
    ],
)
def test_named_pandas_index_is_a_column(path, index, expected):
    pd.DataFrame(POSITIONS, index).to_parquet(path)
    assert read_values(path) == POSITIONS | expected


def test_named_range_index_must_be_stored_as_a_column(path):
    frame = pd.DataFrame(POSITIONS, pd.RangeIndex(101, 103, name="visit"))
    pq.write_table(pa.Table.from_pandas(frame).take([1, 0]), path)
    with pytest.raises(InputError, match=r"index 'visit'.*index=True to to_parquet"):
        read_values(path)
    frame.to_parquet(path, index=True)
    assert read_values(path) == POSITIONS | {"visit": [101, 102]}


def test_voparquet_units_are_read(path):
    pq.write_table(pa.table(POSITIONS, metadata={"IVOA.VOTable-Parquet.content": format_votable()}), path)
    assert [column.unit for column in read_file(path).columns] == ["rad", ""]


REFUSED_FILES = {
    "truncated the result": format_votable(extra='<INFO name="QUERY_STATUS" value="OVERFLOW"/>'),
    "nrows=2": format_votable(attributes='nrows="2"'),
    "out of range": format_votable(value="70000"),
    "Invalid literal": format_votable('datatype="double"', "1,5"),
    "overflow": format_votable('datatype="float"', "1e39"),
    "too long": format_votable('datatype="char" arraysize="2"', "abc"),
    "eq_FK4": format_votable(extra='<COOSYS ID="system" system="eq_FK4"/>'),
    "several matching tables": format_votable(
        extra='<TABLE><FIELD name="ra" datatype="int"/><FIELD name="dec" datatype="int"/></TABLE>'
    ),
    "inline data": format_votable(data='<BINARY><STREAM href="file:///absent"/></BINARY>'),
    "QUERY_STATUS is OVERFLOW": b"ra,dec\n1,2\n#INFO QUERY_STATUS=OVERFLOW\n",
    "RowsRetrieved is 2": b"\\RowsRetrieved = 2\n|ra |dec|\n 1   2\n",
    "line 2 has an unterminated quote": b'ra,dec,note\n1,2,"a\n3,4,b\n',
    "line 3 starts with '#'": b"name,ra,dec\na,1,2\n#b,3,4\n",
    "compressed data is truncated": gzip.compress(b"ra,dec\n1,2\n")[:-4],
    "decompressed size exceeds": gzip.compress(bytes(2000)),
    "Zstandard": b"\x28\xb5\x2f\xfd",
    "HDF5": b"\x89HDF\r\n",
    "Excel": b"PK\x03\x04",
    "JSON": b'[{"ra": 1, "dec": 2}]',
}


@pytest.mark.parametrize("index", range(len(REFUSED_FILES)))
def test_refusal_names_its_cause(path, monkeypatch, index):
    monkeypatch.setattr(reader, "MAX_DECOMPRESSED_BYTES", 1000)
    message, contents = list(REFUSED_FILES.items())[index]  # A test id would be part of `path`, and so match.
    path.write_bytes(contents)
    with pytest.raises(InputError, match=message):
        read_file(path)


@pytest.mark.parametrize("min_vectorized_bytes", [0, 1000])
@pytest.mark.parametrize(
    "ignored_line", ["", "\n", ",\n", "#9,9\n", "# note\n", "ra,dec\n", "--,--\n", "rad,rad\n"]
)
def test_both_text_parsers_give_the_same_rows(path, monkeypatch, min_vectorized_bytes, ignored_line):
    monkeypatch.setattr(delimited, "MIN_VECTORIZED_BYTES", min_vectorized_bytes)
    path.write_text(f'Title\n\nra,dec\n{ignored_line}1, 2\n"3",4\n')
    assert read_values(path) == {"ra": ["1", "3"], "dec": ["2", "4"]}
    assert read_file(path).describe_row(1) == f"line {6 if ignored_line else 5}"


def test_warnings_are_raised_only_in_the_reading_thread():
    with pytest.warns(UserWarning, match="other thread"), raise_warnings("harmless"):
        thread = threading.Thread(target=warnings.warn, args=["other thread"])
        thread.start()
        thread.join()
        warnings.warn("harmless", stacklevel=1)
        with pytest.raises(UserWarning, match="changed"):
            warnings.warn("changed", stacklevel=1)


@pytest.mark.parametrize("file_format", ["fits", "ascii.ecsv", "ascii.ipac", "parquet"])
def test_declared_equinox_is_checked(path, file_format):
    def write_table(equinox):
        keywords = {"keywords": {"EQUINOX": {"value": equinox}}}
        meta = keywords if file_format == "ascii.ipac" else {"EQUINOX": equinox}
        astropy.table.Table(POSITIONS, meta=meta).write(path, format=file_format, overwrite=True)

    write_table(2000.0)
    assert read_values(path) == POSITIONS
    write_table(1950.0)
    with pytest.raises(InputError, match="equinox 1950"):
        read_file(path)


@pytest.mark.parametrize("file_format", ["fits", "ascii.ecsv", "parquet"])
def test_epoch_keyword_is_an_equinox_only_if_it_is_a_standard_one(path, file_format):
    for meta in ({"EPOCH": 2016.0}, {"EPOCH": 1950.0, "EQUINOX": 2000.0}):
        astropy.table.Table(POSITIONS, meta=meta).write(path, format=file_format, overwrite=True)
        assert read_values(path) == POSITIONS
    astropy.table.Table(POSITIONS, meta={"EPOCH": 1950.0}).write(path, format=file_format, overwrite=True)
    with pytest.raises(InputError, match="equinox 1950"):
        read_file(path)


def test_voparquet_frame_is_checked(path):
    header = format_votable(extra='<COOSYS ID="system" system="eq_FK4"/>')
    pq.write_table(pa.table(POSITIONS, metadata={"IVOA.VOTable-Parquet.content": header}), path)
    with pytest.raises(InputError, match="eq_FK4"):
        read_file(path)
