"""Files that a naive reader misreads give their own values, or a refusal that names the cause."""

import io
import sqlite3
from contextlib import closing
from random import Random

import astropy.table
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from astropy.io import fits
from astropy.time import Time

from skyledger.pipeline.catalog_files import read_catalog
from skyledger.plan.tables.values import convert_to_scalars
from skyledger.system.errors import InputError
from skyledger.tables import delimited
from skyledger.tables.reader import read_table
from tests.tables.test_reader import format_votable

IPAC_HEADER = "|    ra|   dec|  flux|\n"
ECSV_HEADER = (
    "# %ECSV 1.0\n# ---\n# datatype:\n# - {name: name, datatype: string}\n"
    "# - {name: ra, datatype: int64}\nname ra\n"
)
SEXTRACTOR_HEADER = "#   1 ALPHA_J2000\n#   2 FLUX_AUTO\n"


@pytest.fixture
def path(tmp_path_factory):
    return tmp_path_factory.mktemp("table") / "table"  # Unlike `tmp_path`, it cannot match a message.


def read_values(path):
    table = read_table(path, ["id", "ra", "dec", "band"], read_all=True)
    return {column.name: column.values for column in table.columns}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("id,ra,dec\n1,2,3\nid,ra,dec,band\n4,5,6,g\n", "header in line 3 differs"),
        ("#\tid\tra\tdec\tairmass\n1\t2\t3\t4\n", "delimiter after '#'"),
        ("#,id,ra,dec,airmass\n1,2,3,4,\n", "delimiter after '#'"),
        ("1,2,3\nid,ra,dec\n4,5,6\n", "line 1 looks like a row"),
        ("# ra dec g r\n1 2 3 4\n# ra dec r g\n1 2 4 3\n", "header in line 3 differs"),
        ("# ra dec 2MASS rad\n1 2 3 4\n# ra dec rad 2MASS\n1 2 4 3\n", "header in line 3 differs"),
        ('field,id,ra,dec\n",1,2,3\n",4,5,6\n', "quote in line 2 encloses"),
        (SEXTRACTOR_HEADER + f"1 {2**53 + 1}\n1 nan\n", "'FLUX_AUTO' would round"),
        ("# ra dec J H\n1 2 3 4\n# ra dec H J\n1 2 4 3\n", "header in line 3 differs"),
        ('id,ra,dec,note\n1,2,3,"\n4,5,6,"\n', "quote in line 2 encloses"),
        ("id seeing ra dec airmass\n1 2 3 4 5\n6  7 8 9\n", "line 3 has 4 fields"),
        ("id seeing ra dec airmass\n1 2 3 4 5 \n6  7 8 9 \n", "line 3 has 4 fields"),
        ("id seeing ra dec note\n1 2 3 4 good\n6  7 8 bad\n", "line 3 has 4 fields"),
        ("id RA [deg] Dec airmass\n1 2 3 4\n", "line 2 has 4 fields"),
        ("id,ra,dec,path\n1,2,-27,a\n2,3,-2", "truncated inside line 3"),
        ("# ra dec flux flags\n# deg deg nJy\n1 2 3 4\n", "3 units for 4 columns"),
        ("# ra dec\n# deg deg\n1 2\n# ra dec\n# rad rad\n1 1\n", "units in line 5 differ"),
        ("ra\tdec\tflux\n1.5\t2\t12,345\n", "12,345 in column 'flux' may have digit grouping"),
        ("ra;dec;flux\n1,5;2;12.345\n", "12.345 in column 'flux' may have digit grouping"),
        ("#INFO\tWarning=truncated result (maxtup=1)\nra,dec\n1,2\n", "truncated result"),
        (ECSV_HEADER + "A1 1\n#2 2\n", "line 8 starts with '#'"),
        (IPAC_HEADER + "    1.0-27.200    1.0\n", "line 2 has a character below"),
        (IPAC_HEADER + "    1.0    2.0 123456.5\n", "line 2 has a character below"),
        (IPAC_HEADER + "    1.0    2", "truncated inside line 2"),
        (IPAC_HEADER + "    1.0    2.0    3.0\n    1.0    2.0 12", "truncated inside line 3"),
        (IPAC_HEADER + "    1.0    2.0    3.0\n|   dec|    ra|  flux|\n", "header from line 3 differs"),
        (
            SEXTRACTOR_HEADER + "1 2\n" + SEXTRACTOR_HEADER.replace("FLUX", "MAG"),
            "header from line 4 differs",
        ),
    ],
)
def test_ambiguous_text_is_refused_with_its_line(path, text, message):
    path.write_text(text)
    with pytest.raises(InputError, match=message):
        read_values(path)


@pytest.mark.parametrize(
    "text",
    [
        "# ra dec flux\n1 2 9\n3 4 9\n# 2 sources; measured: flux, ra, dec\n",
        "# measured: flux, ra, dec\n# ra dec flux\n1 2 9\n3 4 9\n",
        'ra dec\n# seeing 1.4 "\n1 2\n# seeing 0.9 "\n3 4\n',
        "# ra dec flux\n# positions in degrees\n1 2 9\n3 4 9\n",
        "# ra dec g r\n# ra dec in degrees\n1 2 9 9\n3 4 9 9\n",
        "ra\tdec\tbinning\tairmass\n1.0\t2\t2,2\t1.234\n3\t4\t2,2\t1.234\n",
        "ra dec g r i\n# ra and dec are J2000\n1 2 9 9 9\n3 4 9 9 9\n",
        'note,ra,dec\n"two\nlines",1,2\n,3,4\n',
        "ra dec note\n1 2 cloudy\n3 4\n",
        "ra dec seeing airmass\n1 2 9 \n3 4  \n",
        "ra dec \n1 2\nra dec \n3 4 \n",
        "ra,dec,note\n1,2\n3,4",
        'ra,dec,note\n1,2,"two\nlines"\n3,4,\n',
        "Run 3 of 2026\nra dec\n1 2\n3 4\n",
        "ra;dec;flux;version\n1;2;12,345;a.1\n3;4;1,5;b.2\n",
        IPAC_HEADER + "      1      2      9\n      3      4      9",
    ],
)
def test_unambiguous_text_is_read(path, text):
    path.write_text(text)
    values = read_values(path)
    assert list(map(float, values["ra"] + values["dec"])) == [1, 3, 2, 4]


def test_commented_unit_row_aligns_with_its_header(path):
    path.write_text("# ra dec flux flags\n# hours deg nJy -\n1 2 3 4\n")
    columns = read_table(path, ["ra", "dec"], read_all=True).columns
    assert [column.unit for column in columns] == ["hours", "deg", "nJy", ""]


@pytest.mark.parametrize("delimiter", ",\t ")
def test_additional_table_is_identified_by_its_catalog_row(path, delimiter):
    path.write_text("# By month\n" + "catalog_row,month\n0,Nov\n0,Dec\n".replace(",", delimiter))
    assert read_catalog(path).to_pydict() == {"catalog_row": [0, 0], "month": ["Nov", "Dec"]}


def format_rows(names, rows, file_format):
    if file_format.startswith("ascii."):
        astropy.table.Table(rows=[[row[name] for name in names] for row in rows], names=names).write(
            file := io.StringIO(), format=file_format
        )
        return file.getvalue().splitlines(keepends=True)
    prefix, delimiter = file_format[:-1], file_format[-1]
    lines = [
        prefix + delimiter.join(names),
        *(delimiter.join(str(row[name]) for name in names) for row in rows),
    ]
    return [f"{line}\n" for line in lines]


@pytest.mark.parametrize("file_format", [",", ";", "\t", "|", " ", "#  ", "#,", "ascii.ecsv", "ascii.ipac"])
def test_edited_text_gives_its_rows_or_a_refusal(path, monkeypatch, file_format):
    random, read_count = Random(file_format), 0
    for _ in range(40):
        monkeypatch.setattr(delimited, "MIN_VECTORIZED_BYTES", random.choice([0, 1 << 20]))
        names = random.sample(["id", "ra", "dec", "g", "r"], 5)
        rows = [{name: random.randrange(-8000, 8000) / 100 for name in names} for _ in range(4)]
        edit = random.choice(["none", "repeat", "reorder", "comment", "truncate"])
        lines = format_rows(names, rows, file_format)
        if edit in ("repeat", "reorder"):
            other_names = names if edit == "repeat" else random.sample(names, 5)
            lines = format_rows(names, rows[:2], file_format) + format_rows(
                other_names, rows[2:], file_format
            )
        elif edit == "comment":
            for comment in random.sample(
                ['seeing 1.4 "', 'a, "b', "id, ra, dec, band: 4 rows", 'seeing 2 "'], 3
            ):
                mark = "\\ " if file_format == "ascii.ipac" else "# "
                lines.insert(len(lines) - random.randrange(4), f"{mark}{comment}\n")
        elif edit == "truncate":  # A cut inside the last field leaves a valid table.
            last_field_index = lines[-1].rindex(str(rows[-1][names[-1]])) - 1
            first_field_index = len(lines[-1]) - len(lines[-1].lstrip(" -"))
            lines[-1] = lines[-1][
                : random.randrange(first_field_index, len(lines[-1][:last_field_index].rstrip())) + 1
            ]
        path.write_text("".join(lines))
        try:
            values = read_values(path)
            actual = [
                dict(zip(values, map(float, row), strict=True)) for row in zip(*values.values(), strict=True)
            ]
        except InputError:
            assert edit not in ("none", "comment"), lines
        else:
            assert actual == rows, lines
            read_count += 1
    assert 5 < read_count < 40


def write_fits_column(path, column, hdu_class=fits.BinTableHDU, **keywords):
    hdu = hdu_class.from_columns([column])
    hdu.header.update(keywords)
    hdu.writeto(path)


@pytest.mark.parametrize(
    ("column_format", "value", "keywords", "message"),
    [
        ("PI()", np.int16([1, 2]), {"TZERO1": 32768}, "TZERO and TSCAL"),
        ("3E", [1, 2, 0], {"TDIM1": "(2)"}, "TDIM1"),
        ("5A", "NGC 1", {"TDIM1": "(1)"}, "TDIM1"),
    ],
)
def test_fits_columns_that_astropy_misreads_are_refused(path, column_format, value, keywords, message):
    write_fits_column(path, fits.Column("value", column_format, array=[value] * 2), **keywords)
    with pytest.raises(InputError, match=message):
        read_values(path)


def test_implicit_decimal_point_is_refused(path):
    write_fits_column(path, fits.Column("value", "F8.2", array=[1234.56]), fits.TableHDU)
    assert read_values(path) == {"value": [1234.56]}
    path.write_bytes(path.read_bytes().replace(b"1234.56", b" 123456"))
    with pytest.raises(InputError, match="implicit decimal point"):
        read_values(path)


@pytest.mark.parametrize(("column_format", "values"), [("PA()", ["NGC 1", "M 2"]), ("PD()", [[1.5, 2], [3]])])
def test_variable_length_values_are_plain(path, column_format, values):
    write_fits_column(path, fits.Column("value", column_format, array=values))
    assert read_values(path) == {"value": values}


def test_text_of_concatenated_parquet_tables_is_whole(path):
    parts = []
    for name in ("raw/9", "raw/10"):
        table = astropy.table.Table({"name": [name], "seeing": astropy.table.MaskedColumn([1.0], mask=True)})
        table.write(path, format="parquet", overwrite=True)
        parts.append(pq.read_table(path))
    pq.write_table(pa.concat_tables(parts), path)
    assert read_values(path)["name"] == ["raw/9", "raw/10"]


def test_generated_sqlite_column_is_read(path):
    with closing(sqlite3.connect(path)) as connection:
        connection.executescript("CREATE TABLE t (ra, angle AS (ra * 2)); INSERT INTO t VALUES (45)")
    assert read_values(path) == {"ra": [45], "angle": [90]}


def test_primary_header_gives_the_frame_of_a_table_without_one(path):
    hdus = fits.HDUList([fits.PrimaryHDU(), fits.BinTableHDU(astropy.table.Table({"ra": [1]}))])
    hdus[0].header["RADESYS"] = "FK4"
    hdus.writeto(path)
    with pytest.raises(InputError, match="FK4"):
        read_values(path)
    fits.setval(path, "RADESYS", value="ICRS", ext=1)
    assert read_values(path) == {"ra": [1]}


@pytest.mark.parametrize("is_parquet", [False, True])
def test_group_gives_the_frame_of_its_fields(path, is_parquet):
    def write_table(system_id):
        document = format_votable(extra='<COOSYS ID="old" system="eq_FK4"/><COOSYS ID="new" system="ICRS"/>')
        group = f'<GROUP ref="{system_id}"><FIELDref ref="a"/></GROUP><FIELD ID="a" name="ra"'
        path.write_bytes(document := document.replace(b'<FIELD name="ra"', group.encode()))
        if is_parquet:
            pq.write_table(pa.table({"ra": [1]}, metadata={"IVOA.VOTable-Parquet.content": document}), path)

    write_table("new")
    assert read_values(path)["ra"] == [1]
    write_table("old")
    with pytest.raises(InputError, match="eq_FK4"):
        read_values(path)


def test_null_beside_a_masked_column_keeps_integers_exact(path):
    astropy.table.Table({"id": [0, 0], "flux": np.ma.masked_equal([1, 0], 0)}).write(path, format="parquet")
    table, values = pq.read_table(path), [2**62 + 1, None]
    pq.write_table(table.set_column(0, "id", [values]), path)
    assert read_catalog(path).to_pydict() == {"id": values, "flux": [1, None]}
    pq.write_table(table.set_column(1, "flux", [values]), path)
    with pytest.raises(ValueError, match="'flux' has a null"):
        read_catalog(path)


def test_integer_that_an_inferred_float_would_round_is_refused(path):
    path.write_text(f"ra,dec,source\n1,2,{2**53 + 1}\n1,2,-99.0\n")
    with pytest.raises(ValueError, match="'source' would round"):
        read_catalog(path)


@pytest.mark.parametrize("other_units", ["MJD MJD none", "sec ADU 1/s"])
def test_unit_row_is_recognized_by_the_positions(path, other_units):
    path.write_text(f"#ra dec a b c\n#hours deg {other_units}\n1 2 3 4 5\n")
    assert read_table(path, ["ra", "dec", "mjd"]).columns[0].unit == "hours"


def test_fits_ascii_table_may_be_empty(path):
    write_fits_column(path, fits.Column("ra", "F8.2", array=[]), fits.TableHDU)
    assert read_values(path) == {"ra": []}


def test_comment_mark_may_name_a_column_of_row_numbers(path):
    path.write_text("#,ra,dec,note\n1,2,3,\n2,4,5,x\n")
    assert read_values(path)["dec"] == ["3", "5"]


@pytest.mark.parametrize("version", ['version="1.1"', "version='v1.2'", 'version="1.4"', ""])
def test_empty_integer_of_a_votable_is_null(path, version):
    path.write_text(
        f'<VOTABLE {version}><RESOURCE><TABLE><FIELD name="id" datatype="int"/><DATA><TABLEDATA>'
        "<TR><TD>0</TD></TR><TR><TD></TD></TR></TABLEDATA></DATA></TABLE></RESOURCE></VOTABLE>"
    )
    assert read_values(path) == {"id": [0, None]}


def test_blank_tnull_of_an_ascii_table_marks_nulls(path):
    hdu = fits.TableHDU.from_columns([fits.Column("id", "I4", array=[0, 7777])])
    hdu.header["TNULL1"] = "    "
    hdu.writeto(path)
    path.write_bytes(path.read_bytes().replace(b"7777", b"    "))
    assert read_values(path) == {"id": [0, None]}


def test_bytes_that_astropy_declares_as_text_are_text_in_parquet(path):
    astropy.table.Table({"band": np.array([b"g"])}).write(path, format="parquet")
    assert read_values(path) == {"band": ["g"]}


def test_astropy_time_in_fits_is_a_modified_julian_date(path):
    times = Time([60000.25, 60001.0], format="mjd", scale="tai")
    times[1] = np.ma.masked
    astropy.table.Table({"mjd": times, "pair": [[1.0, 2.0]] * 2}).write(path, format="fits")
    assert read_values(path) == {"mjd": [60000.25, None], "pair": [[1.0, 2.0]] * 2}


@pytest.mark.parametrize(
    ("cells", "expected"), [("0.8 inf -Infinity .5", [0.8, None, None, 0.5]), ("INF", ["INF"])]
)
def test_infinity_keeps_a_column_numeric(path, cells, expected):
    path.write_text("id,seeing\n" + "".join(f"1,{cell}\n" for cell in cells.split()))
    table = read_table(path, ["id"], read_all=True)
    assert convert_to_scalars(table, table.columns[1]) == expected


def test_bytes_that_are_not_text_stay_bytes_in_parquet(path):
    astropy.table.Table({"checksum": np.array([b"\xff\x01"])}).write(path, format="parquet")
    assert read_values(path) == {"checksum": [b"\xff\x01"]}
