"""A geometry that the exposure table states is covered by the plan, or the table is refused."""

import json
import re

import astropy.table
import hpgeom
import numpy as np
import pytest
from astropy.wcs import WCS

from skyledger.config.campaign import CameraConfig, ExposuresConfig, load_campaign
from skyledger.plan.builder import build_plan
from skyledger.plan.camera import build_lsstcam
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.survey import load_survey
from skyledger.system.errors import InputError
from tests.plan.plans import format_corner_table, write_campaign

WIDTH, HEIGHT, PIXEL_DEG = 2000, 4000, 7.5e-5
DETECTOR = CameraConfig(detector_size_deg=(0.15, 0.3))
LSSTCAM, NO_CAMERA = CameraConfig("lsstcam"), CameraConfig()
PIXELS = {"naxis1": WIDTH, "naxis2": HEIGHT}


def build_wcs(angle, ra=0.05, dec=62.0):
    """`angle` is the position angle of +y. The default position straddles RA 0."""
    wcs = WCS(naxis=2)
    wcs.wcs.ctype, wcs.wcs.crval = ["RA---TAN", "DEC--TAN"], [ra, dec]
    wcs.wcs.crpix = [(WIDTH + 1) / 2, (HEIGHT + 1) / 2]
    sine, cosine = np.sin(np.radians(angle)), np.cos(np.radians(angle))
    wcs.wcs.cd = PIXEL_DEG * np.array([[-cosine, sine], [sine, cosine]])
    return wcs


def list_corners(wcs):
    return wcs.calc_footprint(axes=(WIDTH, HEIGHT), center=False)


def name_corners(wcs, ra_format, dec_format, labels="1234"):
    return {
        template.format(label): value
        for label, corner in zip(labels, list_corners(wcs), strict=True)
        for template, value in zip((ra_format, dec_format), corner, strict=True)
    }


def name_matrix(matrix, template):
    return {template.format(row + 1, column + 1): value for (row, column), value in np.ndenumerate(matrix)}


def format_polygon(corners):
    return "POLYGON ICRS " + " ".join(map(str, np.ravel(corners)))


def name_limits(wcs):
    ra, dec = list_corners(wcs).T
    ra = (ra + 180) % 360 - 180
    return {"RACMIN": ra.min() % 360, "RACMAX": ra.max() % 360, "DECCMIN": dec.min(), "DECCMAX": dec.max()}


OUTLINES = {
    "obscore": lambda wcs: {"s_region": format_polygon(list_corners(wcs))},
    "dali": lambda wcs: {"position_bounds": list_corners(wcs).ravel()},
    "footprint": lambda wcs: {"Footprint": format_polygon(list_corners(wcs))},
    "geometry": lambda wcs: {"geometry": format_polygon(list_corners(wcs))},
    "boundary": lambda wcs: {"boundary": format_polygon(list_corners(wcs))},
    "two-digits": lambda wcs: name_corners(wcs, "ra_{}", "dec_{}", ["00", "01", "11", "10"]),
    "irsa": lambda wcs: name_corners(wcs, "ra{}", "dec{}"),
    "legacy-surveys": lambda wcs: name_corners(wcs, "ra{}", "dec{}", "0123"),
    "des": lambda wcs: name_corners(wcs, "RAC{}", "DECC{}"),
    "noirlab": lambda wcs: name_corners(wcs, "COR{}RA1", "COR{}DEC1"),
    "rubin": lambda wcs: name_corners(wcs, "{}cra", "{}cdec", ["ll", "ul", "ur", "lr"]),
    "hsc": lambda wcs: name_corners(wcs, "{}cRa", "{}cDecl", ["ll", "ul", "ur", "lr"]),
    "compass": lambda wcs: name_corners(wcs, "ra_{}_deg", "dec_{}_deg", ["se", "ne", "nw", "sw"]),
    "numbered": lambda wcs: name_corners(wcs, "corner{}_ra", "corner{}_dec"),
    "arrays": lambda wcs: dict(zip(("ra_corners", "dec_corners"), list_corners(wcs).T, strict=True)),
}
MATRICES = {
    "cd": lambda wcs, _: name_matrix(wcs.wcs.cd, "CD{}_{}") | PIXELS,
    "prefixed": lambda wcs, _: name_matrix(wcs.wcs.cd, "hdr_CD{}_{}") | PIXELS,
    "ztf": lambda wcs, _: name_matrix(wcs.wcs.cd, "cd{}{}") | {"width": WIDTH, "height": HEIGHT},
    "sia": lambda wcs, _: {"cd": wcs.wcs.cd.ravel(), "naxis": [WIDTH, HEIGHT], "crpix": wcs.wcs.crpix},
    "astropy": lambda wcs, _: name_matrix(wcs.wcs.cd, "PC{}_{}") | {"CDELT1": 1, "CDELT2": 1} | PIXELS,
    "pc": lambda wcs, _: (
        name_matrix(wcs.wcs.cd / [[-PIXEL_DEG], [PIXEL_DEG]], "PC{}_{}")
        | {"CDELT1": -PIXEL_DEG, "CDELT2": PIXEL_DEG}
        | PIXELS
    ),
    "crota": lambda _, angle: {"CDELT1": -PIXEL_DEG, "CDELT2": PIXEL_DEG, "CROTA2": -angle} | PIXELS,
}


@pytest.fixture
def load_rows(tmp_path):
    def load_rows(rows, camera=DETECTOR, unchecked=(), margin=0, **columns):
        rows = [{"id": index, "ra": 0.05, "dec": 62.0} | row for index, row in enumerate(rows)]
        astropy.table.Table(rows).write(path := tmp_path / "images.ecsv", overwrite=True)
        config = ExposuresConfig(str(path), columns, angle_unit="deg", unchecked_columns=tuple(unchecked))
        return load_survey(config, camera, {"lyra": 1}, input_margin_arcsec=margin)

    return load_rows


@pytest.mark.parametrize("describe", [*OUTLINES.values(), name_limits], ids=[*OUTLINES, "limits"])
def test_outline_beyond_the_detector_is_refused_with_working_remedies(load_rows, describe):
    assert load_rows([describe(build_wcs(0))]).camera.margin == 0
    row = describe(build_wcs(40))
    with pytest.raises(InputError, match=f"row 1: by .*{next(iter(row))}.*unchecked_columns") as error:
        load_rows([row])
    size = tuple(map(float, re.search(r"detector_size_deg = \[(.*?), (.*?)\]", str(error.value)).groups()))
    load_rows([row], CameraConfig(detector_size_deg=size))
    assert load_rows([row | {"rotation": 40}]).camera.margin == 0
    assert load_rows([row], unchecked=row).table.footprint_columns == ()


@pytest.mark.parametrize("describe", OUTLINES.values(), ids=OUTLINES)
def test_outline_contradicts_a_rotation_of_the_wrong_sign_and_gives_a_size(load_rows, describe):
    row = describe(build_wcs(40))
    with pytest.raises(InputError, match="beyond its planned footprint"):
        load_rows([row | {"rotation": -40}])
    size = load_rows([row | {"rotation": 40}], NO_CAMERA).table.inferred_detector_size_deg
    assert size == pytest.approx((0.3 if "s_region" in row else 0.15, 0.3), abs=1e-4)


@pytest.mark.parametrize("camera", [DETECTOR, NO_CAMERA])
@pytest.mark.parametrize("describe", MATRICES.values(), ids=MATRICES)
def test_wcs_gives_the_rotation(load_rows, describe, camera):
    angles = [0, 40, 90, -115]
    survey = load_rows([describe(build_wcs(angle), angle) for angle in angles], camera)
    assert convert_to_degrees(survey.exposures.rotation) == pytest.approx(angles, abs=1e-5)
    assert np.degrees(survey.camera.corners.max(axis=1)[0]) == pytest.approx([0.075, 0.15], abs=1e-5)


def test_size_that_is_right_without_the_rotation_keeps_its_plan(load_rows):
    survey = load_rows([MATRICES["cd"](build_wcs(90), 90)], CameraConfig(detector_size_deg=(0.3, 0.15)))
    assert (survey.exposures.rotation.tolist(), survey.camera.margin) == ([0], 0)


def test_wcs_contradicts_a_stated_rotation(load_rows):
    row = MATRICES["cd"](build_wcs(90), 90)
    for extra, columns in (({"rotation": 0}, {}), ({}, {"rotation": ""})):
        with pytest.raises(InputError, match="by CD1_1"):
            load_rows([row | extra], **columns)


def test_matrix_without_a_size_is_compared_with_the_rotation(load_rows):
    upright, sideways, oblique = (name_matrix(build_wcs(angle).wcs.cd, "CD{}_{}") for angle in (180, 90, 40))
    load_rows([upright])
    load_rows([oblique | {"rotation": 40}])
    load_rows([sideways], rotation="")
    for row, columns in ((sideways, {}), (sideways | {"rotation": 0}, {}), (oblique, {"rotation": ""})):
        with pytest.raises(InputError, match=r"CD1_1.*naxis1 and naxis2.*exposures\.columns\.rotation"):
            load_rows([row], **columns)


def test_reference_point_is_not_taken_for_the_centre(load_rows):
    wcs = build_wcs(0)
    wcs.wcs.crpix = [9000, -5000]
    row = MATRICES["cd"](wcs, 0) | {"crpix1": 9000, "crpix2": -5000, "crval1": 0.05, "crval2": 62.0}
    with pytest.raises(InputError, match=r"crpix1.*exposures\.columns\.ra and \.dec are its centre"):
        load_rows([row])
    ra, dec = wcs.wcs_pix2world([[WIDTH / 2, HEIGHT / 2]], 1)[0]
    distortion_deg = 35 / 3600
    assert load_rows([row | {"ra": ra, "dec": dec + distortion_deg}]).table.footprint_margin_arcsec == 0


@pytest.mark.parametrize(
    ("fitting", "exceeding"),
    [
        ({"s_fov": 0.34}, {"s_fov": 0.5}),
        ({"fov_arcmin": 20}, {"fov_arcmin": 30}),
        ({"fov_radius": 0.17}, {"fov_radius": 0.25}),
        ({"width_deg": 0.15, "height_deg": 0.3}, {"width_deg": 0.3, "height_deg": 0.3}),
        ({"ra_size": 0.15, "dec_size": 0.3}, {"ra_size": 0.3, "dec_size": 0.15}),
        (PIXELS | {"pixscale": 0.27}, PIXELS | {"pixscale": 0.54}),
        ({"s_region": "BOX ICRS 0.05 62 0.15 0.3"}, {"s_region": "BOX ICRS 0.05 62 0.3 0.15"}),
        ({"s_region": "CIRCLE 0.05 62 0.075"}, {"s_region": "CIRCLE 0.05 62 0.15"}),
        ({"region": "COSMOS 1 2 3"}, {"region": "circle(0.05, 62, 1)"}),
        (
            {"xSize": 4000, "ySize": 2000, "pixelScale": 0.27},
            {"xSize": 4000, "ySize": 2000, "pixelScale": 0.27, "skyRotation": 0},
        ),
    ],
)
def test_stated_size_must_fit_the_detector(load_rows, fitting, exceeding):
    assert load_rows([fitting]).camera.margin == 0
    with pytest.raises(InputError, match=f"by {next(iter(exceeding))}.*camera.detector_size_deg"):
        load_rows([exceeding])


def test_unsupported_region_is_refused_despite_a_camera(load_rows):
    with pytest.raises(InputError, match=r"s_region .*'galactic'.*exposures\.unchecked_columns"):
        load_rows([{"s_region": "CIRCLE GALACTIC 10 0 1"}])
    with pytest.raises(InputError, match=r"coverage = .* unsupported"):
        load_rows([{"coverage": "5/100-103"}])
    with pytest.raises(InputError, match="unchecked_columns has 'region'"):
        load_rows([{"s_region": "CIRCLE GALACTIC 10 0 1"}], unchecked=["region"])


def test_row_without_corners_has_the_cameras_footprint(load_rows):
    row = OUTLINES["rubin"](build_wcs(0))
    rows = [row, dict.fromkeys(row, np.nan)]
    assert len(load_rows(rows).exposures) == 2
    with pytest.raises(InputError, match="row 2 has no size"):
        load_rows(rows, NO_CAMERA)


@pytest.mark.parametrize(
    "name",
    [
        "PA_APER",
        "PA_V3",
        "ROLL_REF",
        "pa_deg",
        "INST-PA",
        "INR_ROT",
        "ADA POSANG",
        "rotatorAngle",
        "CROTA2",
        "theta",
    ],
)
def test_angle_of_unknown_convention_is_refused_unless_an_outline_shows_its_effect(load_rows, name):
    with pytest.raises(InputError, match=rf"'{name}' .* exposures\.columns\.rotation"):
        load_rows([{name: 90}])
    load_rows([{name: 90} | OUTLINES["obscore"](build_wcs(0))])


@pytest.mark.parametrize(
    "row",
    [
        {"cdelt1": -PIXEL_DEG, "cdelt2": PIXEL_DEG} | PIXELS,
        {"cd1_1": -PIXEL_DEG, "cd2_2": PIXEL_DEG} | PIXELS,
        {"s_region": "BOX 0.05 62 0.15 0.3"},
    ],
)
def test_size_without_an_orientation_does_not_settle_an_angle(load_rows, row):
    with pytest.raises(InputError, match=r"'PA' .* exposures\.columns\.rotation"):
        load_rows([row | {"PA": 40}])
    if "s_region" not in row:
        assert load_rows([row | {"PA": 40}], rotation="PA").camera.margin == 0
        with pytest.raises(InputError, match="naxis1"):
            load_rows([row | {"naxis1": HEIGHT}])


def test_unrelated_columns_are_not_geometry(load_rows):
    names = (
        "psf_theta",
        "moon_pa",
        "hour_angle",
        "parang",
        "path",
        "ra1",
        "dec1",
        "width",
        "height",
        "region",
    )
    assert load_rows([dict.fromkeys(names, 7)]).table.footprint_columns == ()


def test_small_excess_becomes_a_margin_that_covers_every_overlapped_patch(tmp_path):
    wcs = build_wcs(0, 150, 2 + 25 / 3600)
    text = f"id,ra,dec,s_region\n1,150,2,{format_polygon(list_corners(wcs))}\n"
    keys = "camera.detector_size_deg = [0.15, 0.3]\nsky.patch_order = 13"
    plan = build_plan(load_campaign(write_campaign(tmp_path, text, keys)))
    assert set(hpgeom.query_polygon(1 << 13, *list_corners(wcs).T)) <= set(plan.patches.tolist())
    assert np.degrees(plan.camera.margin) * 3600 == pytest.approx(25.5, abs=1)


def test_input_margin_admits_a_larger_excess(load_rows):
    row = OUTLINES["obscore"](build_wcs(0, dec=62 + 80 / 3600))
    with pytest.raises(InputError, match=r"reaches 8\d arcseconds"):
        load_rows([row])
    assert 80 <= load_rows([row], margin=60).table.footprint_margin_arcsec <= 82


def format_mosaic_outline(offsets_deg, angle):
    wcs = build_wcs(angle)
    return format_polygon(wcs.wcs_pix2world(np.divide(offsets_deg, PIXEL_DEG) + wcs.wcs.crpix, 1))


def test_outline_of_a_whole_mosaic_checks_its_rotation_and_size(load_rows):
    corners = np.degrees(build_lsstcam().corners.reshape(-1, 2))
    box = 1.78 * np.array([(-1, -1), (1, -1), (1, 1), (-1, 1)])
    for region in (
        format_mosaic_outline(corners, 30),
        format_mosaic_outline(box, 30),
        *(f"CIRCLE 0.05 62 {radius}" for radius in (1.75, 1.9, 2.1)),
    ):
        assert load_rows([{"s_region": region, "s_fov": 3.5, "rotation": 30}], LSSTCAM).camera.margin == 0
    for region in (
        format_mosaic_outline(corners, 0),
        format_mosaic_outline(2 * box, 30),
        "CIRCLE 0.05 62.5 1.75",
        "CIRCLE 0.05 62 3",
    ):
        with pytest.raises(InputError, match=r"by s_region.*camera lsstcam"):
            load_rows([{"s_region": region, "rotation": 30}], LSSTCAM)
    with pytest.raises(InputError, match=r"ra1, dec1.* at most 0\.30 degrees wide"):
        load_rows([OUTLINES["irsa"](build_wcs(0)) | {"rotation": 0}], LSSTCAM)


def test_matrix_of_a_mosaic_must_turn_with_its_rotation(load_rows):
    rows = [MATRICES["cd"](build_wcs(angle + 90), 0) | {"sky_angle": angle} for angle in (0, 30)]
    load_rows(rows, LSSTCAM)
    with pytest.raises(InputError, match="row 2: by CD1_1"):
        load_rows(rows, LSSTCAM, rotation="")


def test_detector_rows_of_a_mosaic_are_compared_with_their_own_detectors(load_rows, tmp_path):
    (path := tmp_path / "camera.csv").write_text(format_corner_table({1: (-0.5, 0), 2: (0.5, 0)}))
    square = 0.09 * np.array([(-1, -1), (1, -1), (1, 1), (-1, 1)])
    rows = [
        {
            "id": 7,
            "ccd": ccd,
            "rotation": 30,
            "s_region": format_mosaic_outline(square + np.array([x, 0]), 30),
        }
        for ccd, x in ((2, 0.5), (1, -0.5))
    ]
    load_rows(rows, CameraConfig(path=str(path), parity="x_west"))
    with pytest.raises(InputError, match="by s_region"):
        load_rows(rows, CameraConfig(path=str(path), parity="x_east"))


@pytest.mark.parametrize("name", ["north_angle", "instrument_angle", "PANGLE", "IPA"])
def test_angle_of_the_instrument_or_of_north_is_refused(load_rows, name):
    with pytest.raises(InputError, match=f"'{name}' may state an orientation"):
        load_rows([{name: 40}])


@pytest.mark.parametrize(
    "row",
    [
        {"wcs": "image.head"},
        {"details": build_wcs(40).to_header_string()},
        {"details": json.dumps(dict(build_wcs(40).to_header()))},
        {"area": json.dumps({"type": "Polygon", "coordinates": [list_corners(build_wcs(40)).tolist()]})},
    ],
)
def test_geometry_that_is_not_parsed_needs_a_stated_rotation(load_rows, row):
    with pytest.raises(InputError, match=f"'{next(iter(row))}' may state an orientation"):
        load_rows([row])
    assert convert_to_degrees(load_rows([row | {"rotation": 40}]).exposures.rotation) == pytest.approx([40])
    assert not load_rows([row], unchecked=row).exposures.rotation.any()


@pytest.mark.parametrize("dec", [89.8, -89.8, 89.97])
def test_limits_near_a_pole_need_a_stated_rotation(load_rows, dec):
    row = {"dec": dec} | name_limits(build_wcs(90, dec=dec))
    with pytest.raises(InputError, match=r"RACMIN.*set exposures\.columns\.rotation"):
        load_rows([row])
    assert convert_to_degrees(load_rows([row | {"rotation": 90}]).exposures.rotation) == pytest.approx([90])


@pytest.mark.parametrize("columns", [{}, {"rotation": ""}])
def test_polygon_under_any_name_is_compared_with_the_detector(load_rows, columns):
    with pytest.raises(InputError, match=r"by area, the image reaches 284 arcseconds beyond"):
        load_rows([{"area": format_polygon(list_corners(build_wcs(40)))}], **columns)
