import pytest

from skyledger.protocol.control import Cancel
from skyledger.registry.block_states import BlockState
from skyledger.registry.entries import PendingReassignment
from tests.ledger.fixtures import CAMPAIGN, I0, I1, LYRA, NORTHMOOR, build_seal
from tests.registry.fixtures import SiteHarness


def test_block_passes_through_each_state_until_it_is_cancelled():
    site = SiteHarness()
    for change, expected in (
        (lambda: site.fail_jobs(I0, [0], 1), BlockState.PENDING),
        (lambda: site.complete_jobs(I0, [0]), BlockState.PARTIAL),
        (lambda: site.complete_jobs(I0, range(100)), BlockState.DONE),
        (lambda: site.seal_block(I0), BlockState.SEALED),
        (lambda: site.ledger.accept_blocks(NORTHMOOR, build_seal(I0)), BlockState.ACCEPTED),
        (lambda: site.ledger.commit_action(Cancel()), BlockState.CANCELLED),
    ):
        change()
        site.copy_ledger()
        assert site.campaign.get_block_state(I0) is expected


def test_moving_block_becomes_remote_with_its_new_epoch():
    site = SiteHarness()
    site.apply_entry(PendingReassignment(CAMPAIGN, [site.campaign.describe_move(I1, LYRA)]))
    assert site.campaign.get_block_state(I1) is BlockState.MOVING
    site.ledger.move_blocks(NORTHMOOR, LYRA, I1)
    site.copy_ledger()
    assert site.campaign.get_block_state(I1) is BlockState.REMOTE


def test_transition_outside_the_table_is_detected():
    site = SiteHarness()
    site.seal_block(I0)
    del site.campaign.progress[I0]
    with pytest.raises(AssertionError, match="from SEALED at epoch 1 to PARTIAL at epoch 1"):
        site.complete_jobs(I0, [0])


def test_outcome_of_a_job_outside_the_block_is_detected():
    with pytest.raises(AssertionError, match="101 of 100 jobs"):
        SiteHarness().complete_jobs(I0, range(101))
