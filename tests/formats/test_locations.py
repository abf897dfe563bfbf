import numpy as np
import pytest

from skyledger.formats.locations import ImageIndex, ImageKeys


@pytest.fixture(params=[[2**62, -5, 7], ["b", "ab", "10"]], ids=["integers", "strings"])
def exposure_ids(request):
    return request.param


def build_index(exposure_ids):
    return ImageIndex(ImageKeys(np.array(exposure_ids)[[0, 1, 0, 1]], np.array([3, 3, 1, 32767], np.int16)))


def test_jobs_are_found_in_the_order_of_the_request(exposure_ids):
    jobs = build_index(exposure_ids).find_jobs(
        exposure_ids[1::-1], np.array([0, 1, 1]), np.array([32767, 1, 3])
    )
    assert jobs.tolist() == [3, 2, 0]


@pytest.mark.parametrize(("index", "detector"), [(2, 3), (1, 1), (0, 32767)])
def test_image_without_a_job_is_refused(exposure_ids, index, detector):
    with pytest.raises(LookupError, match="no job"):
        build_index(exposure_ids).find_jobs([exposure_ids[index]], np.array([0]), np.array([detector]))


def test_integer_id_does_not_match_its_digits():
    with pytest.raises(LookupError, match="no job"):
        build_index(["7", "8"]).find_jobs([7], np.array([0]), np.array([3]))
