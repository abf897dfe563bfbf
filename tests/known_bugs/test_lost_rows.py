"""Open bugs of the row accounting."""

import numpy as np
import pytest
from skyledger.system.errors import ReleaseRefusedError
from tests.release.surveys import SurveyCampaign, make_survey_plan
from tests.release.test_row_accounting import ISOLATED_POINTINGS, list_image_sources, select_nearby

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="the rows resemble a cone of reference stars")
def test_large_pointing_error_of_copied_nearby_sources_is_refused(tmp_path):
    list_sources = list_image_sources({0: (400, 0)}, ISOLATED_POINTINGS)
    plan = make_survey_plan(tmp_path, ISOLATED_POINTINGS)
    with pytest.raises(ReleaseRefusedError):
        SurveyCampaign(plan, lambda job: select_nearby(job, list_sources(job), 0.15)).check_account()


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="the rows resemble a list of targets")
def test_placeholder_rows_of_the_only_pointing_are_refused(tmp_path):
    list_sources = list_image_sources({}, ISOLATED_POINTINGS, 100)
    plan = make_survey_plan(tmp_path, ISOLATED_POINTINGS[:1])
    with pytest.raises(ReleaseRefusedError):
        SurveyCampaign(plan, lambda job: np.vstack([list_sources(job), (0, 0)])).check_account()
