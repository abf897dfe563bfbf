"""A site that was restored from a backup seals blocks again, with other bytes under the same epoch."""

import pytest

from skyledger.protocol.ledger import Receipt
from skyledger.protocol.records import MoveReason
from skyledger.registry.scheduling.reassignment import ReassignmentMachine
from tests.ledger.fixtures import BORDER, I0, I1, LYRA, NORTHMOOR, P0, P1, LedgerHarness, build_seal
from tests.registry.fixtures import SiteHarness
from tests.registry.test_reassignment import NO_REBALANCING, ReassigningSite, list_blocks


@pytest.mark.parametrize("has_inputs", [False, True])
def test_receipt_of_another_manifest_replaces_all_but_that_of_the_accepted_one(has_inputs):
    site = SiteHarness(LedgerHarness([LYRA, NORTHMOOR, LYRA, NORTHMOOR, NORTHMOOR]), LYRA)
    lost, accepted = build_seal(BORDER), build_seal(BORDER, version=1)
    site.apply_entry(Receipt(lost, LYRA, True))
    site.apply_entry(receipt := Receipt(accepted, LYRA, has_inputs))
    assert site.campaign.get_receipt(accepted.manifest, with_inputs=has_inputs) == receipt
    site.ledger.accept_blocks(NORTHMOOR, accepted)
    site.copy_ledger()
    site.apply_entry(Receipt(lost, LYRA, True))
    assert site.campaign.get_receipt(accepted.manifest, with_inputs=has_inputs) == receipt


@pytest.mark.parametrize("is_restored", [False, True])
def test_readers_of_a_manifest_that_was_not_accepted_run_again(is_restored):
    site = ReassigningSite()
    for block in (I0, I1, BORDER, P0):
        site.seal_block(block)
    site.complete_jobs(P1, [0])
    site.ledger.accept_blocks(NORTHMOOR, build_seal(BORDER, version=int(is_restored)))
    site.copy_ledger()
    site.machine.restore(site.machine.take_snapshot())
    site.elect_leader()
    site.reassigner = ReassignmentMachine(site.machine, site.campaign)
    if is_restored:
        command = site.observe_sites(0, NO_REBALANCING)
        assert (command.reason, list_blocks(command)) == (MoveReason.LOSS, [P0, P1])
        assert not site.ledger.apply_command(NORTHMOOR, command).refusal
    assert site.observe_sites(1, NO_REBALANCING) is None
    assert (P0 in site.campaign.progress) != is_restored
    assert site.campaign.is_assigned(P0) and site.campaign.get_local_seal(I0)


def test_site_that_learns_of_its_own_accepted_blocks_leases_their_readers_instead():
    site = SiteHarness()
    assert site.scheduler.queue.find_next_block() in (I0, I1, BORDER)
    site.ledger.accept_blocks(NORTHMOOR, *map(build_seal, (I0, I1, BORDER)))
    site.copy_ledger()
    assert {lease.block for lease in site.poll_work("a", 8)} == {P0, P1}
