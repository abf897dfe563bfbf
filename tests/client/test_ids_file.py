import pytest

from skyledger.client.ids_file import parse_ids_file, read_ids_file
from skyledger.config.campaign import load_campaign
from skyledger.plan.builder import build_plan
from skyledger.system.errors import InputError
from tests.simulation.settings import build_small_plan

CUSTOM_COLUMNS = {"id": "frame", "detector": "chip"}


def parse_text(directory, text, key_columns, plan=None):
    (directory / "ids.csv").write_text(text, encoding="utf-8")
    rows = parse_ids_file(read_ids_file(directory / "ids.csv"), plan or build_small_plan(0), key_columns)
    exposures = [(name.exposure_id, name.detector) for _, name in rows if name.patch is None]
    return exposures, [name.patch for _, name in rows if name.patch is not None]


@pytest.mark.parametrize(
    ("text", "key_columns"),
    [
        ("# trailed\n12\n\n13  1 \n", {}),
        ("# bad visit\n12\n13 1\n", {}),
        ('\ufeffBad images\r\nNote;Detector;Exposure_ID\r\n"a, b";;12\r\n;;\r\nc;1;13\r\n', {}),
        ("note_id,EXPNUM,CCDNUM,unused\n1,12,,\n2,13,1,", {}),
        ("visit\tdetector\n12\t\n13\t1", {}),
        ('visit,ccd,comment\n12,,"Trailed.\n14, its repeat, is good"\n13,1,\n', {}),
        ("# detector,visit\n,12\n1,13", {}),
        ("expnum,Chip,Reason\n12,,1\n13,1,0", {"detector": "chip"}),
        ("frame,chip\n12,\n13,1", CUSTOM_COLUMNS),
        ("exposure_id,detector\n12,\n13,1", CUSTOM_COLUMNS),
    ],
)
def test_forms_of_an_id_file_are_equivalent(tmp_path, text, key_columns):
    assert parse_text(tmp_path, text, key_columns) == ([("12", None), ("13", "1")], [])


def test_file_lists_exposures_and_patches(tmp_path):
    assert parse_text(tmp_path, "visit,note,patch\n12,clouds,\n,star,5", {}) == ([("12", None)], [5])


@pytest.mark.parametrize("text", ["12\n#DIV/0!\n", "visit\n12\n#DIV/0!\n"])
def test_error_value_of_a_spreadsheet_is_not_a_comment(tmp_path, text):
    assert parse_text(tmp_path, text, {}) == ([("12", None), ("#DIV/0!", None)], [])


@pytest.mark.parametrize(
    ("text", "key_columns", "message"),
    [
        ("patch\nx\n", {}, "line 2"),
        ("1,2,3", {}, "line 1"),
        ("visit,expnum\n1,2", {}, "several columns"),
        ("id,exposure\n1,15", {}, "several columns"),
        ("patch\n", {}, "no jobs"),
        ("", {}, "no jobs"),
        ("expnum,chip\n12,1", {}, "'chip' may restrict"),
        ("visit,chip\n12,1", CUSTOM_COLUMNS, "id column is 'frame'"),
        ("visit,detector,patch\n12,1,5", {}, "line 2"),
        ("11,0\nvisit,detector\n12,1", {}, "line 1 looks like a row"),
        ("11\nvisit,detector\n12,1", {}, "line 1"),
        ("visit flag detector\n12 1", {}, "line 2 has 2 fields"),
        ("visit,side\n12,left", {}, "'side' may restrict"),
        ("visit,detector,is_bad\n12,1,False", {}, "'is_bad' may restrict"),
        ("visit,frame\n2,12", CUSTOM_COLUMNS, "'visit' may restrict"),
        ("visit,band\n12,g\n,r", {}, "line 3"),
        ('visit,note\n12,"trailed\n13,clouds\n', {}, "unterminated quote"),
        ("tract,patch\n9813,5", {}, "'tract'"),
        ("# patch_id\n1", {}, "line 1: the comment"),
        ("# healpix\n1", {}, "line 1: the comment"),
        ("# tract,patch\n0,1", {}, "line 1: the comment"),
        ("# detector,id\n1,0", {}, "line 1: the comment"),
        ("# detector,visit\n# checked\n1,0", {}, "line 1: the comment"),
        ("# chip,image\n1,0", {}, "line 1: the comment"),
        ("# columns: chip and visit\n0 1", {}, "line 1: the comment"),
        ("# unit,visit\n0,1", {}, "line 1: the comment"),
        ("# visit,flag\n12,1", {}, "line 1: the comment"),
        ("# patch\n# checked\n5", {}, "line 1: the comment"),
        ("# visit,detector\n12,1\n# detector,visit\n1,0", {}, "line 3"),
        ("visit,detector\n12,1\n# chip,visit\n1,0", {}, "line 3: the comment"),
    ],
)
def test_invalid_id_file_names_the_cause(tmp_path, text, key_columns, message):
    with pytest.raises(InputError, match=message):
        parse_text(tmp_path, text, key_columns)


@pytest.mark.parametrize(
    "comment", ["# id,detector", "# visit,chip\n# checked", "# columns: visit and detector", "# 11,0"]
)
def test_comment_that_agrees_with_the_default_columns_is_ignored(tmp_path, comment):
    assert parse_text(tmp_path, f"{comment}\n12,1", {}) == ([("12", "1")], [])


@pytest.mark.parametrize("comment", ["# Bad patches of March", "# PATCH numbers\n# checked"])
def test_comment_about_patches_is_refused_only_if_the_rows_may_be_patches(tmp_path, comment):
    plan = build_small_plan(0)
    with pytest.raises(InputError, match="line 1: the comment"):
        parse_text(tmp_path, f"{comment}\n{plan.patches[0]}", {}, plan)
    exposure_id = str(plan.patches[-1] + 1)
    assert parse_text(tmp_path, f"{comment}\n{exposure_id}", {}, plan) == ([(exposure_id, None)], [])


def test_campaign_of_an_earlier_build_takes_only_the_commands_own_column_names(tmp_path):
    with pytest.raises(InputError, match="rename 'visit'"):
        parse_text(tmp_path, "frame_number,visit\n12,13", None)
    assert parse_text(tmp_path, "exposure_id,detector\n12,1", None) == ([("12", "1")], [])
    assert parse_text(tmp_path, "12 1", None) == ([("12", "1")], [])


@pytest.mark.parametrize(("other_name", "expected"), [("exposure", {"id": "visit"}), ("seeing", {})])
def test_plan_names_a_detected_id_column_that_has_a_rival(tmp_path, other_name, expected):
    (tmp_path / "visits.csv").write_text(f"visit,{other_name},ra,dec\n1,2,150,-27\n")
    (tmp_path / "campaign.toml").write_text(
        'name = "dr1"\nexposures.path = "visits.csv"\n'
        "camera.detector_size_deg = [0.1, 0.1]\n[pipeline.synthetic]"
    )
    assert build_plan(load_campaign(tmp_path / "campaign.toml")).key_columns == expected
