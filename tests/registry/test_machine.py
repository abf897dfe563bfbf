from pyroaring import BitMap

from skyledger.plan.graph import BlockGraph
from skyledger.protocol.ledger import Move, Receipt
from skyledger.protocol.work import Completion
from skyledger.registry.entries import BlockSealed, PendingReassignment, Relocation
from skyledger.registry.failure_queries import describe_failed_jobs
from skyledger.registry.machine import RegistryMachine
from tests.ledger.fixtures import BORDER, CAMPAIGN, I0, I1, LYRA, NORTHMOOR, P0, LedgerHarness, build_seal
from tests.registry.fixtures import SiteHarness


def test_first_outcome_of_each_job_wins():
    site = SiteHarness()
    site.complete_jobs(I0, range(10))
    assert BitMap.deserialize(site.complete_jobs(I0, range(5, 20)).duplicate_jobs) == BitMap(range(5, 10))
    site.complete_jobs(I0, range(20))
    assert len(site.campaign.progress[I0].rows) == 2
    usage = site.campaign.state.slot_seconds
    assert (usage.useful, usage.speculative) == (20, 25)


def test_first_manifest_wins():
    site = SiteHarness()
    seal = site.seal_block(I0)
    site.apply_entry(BlockSealed(build_seal(I0, version=1)))
    assert site.campaign.get_local_seal(I0) == seal


def test_revocation_voids_done_jobs_and_their_readers():
    site = SiteHarness()
    for block in (I0, BORDER, P0):
        site.seal_block(block)
    site.ledger.move_blocks(NORTHMOOR, LYRA, BORDER)
    site.copy_ledger()
    assert list(site.campaign.progress) == [I0]
    assert site.campaign.state.refused_job_count == 24
    assert site.complete_jobs(BORDER, [0]).is_revoked
    assert site.complete_jobs(P0, [0], epoch=2).is_revoked


def test_another_sites_block_is_readable_only_once_accepted_and_held():
    site = SiteHarness(LedgerHarness([NORTHMOOR] * 4 + [LYRA]))
    interior, border = site.seal_block(I0), build_seal(BORDER)
    site.apply_entry(Receipt(border, NORTHMOOR, has_inputs=True))
    assert site.campaign.get_inputs(P0) is None
    site.ledger.accept_blocks(LYRA, border)
    site.copy_ledger()
    assert site.campaign.get_inputs(P0) == [interior.manifest, border.manifest]


def test_pending_reassignment_never_voids_a_done_job():
    site = SiteHarness()
    site.complete_jobs(I0, [0])
    site.apply_entry(PendingReassignment(CAMPAIGN, [Move(I0, 1, LYRA), Move(I1, 1, LYRA)]))
    assert site.campaign.list_pending_moves() == []
    site.apply_entry(PendingReassignment(CAMPAIGN, [Move(I1, 1, LYRA)]))
    assert site.campaign.list_pending_moves() == [Move(I1, 1, LYRA)]
    assert site.complete_jobs(I1, [0]).is_revoked


def test_repeated_report_of_one_attempt_counts_once():
    site = SiteHarness(LedgerHarness(max_attempts=2))
    site.fail_jobs(I0, [3, 4], attempt=1)
    site.fail_jobs(I0, [3, 4], attempt=1)
    assert describe_failed_jobs(site.campaign) == (0, [])
    site.fail_jobs(I0, [2, 4], attempt=2)
    job_count, (problem,) = describe_failed_jobs(site.campaign)
    assert (job_count, problem.cause) == (1, "1 job(s) at northmoor failed 2 times (job 4): OSError: bad")
    site.complete_jobs(I0, [4])
    assert describe_failed_jobs(site.campaign) == (0, [])


def test_rows_are_kept_in_commit_order_until_their_block_is_accepted():
    site = SiteHarness()
    site.complete_jobs(I0, [0])
    seal = site.seal_block(I0)
    first, second = (rows.log_index for rows in site.machine.iterate_rows())
    site.apply_entry(Relocation(first, Completion(CAMPAIGN, I0, 1, b"", b"", 0.0, [], b"")))
    relocated, unchanged = (rows.log_index for rows in site.machine.iterate_rows())
    assert relocated > unchanged == second
    site.ledger.accept_blocks(NORTHMOOR, seal)
    site.copy_ledger()
    assert list(site.machine.iterate_rows()) == []


def test_snapshot_restores_every_fact():
    site = SiteHarness(LedgerHarness(max_attempts=1))
    site.seal_block(I0)
    site.fail_jobs(I1, [7], attempt=1)
    restored = RegistryMachine(NORTHMOOR)
    restored.restore(site.machine.take_snapshot())
    assert restored.campaigns[CAMPAIGN].state == site.campaign.state
    assert restored.take_snapshot() == site.machine.take_snapshot()


def test_revocation_reaches_the_end_of_a_chain_of_three_blocks():
    last, middle, first = range(3)
    graph = BlockGraph([(1.0, 0.0, 0.0)] * 2, [4, 4, 4], [(), (last,), (middle,)])
    site = SiteHarness(LedgerHarness([NORTHMOOR] * 3, graph))
    site.seal_block(first)
    site.seal_block(middle)
    site.complete_jobs(last, [0, 1])
    assert len(site.campaign.progress[last].done) == 2
    site.ledger.move_blocks(NORTHMOOR, LYRA, first)
    site.copy_ledger()
    records = [site.campaign.ledger.records[block] for block in (first, middle, last)]
    assert [(item.owner, item.epoch) for item in records] == [(LYRA, 2), (NORTHMOOR, 2), (NORTHMOOR, 2)]
    assert site.campaign.progress == {}
