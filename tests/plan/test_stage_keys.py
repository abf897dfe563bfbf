"""A plan never guesses the band, the exposure or the footprint that its stages depend on."""

import json
import sqlite3
from contextlib import closing

import astropy.table
import pytest

from skyledger.plan import output_paths
from skyledger.plan.builder import build_plan
from skyledger.system.errors import InputError
from tests.plan.stage_plans import SEVEN_STAGES, parse_campaign

COMMAND_STAGES = """
pipeline.image = { command = ["calibrate", "{band}"], outputs = ["image"] }
pipeline.patch = { command = ["stack"], inputs = ["image"], outputs = ["catalog"] }
"""
PLAIN_STAGES = "[pipeline.synthetic]"
IMAGES = "1,{},0,150,2,g\n2,{},1,150.2,2,{}\n"
WIDE_POLYGON = "POLYGON ICRS 149 1 151 1 151 3 149 3"


@pytest.fixture
def plan_table(tmp_path_factory):
    def plan_table(table, keys="", stages=SEVEN_STAGES):
        path = tmp_path_factory.mktemp("table") / "visits"
        table(path) if callable(table) else path.write_text(table)
        survey = f"exposures.path = {json.dumps(str(path))}\n{keys}\ncamera.detector_size_deg = [0.2, 0.2]"
        return build_plan(parse_campaign(stages, survey))

    return plan_table


@pytest.mark.parametrize("stages", [SEVEN_STAGES, COMMAND_STAGES], ids=["patch_band", "placeholder"])
@pytest.mark.parametrize(
    ("table", "message", "column"),
    [
        ("id,ra,dec,filtercode\n1,150,2,g\n2,150,2,r\n", "no band column was recognised", "filtercode"),
        ("id,ra,dec,band,filter\n1,150,2,g,g\n2,150,2,,r\n", "line 3 has no value for 'band'", "filter"),
        ("id,ra,dec,band,filter\n1,150,2,optical,g\n2,150,2,optical,r\n", "differ in 'filter'", "filter"),
    ],
)
def test_uncertain_band_is_refused_with_working_remedies(plan_table, stages, table, message, column):
    with pytest.raises(InputError, match=f"depends on the band, but .*{message}.*exposures.columns.band"):
        plan_table(table, stages=stages)
    assert plan_table(table, f'exposures.columns.band = "{column}"', stages).exposures.band_names == (
        "g",
        "r",
    )
    assert plan_table(table, 'exposures.columns.band = ""', stages).exposures.band_names == ("",)
    assert len(plan_table(table, stages=PLAIN_STAGES).exposures) == 2


def test_physical_filters_may_share_a_band(plan_table):
    plan = plan_table("id,ra,dec,band,physical_filter\n1,150,2,r,HSC-R\n2,150,2,r,HSC-R2\n")
    assert plan.exposures.band_names == ("r",)


@pytest.mark.parametrize(
    "names", [("ccdVisitId", "visitId"), ("obs_id", "visit"), ("id", "pointing")], ids="-".join
)
def test_id_of_an_image_is_no_exposure_unless_stated(plan_table, names):
    table = f"{','.join(names)},detector,ra,dec,band\n{IMAGES.format(7, 7, 'g')}"
    with pytest.raises(
        InputError, match=f"summarize .*each '{names[0]}' is one image.*columns.id.*{names[1]}"
    ):
        plan_table(table)
    for name, job_count in zip(names, (2, 1), strict=True):
        plan = plan_table(table, f'exposures.columns.id = "{name}"')
        assert plan.graph.stage_job_counts["summarize"] == job_count
    assert len(plan_table(table, stages=PLAIN_STAGES).exposures) == 2


def test_exposure_with_two_bands_is_refused(plan_table):
    table = f"row,visit,detector,ra,dec,band\n{IMAGES.format(7, 7, 'r')}"
    with pytest.raises(InputError, match="images of exposure 7 differ in 'band'"):
        plan_table(table)
    assert plan_table(table, 'exposures.columns.id = "row"').graph.stage_job_counts["summarize"] == 2


def create_writer(file_format, value):
    def write_table(path):
        if file_format == "sqlite":
            with closing(sqlite3.connect(path)) as connection, connection:
                connection.execute("CREATE TABLE visits (id, ra, dec, rotation, extra)")
                connection.execute("INSERT INTO visits VALUES (1, 150, 2, 0, ?)", (value,))
        else:
            row = {"id": 1, "ra": 150.0, "dec": 2.0, "rotation": 0.0, "extra": value}
            astropy.table.Table([row]).write(path, format=file_format)

    return write_table


@pytest.mark.parametrize("keys", ["", 'exposures.keep_columns = ["id"]'])
@pytest.mark.parametrize("file_format", ["csv", "fits", "parquet", "sqlite"])
def test_shape_is_a_footprint_under_any_name(plan_table, file_format, keys):
    with pytest.raises(InputError, match=r"by .*extra.*unchecked_columns"):
        plan_table(create_writer(file_format, WIDE_POLYGON), keys, PLAIN_STAGES)
    plan_table(create_writer(file_format, "box 3 of 5, 7 left"), keys, PLAIN_STAGES)
    keys += '\nexposures.unchecked_columns = ["extra"]'
    plan_table(create_writer(file_format, WIDE_POLYGON), keys, PLAIN_STAGES)


def test_wcs_in_an_omitted_column_prevents_the_default_rotation(plan_table):
    with pytest.raises(InputError, match="'extra' may state an orientation"):
        plan_table("id,ra,dec,extra\n1,150,2,CD1_2 = 5e-5\n", 'exposures.keep_columns = ["id"]', PLAIN_STAGES)


def test_id_that_exceeds_a_file_name_is_refused_unless_it_is_archived(plan_table, monkeypatch):
    def format_table(length):
        return f"id,ra,dec,band\n{'x' * length},150,2,g\n"

    longest = 255 - len("exposure_id=.bin")
    plan_table(format_table(longest))
    with pytest.raises(InputError, match=r"summarize.publish: .* 256 bytes.*exposures.columns.id"):
        plan_table(format_table(longest + 1))
    monkeypatch.setattr(output_paths, "MIN_ARCHIVED_JOBS", 1)
    plan_table(format_table(300))
