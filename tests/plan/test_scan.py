"""The scan must equal a projection of every image, although it projects few."""

import os
import subprocess
import sys
from collections import Counter
from dataclasses import replace

import numpy as np
import pytest

from skyledger.plan.arrays import sort_unique
from skyledger.plan.camera import build_lsstcam
from skyledger.plan.footprints import project_in_chunks
from skyledger.plan.raster import rasterize_quads
from skyledger.plan.scan import scan_bands, scan_images
from skyledger.system.process import THREAD_COUNT_VARIABLES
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


def test_bands_of_each_patch_equal_those_of_separate_scans():
    plan = build_plan_around((30, -30), 150, patch_order=8)
    codes = (np.arange(150) ** 2 % 7).astype(np.uint16)  # Has only 0, 1, 2 and 4.
    exposures = replace(plan.exposures, band_codes=codes, band_names=tuple("ugrizy"))
    result, masks = scan_bands(exposures, plan.camera, 8, 7)
    assert result.patches.tolist() == plan.patches.tolist()
    assert result.image_counts == scan_images(exposures, plan.camera, 8, 7).image_counts
    for code in range(6):
        rows = np.flatnonzero(codes == code)
        expected = scan_images(exposures.select_rows(rows), plan.camera, 8, 7).patches if len(rows) else []
        assert result.patches[masks >> code & 1 == 1].tolist() == list(expected)


@pytest.mark.parametrize(("dtype", "first"), [(np.int16, -20_000), (np.uint32, 4 << 29), (np.int64, -5)])
def test_dense_values_are_sorted_like_sparse_ones(dtype, first):
    values = (first + np.random.default_rng(0).integers(40_000, size=5000)).astype(dtype)
    assert (distinct := sort_unique(values)).dtype == dtype
    assert distinct.tolist() == sorted(set(values.tolist()))


def test_processes_of_a_library_caller_have_one_blas_thread():
    script = (
        "from skyledger.system.process_pool import create_executor; import os;"
        "executor = create_executor(2, 'skyledger.plan.scan');"
        "code = 'import numpy, os; numpy.ones((500, 500)) @ numpy.ones((500, 500));"
        'print(len(os.listdir("/proc/self/task")), flush=True)\';'
        "executor.submit(exec, code, {}).result(); print(os.environ.get('OPENBLAS_NUM_THREADS'))"
    )
    environment = {name: value for name, value in os.environ.items() if name not in THREAD_COUNT_VARIABLES}
    output = subprocess.check_output([sys.executable, "-c", script], env=environment, text=True)
    assert output.split() == ["2", "None"]  # The second thread waits for the parent's exit.
