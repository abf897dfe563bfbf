import pytest

from skyledger.ledger.results import ResultTotals
from tests.ledger.fixtures import I0, P0, build_seal
from tests.stages import IMAGE_STAGE, PATCH_STAGE


@pytest.mark.parametrize(
    ("kept_count", "dropped_count", "emptied_patch_count", "is_final", "expected_is_blocking"),
    [
        pytest.param(0, 50_000, 1, False, None, id="one patch has only border rows"),
        pytest.param(10, 90, 90, True, None, id="each rare object is in ten patches' images"),
        pytest.param(0, 0, 0, True, None, id="nothing is detected"),
        pytest.param(0, 32, 32, False, False, id="the first patches lose every row"),
        pytest.param(0, 1, 1, True, True, id="the whole catalog is dropped"),
        pytest.param(20, 2_000_000, 100_000, True, False, id="radians fit only the patch at the origin"),
    ],
)
def test_catalog_problem(kept_count, dropped_count, emptied_patch_count, is_final, expected_is_blocking):
    totals = ResultTotals(
        catalog_row_count=kept_count,
        known_dropped_row_count=dropped_count,
        emptied_patch_count=emptied_patch_count,
    )
    problem = totals.find_catalog_problem(is_final=is_final)
    assert (problem and problem.is_blocking) is expected_is_blocking


def test_only_a_version_1_patch_block_makes_dropped_rows_unknown():
    totals = ResultTotals()
    totals.add_seal(build_seal(I0), IMAGE_STAGE)
    assert totals.dropped_row_count == 0
    totals.add_seal(build_seal(P0), PATCH_STAGE)
    assert totals.dropped_row_count is None


@pytest.mark.parametrize(
    ("kept_count", "is_final", "expected_is_blocking"), [(0, False, None), (20, True, None), (0, True, True)]
)
def test_allowed_distant_rows_are_a_problem_only_in_an_empty_catalog(
    kept_count, is_final, expected_is_blocking
):
    totals = ResultTotals(
        catalog_row_count=kept_count, known_dropped_row_count=10**6, emptied_patch_count=100
    )
    problem = totals.find_catalog_problem(is_final=is_final, allow_distant_rows=True)
    assert (problem and problem.is_blocking) is expected_is_blocking
