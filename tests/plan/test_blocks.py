from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from skyledger.config.campaign import (
    CampaignConfig,
    DeepField,
    ExposuresConfig,
    SkyConfig,
    SyntheticExposures,
)
from skyledger.plan import expansion
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.healpix import compute_cells
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.synthetic import generate_exposures
from skyledger.system.errors import SkyledgerError
from tests.plan.plans import PIPELINE_CONFIG, SPECIAL_POSITIONS, build_plan_around

DEEP_SURVEY = SyntheticExposures(1000, 1, (350, 10), (-30, -20), (DeepField(2, -25, 0.5),))


def build_deep_plan(**sky):
    exposures = ExposuresConfig(synthetic=DEEP_SURVEY)
    return build_plan(CampaignConfig("test", exposures, PIPELINE_CONFIG, sky=SkyConfig(**sky)))


@pytest.mark.parametrize("position", SPECIAL_POSITIONS)
def test_every_image_is_in_exactly_one_block(position):
    plan = build_plan_around(SPECIAL_POSITIONS[position], 30, shard_jobs=300)
    graph = plan.graph
    # A new expander for each block, so that no block comes from the cache.
    blocks = [
        PlanExpander(plan).expand_image_block(block) for block in range(graph.shard_count, graph.block_count)
    ]
    images = np.concatenate([jobs.exposure_index * 189 + jobs.detector for jobs in blocks])
    np.testing.assert_array_equal(np.sort(images), np.arange(30 * 189))
    assert min(graph.job_counts) >= 1
    assert all(graph.readers[graph.shard_count :])


def test_shard_inputs_are_sorted_and_refer_to_their_jobs():
    plan = build_plan_around((135, 0), 10, shard_order=4)
    for shard in range(plan.graph.shard_count):
        inputs = PlanExpander(plan).expand_shard(shard)
        assert len(inputs.patches) == plan.graph.job_counts[shard]
        assert (np.diff(inputs.exposure_index * 189 + inputs.detector) > 0).all()
        np.testing.assert_array_equal(np.unique(inputs.images), np.arange(len(inputs.job)))
        for images in np.split(inputs.images, inputs.offsets[1:-1]):
            assert len(images) > 0 and (np.diff(images) > 0).all()
        for block in np.unique(inputs.block).tolist():
            jobs, rows = PlanExpander(plan).expand_image_block(block), inputs.block == block
            assert shard in plan.graph.readers[block]
            np.testing.assert_array_equal(jobs.exposure_index[inputs.job[rows]], inputs.exposure_index[rows])
            np.testing.assert_array_equal(jobs.detector[inputs.job[rows]], inputs.detector[rows])


def test_consecutive_jobs_are_close_on_the_sky():
    plan = build_plan_around((100, -10), 100, shard_order=3)
    expander = PlanExpander(plan)
    jobs = expander.expand_image_block(int(np.argmax(plan.graph.job_counts)))
    images = expander.describe_images(jobs.exposure_index, jobs.detector)
    assert np.median(np.hypot(np.diff(images.ra), np.diff(images.dec))) < 0.06


def test_shards_are_split_only_where_the_sky_is_deep():
    plan = build_deep_plan(shard_order=4, shard_jobs=8000)
    starts, _ = plan.shards.compute_cell_ranges(9)
    shards = np.searchsorted(starts, compute_cells([2, 352], [-25, -25], 9), side="right") - 1
    assert plan.shards.orders[shards].tolist() == [6, 4]


def test_default_shards_are_numerous_and_bounded():
    graph = build_deep_plan().graph
    assert 70 <= graph.shard_count <= 200
    assert max(graph.job_counts[: graph.shard_count]) <= 1024


def test_synthetic_pointings_wrap_through_ra_zero_and_fill_the_deep_field():
    exposures = generate_exposures(DEEP_SURVEY)
    ra, dec = convert_to_degrees(exposures.ra), convert_to_degrees(exposures.dec)
    np.testing.assert_allclose([ra.min(), ra.max(), dec.min(), dec.max()], [-10, 10, -30, -20], atol=0.2)
    is_deep = np.hypot((ra - 2) * np.cos(np.radians(25)), dec + 25) < 0.201
    assert 500 <= is_deep.sum() <= 503


def test_threads_get_correct_results_from_undersized_caches(monkeypatch):
    plan = build_plan_around((10, 10), 5, shard_order=4)
    shards = list(range(plan.graph.shard_count)) * 2
    expected = [PlanExpander(plan).expand_shard(shard).job.tolist() for shard in shards]
    monkeypatch.setattr(expansion, "_MAX_CACHED_JOBS", 10)
    monkeypatch.setattr(expansion, "_MAX_CACHED_INPUTS", 10)
    with ThreadPoolExecutor(4) as executor:
        assert [
            inputs.job.tolist() for inputs in executor.map(PlanExpander(plan).expand_shard, shards)
        ] == expected


def test_expansion_that_disagrees_with_the_plan_fails():
    plan = build_plan_around((10, 10), 1)
    plan.graph.job_counts[-1] += 1
    with pytest.raises(SkyledgerError, match="but the plan has"):
        PlanExpander(plan).expand_image_block(plan.graph.block_count - 1)
