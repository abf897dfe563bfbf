"""A deep field's block is split into parts, by a hash of each exposure's id."""

from dataclasses import replace

import numpy as np
import pytest

from skyledger.client.succession import _pair_blocks
from skyledger.config.campaign import SkyConfig
from skyledger.plan.builder import assemble_plan
from skyledger.plan.camera import build_single_detector_camera
from skyledger.plan.expansion import PlanExpander
from skyledger.plan.plan import decode_plan, encode_plan
from tests.plan.plans import build_plan_around
from tests.plan.test_ranks import check_job_numbers

SKY = {"patch_order": 8, "shard_order": 3}
CAMERA = build_single_detector_camera("single", 0.2, 0.2)
FIELD = build_plan_around((15, -22), 3000, camera=CAMERA, spread_deg=0.1, **SKY)


def build_variant(exposures):
    return decode_plan(encode_plan(assemble_plan(exposures, CAMERA, SkyConfig(**SKY), FIELD.pipeline)))


def list_ids(plan, block):
    return plan.exposures.ids[PlanExpander(plan).expand_image_block(block).exposure_index].tolist()


@pytest.mark.parametrize(
    "exposures",
    [
        FIELD.exposures,
        replace(FIELD.exposures, ids=np.array([f"night-{index:04}" for index in range(3000)])),
        FIELD.exposures.restrict_sites([("a",), ("a", "b")] * 1500),
    ],
)
def test_every_image_is_in_exactly_one_small_part(exposures):
    plan = build_variant(exposures)
    blocks = plan.graph.image_blocks
    assert list(plan.graph.image_parts) == list(blocks)
    assert max(plan.graph.job_counts[block] for block in blocks) < 500
    assert sorted(item for block in blocks for item in list_ids(plan, block)) == exposures.ids.tolist()
    assert len(PlanExpander(plan).expand_shard(0).job) == 3000
    check_job_numbers(plan, 50)


def test_successor_with_further_exposures_has_corresponding_parts():
    source = build_variant(FIELD.exposures.select_rows(np.arange(100, 3000)))
    pairs = [
        (block, other) for block, other in _pair_blocks(FIELD, source) if block in FIELD.graph.image_blocks
    ]
    assert len(pairs) == 8
    for block, source_block in pairs:
        assert {item for item in list_ids(FIELD, block) if item >= 100} == set(list_ids(source, source_block))


def test_block_of_one_exposure_is_not_split():
    rows = replace(FIELD.exposures, ids=np.zeros(3000, np.int64), detector_codes=np.zeros(3000, np.uint16))
    assert not build_variant(rows).graph.image_parts
