"""Once a site's log has an operator's exclusion, the job gets no other outcome there (R3)."""

import pytest
from pyroaring import BitMap

from skyledger.protocol.control import ExcludeJobs, JobSet
from skyledger.protocol.work import LeasedExclusion
from tests.ledger.fixtures import I0, LedgerHarness
from tests.registry.fixtures import SiteHarness


def test_result_of_an_unknown_lease_loses_to_an_exclusion():
    site = SiteHarness()
    site.complete_jobs(I0, [0])
    site.ledger.commit_action(ExcludeJobs([JobSet(I0, BitMap([0, 1]).serialize())]), reason="trailed")
    site.copy_ledger()
    site.elect_leader()
    assert site.complete_jobs(I0, [1, 2]).is_revoked
    assert not site.complete_jobs(I0, [0, 3]).is_revoked  # Job 0 was done first, so this is a duplicate.
    assert site.campaign.progress[I0].done == BitMap([0, 3])


@pytest.mark.parametrize(
    ("on_exhausted", "is_policy_exclusion", "expected_jobs"),
    [
        ("block", False, [0, 2, 3]),
        ("exclude", False, [0, 2, 3]),
        ("block", True, [0, 1, 2, 3]),
        ("exclude", True, [1, 2, 3]),
    ],
)
def test_leased_exclusion_needs_its_own_fact_in_the_log(on_exhausted, is_policy_exclusion, expected_jobs):
    """Job 0 is exhausted, 1 is excluded, 2 is excluded with another reason, and 4 is done."""
    site = SiteHarness(LedgerHarness(max_attempts=1, on_exhausted=on_exhausted))
    site.fail_jobs(I0, [0], 1)
    site.complete_jobs(I0, [4])
    for job, reason in ((1, "trailed"), (2, "corrupt")):
        site.ledger.commit_action(ExcludeJobs([JobSet(I0, BitMap([job]).serialize())]), reason=reason)
    site.copy_ledger()
    exclusion = LeasedExclusion((0, 1, 2, 3, 4), "trailed", is_policy_exclusion)
    assert list(site.campaign.select_unauthorized_jobs(I0, 1, exclusion)) == expected_jobs
