"""Once a site's log has an operator's exclusion, the job gets no other outcome there (R3)."""

from pyroaring import BitMap

from skyledger.protocol.control import ExcludeJobs, JobSet
from tests.ledger.fixtures import I0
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
