import pytest
from pyroaring import BitMap

from skyledger.client.selection import JobFilter, select_jobs
from skyledger.system.errors import InputError
from tests.simulation.settings import build_shared_expander, build_small_plan


def list_images(plan, jobs):
    images = set()
    for block, selected in jobs.items():
        expanded = build_shared_expander(plan).expand_image_block(block)
        images |= {(int(expanded.exposure_index[job]), int(expanded.detector[job])) for job in selected}
    return images


def test_criteria_intersect():
    plan = build_small_plan(0)
    exposures = plan.exposures
    named = [(str(exposures.ids[3]), None), (str(exposures.ids[5]), 0)]
    jobs = select_jobs(plan, JobFilter(named), None)
    assert list_images(plan, jobs) == {(3, 0), (3, 1), (5, 0)}
    assert list_images(plan, select_jobs(plan, JobFilter(detectors=[1]), jobs)) == {(3, 1)}
    code = exposures.band_codes[0]
    jobs = select_jobs(plan, JobFilter(detectors=[1], bands=[exposures.band_names[code]]), None)
    assert list_images(plan, jobs) == {
        (index, 1) for index in range(24) if exposures.band_codes[index] == code
    }
    assert select_jobs(plan, JobFilter(patches=[int(plan.patches[0])]), None) == {0: BitMap([0])}


@pytest.mark.parametrize(
    "job_filter",
    [JobFilter([("x", None)]), JobFilter(detectors=[2]), JobFilter(bands=["K"]), JobFilter(patches=[0])],
)
def test_unknown_value_is_refused(job_filter):
    with pytest.raises(InputError, match="is not in the"):
        select_jobs(build_small_plan(0), job_filter, None)
