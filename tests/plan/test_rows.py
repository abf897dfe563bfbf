import datetime

import pyarrow
import pyarrow.parquet
import pytest

from skyledger.plan.expansion import PlanExpander
from skyledger.plan.tables import selection
from skyledger.system.errors import InputError
from tests.plan.plans import build_plan_around, build_table_plan

CAMERA_KEY = 'camera = { path = "camera.csv", parity = "x_east" }'
CAMERA_CSV = "detector,x,y\n" + "".join(
    f"{name},{x + offset},{y}\n"
    for name, offset in (("N1", 0), ("S1", 1))
    for x in (0, 0.5)
    for y in (0, 0.5)
)
DETECTOR_ROWS = "id,ccd,ra,dec,path\n8,S1,10,20,d\n7,S1,11,20,b\n7,N1,11,20,a\n8,N1,10,20,c\n"


def test_rows_follow_their_exposures_across_chunks(tmp_path):
    text = "id,ra,dec,path\n" + "".join(f"{index},10,20,raw/{index}\n" for index in reversed(range(70)))
    expander = PlanExpander(build_table_plan(tmp_path, text))
    assert [expander.get_exposure_row(index, 188) for index in range(70)] == [
        {"id": index, "ra": 10, "dec": 20, "path": f"raw/{index}"} for index in range(70)
    ]


@pytest.mark.parametrize("has_decimal_commas", [False, True])
def test_text_columns_become_numbers_but_checksums_do_not(tmp_path, has_decimal_commas):
    text = ",id,ra,dec,seeing,adler32,crc32,note\n0,1,10,20,0.75,00123456,123456e7,\n"
    if has_decimal_commas:
        text = text.replace(",", ";").replace(".", ",")
    row = build_table_plan(tmp_path, text).rows.get_row(0, 0)
    assert list(row.values()) == [1, 10, 20, 0.75, "00123456", "123456e7", None]


def test_typed_columns_become_json_values(tmp_path):
    columns = {"id": [1], "ra": [10], "dec": [20], "md5": [b"\xff\x00"], "night": [datetime.date(2026, 1, 2)]}
    pyarrow.parquet.write_table(pyarrow.table(columns | {"seeing": [float("nan")]}), tmp_path / "visits")
    row = build_table_plan(tmp_path, None).rows.get_row(0, 0)
    assert (row["md5"], row["night"], row["seeing"]) == ("ff00", "2026-01-02", None)


def test_keep_columns_selects_columns_and_resolves_the_size_limit(tmp_path, monkeypatch):
    monkeypatch.setattr(selection, "MAX_KEPT_VALUES", 3)
    text = "id,ra,dec,path\n1,10,20,a\n"
    with pytest.raises(InputError, match=r"1 rows of 4 columns .* exposures\.keep_columns"):
        build_table_plan(tmp_path, text)
    assert build_table_plan(tmp_path, text, 'exposures.keep_columns = ["PATH"]').rows.get_row(0, 0) == {
        "path": "a"
    }
    assert build_table_plan(tmp_path, text, "exposures.keep_columns = []").rows.get_row(0, 0) == {}


def test_synthetic_exposures_have_empty_rows():
    assert PlanExpander(build_plan_around((10, 10), 1)).get_exposure_row(0, 5) == {}


def test_detectors_of_one_pointing_have_their_own_rows(tmp_path):
    (tmp_path / "camera.csv").write_text(CAMERA_CSV)
    plan = build_table_plan(tmp_path, DETECTOR_ROWS, CAMERA_KEY)
    assert plan.exposures.ids.tolist() == [7, 8]
    assert [plan.rows.get_row(index, detector)["path"] for index in (0, 1) for detector in (0, 1)] == list(
        "abcd"
    )


def test_detectors_with_their_own_positions_keep_their_exposure_ids(tmp_path):
    plan = build_table_plan(
        tmp_path, DETECTOR_ROWS.replace("20,a", "21,a"), "camera.detector_size_deg = [0.2, 0.2]"
    )
    assert plan.exposures.ids.tolist() == [7, 7, 8, 8]
    assert [plan.camera.detector_names[code] for code in plan.exposures.detector_codes] == ["S1", "N1"] * 2
    assert [plan.rows.get_row(index, 0)["path"] for index in range(4)] == list("badc")


@pytest.mark.parametrize(
    ("text", "keys", "message"),
    [
        ("id,ra,dec,path\n1,10,20,a\n1,10,20,b\n", "", "line 3 repeats the id 1 .* path.*keep_columns"),
        ("id,ra,dec\n1,10,20\n", 'exposures.keep_columns = ["url"]', "no column 'url'"),
        (DETECTOR_ROWS, "", "line 2: ccd = 'S1' is not in the camera lsstcam"),
        (DETECTOR_ROWS + "9,N1,10,20,e\n", CAMERA_KEY, "exposure 9 has no row for detector S1"),
        (DETECTOR_ROWS + "8,N1,10,20,e\n", CAMERA_KEY, "repeats the id 8/N1 of line 5"),
        (DETECTOR_ROWS.replace("20,a", "21,a"), CAMERA_KEY, "positions disagree with the camera"),
    ],
)
def test_inconsistent_rows_are_rejected_with_their_cause(tmp_path, text, keys, message):
    (tmp_path / "camera.csv").write_text(CAMERA_CSV)
    with pytest.raises(InputError, match=message):
        build_table_plan(tmp_path, text, keys)
