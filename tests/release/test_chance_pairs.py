"""Jobs that return only their own patch's rows: duplicates refuse the release, and chance pairs do not."""

import numpy as np
import pytest

from skyledger.formats.position_samples import get_parent_cells, is_beside_border
from skyledger.plan.healpix import compute_cells, compute_positions
from skyledger.release.accounting.chance_pairs import PAIR_RADII_ARCSEC, estimate_chance_pairs, exceeds_chance
from skyledger.release.accounting.matching import JobRows, find_nearest
from skyledger.system.errors import ReleaseRefusedError
from tests.release.surveys import ORDER, POINTINGS, SurveyCampaign, make_survey_plan

CENTRAL_PATCH = compute_cells(*POINTINGS[4], ORDER).item()
ARCSECOND = 1 / 412  # In sides of a patch.


@pytest.fixture(scope="module")
def survey_plan(tmp_path_factory):
    return make_survey_plan(tmp_path_factory.mktemp("plan"))


def draw_positions(patch, row_count):
    return np.transpose(compute_positions(patch, ORDER, *np.random.default_rng(patch).random((2, row_count))))


def build_campaign(plan, row_count, separation_arcsec, other_positions=()):
    """Each patch has `row_count` random rows, and one pair straddles a border of the central one."""
    offsets = 1 + np.array([-0.5, 0.5]) * separation_arcsec * ARCSECOND
    pair = np.transpose(compute_positions(CENTRAL_PATCH, ORDER, offsets, 0.5))

    def list_positions(job):
        positions = np.vstack([draw_positions(job.patch, row_count), pair, *other_positions])
        return positions[compute_cells(*positions.T, ORDER) == job.patch]

    return SurveyCampaign(plan, list_positions)


@pytest.mark.parametrize(("row_count", "separation_arcsec"), [(0, 0.8), (100, 0.1)])
def test_pair_that_chance_does_not_explain_is_refused(survey_plan, row_count, separation_arcsec):
    campaign = build_campaign(survey_plan, row_count, separation_arcsec)
    with pytest.raises(ReleaseRefusedError, match=r"has 1 row\(s\) on patch borders twice"):
        campaign.check_account()
    assert campaign.check_account(allows_border_conflicts=True).duplicate_count == 1


@pytest.mark.parametrize("row_count", [50, 3000])
def test_chance_pairs_are_no_duplicates(survey_plan, row_count):
    account = build_campaign(survey_plan, row_count, 0.8).check_account()
    assert (account.duplicate_count, account.border_example) == (0, None)


def test_pair_is_no_duplicate_in_a_patch_with_another_as_close(survey_plan):
    visits = compute_positions(CENTRAL_PATCH, ORDER, 0.5 + np.array([0, 0.15]) * ARCSECOND, 0.5)
    assert build_campaign(survey_plan, 0, 0.1, np.transpose(visits)).check_account().duplicate_count == 0


@pytest.mark.parametrize("companion_arcsec", [None, 0.2], ids=["uniform", "double stars"])
def test_expected_count_is_near_the_true_one(companion_arcsec):
    """The patches are the 256 cells in one of a coarser order, whose outer border has no pairs."""
    generator, row_count = np.random.default_rng(0), 50_000 if companion_arcsec else 400_000
    offsets = generator.random((2, row_count))
    if companion_arcsec:
        offsets = np.hstack(
            [offsets, offsets + generator.normal(0, companion_arcsec * ARCSECOND / 16, offsets.shape)]
        )
    cells = np.sort(compute_cells(*compute_positions(CENTRAL_PATCH >> 8, ORDER - 4, *offsets), 29))
    rows = JobRows(cells, get_parent_cells(cells, ORDER))
    border = rows.select_rows(is_beside_border(cells, ORDER))
    patches = border.job_patches
    _, distances = find_nearest(border.cells, border.cells, lambda row, other: patches[other] < patches[row])
    counts = (distances[:, None] <= PAIR_RADII_ARCSEC).sum(axis=0)
    expected = estimate_chance_pairs(np.unique(rows.job_patches, return_counts=True)[1], border, ORDER)
    assert not exceeds_chance(counts, expected)
    assert counts[0] <= expected[0] < 5 * counts[0]
    assert exceeds_chance(counts + 10, expected)
