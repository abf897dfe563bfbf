"""A job's table never loses a row or a column to a guess about its header, units or delimiter."""

import csv
from random import Random

import astropy.table
import pandas as pd
import pyarrow as pa
import pytest
from astropy.io import fits

from skyledger.pipeline.catalog_files import RowKey, read_catalog
from skyledger.pipeline.catalog_types import cast_catalog
from skyledger.tables import delimited
from skyledger.worker.output_files import read_output_file
from tests.worker.test_stage_tables import create_encoder

ZERO_POINTS = {"visit": [101, 102], "zp": [25.5, 25.25]}


@pytest.fixture
def read_text(tmp_path_factory):
    def read(text, types=None, row_key=RowKey.NONE):
        (path := tmp_path_factory.mktemp("table") / "table").write_text(text)
        return read_catalog(path, types, row_key)

    return read


@pytest.mark.parametrize("delimiter", [",", ", ", ";", "\t", "|", " ", "   "])
@pytest.mark.parametrize(
    "header", ["visit,zp\n", "# visit,zp\n", "# Fit of run 7\n\nvisit,zp\n", "# Zero points\nvisit,zp\n"]
)
def test_any_delimiter_and_header_give_the_same_table(read_text, delimiter, header):
    assert read_text(f"{header}101,25.5\n\n102,25.25\n".replace(",", delimiter)).to_pydict() == ZERO_POINTS


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("Zero points\n\nvisit,zp\n101,25.5\n102,25.25\n", ZERO_POINTS),
        ("Zero points, run 7;\n;\nvisit;zp\n101;25,5\n102;25,25\n", ZERO_POINTS),
        ("# visit;zp\n101;25,5\n102;25,25\n", ZERO_POINTS),
        ("visit zp\n----- -----\n101 25.5\nvisit zp\n102 25.25\n", ZERO_POINTS),
        ("quantity,rms\nflux,1\nra,2\ndec,3\n", {"quantity": ["flux", "ra", "dec"], "rms": [1, 2, 3]}),
        ("x,y,r\nflux,ra,1\nra,dec,2\n", {"x": ["flux", "ra"], "y": ["ra", "dec"], "r": [1, 2]}),
        ("quantity,unit\nra,deg\nflux,nJy\n", {"quantity": ["ra", "flux"], "unit": ["deg", "nJy"]}),
        ("band,quality\nH,good\n", {"band": ["H"], "quality": ["good"]}),
        ("band,zp\nH,\nJ,25\n", {"band": ["H", "J"], "zp": [None, 25]}),
        ("zp,seeing\n,\n", {"zp": [None], "seeing": [None]}),
        ("zp\tseeing\n\t\n", {"zp": [None], "seeing": [None]}),
        ('flags\n"SAT|CR"\n"EDGE|BAD"\n', {"flags": ["SAT|CR", "EDGE|BAD"]}),
        ("id pair\nx low,high\ny 1,2\n", {"id": ["x", "y"], "pair": ["low,high", "1,2"]}),
        ("zero point\n25.5\n", {"zero point": [25.5]}),
        ("note\nthin clouds\nthick fog\n", {"note": ["thin clouds", "thick fog"]}),
        ("name,25%,2MASS\nx,1,2\n", {"name": ["x"], "25%": [1], "2MASS": [2]}),
        ("ra,dec,3\n1,2,9\n", {"ra": [1], "dec": [2], "3": [9]}),
    ],
)
def test_table_without_positions_keeps_every_row(read_text, text, expected):
    assert read_text(text).to_pydict() == expected


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("101,25.5\n102,25.25\n", "value 101, so it is no header"),
        ("star A,1.0e+01\nstar B,2\n", r"value 1.0e\+01, so it is no header"),
        ("g nan\nr 25\n", "value nan, so it is no header"),
        ("# my fit\n# visit zp\n101 25.5\n", "2 comments above it"),
        ("# name value\nmode fast\ngain 2\n", "header could be line 1 or line 2"),
        ("flux, nJy;mag, AB\n1,5;2,5\n", "delimiter could be any of"),
        ("Zero points\nvisit zp\n101 25.5\n", "line 2 could be a row, units or the header"),
        ("Title\nvisit zp\n101 25.5\n", "line 2"),
        ("bands\ng,r\nr,i\n", "line 2 has 2 fields"),
        ("flags\nSAT|CR\nEDGE|BAD\n", "line 1 could be a title or the name of one column"),
        ("flags\nSAT|CR\n1|2\n", "line 1 could be a title or the name of one column"),
        ('flags\n""\nSAT;CR\n1;2\n', "line 1 could be a title or the name of one column"),
        ("Title\na\tb\nx\ty\n", "line 2 has 2 fields"),
        ("visit\tzp\n101\t25.5\n102", "line 3 has 1 fields"),
        ("name,value\nunit,deg\nrms,0.1\n", "line 2 could be a row, units"),
        ("visit,zp\n101,25.5\n,\n", "line 3 has no value"),
        ("amplifier,gain\nA,\n1,2\n", "line 2 could be a row, units"),
        ("visit,zp\n101,25.5\nzp,visit\n25.25,102\n", "header in line 3 differs"),
    ],
)
def test_ambiguous_table_is_refused(read_text, text, message):
    with pytest.raises(ValueError, match=message):
        read_text(text)


@pytest.mark.parametrize("units", ["-,nJy,s", ",[nJy],[s]"])
def test_units_above_numbers_are_no_row(read_text, units):
    table = read_text(f"band,sky,time\n{units}\ng,1,2\nband,sky,time\n{units}\nr,3,4\n")
    assert (table["sky"].to_pylist(), table.field("sky").metadata) == ([1, 3], {b"unit": b"nJy"})


def test_declared_columns_resolve_ambiguities(read_text):
    types = {"name": pa.string(), "101": pa.string()}
    assert read_text("My fit\nname 101\nunit deg\nrms 1\n", types)["101"].to_pylist() == ["deg", "1"]
    with pytest.raises(ValueError, match="no header line has the declared columns"):
        read_text("flux,1\nname,2\n", types)


@pytest.mark.parametrize("text", ["1.5,2.5\n", "1.5,2.5,Dec\n"])
def test_catalog_of_one_row_without_a_header_is_not_empty(read_text, text):
    with pytest.raises(ValueError, match="no header"):
        read_text(text, row_key=RowKey.POSITION)


def test_value_that_is_a_required_name_does_not_empty_a_table(read_text):
    assert read_text("name,month\nx,Dec\n", row_key=RowKey.OBJECT).num_rows == 1
    assert read_text("Matches\ncatalog_row,flux\n", row_key=RowKey.OBJECT).num_rows == 0


def test_row_without_a_position_is_no_unit_row(read_text):
    assert read_text("ra,dec,band\n,,H\n1,2,J\n", row_key=RowKey.POSITION)["band"].to_pylist() == ["H", "J"]


@pytest.mark.parametrize(
    ("stage", "name", "key"), [("summarize", "visit", "star"), ("force", "forced_source", "object_id")]
)
def test_stage_determines_the_names_of_the_header(tmp_path, stage, name, key):
    (path := tmp_path / name).write_text(f"{key}\tmonth\n1\tNov\n2\tDec\n")
    encoder, _ = create_encoder(stage)
    table = read_output_file(encoder.config, encoder.batch, name, path)
    assert table.to_pydict() == {key: [1, 2], "month": ["Nov", "Dec"]}


def test_positions_do_not_choose_among_the_tables_of_a_file(tmp_path):
    tables = [astropy.table.Table(ZERO_POINTS), astropy.table.Table({"RA": [1], "DEC": [2]})]
    fits.HDUList([fits.PrimaryHDU(), *map(fits.BinTableHDU, tables)]).writeto(path := tmp_path / "table")
    with pytest.raises(ValueError, match="several matching tables"):
        read_catalog(path, None, RowKey.NONE)
    assert (
        read_catalog(path, dict.fromkeys(ZERO_POINTS, pa.float64()), RowKey.NONE).to_pydict() == ZERO_POINTS
    )


@pytest.mark.parametrize("writer", ["to_csv", "to_parquet", "from_pandas"])
@pytest.mark.parametrize(
    ("labels", "names", "is_kept"),
    [
        (["min", "max", "mean"], ["ra", "dec"], True),
        ([101, 107, 102], ["zp"], True),
        ([0, 1, 2], ["zp"], False),
        ([5, 0, 2], ["ra", "dec"], False),
    ],
)
def test_row_labels_are_dropped_only_if_they_number_the_rows(tmp_path, writer, labels, names, is_kept):
    frame = pd.DataFrame(1.5, labels, names)
    if writer == "from_pandas":
        table = pa.Table.from_pandas(frame)
    else:
        getattr(frame, writer)(tmp_path / "table")
        table = read_catalog(tmp_path / "table", None, RowKey.NONE)
    assert cast_catalog(table, {}).drop_columns(names).to_pydict() == (
        {"__index_level_0__": labels} if is_kept else {}
    )


@pytest.mark.parametrize("delimiter", ",;\t| ")
def test_random_table_is_read_whole_or_refused(tmp_path, monkeypatch, delimiter):
    random, read_count = Random(delimiter), 0
    words = ["ra", "dec", "Dec", "H", "g", "deg", "mm", "good", "NGC 1", "catalog_row"]
    for _ in range(300):
        monkeypatch.setattr(delimited, "MIN_VECTORIZED_BYTES", random.choice([0, 1 << 20]))
        names = random.sample(["name", "band", "zp", "rms", "count"], random.randint(1, 4))
        pools = [random.choice([words, [7, 2.5, -1, None]]) for _ in names]
        rows = [list(map(random.choice, pools)) for _ in range(random.randint(1, 4))]
        with (path := tmp_path / "table").open("w", newline="") as file:
            file.write(random.choice(["", "", "# ", "# Fit of run 7\n"]))
            cells = [["nan" if value is None else value for value in row] for row in rows]
            csv.writer(file, delimiter=delimiter).writerows([names, *cells])
        try:
            table = read_catalog(path, None, RowKey.NONE)
        except ValueError:
            continue
        assert table.to_pylist() == [dict(zip(names, row, strict=True)) for row in rows], path.read_text()
        read_count += 1
    assert read_count > 250
