"""An exposure table's units, frames and values are applied exactly, or refused."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from skyledger.config.campaign import CameraConfig, ExposuresConfig, ReadabilityRule
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.survey import load_survey
from skyledger.plan.tables.readability import parse_site_sets
from skyledger.system.errors import InputError
from skyledger.tables.columns import Column, Table

DETECTOR = CameraConfig(detector_size_deg=(0.1, 0.1))


@pytest.fixture
def load_table(tmp_path_factory):
    def load_contents(contents, camera=DETECTOR, **columns):
        path = tmp_path_factory.mktemp("table") / "visits"
        if isinstance(contents, str):
            path.write_text(contents)
        else:
            pq.write_table(pa.table(contents), path)
        return load_survey(ExposuresConfig(str(path), columns), camera, {"lyra": 1})

    return load_contents


@pytest.mark.parametrize(
    ("contents", "message"),
    [
        ("id,ra,dec\n1,2.618,-0.473\n2,6.2832,-1.5708\n", "degrees or radians"),
        ("id,ra (rad),dec\n1,2.618,-0.473\n", "dec could be in degrees or radians"),
        ("id,ra (rad),dec (rad),rotation\n1,2.618,-0.473,1\n", "rotation could be in degrees or radians"),
        ("id,RA (turns),Dec (deg)\n1,0.5,20\n", "unknown unit 'turns'"),
        ("id,RA (deg),Dec (deg)\n1,10:30:00,20:00:00\n", "states degrees"),
        ("id,RA (B1950),Dec (B1950)\n1,150,20\n", "B1950"),
        ("id,ra,dec,EQUINOX\n1,150,20,2000\n2,151,20,1950.0\n", "equinox 1950.0"),
        ("id,ra,dec,epoch\n1,150,20,1.95e3\n2,151,20,J1950\n", "equinox 1.95e3"),
        ("id,ra,dec,equinox\n1,150,20,33281.923\n", "equinox 33281.923"),
        ("id,ra,dec,equinox,radesys\n1,150,20,1950,J2000\n", "equinox 1950"),
        ("id,ra,dec,radesys\n1,150,20,FK4\n", "frame 'FK4'"),
        ({"id": [1], "ra": [150], "dec": [20], "RADECSYS": ["FK5"], "equinox": [1975.0]}, "equinox 1975"),
        ("id,ra,dec,epoch\n1,150,20,B1950\n2,151,20,2000\n", "equinox B1950"),
        ("ccdExposureId,ccd,ra,dec\n11,1,150,20\n12,2,150,20\n", "must be its pointing"),
        ({"id": np.float32([2**24 + 1]), "ra": [150], "dec": [20]}, "may have been rounded"),
    ],
)
def test_uncertain_values_are_refused(load_table, contents, message):
    with pytest.raises(InputError, match=message):
        load_table(contents)


@pytest.mark.parametrize("rotation_name", ["rotation_rad", "rotRad", "PA (radians E of N)"])
def test_units_in_names_are_applied(load_table, rotation_name):
    text = f'id,RA (decimal hours),"Dec (deg, J2000)",{rotation_name}\n1,10,20,1.5707963\n'
    exposures = load_table(text, rotation=rotation_name).exposures
    assert convert_to_degrees(np.r_[exposures.ra, exposures.rotation]) == pytest.approx([150, 90])


def test_pixel_scale_has_its_stated_unit(load_table):
    text = "ccdVisitId,ra,dec,xSize,ySize,pixelScale\n,deg,deg,,,arcmin / pix\n1,150,20,60,120,1\n"
    assert load_table(text, CameraConfig()).table.inferred_detector_size_deg == pytest.approx((1, 2))


def test_footprint_gives_the_size_of_an_image_without_a_rotation(load_table):
    text = "ccdVisitId,ra,dec,xSize,ySize,pixelScale,s_fov\n1,150,20,3600,3600,1,1.42\n"
    assert load_table(text, CameraConfig()).table.inferred_detector_size_deg == (1.42, 1.42)


@pytest.mark.parametrize("is_text", [False, True])
def test_integers_with_zero_decimals_keep_their_numbers(load_table, is_text):
    numbers = {"id": [9, 9], "ccd": [35, 0]}
    contents = {name: pa.array(values).cast(pa.decimal128(38, 10)) for name, values in numbers.items()}
    text = "id,ccd,ra,dec\n9.000000,35.000000,150,20\n9.000000,0.000000,151,20\n"
    survey = load_table(text if is_text else contents | {"ra": [150, 151], "dec": [20, 20]})
    assert (survey.exposures.ids.tolist(), survey.camera.detector_numbers) == ([9, 9], (0, 35))


@pytest.mark.parametrize("values", [[2**62 + 1, 2**63 + 3], [2**62 + 1, 0.5]])
def test_large_integers_of_a_row_are_exact(load_table, values):
    rows = load_table("id,ra,dec,seed\n1,150,20,{}\n2,151,20,{}\n".format(*values)).rows
    assert [rows.get_row(index, 0)["seed"] for index in range(2)] == values


def test_readability_value_that_spells_a_null_is_matched(tmp_path):
    table = Table(tmp_path, ["region"], [column := Column("region", ["NA", ""])])
    rule = ReadabilityRule("region", values={"NA": ("a",)}, default=("b",))
    assert parse_site_sets(table, column, rule, {"a": 1, "b": 1}) == [("a",), ("b",)]


@pytest.mark.parametrize("name", ["ra_hours_j2000", "RAHOURS"])
def test_unit_inside_a_name_is_applied(load_table, name):
    exposures = load_table(f"id,{name},dec\n1,10,20\n", ra=name).exposures
    assert convert_to_degrees(exposures.ra) == pytest.approx([150])


def test_suffix_that_may_be_a_band_or_hours_is_refused(load_table):
    with pytest.raises(InputError, match="may be in hours"):
        load_table("id,RA_H,dec\n1,10,20\n", ra="RA_H")


@pytest.mark.parametrize(
    "text",
    [
        "id,detector,ra,dec,band\n1,blue,150,20,g\n2,red,150,20,i\n",
        "id,RA (deg ICRS Ep=J1991.25),dec\n1,150,20\n2,150,21\n",
    ],
)
def test_unambiguous_positions_are_accepted(load_table, text):
    assert convert_to_degrees(load_table(text).exposures.ra) == pytest.approx([150, 150])


@pytest.mark.parametrize("texts", [("5.000000e+00", "7.000000e+00"), ("5.000", "7")])
def test_detectors_written_as_floats_keep_their_numbers(load_table, texts):
    survey = load_table("id,ccd,ra,dec\n1,{},150,20\n1,{},151,20\n".format(*texts))
    assert survey.camera.detector_numbers == (5, 7)


@pytest.mark.parametrize(
    "contents",
    [
        "id,ra,dec,equinox,radesys\n1,150,20,J2000,FK5\n2,151,20,2016.5,ICRS\n3,152,20,-9999,\n",
        "id,ra,dec,epoch\n1,150,20,1950.0\n2,151,20,1953.7\n3,152,20,2016\n",
        "id,ra,dec,equinox\n1,150,20,2.000000000000E+03\n2,151,20,None\n3,152,20,ICRS\n",
        "id,ra,dec,equinox\n1,150,20,51544.5\n2,151,20,2000-01-01T12:00:00.000\n3,152,20,2451545.0\n",
        "id,ra,dec,radesys\n1,150,20,J2000\n2,151,20,undefined\n3,152,20,fk5\n",
        "id,RAJ2000,DEJ2000,equinox\n1,150,20,1950\n2,151,20,1950\n3,152,20,1950\n",
    ],
)
def test_columns_that_state_no_other_frame_are_accepted(load_table, contents):
    assert len(load_table(contents).exposures) == 3


def test_sodium_band_is_no_missing_value(load_table):
    survey = load_table("id,ra,dec,band\n1,10,20,Na\n2,10,20,NA\n3,10,20,g\n")
    assert survey.exposures.band_names == ("", "Na", "g")


@pytest.mark.parametrize(
    ("name", "value", "expected"),
    [
        ("RA (d:m:s)", "010:30:00", 10.5),
        ("RA [ddd mm ss.s]", "110 30 00.0", 110.5),
        ("RA (deg:min:sec)", "10:30:00", 10.5),
        ("RA (deg:arcmin:arcsec)", "10:30:00", 10.5),
        ("RA (degrees minutes seconds)", "10:30:00", 10.5),
        ("RA (d/m/s)", "10:30:00", 10.5),
        ("RA (d-m-s)", "10:30:00", 10.5),
        ("RA (d.m.s)", "10:30:00", 10.5),
        ("ra_dms", "10:30:00", 10.5),
        ("raDMS", "10:30:00", 10.5),
        ("RA (d:m:s)", "10h30m00s", 157.5),
        ("RA (h:m:s)", "10:30:00", 157.5),
    ],
)
def test_sexagesimal_format_in_a_name_is_applied(load_table, name, value, expected):
    exposures = load_table(f"id,{name},dec\n1,{value},+20:00:00\n", ra=name).exposures
    assert convert_to_degrees(exposures.ra) == pytest.approx([expected])


@pytest.mark.parametrize(
    ("ra", "expected"), [("150.5", "7,10"), ("10:02:00.5", "7,10"), ("150,5", 7.1), ("10:02:00,5", 7.1)]
)
def test_comma_is_a_decimal_mark_only_if_the_positions_have_no_point(load_table, ra, expected):
    survey = load_table(f"id\tra\tdec\tvisits\n1\t{ra}\t20\t7,10\n")
    assert survey.rows.get_row(0, 0)["visits"] == expected


@pytest.mark.parametrize("text", ["9007199254740992.0", f"{2.0**60:f}", f"{2.0**60:.18e}"])
def test_printed_float_is_not_an_exact_id(load_table, text):
    with pytest.raises(InputError, match=r"line 2: id = .* may have been rounded"):
        load_table(f"id,ra,dec\n{text},150,20\n")


def test_decimal_ids_that_no_float_equals_are_exact(load_table):
    survey = load_table(f"id,ra,dec\n{2**60}.000,150,20\n{2**60 + 1}.000,150,20\n")
    assert survey.exposures.ids.tolist() == [2**60, 2**60 + 1]


def test_half_precision_id_is_refused(load_table):
    with pytest.raises(InputError, match="may have been rounded"):
        load_table({"id": np.array([2049], np.float16), "ra": [150], "dec": [20]})


@pytest.mark.parametrize("convert", [pa.array, np.ma.array])
def test_times_keep_their_nanoseconds(convert):
    texts = ["2025-01-01T03:04:05.000000001", "2025-01-01T03:04:05"]
    exact, whole = (Column("t", convert(np.array([text, "NaT"], "datetime64[ns]"))).values for text in texts)
    assert exact == [texts[0], None]
    assert (whole[0].isoformat(), whole[1]) == (texts[1], None)
