"""Commands take and show the survey's names, in each kind of exposure table."""

from dataclasses import replace

import pytest

from skyledger.cli.jobs_output import format_retry
from skyledger.client.listing import list_jobs
from skyledger.client.lookup import find_images
from skyledger.client.selection import JobFilter, select_jobs
from skyledger.plan.expansion import PlanExpander
from skyledger.system.errors import InputError
from tests.plan.plans import build_detector_plan, build_plan_around


def list_paths(plan, job_filter):
    paths = []
    for block, jobs in select_jobs(plan, job_filter, None).items():
        images = PlanExpander(plan).expand_image_block(block)
        paths += [plan.rows.get_row(images.exposure_index[job], images.detector[job])["path"] for job in jobs]
    return sorted(paths)


@pytest.mark.parametrize("has_corner_table", [False, True])
@pytest.mark.parametrize(
    ("names", "numbers", "listed"),
    [
        ("1 2 3 10", [1, 2, 3, 10], "1-3,10"),
        ("S1 N2", [0, 1], "S1,N2"),
        ("guider 2 1", [1, 2, 3], "1-2,guider"),
    ],
)
def test_names_select_and_list_their_own_rows(tmp_path, has_corner_table, names, numbers, listed):
    names = names.split()
    plan, name = build_detector_plan(tmp_path, names, has_corner_table), names[1]
    assert list_paths(plan, JobFilter(detectors=[name.lower()])) == [f"500-{name}", f"60-{name}"]
    assert list_paths(plan, JobFilter([("500", name)])) == [f"500-{name}"]
    assert list_paths(plan, JobFilter([("500", None)])) == sorted(f"500-{name}" for name in names)
    with pytest.raises(InputError, match="detector 0 is not in the camera"):
        list_paths(plan, JobFilter(detectors=["0"]))

    images = PlanExpander(plan).describe_images(*find_images(plan, "500", None))
    assert (set(images.exposure_id.tolist()), images.detector.tolist()) == ({500}, numbers)
    images = select_jobs(plan, JobFilter([("500", None)]), None)
    listing = list_jobs(plan, images | select_jobs(plan, JobFilter(patches=[plan.patches[0]]), None))
    lines = format_retry({"selection": listing})
    assert [next(lines), next(lines)] == [f"exposure 500 detector {listed}", f"patch {plan.patches[0]}"]


def test_plan_without_detector_numbers_takes_names_and_keeps_indexes_in_provenance(tmp_path):
    plan = build_detector_plan(tmp_path, "1234", True)
    plan = replace(plan, camera=replace(plan.camera, detector_numbers=()))
    assert list_paths(plan, JobFilter([("500", "2")])) == ["500-2"]
    assert plan.get_detector_numbers(*find_images(plan, "500", "2")).tolist() == [1]


def test_lsstcam_takes_numbers_and_names():
    plan = build_plan_around((10, 10), 1)
    assert [find_images(plan, 0, name)[1].item() for name in ("94", "094", "R22_S11")] == [94] * 3
