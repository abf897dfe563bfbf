"""What the synthetic pipeline fixes by job, and what it draws for each attempt."""

import zlib
from dataclasses import replace

import numpy as np
import pytest

from skyledger.pipeline.synthetic import calibrate_images, calibrate_images_with_sleep, stack_patches
from skyledger.plan.healpix import compute_cells
from skyledger.system.clock import get_time
from tests.pipeline.batches import build_patch_batch, build_random_images
from tests.simulation.loop import run_simulation


def measure_sleeps(batch):
    async def run_batch():
        durations_s = np.full(len(batch), np.nan)
        async for result in calibrate_images_with_sleep(batch):
            durations_s[result.indexes] = get_time()
        return durations_s

    return run_simulation(run_batch())


def find_failures(batch):
    return np.array([error is not None for error in calibrate_images(batch).errors])


def test_deterministic_outputs_depend_on_the_job_alone():
    images = build_random_images(2000)
    images.exposure_id = images.exposure_id.astype(str)
    expected = calibrate_images(images).outputs
    for indexes in np.split(np.random.default_rng(0).permutation(2000), [1, 2, 5, 40]):
        outputs = calibrate_images(replace(images, site="northmoor", attempt=3).select_jobs(indexes)).outputs
        assert all(outputs[name].tobytes() == expected[name][indexes].tobytes() for name in expected)

    patches = build_patch_batch(compute_cells(images.ra[:4], images.dec[:4], 8), 8, images)
    expected = stack_patches(patches).outputs
    outputs = stack_patches(replace(patches, site="northmoor", attempt=3).select_jobs(np.array([2]))).outputs
    assert outputs == {name: [column[2]] for name, column in expected.items()}


def test_generator_yields_each_job_with_its_own_outputs():
    async def collect_results():
        return [result async for result in calibrate_images_with_sleep(batch)]

    batch = build_random_images(50, image_seconds=1.0, duration_sigma=0.5, failure_rate=0.5)
    expected = calibrate_images(batch)
    results = run_simulation(collect_results())
    assert sorted(index for result in results for index in result.indexes) == list(range(50))
    for result in results:
        assert result.outputs["image"].tobytes() == expected.outputs["image"][result.indexes].tobytes()
        assert result.errors == [expected.errors[index] for index in result.indexes]


def test_every_output_of_a_repeated_attempt_differs_by_default():
    images = build_random_images(20, deterministic=False)
    patches = build_patch_batch(compute_cells([10], [-30], 7), 7, images)
    for function, batch in ((calibrate_images, images), (stack_patches, patches)):
        first, second = function(batch).outputs, function(batch).outputs
        assert all(first[name][row] != second[name][row] for name in first for row in range(len(batch)))


def test_image_is_padded_with_incompressible_bytes():
    contents = calibrate_images(build_random_images(20, image_bytes=16_381)).outputs["image"].tobytes()
    assert len(contents) == 20 * 16_381
    assert len(zlib.compress(contents)) > 0.99 * len(contents)


def test_deterministic_failures_are_independent_between_sites_and_attempts():
    batch = build_random_images(4000, failure_rate=0.3)
    is_failed = find_failures(batch)
    assert is_failed.mean() == pytest.approx(0.3, abs=0.03)
    assert np.array_equal(find_failures(batch), is_failed)
    for other in (replace(batch, attempt=2), replace(batch, site="northmoor")):
        assert (find_failures(other) & is_failed).mean() == pytest.approx(0.09, abs=0.02)


def test_copy_with_the_same_attempt_number_fails_independently_by_default():
    batch = build_random_images(4000, failure_rate=0.5, deterministic=False)
    assert (find_failures(batch) & find_failures(batch)).mean() == pytest.approx(0.25, abs=0.1)


def test_sleep_is_log_normal_and_fixed_by_the_job():
    batch = build_random_images(2000, image_seconds=4.0, duration_sigma=0.3, deterministic=False)
    durations_s = measure_sleeps(batch)
    assert np.median(durations_s) == pytest.approx(4, rel=0.03)
    assert np.log(durations_s).std() == pytest.approx(0.3, rel=0.05)
    assert measure_sleeps(replace(batch, attempt=2, site="northmoor")) == pytest.approx(durations_s)


def test_stragglers_sleep_100_times_longer_and_no_job_sleeps_less():
    batch = build_random_images(2000, image_seconds=2.0, straggler_rate=0.1)
    durations_s = measure_sleeps(batch)
    is_straggler = durations_s > 100
    excess_s = durations_s - np.where(is_straggler, 200, 2)
    assert 0 <= excess_s.min() <= excess_s.max() < 0.005
    assert is_straggler.mean() == pytest.approx(0.1, abs=0.02)
    assert (measure_sleeps(replace(batch, attempt=2))[is_straggler] > 100).mean() < 0.2
