"""An exposure job's images, looked up by key, are the jobs that the plan gives by number."""

from types import SimpleNamespace

import numpy as np
import pytest

from skyledger.formats.locations import ImageIndex, ImageKeys
from skyledger.plan.builder import build_plan
from skyledger.plan.expansion import PlanExpander
from skyledger.worker.preparation import LeasePreparer
from tests.plan.stage_plans import parse_campaign
from tests.plan.test_job_inputs import ALL_PAIRS

INTEGER_IDS = [10, 9, 2**62, 0, 77, 3, 5]
STRING_IDS = ["10", "9", "a", "ab", "é", "B b", "007"]
CONE = ", cone = { ra = 10.3, dec = 20.9, radius_deg = 0.35 }"


def build_detector_plan(path, ids, cone):
    """The table has one row for each image, with gaps and unordered detector numbers."""
    rows = (
        f"{exposure_id},{detector},{10 + index / 9},{20 + 0.3 * column},{'gr'[index % 2]}\n"
        for index, exposure_id in enumerate(ids)
        for column, detector in enumerate((60, 2, 31, 7, 1))
        if (index + column) % 4
    )
    path.write_text("expnum,ccdnum,ra,dec,band\n" + "".join(rows))
    survey = f"""
        exposures = {{ path = "{path}", columns.rotation = "" }}
        camera.detector_size_deg = [0.2, 0.2]
        sky = {{ patch_order = 8, shard_order = 7{cone} }}
    """
    return build_plan(parse_campaign(ALL_PAIRS, survey))


def find_job(expander, images, row):
    block = images.blocks.item(row)
    keys = expander.expand_jobs(block).describe_keys(expander.plan)
    index = ImageIndex(ImageKeys(keys["exposure_id"], keys["detector"]))
    exposure_id, detector = images.jobs.exposure_id.item(row), images.jobs.detector[row : row + 1]
    return block, index.find_jobs([exposure_id], np.array([0]), detector).item()


@pytest.mark.parametrize(("ids", "cone"), [(INTEGER_IDS, ""), (STRING_IDS, CONE)])
@pytest.mark.parametrize(("stage", "source"), [("first_exposure", "raw"), ("exposure", "first_detector")])
def test_keys_select_the_planned_inputs(tmp_path, ids, cone, stage, source):
    plan = build_detector_plan(tmp_path / "exposures.csv", ids, cone)
    expander = PlanExpander(plan)
    preparer = LeasePreparer(expander, "lyra", None, None)
    for block in plan.graph.stage_blocks[stage]:
        inputs, all_jobs = expander.expand_inputs(block, source), np.arange(plan.graph.job_counts[block])
        for jobs in (all_jobs, all_jobs[::2], all_jobs[-1:]):
            lease = SimpleNamespace(grant=SimpleNamespace(block=block), jobs=jobs, pipeline=plan.pipeline)
            images = preparer._select_exposure_images(lease, source)
            for job, rows in zip(jobs, np.split(images.edges, images.offsets[1:-1]), strict=True):
                expected_rows = inputs.get_rows(job)
                expected = list(zip(inputs.block[expected_rows], inputs.job[expected_rows], strict=True))
                assert [find_job(expander, images, row) for row in rows] == expected
