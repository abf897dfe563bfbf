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
