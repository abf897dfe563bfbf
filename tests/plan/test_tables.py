import math
import sqlite3
from contextlib import closing

import astropy.table
import numpy as np
import pyarrow
import pyarrow.parquet
import pytest
from astropy.coordinates import SkyCoord
from astropy.time import Time

from skyledger.config.campaign import CameraConfig, ExposuresConfig
from skyledger.plan.camera import build_lsstcam
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.survey import load_survey
from skyledger.plan.tables.camera_table import read_camera_table
from skyledger.system.errors import InputError
from tests.plan.plans import DATA_DIRECTORY, requires_survey_data

CLEAN_CSV = "id,ra,dec,band,mjd\n20,150.5,-0.5,g,60000.25\n3,7.5,30.25,r,60001.5\n"
COLUMNS = {
    "id": [20, 3],
    "ra": [150.5, 7.5],
    "dec": [-0.5, 30.25],
    "band": ["g", "r"],
    "mjd": [60000.25, 60001.5],
}
EAST_CAMERA = CameraConfig(path="", parity="x_east")
CAMERA_CSV = "detector,x,y\nA,0,0\nA,1,0.5\nA,1,0\nA,0,0.5\n"


def load_file(path, camera_name="lsstcam", columns=None, has_rotation=False, **options):
    columns = (columns or {}) | ({} if has_rotation else {"rotation": ""})
    return load_survey(ExposuresConfig(str(path), columns, **options), CameraConfig(camera_name), {"lyra": 1})


def load_text(directory, text, **options):
    path = directory / "visits.csv"
    path.write_bytes(text.encode())
    return load_file(path, **options)


def assert_expected_exposures(survey):
    exposures = survey.exposures
    assert exposures.ids.tolist() == [3, 20]
    np.testing.assert_allclose(convert_to_degrees(exposures.ra), [7.5, 150.5], rtol=0, atol=1e-7)
    np.testing.assert_allclose(convert_to_degrees(exposures.dec), [30.25, -0.5], rtol=0, atol=1e-7)
    assert [exposures.band_names[code] for code in exposures.band_codes] == ["r", "g"]
    assert exposures.mjd.tolist() == [60001.5, 60000.25]
    assert not exposures.rotation.any()


TEXT_VARIANTS = {
    "clean": CLEAN_CSV,
    "bom-and-crlf": "\ufeff" + CLEAN_CSV.replace("\n", "\r\n"),
    "decimal-comma": CLEAN_CSV.replace(",", ";").replace(".", ","),
    "tabs": CLEAN_CSV.replace(",", "\t"),
    "spaces-and-commented-header": "# " + CLEAN_CSV.replace(",", "   "),
    "padded": CLEAN_CSV.replace(",", " , "),
    "title-and-empty-rows": "Visits by id ra dec band mjd\n\n" + CLEAN_CSV.replace("\n", "\n,,,,\n"),
    "concatenated": CLEAN_CSV * 2,
    "other-names": CLEAN_CSV.replace("id,ra,dec,band", "EXPNUM,Tel RA (deg),teldec,Filter"),
    "sexagesimal": CLEAN_CSV.replace("150.5,-0.5", "10:02:00.0,-00:30:00").replace(
        "7.5,30.25", "0h30m,+30 15 00"
    ),
    "iso-date": CLEAN_CSV.replace("60000.25", "2023-02-25T06:00:00"),
    "unit-row": CLEAN_CSV.replace("mjd\n", "mjd\n,h,deg,,d\n--,--,--,--,--\n")
    .replace("150.5", "10.033333333")
    .replace("7.5", "0.5"),
    "short-rows": CLEAN_CSV.replace("mjd\n", "mjd,note\n"),
    "float-ids": CLEAN_CSV.replace("20,", "20.0,"),
}


@pytest.mark.parametrize("variant", TEXT_VARIANTS)
def test_text_variants_give_the_same_exposures(tmp_path, variant):
    assert_expected_exposures(load_text(tmp_path, TEXT_VARIANTS[variant]))


@pytest.mark.parametrize("file_format", ["fits", "votable", "ascii.ecsv"])
def test_astropy_formats_apply_declared_units(tmp_path, file_format):
    table = astropy.table.Table(COLUMNS | {"ra": np.radians(COLUMNS["ra"])}, units={"ra": "rad"})
    table.write(tmp_path / "visits", format=file_format)
    assert_expected_exposures(load_file(tmp_path / "visits"))


def test_votable_columns_are_matched_by_name_instead_of_id(tmp_path):
    path = tmp_path / "visits.xml"
    astropy.table.Table(COLUMNS).write(path, format="votable")
    path.write_text(path.read_text().replace('ID="', 'ID="column_'))
    assert_expected_exposures(load_file(path))


def test_ecsv_time_column_is_read(tmp_path):
    table = astropy.table.Table(COLUMNS | {"mjd": Time(COLUMNS["mjd"], format="mjd")})
    table.write(tmp_path / "visits.ecsv")
    assert_expected_exposures(load_file(tmp_path / "visits.ecsv"))


def test_ecsv_sky_coordinates_are_read(tmp_path):
    table = astropy.table.Table(COLUMNS | {"coord": SkyCoord(COLUMNS["ra"], COLUMNS["dec"], unit="deg")})
    table["id", "coord", "band", "mjd"].write(tmp_path / "visits.ecsv")
    assert_expected_exposures(load_file(tmp_path / "visits.ecsv"))


def test_declared_units_are_converted_or_refused(tmp_path):
    scaled = {"ra": np.multiply(COLUMNS["ra"], 1000), "mjd": np.multiply(COLUMNS["mjd"], 24)}
    table = astropy.table.Table(COLUMNS | scaled, units={"ra": "mdeg", "mjd": "h"})
    table.write(tmp_path / "visits.parquet")
    assert_expected_exposures(load_file(tmp_path / "visits.parquet"))
    table["dec"].unit = "pix"
    table.write(tmp_path / "pixels.parquet")
    with pytest.raises(InputError, match="'dec' declares the unit 'pix'"):
        load_file(tmp_path / "pixels.parquet")


def test_parquet_is_read(tmp_path):
    pyarrow.parquet.write_table(pyarrow.table(COLUMNS), tmp_path / "visits")
    assert_expected_exposures(load_file(tmp_path / "visits"))


def test_two_sqlite_tables_need_the_table_key(tmp_path):
    path = tmp_path / "visits?.db"
    with closing(sqlite3.connect(path)) as connection, connection:
        connection.execute("CREATE TABLE other (id, ra, dec, band, mjd)")
        connection.execute('CREATE TABLE "a""b" (id, ra, dec, band, mjd)')
        connection.executemany(
            'INSERT INTO "a""b" VALUES (?, ?, ?, ?, ?)', zip(*COLUMNS.values(), strict=True)
        )
    with pytest.raises(InputError, match=r"exposures\.table"):
        load_file(path)
    assert_expected_exposures(load_file(path, table='a"b'))


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("", "the file is empty"),
        ("id;ra;dec\n1.001;10;20\n", "line 2: id = .* plain integers"),
        ("id,ra,dec,mjd\n1,10,20,3/4/2024\n", "line 2: mjd = .* ISO 8601"),
        ("id,ra,dec\n", "no rows"),
        ("id,alpha,dec\n1,10,20\n", r"exposures.columns.ra to one of \['id', 'alpha', 'dec'\]"),
        ("id,ra,s_ra,dec\n1,10,11,20\n", "'s_ra'. are ambiguous.* exposures.columns.ra"),
        ("id,ra,dec\n1,3.1,-0.5\n", "exposures.angle_unit"),
        ("id,ra,dec\n1,10,20\n\n2,10,95\n", "line 4: dec = '95' is outside"),
        ("id,ra,dec\n1,ten,20\n", "line 2: ra = 'ten' is not a number"),
        ("id,ra,dec\n1,25:00:00,20\n", "line 2: ra = '25:00:00' is outside"),
        ("id,ra,dec\n1,,20\n", "line 2: ra has no value"),
        ("id,ra,dec\n1,10,5,20\n", "line 2 has 4 fields"),
        ("id,ra,dec\n1.15E+12,10,20\n", "line 2: id = .* plain integers"),
        ("id,ra,dec\n1,10,20\n1,11,20\n", "line 3 repeats the id 1 of line 2"),
        ("ccdVisitId,ra,dec\n1,10,20\n", "camera.detector_size_deg"),
        ("PAR1 truncated", "cannot read the table"),
        ("SIMPLE  = truncated", "cannot read the table"),
    ],
)
def test_bad_table_is_rejected_with_its_cause(tmp_path, text, message):
    with pytest.raises(InputError, match=message):
        load_text(tmp_path, text)


def test_keys_resolve_ambiguous_columns_and_units(tmp_path):
    text = "id,ra,s_ra,dec\nb/2,1,2,0.5\na/1,1,3,0.5\n"
    survey = load_text(tmp_path, text, columns={"ra": "S_RA"}, angle_unit="rad")
    assert survey.table.columns == {"id": "id", "ra": "s_ra", "dec": "dec"}
    assert survey.exposures.ids.tolist() == ["a/1", "b/2"]
    np.testing.assert_allclose(convert_to_degrees(survey.exposures.ra), np.degrees([3, 2]))
    assert survey.exposures.band_names == ("",)
    assert np.isnan(survey.exposures.mjd).all()


@pytest.mark.parametrize(
    ("region", "expected_side"), [("", 1), ("Polygon ICRS 10.7 0 10 0.7 9.3 0 10 -0.7", 1.4)]
)
def test_obscore_image_encloses_its_field_of_view_and_region(tmp_path, region, expected_side):
    survey = load_text(tmp_path, f"obs_id,s_ra,s_dec,s_fov,s_region\na,10,0,1,{region}\n", camera_name=None)
    assert survey.table.inferred_detector_size_deg == pytest.approx((expected_side,) * 2, abs=0.001)


def test_camera_corners_are_sorted_counterclockwise(tmp_path):
    (tmp_path / "camera.csv").write_text(CAMERA_CSV)
    camera = read_camera_table(tmp_path / "camera.csv", EAST_CAMERA)
    np.testing.assert_allclose(np.degrees(camera.corners), [[(0, 0), (1, 0), (1, 0.5), (0, 0.5)]], atol=1e-6)


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (CAMERA_CSV + "B,0,0\n", "detector B has 1 rows"),
        (CAMERA_CSV.replace("1,0.5", "0.1,0.1"), "convex"),
        (CAMERA_CSV.replace("1,0.5", "100,0.5"), "line 3: x or y exceeds"),
        (CAMERA_CSV.replace("1,", "0.01,").replace("0.5", "0.01"), "camera.angle_unit"),
    ],
)
def test_bad_camera_is_rejected_with_its_cause(tmp_path, text, message):
    (tmp_path / "camera.csv").write_text(text)
    with pytest.raises(InputError, match=message):
        read_camera_table(tmp_path / "camera.csv", CameraConfig())


@requires_survey_data
@pytest.mark.parametrize(
    ("file_name", "exposure_count", "detector_count", "column_count"),
    [
        ("baseline_v2.0_1yr.db", 216_233, 189, 6),
        ("dp1_ccdvisit_subsampled.parquet", 6791, 1, 6),
        ("hits_visit_df.csv", 1567, 189, 5),
        ("obscore-image.xml", 10, 1, 5),
    ],
)
def test_public_exposure_tables_are_read(file_name, exposure_count, detector_count, column_count):
    camera_name = "lsstcam" if "hits" in file_name else None
    survey = load_file(DATA_DIRECTORY / "pointings" / file_name, camera_name, has_rotation=not camera_name)
    assert len(survey.exposures) == exposure_count
    assert survey.camera.detector_count == detector_count
    assert len(survey.table.columns) == column_count


@requires_survey_data
def test_public_corner_tables_are_read():
    directory = DATA_DIRECTORY / "cameras"
    assert read_camera_table(directory / "DES_ccd_corners.csv", EAST_CAMERA).detector_count == 61
    measured = read_camera_table(
        directory / "LSST_detector_corners_100123.csv",
        CameraConfig(path="", angle_unit="rad", parity="x_west"),
    )
    np.testing.assert_allclose(measured.corners, build_lsstcam().corners, rtol=0, atol=math.radians(0.006))
