"""Which camera, position, rotation and footprint the columns of an exposure table define."""

import pyarrow
import pyarrow.parquet
import pytest

from skyledger.config.campaign import CameraConfig, ExposuresConfig
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.survey import load_survey
from skyledger.system.errors import InputError

LSSTCAM, NO_CAMERA = CameraConfig("lsstcam"), CameraConfig()


def load_text(directory, text, camera, **columns):
    (directory / "visits.csv").write_text(text)
    return load_survey(ExposuresConfig(str(directory / "visits.csv"), columns), camera, {"lyra": 1})


@pytest.mark.parametrize(
    ("text", "columns"),
    [
        ("observationId,fieldRA,fieldDec,rotSkyPos\n1,10,20,30\n", {}),
        ("id,ra,dec,instrument\n1,10,20,LSSTCam\n", {"rotation": ""}),
    ],
)
def test_table_identifies_lsstcam(tmp_path, text, columns):
    assert load_text(tmp_path, text, NO_CAMERA, **columns).camera.is_lsstcam


@pytest.mark.parametrize("name", ["instrument", "fiveSigmaDepth", "roll", "boresight_pa", "note"])
def test_table_of_a_mosaic_camera_must_state_its_rotation(tmp_path, name):
    with pytest.raises(InputError, match=r"has no rotation; set exposures\.columns\.rotation"):
        load_text(tmp_path, f"id,ra,dec,{name}\n1,10,20,LSSTCam\n", LSSTCAM)
    load_text(tmp_path, f"id,ra,dec,{name}\n1,10,20,LSSTCam\n", LSSTCAM, rotation="")


def test_bare_pointings_are_lsstcam_for_the_synthetic_pipeline(tmp_path):
    (path := tmp_path / "visits.csv").write_text("visit,ra,dec\n1,10,20\n")
    assert load_survey(
        ExposuresConfig(str(path)), NO_CAMERA, {}, has_synthetic_pipeline=True
    ).camera.is_lsstcam


@pytest.mark.parametrize(
    ("text", "camera", "message"),
    [
        ("expnum,ra,dec\n1,10,20\n", NO_CAMERA, "does not identify its camera"),
        ("visit,ra,dec\n1,10,20\n", NO_CAMERA, "does not identify its camera"),
        ("visit,ra,dec,band\n1,10,20,r\n", NO_CAMERA, "does not identify its camera"),
        ("visit,ra,dec,ccdnum\n1,10,20,3\n", NO_CAMERA, "does not identify its camera"),
        ("id,ra,dec,instrument\n1,10,20,DECam\n", NO_CAMERA, "instrument is decam"),
        ("id,ra,dec,instrument\n1,10,20,LSSTComCam\n", LSSTCAM, "instrument is lsstcomcam"),
        ("id,ra,dec,ccdnum\n1,10,20,3\n2,10,21,4\n", LSSTCAM, "no row for detector 0"),
        ("ccdVisitId,ra,dec\n1,10,20\n", LSSTCAM, "each ccdVisitId is one image"),
        ("obs_id,s_ra,s_dec,s_fov\n1,10,20,0.3\n", LSSTCAM, "s_fov .* 0.30 degrees wide"),
        (
            "id,ra,dec,ccd\n1,10,20,1\n1,10,20,2\n",
            CameraConfig(detector_size_deg=(1, 1)),
            "have one position",
        ),
        ("id,ra,dec,rotation\n1,10,20,5\n2,10,20,\n", LSSTCAM, "line 3: rotation has no value"),
        ("id,ra,dec,rotTelPos\n1,10,20,5\n", LSSTCAM, "'rotTelPos' .* exposures.columns.rotation"),
        ("id,ra,dec,PA\n1,10,20,5\n", LSSTCAM, "'PA' .* exposures.columns.rotation"),
        ("id,ra,dec,sky_angle,rotation\n1,10,20,5,6\n", LSSTCAM, "ambiguous.*columns.rotation"),
        (
            "id,ra,dec,boresight_rotation_angle,boresight_rotation_coord\n1,10,20,5,unknown\n",
            LSSTCAM,
            'is not "sky"',
        ),
        ("id,fieldRA,dec,ditheredRA\n1,10,20,11\n", LSSTCAM, "ditheredRA.*exposures.columns.ra"),
        ("id,ra,fieldDec,hexDitherPerNightDec\n1,10,20,21\n", LSSTCAM, "hexDither.*exposures.columns.dec"),
        ("id,ra,dec,telra\n1,10,20,11\n", LSSTCAM, "telra.*exposures.columns.ra"),
        ("id,ra,dec,s_region\n1,10,0,CIRCLE GALACTIC 10 0 1\n", NO_CAMERA, "line 2: s_region .* 'galactic'"),
        ("id,ra,dec,s_region\n1,10,0,5/100-103\n", NO_CAMERA, "line 2: s_region .* unsupported"),
        ("id,ra,dec,s_region\n1,10,0,POLYGON 1 2 3 4 5\n", NO_CAMERA, "5 numbers"),
        ("id,ra,dec,s_region\n1,10,0,CIRCLE 190 0 1\n", NO_CAMERA, "no size from"),
        ("obs_id,s_ra,s_dec,s_fov\na,10,20,\n", NO_CAMERA, "s_fov; set camera.detector_size_deg"),
        ("id,ra,dec,s_fov\n1,10,0,1\n2,10,0,\n", NO_CAMERA, "line 3 has no size"),
    ],
)
def test_uncertain_geometry_is_refused(tmp_path, text, camera, message):
    with pytest.raises(InputError, match=message):
        load_text(tmp_path, text, camera)


def test_named_columns_resolve_ambiguities(tmp_path):
    text = "id,fieldRA,fieldDec,ditheredRA,ditheredDec,rotTelPos\n1,10,20,11,21,5\n"
    exposures = load_text(tmp_path, text, LSSTCAM, ra="ditheredRA", dec="ditheredDec", rotation="").exposures
    angles = [
        convert_to_degrees(column).item() for column in (exposures.ra, exposures.dec, exposures.rotation)
    ]
    assert angles == pytest.approx([11, 21, 0])


@pytest.mark.parametrize(
    "region",
    [
        "POLYGON 10.7 0 10 0.7 9.3 0",
        "polygon J2000 10.7 0 10 0.7 9.3 0",
        "Polygon FK5 GEOCENTER SPHERICAL2 1.07e1 0 10 0.7 9.3 0",
        "POLYGON('ICRS', 10.7, 0, 10, 0.7, 9.3, 0)",
        "10.7 0 10 0.7 9.3 0",
        [10.7, 0, 10, 0.7, 9.3, 0],
        "{(10.7d,0d),(10d,0.7d),(9.3d,0d)}",
        "<(0.174533 , 0) , 0.012217>",
        "CIRCLE ICRS 10 0.2 0.5",
        "10 0 0.7",
        "BOX ICRS 10 0 0.84 1.12",
        "RANGE 9.3 10.1 -0.1 0.1",
        "Union ICRS (Circle 10 0 0.1 Polygon 10.7 0 10 0.7 9.3 0)",
        "POLYGON 10.1 0 10 0.1 9.9 0 POLYGON 10.7 0 10 0.7 9.3 0",
    ],
)
def test_detector_encloses_each_form_of_region(tmp_path, region):
    row = {"obs_id": "a", "s_ra": 10.0, "s_dec": 0.0, "s_fov": 0.1, "s_region": region}
    pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), tmp_path / "visits")
    survey = load_survey(ExposuresConfig(str(tmp_path / "visits")), NO_CAMERA, {"lyra": 1})
    assert survey.table.inferred_detector_size_deg == pytest.approx((1.4, 1.4), abs=0.001)
