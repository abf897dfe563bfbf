import pytest

from skyledger.client.ids_file import parse_ids_file, read_ids_file
from skyledger.system.errors import InputError
from tests.simulation.settings import build_small_plan

CUSTOM_COLUMNS = {"id": "frame", "detector": "chip"}


def parse_text(directory, text, key_columns):
    (directory / "ids.csv").write_text(text, encoding="utf-8")
    return parse_ids_file(read_ids_file(directory / "ids.csv"), build_small_plan(0), key_columns)


@pytest.mark.parametrize(
    ("text", "key_columns"),
    [
        ("# trailed\n12\n\n13  1 \n", {}),
        ("# bad visit\n12\n13 1\n", {}),
        ('\ufeffBad images\r\nNote;Detector;Exposure_ID\r\n"a, b";;12\r\n;;\r\nc;1;13\r\n', {}),
        ("id,EXPNUM,CCDNUM\n1,12,\n2,13,1", {}),
        ("visit\tdetector\n12\t\n13\t1", {}),
        ("visit detector\n12\n13 1", {}),
        ("# detector,visit\n,12\n1,13", {}),
        ("expnum,Chip,ra\n12,,1\n13,1,0", {"detector": "chip"}),
        ("visit,frame,ccd,chip\n2,12,0,\n3,13,0,1", CUSTOM_COLUMNS),
        ("exposure_id,detector\n12,\n13,1", CUSTOM_COLUMNS),
    ],
)
def test_forms_of_an_id_file_are_equivalent(tmp_path, text, key_columns):
    assert parse_text(tmp_path, text, key_columns) == ([("12", None), ("13", "1")], [])


def test_columns_without_detector_names_are_ignored(tmp_path):
    text = "visit,ra,seeing,note,patch\n12,1,1.7,clouds,\n,,,star,5"
    assert parse_text(tmp_path, text, {}) == ([("12", None)], [5])


@pytest.mark.parametrize(
    ("text", "key_columns", "message"),
    [
        ("patch\nx\n", {}, "line 2"),
        ("1,2,3", {}, "line 1"),
        ("visit,expnum\n1,2", {}, "several columns"),
        ("id,exposure\n1,15", {}, "several columns"),
        ("patch\n", {}, "no jobs"),
        ("", {}, "no jobs"),
        ("expnum,chip\n12,1", {}, "'chip' may hold detectors"),
        ("visit,chip\n12,1", CUSTOM_COLUMNS, "id column is 'frame'"),
        ("visit,detector,patch\n12,1,5", {}, "line 2"),
        ("11,0\nvisit,detector\n12,1", {}, "precedes the header"),
        ("visit flag detector\n12 1", {}, "expected 3 column"),
    ],
)
def test_invalid_id_file_names_the_cause(tmp_path, text, key_columns, message):
    with pytest.raises(InputError, match=message):
        parse_text(tmp_path, text, key_columns)
