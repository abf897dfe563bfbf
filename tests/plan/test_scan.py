"""The scan must equal a projection of every image, although it projects few."""

from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from skyledger.plan.camera import build_lsstcam
from skyledger.plan.footprints import project_in_chunks
from skyledger.plan.raster import rasterize_quads
from skyledger.plan.scan import scan_images
from tests.plan.plans import SPECIAL_POSITIONS, build_plan_around


def check_scan(center, scale, order, seed=0):
    camera = build_lsstcam()
    camera = replace(camera, corners=camera.corners * np.float32(scale))
    plan = build_plan_around(center, 12, camera=camera, seed=seed, spread_deg=scale, patch_order=order + 1)
    expected_counts, expected_patches = Counter(), set()
    images = np.divmod(np.arange(plan.graph.image_job_count), camera.detector_count)
    for _, footprints in project_in_chunks(plan.exposures, camera, *images, 48_000):
        extents, labels = footprints.group_by_extent(order)
        expected_counts.update((extents[label], 0) for label in labels)
        for face, quads in footprints.quads.items():
            expected_patches.update(rasterize_quads(quads, order + 1, face, 0)[1].tolist())
    result = scan_images(plan.exposures, camera, order + 1, order)
    assert dict(result.image_counts) == dict(expected_counts)
    assert result.patches.tolist() == sorted(expected_patches)


@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
@pytest.mark.parametrize(("scale", "order"), [(0.03, 12), (1, 7), (1, 9), (2, 3)])
def test_extents_and_patches_equal_those_of_projection(position, scale, order):
    check_scan(SPECIAL_POSITIONS[position], scale, order)
