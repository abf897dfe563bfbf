"""`find_job_numbers` must agree with expansion, although it projects few images."""

from dataclasses import replace

import numpy as np
import pytest

from skyledger.config.campaign import SkyConfig
from skyledger.plan import ranks
from skyledger.plan.builder import assemble_plan
from skyledger.plan.camera import build_lsstcam, build_single_detector_camera
from skyledger.plan.estimates import BoxEstimator
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.footprints import Footprints
from skyledger.plan.projection import project_images
from skyledger.plan.ranks import find_job_numbers
from skyledger.plan.sphere import compute_camera_axes, compute_dot_products, quantize_angles
from tests.plan.plans import SPECIAL_POSITIONS, build_plan_around


def check_job_numbers(plan, image_count):
    expander = PlanExpander(plan)
    images = np.random.default_rng(0).integers(plan.graph.image_job_count, size=image_count)
    exposure_index, detector = np.divmod(images, plan.camera.detector_count)
    blocks = expander.find_image_blocks(exposure_index, detector)
    jobs = find_job_numbers(expander, blocks, exposure_index, detector)
    for block in set(blocks.tolist()):
        expanded, rows = expander.expand_image_block(block), blocks == block
        assert np.array_equal(expanded.exposure_index[jobs[rows]], exposure_index[rows])
        assert np.array_equal(expanded.detector[jobs[rows]], detector[rows])


@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
def test_job_numbers_equal_those_of_expansion(position):
    plan = build_plan_around(SPECIAL_POSITIONS[position], 20, patch_order=8, shard_order=5)
    for image_count in (2, 100):
        check_job_numbers(plan, image_count)


def test_counts_of_several_processes_add_up(monkeypatch):
    monkeypatch.setattr(ranks, "_MAX_BATCH_EXPOSURES", 1)
    monkeypatch.setattr(ranks, "count_cores", lambda: 2)
    check_job_numbers(build_plan_around((10, -20), 40, patch_order=8, shard_order=5), 100)


def test_equal_pointings_are_ordered_by_exposure_within_each_site_set():
    plan = build_plan_around((10, -20), 12, spread_deg=0, patch_order=8, shard_order=5)
    exposures = plan.exposures.restrict_sites([("a",), ("a", "b"), ("b",)] * 4)
    sky = SkyConfig(patch_order=8, shard_order=5)
    check_job_numbers(assemble_plan(exposures, plan.camera, sky, plan.pipeline), 1000)


@pytest.mark.parametrize(("size_deg", "order"), [(0.004, 12), (0.02, 10), (8, 2)])
def test_job_numbers_for_one_detector_of_any_size(size_deg, order):
    camera = build_single_detector_camera("single", size_deg, size_deg)
    sky = {"patch_order": order + 1, "shard_order": order}
    check_job_numbers(build_plan_around((30, 10), 50, camera=camera, spread_deg=size_deg, **sky), 10)


@pytest.mark.parametrize("scale", [0.01, 0.3, 1, 1.5])
def test_estimates_are_within_their_tolerance(scale):
    camera = replace(build_lsstcam(), corners=build_lsstcam().corners * scale)
    estimator, random, estimate_count = BoxEstimator(camera), np.random.default_rng(0), 0
    for dec in range(-89, 90, 2):
        ra, rotation = random.uniform(0, 360, 2)
        axes = compute_camera_axes(*quantize_angles([[ra], [dec], [rotation]]))
        vectors = compute_dot_products(axes[:, :, None], camera.corner_vectors).astype(np.float32)
        for estimates in estimator.estimate_boxes(axes):
            rows = np.flatnonzero(estimates.is_valid)
            quads = project_images(rows, vectors[..., rows], camera.max_edge_length, estimates.face)
            assert (
                np.abs(estimates.bounds[..., rows] - [quads.lower, quads.upper]) < estimates.tolerance
            ).all()
            estimate_count += len(rows)
    assert estimate_count > 30 * camera.detector_count


def test_few_images_are_projected(monkeypatch):
    expander = PlanExpander(build_plan_around((150, 2), 300, spread_deg=0.2, patch_order=9, shard_order=7))
    exposure_index, detector, image_counts = np.full(189, 7), np.arange(189), []
    blocks = expander.find_image_blocks(exposure_index, detector)

    def count_images(*arguments):
        image_counts.append(len(arguments[3]))
        return Footprints(*arguments)

    monkeypatch.setattr("skyledger.plan.footprints.Footprints", count_images)
    find_job_numbers(expander, blocks, exposure_index, detector)
    assert 189 < sum(image_counts) < 0.05 * expander.plan.graph.image_job_count
