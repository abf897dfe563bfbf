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


@pytest.mark.parametrize(
    "text",
    [
        "# trailed\n12\n\n13  4 \n",
        '\ufeffBad images\r\nNote;Detector;Exposure_ID\r\n"a, b";;12\r\n;;\r\nc;4;13\r\n',
        "id,EXPNUM,CCDNUM\n1,12,\n2,13,4",
        "visit\tdetector\n12\t\n13\t4",
    ],
)
def test_forms_of_an_id_file_are_equivalent(tmp_path, text):
    path, job_filter = tmp_path / "ids.csv", JobFilter()
    path.write_text(text, encoding="utf-8")
    job_filter.add_ids(path)
    assert job_filter == JobFilter([("12", None), ("13", "4")])


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("patch\nx\n", "line 2"),
        ("1,2,3", "line 1"),
        ("visit,expnum\n1,2", "several columns"),
        ("patch\n", "no jobs"),
    ],
)
def test_invalid_id_file_names_the_cause(tmp_path, text, message):
    path = tmp_path / "ids.csv"
    path.write_text(text)
    with pytest.raises(InputError, match=message):
        JobFilter().add_ids(path)
