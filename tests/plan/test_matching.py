import dataclasses

import numpy as np
import pytest

from skyledger.config.campaign import SkyConfig
from skyledger.plan.builder import assemble_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.matching import PlanMatcher
from skyledger.plan.rows import compress_rows
from tests.simulation.settings import SKY, build_small_plan

BASE = build_small_plan(0)
ALL_KEYS = {(exposure_id, name) for exposure_id in range(24) for name in "01"}


def build_variant(exposures=BASE.exposures, camera=BASE.camera, sky=SKY, base=None):
    return assemble_plan(exposures, camera, sky, BASE.pipeline, base)


def list_keys(expander, block, jobs):
    plan, images = expander.plan, expander.expand_image_block(block)
    exposure_index = images.exposure_index[jobs]
    codes = plan.exposures.get_detector_codes(exposure_index, images.detector[jobs])
    names = np.take(plan.camera.detector_names, codes)
    return list(zip(map(int, plan.exposures.ids[exposure_index]), names.tolist(), strict=True))


def match_images(plan, other):
    """Return the keys that are paired, and those that are also unchanged."""
    matcher, paired, unchanged = PlanMatcher(PlanExpander(plan), PlanExpander(other)), set(), set()
    for block in range(plan.graph.shard_count, plan.graph.block_count):
        unchanged.update(list_keys(matcher.expander, block, matcher.find_unchanged_jobs(block)))
        for other_block, pairs in matcher.pair_jobs(block, np.arange(plan.graph.job_counts[block])).items():
            keys = list_keys(matcher.expander, block, pairs.jobs)
            assert keys == list_keys(matcher.other, other_block, pairs.other_jobs)
            paired.update(keys)
    return paired, unchanged


def test_images_match_across_other_patches_shards_and_margins():
    other = build_variant(sky=SkyConfig(patch_order=8, shard_order=4, input_margin_arcsec=60))
    assert match_images(BASE, other) == match_images(other, BASE) == (ALL_KEYS, ALL_KEYS)
    assert PlanMatcher(PlanExpander(BASE), PlanExpander(other)).pair_jobs(0, np.arange(1)) == {}


@pytest.mark.parametrize("column", ["ra", "dec", "rotation", "mjd", "band_codes"])
def test_changed_exposure_column_changes_only_its_images(column):
    values = getattr(BASE.exposures, column).copy()
    values[3] = int(values[3] != 1)
    other = build_variant(dataclasses.replace(BASE.exposures, **{column: values}))
    assert match_images(BASE, other) == (ALL_KEYS, ALL_KEYS - {(3, "0"), (3, "1")})


@pytest.mark.parametrize(
    "fields",
    [{"detector_numbers": (0, 5)}, {"corners": BASE.camera.corners * np.float32([1, 1.01])[:, None, None]}],
)
def test_changed_detector_changes_only_its_images(fields):
    other = build_variant(camera=dataclasses.replace(BASE.camera, **fields))
    assert match_images(BASE, other) == (ALL_KEYS, {key for key in ALL_KEYS if key[1] == "0"})


def test_rows_are_compared_by_exposure_and_with_the_order_of_columns():
    columns = {
        "seeing": [index / 10 for index in range(24)],
        "path": [f"{index}.fits" for index in range(24)],
    }
    plan = dataclasses.replace(BASE, rows=compress_rows(columns, np.arange(24)[:, None]))
    columns["path"][7], indexes = "other.fits", np.arange(1, 24)
    rows = compress_rows(columns, indexes[:, None])
    other = dataclasses.replace(build_variant(BASE.exposures.select_rows(indexes)), rows=rows)
    assert match_images(plan, other)[1] == {key for key in ALL_KEYS if key[0] not in (0, 7)}
    assert match_images(plan, BASE)[1] == set()
    rows = compress_rows(dict(reversed(columns.items())), indexes[:, None])
    assert match_images(plan, dataclasses.replace(other, rows=rows))[1] == set()


def test_ids_of_another_type_are_paired_but_changed():
    exposures = dataclasses.replace(BASE.exposures, ids=BASE.exposures.ids.astype(str))
    assert match_images(BASE, build_variant(exposures.select_rows(exposures.ids.argsort()))) == (
        ALL_KEYS,
        set(),
    )


def test_tables_with_one_row_per_image_match_by_id_and_detector():
    camera = dataclasses.replace(BASE.camera, corners=BASE.camera.corners[:1])
    rows = np.arange(24)
    exposures = dataclasses.replace(
        BASE.exposures, ids=rows // 2, detector_codes=(rows % 2).astype(np.uint16)
    )
    plan, other = build_variant(exposures, camera), build_variant(exposures.select_rows(rows[3:]), camera)
    expected = {(row // 2, str(row % 2)) for row in range(3, 24)}
    assert match_images(plan, other) == match_images(other, plan) == (expected, expected)
    assert match_images(BASE, other) == match_images(other, BASE) == (expected, set())


def test_successor_keeps_the_shards_of_a_pilot_and_covers_the_new_sky():
    exposures = BASE.exposures.select_rows(BASE.exposures.ra.argsort()[:5])
    pilot = build_variant(exposures, sky=SkyConfig(patch_order=7, shard_jobs=1)).shards
    plan = build_variant(sky=SkyConfig(patch_order=7, shard_jobs=1000), base=pilot)
    cells, pilot_cells = (set(map(item.get_cell, range(len(item)))) for item in (plan.shards, pilot))
    starts, stops = plan.shards.compute_cell_ranges(7)
    assert cells > pilot_cells
    assert (starts[1:] >= stops[:-1]).all()
    assert plan.graph.patch_job_count == len(plan.patches)
