import astropy.table
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.io import fits

from skyledger.pipeline.catalog_files import read_catalog


@pytest.mark.parametrize("file_format", ["fits", "ascii.ecsv", "votable"])
def test_values_and_column_metadata_are_kept(tmp_path, file_format):
    rows = [
        {"ra": 10.5, "dec": -1.0, "name": "a", "flux": [1.0, 2.0], "flags": 3},
        {"ra": 11.5, "dec": -2.0, "name": "bcd", "flux": [3.0, 4.0], "flags": 0},
    ]
    table = astropy.table.Table(rows, units={"ra": "deg"}, descriptions={"ra": "Right ascension"})
    table["ra"].meta["ucd"] = "pos.eq.ra"
    table["flags"] = np.ma.masked_equal(table["flags"].value, 0)
    table.write(tmp_path / "catalog", format=file_format)
    catalog = read_catalog(tmp_path / "catalog")
    assert catalog.to_pylist() == [rows[0], rows[1] | {"flags": None}]
    assert catalog.field("ra").metadata == {
        b"unit": b"deg",
        b"ucd": b"pos.eq.ra",
        b"description": b"Right ascension",
    }


def test_ldac_file_gives_its_objects_with_their_keywords(tmp_path):
    objects = fits.BinTableHDU.from_columns(
        [fits.Column("ALPHA_J2000", "D", "deg", array=[1.5])], name="LDAC_OBJECTS"
    )
    objects.header.update(TUCD1="pos.eq.ra", TCOMM1="Barycentre")
    fits.HDUList([fits.PrimaryHDU(), fits.BinTableHDU(name="LDAC_IMHEAD"), objects]).writeto(
        tmp_path / "catalog"
    )
    assert read_catalog(tmp_path / "catalog").field("ra").metadata == {
        b"unit": b"deg",
        b"ucd": b"pos.eq.ra",
        b"description": b"Barycentre",
    }


def test_csv_and_parquet_give_the_same_table(tmp_path):
    expected = pa.table({"ra": [1.5], "dec": [2.5]})
    (tmp_path / "csv").write_text("RA,Dec\n1.5,2.5\n")
    pq.write_table(expected, tmp_path / "parquet")
    assert read_catalog(tmp_path / "csv") == read_catalog(tmp_path / "parquet") == expected


@pytest.mark.parametrize("contents", ["", "SIMPLE  = T", "PAR1", "<?xml", "ra,dec\n1\n"])
def test_truncated_file_is_a_value_error(tmp_path, contents):
    (tmp_path / "catalog").write_text(contents)
    with pytest.raises(ValueError, match="cannot read the table"):
        read_catalog(tmp_path / "catalog")


def test_csv_text_column_with_a_declared_type_is_not_parsed_as_numbers(tmp_path):
    (tmp_path / "catalog").write_text("ra,dec,name\n1,2,007\n")
    assert read_catalog(tmp_path / "catalog", {"name": pa.string()})["name"].to_pylist() == ["007"]


@pytest.mark.parametrize(
    ("texts", "expected"),
    [
        (["9223372036854775809", "1"], [2**63 + 1, 1]),
        (["+1", "NULL"], [1, None]),
        (["1", "<NA>"], [1, None]),
        (["\N{MINUS SIGN}1"], [-1]),
        (["1", "1e3"], [1.0, 1000.0]),
        (["007", "12"], ["007", "12"]),
        (["True", "false"], [True, False]),
        (["NA", "b"], ["NA", "b"]),
        (["Na", "Na"], ["Na", "Na"]),
    ],
)
def test_csv_types_keep_every_value(tmp_path, texts, expected):
    (tmp_path / "catalog").write_text("ra,dec,x\n" + "".join(f"1,2,{text}\n" for text in texts))
    assert read_catalog(tmp_path / "catalog")["x"].to_pylist() == expected


@pytest.mark.parametrize(
    ("row", "message"),
    [
        (f"1,2,{2**64}", "'x' exceeds 64-bit"),
        ('1,2,"1,234.5"', "digit grouping"),
        ("1,2", "line 2 has 2 fields"),
    ],
)
def test_csv_row_that_would_lose_a_value_is_refused(tmp_path, row, message):
    (tmp_path / "catalog").write_text(f"ra,dec,x\n{row}")
    with pytest.raises(ValueError, match=message):
        read_catalog(tmp_path / "catalog")


def test_csv_saved_by_a_spreadsheet_is_read(tmp_path):
    (tmp_path / "catalog").write_text("Sources\n\nRA (rad);Dec (rad)\n1,5;0,5\n;\n")
    catalog = read_catalog(tmp_path / "catalog")
    assert (catalog.to_pylist(), catalog.field("ra").metadata) == (
        [{"ra": 1.5, "dec": 0.5}],
        {b"unit": b"rad"},
    )


@pytest.mark.parametrize("file_format", ["fits", "ascii.ecsv", "votable"])
def test_variable_length_arrays_are_lists(tmp_path, file_format):
    arrays = np.array([np.array([1, 2]), np.array([3])], object)
    astropy.table.Table({"x": arrays}).write(tmp_path / "catalog", format=file_format)
    assert read_catalog(tmp_path / "catalog")["x"].to_pylist() == [[1, 2], [3]]


def test_source_extractor_catalog_without_detections_is_empty(tmp_path):
    (tmp_path / "catalog").write_text("#   1 ALPHA_J2000 RA [deg]\n#   2 DELTA_J2000 Dec [deg]\n")
    assert read_catalog(tmp_path / "catalog").num_rows == 0


def test_equinox_column_is_checked_unless_the_positions_name_theirs(tmp_path):
    (path := tmp_path / "catalog").write_text("ALPHA_J2000,DELTA_J2000,equinox\n1,2,1950\n")
    assert read_catalog(path).num_rows == 1
    path.write_text("ra,dec,epoch\n1,2,1950\n")
    assert read_catalog(path).num_rows == 1
    path.write_text("ra,dec,equinox\n1,2,1950\n")
    with pytest.raises(ValueError, match="equinox 1950"):
        read_catalog(path)


@pytest.mark.parametrize(
    ("ra", "types", "expected"),
    [
        ("1.5", {}, ["101,102", "7,10"]),
        ("1,5", {}, [101.102, 7.1]),
        ("1.5", {"visits": pa.float64()}, [101.102, 7.1]),
    ],
)
def test_comma_is_no_decimal_mark_beside_positions_with_points(tmp_path, ra, types, expected):
    (path := tmp_path / "catalog").write_text(f"ra\tdec\tvisits\n{ra}\t2\t101,102\n{ra}\t2\t7,10\n")
    assert read_catalog(path, types)["visits"].to_pylist() == expected


def read_integers(directory, texts):
    (path := directory / "catalog").write_text("ra,dec,count\n" + "".join(f"1,2,{text}\n" for text in texts))
    return read_catalog(path, {"count": pa.int64()})["count"].to_pylist()


def test_declared_integer_accepts_zero_decimals(tmp_path):
    texts = ["3.0", "", "-1.200000000000000000e+01", "-0.0", str(2**53 + 1)]
    assert read_integers(tmp_path, texts) == [3, None, -12, 0, 2**53 + 1]


@pytest.mark.parametrize("text", ["3.5", "3.00000000000000000001", "1.23e+15", f"{2**53}.0"])
def test_declared_integer_refuses_a_fraction_or_rounded_value(tmp_path, text):
    with pytest.raises(ValueError, match="column 'count'"):
        read_integers(tmp_path, [text])


@pytest.mark.parametrize(("delimiter", "text"), [("\t", "12,000"), (";", "12,000"), (",", "12.000")])
def test_table_without_positions_refuses_an_integer_that_may_be_grouped(tmp_path, delimiter, text):
    (path := tmp_path / "depths").write_text(
        "catalog_row,count\n0,500\n0,".replace(",", delimiter) + f"{text}\n"
    )
    with pytest.raises(ValueError, match="column 'count'"):
        read_catalog(path, {"count": pa.int64()})


@pytest.mark.parametrize(
    ("delimiter", "types", "expected"),
    [("\t", {}, "7,10"), (" ", {}, "7,10"), (";", {}, 7.1), ("\t", {"visits": pa.float64()}, 7.1)],
)
def test_table_without_positions_keeps_a_comma_list(tmp_path, delimiter, types, expected):
    (path := tmp_path / "matches").write_text(f"catalog_row{delimiter}visits\n0{delimiter}7,10\n")
    assert read_catalog(path, types)["visits"].to_pylist() == [expected]
