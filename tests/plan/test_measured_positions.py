"""Compares planned detector centres with positions that real telescopes measured."""

import numpy as np
import pyarrow.parquet
import pytest
from astropy.coordinates import SkyCoord

from skyledger.config.campaign import load_campaign
from skyledger.plan.images import describe_images
from skyledger.plan.survey import load_survey
from skyledger.plan.tables.selection import COLUMN_NAMES
from skyledger.system.errors import InputError
from tests.plan.plans import DATA_DIRECTORY, format_corner_table, requires_survey_data, write_campaign

# From the CcdVisit table of the NSF-DOE Vera C. Rubin Observatory's Data Preview 1, as sampled in the LINCC
# Frameworks' lightcurvelynx. By skyRotation, the centres of ComCam's detectors 0, 4 (the boresight) and 5.
COMCAM_DETECTORS = (0, 4, 5)
COMCAM_POSITIONS = {
    15.1718: [(59.33818, -49.16044), (59.08527, -48.87217), (58.74063, -48.80998)],
    102.7993: [(53.00491, -28.19118), (53.32420, -28.01431), (53.38319, -27.78497)],
    228.1671: [(53.26642, -27.71835), (53.24608, -28.05028), (53.42415, -28.22521)],
}
FIRST_COMCAM_DETECTOR = 90  # ComCam has the layout of lsstcam's central raft.
COMCAM_CENTERS = {0: (-0.2345, -0.2345), 4: (0, 0), 5: (0.2345, 0)}  # In Rubin's coordinates.
WEST_CAMERA = 'camera = { path = "camera.csv", parity = "x_west" }'


def load_table(directory, text, keys=""):
    config = load_campaign(write_campaign(directory, text, keys))
    return load_survey(config.exposures, config.camera, config.shares)


def measure_errors_arcsec(survey, exposure_indexes, detectors, positions):
    indexes = np.array([survey.camera.find_detector(name) for name in detectors])
    images = describe_images(survey.exposures, survey.camera, np.array(exposure_indexes), indexes)
    return SkyCoord(images.ra, images.dec, unit="deg").separation(SkyCoord(positions, unit="deg")).arcsec


def assert_comcam_positions(survey, first_detector=0):
    for index, positions in enumerate(COMCAM_POSITIONS.values()):
        detectors = np.add(COMCAM_DETECTORS, first_detector)
        assert measure_errors_arcsec(survey, [index] * 3, detectors, positions).max() < 5


def format_detector_rows(convert_rotation=float, pointing_offset=None):
    header = "visit,detector,ra,dec,skyRotation" + ("" if pointing_offset is None else ",telra,teldec")
    lines = [header]
    for visit, (rotation, positions) in enumerate(COMCAM_POSITIONS.items()):
        pointing = (
            "" if pointing_offset is None else f",{positions[1][0]},{positions[1][1] + pointing_offset}"
        )
        for detector, (ra, dec) in zip(COMCAM_DETECTORS, positions, strict=True):
            lines.append(f"{visit},{detector},{ra},{dec},{convert_rotation(rotation)}{pointing}")
    return "\n".join(lines)


@pytest.mark.parametrize("rotation_name", COLUMN_NAMES["rotation"][0])
def test_lsstcam_matches_measured_positions(tmp_path, rotation_name):
    text = f"visit,ra,dec,{rotation_name}\n" + "".join(
        f"{visit},{ra},{dec},{rotation}\n"
        for visit, (rotation, (_, (ra, dec), _)) in enumerate(COMCAM_POSITIONS.items())
    )
    assert_comcam_positions(load_table(tmp_path, text), FIRST_COMCAM_DETECTOR)


@pytest.mark.parametrize("pointing_offset", [None, 0])
def test_detector_positions_that_match_the_camera_are_accepted(tmp_path, pointing_offset):
    (tmp_path / "camera.csv").write_text(format_corner_table(COMCAM_CENTERS))
    assert_comcam_positions(load_table(tmp_path, format_detector_rows(float, pointing_offset), WEST_CAMERA))


@pytest.mark.parametrize(
    ("text", "centers", "cause"),
    [
        (
            format_detector_rows(),
            {0: (0.2345, -0.2345), 5: (-0.2345, 0)},
            "mirrored in x; change camera.parity",
        ),
        (format_detector_rows(), {0: (-0.2345, 0.2345)}, r"mirrored .* up to .1(79|80)\."),
        (format_detector_rows(), {0: (-0.469, -0.469), 5: (0.469, 0)}, r"0\.(499|5)\d* times as far apart"),
        (format_detector_rows(), {0: (0, 0), 4: (-0.2345, -0.2345)}, "numbers its detectors differently"),
        (format_detector_rows(lambda angle: -angle), {}, "opposite sign"),
        (format_detector_rows(lambda angle: angle - 90), {}, r"correction of up to \+(89|90)\."),
        (format_detector_rows(float, 0.1), {}, "pointings are offset"),
    ],
    ids=["x-mirror", "y-mirror", "scale", "numbering", "rotation-sign", "rotation-zero-point", "pointing"],
)
def test_disagreement_is_refused_with_its_cause(tmp_path, text, centers, cause):
    (tmp_path / "camera.csv").write_text(format_corner_table(COMCAM_CENTERS | centers))
    with pytest.raises(InputError, match=f"disagree with the camera.*{cause}"):
        load_table(tmp_path, text, WEST_CAMERA)


def test_corner_table_without_parity_is_refused(tmp_path):
    (tmp_path / "camera.csv").write_text(format_corner_table({1: (0.5, 0)}))
    with pytest.raises(InputError, match=r"set camera\.parity"):
        load_table(tmp_path, "id,ra,dec\n1,10,20\n", 'camera.path = "camera.csv"')


@requires_survey_data
@pytest.mark.parametrize(
    "camera",
    [
        'name = "lsstcam"',
        'path = "{}/LSST_detector_corners_100123.csv", angle_unit = "rad", parity = "x_west"',
    ],
)
def test_rubin_cameras_match_all_of_data_preview_1(tmp_path, camera):
    rows = pyarrow.parquet.read_table(
        DATA_DIRECTORY / "pointings/dp1_ccdvisit_subsampled.parquet"
    ).to_pylist()
    images = {divmod(row["ccdVisitId"], 256): row for row in rows}
    images = {(visit, detector): row for (visit, detector), row in images.items() if (visit, 4) in images}
    text = "visit,ra,dec,skyRotation\n" + "".join(
        f"{visit},{row['ra']},{row['dec']},{row['skyRotation']}\n"
        for (visit, detector), row in images.items()
        if detector == 4
    )
    survey = load_table(tmp_path, text, f"camera = {{ {camera.format(DATA_DIRECTORY / 'cameras')} }}")
    visits, detectors = np.transpose(list(images))
    positions = np.array([(row["ra"], row["dec"]) for row in images.values()])
    indexes = survey.exposures.ids.searchsorted(visits)
    errors = measure_errors_arcsec(survey, indexes, detectors + FIRST_COMCAM_DETECTOR, positions)
    assert len(errors) == 6791 and errors.max() < 5


@requires_survey_data
def test_decam_corner_table_matches_a_measured_position(tmp_path):
    # CRVAL, CENRA1 and CENDEC1 of DECam exposure 845291, as calibrated by NOIRLab's Community Pipeline.
    keys = f'camera = {{ path = "{DATA_DIRECTORY}/cameras/DES_ccd_corners.csv", parity = "x_east" }}'
    survey = load_table(tmp_path, "expnum,ra,dec\n845291,215.865855,-13.607285\n", keys)
    assert measure_errors_arcsec(survey, [0], ["S29"], [(215.55, -12.70227)]).max() < 15
