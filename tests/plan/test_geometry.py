from dataclasses import replace

import cdshealpix
import numpy as np
import pytest
from astropy.coordinates import angular_separation

from skyledger.client.lookup import find_image_jobs
from skyledger.config.campaign import SkyConfig
from skyledger.plan.builder import assemble_plan
from skyledger.plan.camera import Camera, build_lsstcam, build_single_detector_camera
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_corners
from skyledger.plan.plan import decode_plan, encode_plan
from skyledger.plan.sphere import compute_sine_cosine
from tests.plan import oracle
from tests.plan.plans import SPECIAL_POSITIONS, build_plan_around


def assert_inputs_match_brute_force(plan):
    patches_by_image = oracle.collect_patches_by_image(PlanExpander(plan))
    assert len(patches_by_image) == plan.exposure_count * plan.camera.detector_count
    for image, patches in patches_by_image.items():
        expected = oracle.sample_overlapping_patches(plan, *image)
        assert expected <= patches, image
        for patch in patches - expected:
            assert oracle.measure_distance_arcsec(plan, *image, patch) < 60, (image, patch)


@pytest.mark.slow
@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
def test_lsstcam_inputs_match_brute_force(position):
    assert_inputs_match_brute_force(build_plan_around(SPECIAL_POSITIONS[position], 2))


@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
@pytest.mark.parametrize(("side_deg", "patch_order"), [(0.03, 13), (6.0, 6), (0.5, 2)])
def test_inputs_match_brute_force_for_other_detector_and_patch_sizes(position, side_deg, patch_order):
    camera = build_single_detector_camera("test", side_deg, side_deg / 2)
    center = SPECIAL_POSITIONS[position]
    assert_inputs_match_brute_force(
        build_plan_around(center, 20, camera=camera, spread_deg=side_deg, patch_order=patch_order)
    )


@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
@pytest.mark.parametrize("size_deg", [(5, 0.001), (0.2, 5)])
def test_inputs_match_brute_force_for_long_detectors(position, size_deg):
    camera = build_single_detector_camera("strip", *size_deg)
    assert_inputs_match_brute_force(
        build_plan_around(SPECIAL_POSITIONS[position], 4, camera=camera, patch_order=7)
    )


@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
def test_input_margin_adds_the_patches_within_it(position):
    camera = build_single_detector_camera("test", 0.2, 0.1)
    plain = build_plan_around(SPECIAL_POSITIONS[position], 3, camera=camera)
    padded = assemble_plan(plain.exposures, camera, SkyConfig(input_margin_arcsec=300), plain.pipeline)
    expander = PlanExpander(decode_plan(encode_plan(padded)))
    for image, patches in oracle.collect_patches_by_image(expander).items():
        for patch in set(cdshealpix.neighbours(np.array(list(patches)), 9).ravel().tolist()) - {-1}:
            distance = oracle.measure_distance_arcsec(plain, *image, patch)
            assert distance < 300 + 60 if patch in patches else distance > 300
    images = np.arange(3), np.zeros(3, int)
    assert list(expander.describe_images(*images).ra) == list(PlanExpander(plain).describe_images(*images).ra)
    ((block, job),) = find_image_jobs(expander, plain.exposures.ids[1])
    assert expander.expand_image_block(block).exposure_index[job] == 1


@pytest.mark.slow
@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
@pytest.mark.parametrize(
    ("corners_deg", "margin_arcsec", "patch_order"),
    [
        ([(0, 0), (0.01, 0), (0.01, 0.01), (0, 0.01)], 200, 12),
        ([(3, 3), (3.9, 3.1), (3.2, 3.2), (3.05, 3.15)], 1200, 8),
        ([(-5, -0.1), (5, -0.1), (5, 0.1), (-5, 0.1)], 3600, 6),
    ],
)
def test_input_margin_has_round_corners(position, corners_deg, margin_arcsec, patch_order):
    camera = Camera("test", ("0",), np.float32(np.radians([corners_deg])))
    plain = build_plan_around(SPECIAL_POSITIONS[position], 1, camera=camera, patch_order=patch_order)
    sky = SkyConfig(patch_order=patch_order, input_margin_arcsec=margin_arcsec)
    expander = PlanExpander(assemble_plan(plain.exposures, camera, sky, plain.pipeline))
    for image, patches in oracle.collect_patches_by_image(expander).items():
        for patch in set(cdshealpix.neighbours(np.array(list(patches)), patch_order).ravel().tolist()) - {-1}:
            excess = oracle.measure_separation_arcsec(plain, *image, patch) - margin_arcsec
            assert excess < 60 if patch in patches else excess > 0


def test_stored_plan_keeps_the_shape_of_its_margin():
    camera = build_single_detector_camera("test", 0.1, 0.1)
    plain, counts = build_plan_around((150, -27), 1, camera=camera), []
    for item in (camera, replace(camera, has_rounded_margin=False)):
        plan = assemble_plan(plain.exposures, item, SkyConfig(input_margin_arcsec=1200), plain.pipeline)
        (patches,) = oracle.collect_patches_by_image(PlanExpander(decode_plan(encode_plan(plan)))).values()
        assert patches == set(plan.patches.tolist())
        counts.append(len(patches))
    assert counts[0] < counts[1]


def test_patch_corners_match_cdshealpix():
    cells = np.arange(12 * 4**3)
    ra, dec = np.radians(compute_corners(cells, 3)).transpose(2, 0, 1)
    # cdshealpix starts at the south vertex.
    expected = [np.roll(angle.rad, 2, axis=1) for angle in cdshealpix.vertices(cells, 3, num_threads=1)]
    assert angular_separation(ra, dec, *expected).max() < 1e-12


def test_polynomial_sine_and_cosine_match_libm():
    turns = np.linspace(-2, 2, 10_001)
    expected = np.sin(2 * np.pi * turns), np.cos(2 * np.pi * turns)
    np.testing.assert_allclose(compute_sine_cosine(turns), expected, rtol=0, atol=1e-14)


def test_lsstcam_uses_rubin_detector_numbers():
    names = build_lsstcam().detector_names
    assert (len(names), names[0], names[94], names[188]) == (189, "R01_S00", "R22_S11", "R43_S22")


def test_described_position_is_the_rotated_detector_center():
    plan = build_plan_around((0, -60), 3)
    images = PlanExpander(plan).describe_images(np.full(189, 2), np.arange(189))
    pointing = oracle.get_pointing(plan, 2)
    ra, dec = np.degrees(oracle.deproject_offsets(*pointing, *plan.camera.corners.mean(axis=1).T))
    np.testing.assert_allclose([images.ra, images.dec], [ra % 360, dec], rtol=0, atol=1e-4)
    np.testing.assert_allclose(images.rotation, np.degrees(pointing[2]) % 360)
    assert (images.exposure_id[0], images.band[0]) == (2, "r")
