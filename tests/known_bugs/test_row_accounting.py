"""Rows that a release loses or repeats unnoticed."""

import contextlib

import numpy as np
import pytest
from skyledger.plan.healpix import compute_cells, compute_positions
from skyledger.system.errors import ReleaseRefusedError
from tests.release.surveys import ORDER, SurveyCampaign, make_survey_plan
from tests.release.test_chance_pairs import ARCSECOND, CENTRAL_PATCH, draw_positions

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]

ROW_COUNT = 3000  # Of each patch, besides the object on the border.


@pytest.mark.xfail(raises=AssertionError, strict=True, reason="W7: a correct pipeline returns the same rows")
@pytest.mark.parametrize("error_arcsec", [0.4, -0.4], ids=["omitted", "repeated"])
def test_border_object_of_jobs_that_return_no_outside_row_is_published_once_or_refused(
    tmp_path, error_arcsec
):
    """Both jobs measure it on the other side of their border, or both on their own."""

    def list_positions(job):
        offset = 1 + error_arcsec * ARCSECOND * (1 if job.patch == CENTRAL_PATCH else -1)
        position = np.transpose(compute_positions(CENTRAL_PATCH, ORDER, np.array([offset]), 0.5))
        positions = np.vstack([draw_positions(job.patch, ROW_COUNT), position])
        return positions[compute_cells(*positions.T, ORDER) == job.patch]

    plan = make_survey_plan(tmp_path)
    with contextlib.suppress(ReleaseRefusedError):
        row_count = SurveyCampaign(plan, list_positions).check_account().row_count
        assert row_count == ROW_COUNT * len(plan.patches) + 1
