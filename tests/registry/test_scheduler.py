import pytest

from skyledger.registry.entries import PendingReassignment
from tests.ledger.fixtures import BORDER, I0, I1, LYRA, NORTHMOOR, P0, WESTHAVEN, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph, decode_jobs


def count_jobs(leases):
    return sum(len(decode_jobs(lease)) for lease in leases)


def test_block_that_another_site_reads_goes_first():
    site = SiteHarness(LedgerHarness([NORTHMOOR, LYRA, NORTHMOOR, LYRA, NORTHMOOR]))
    assert [(lease.block, count_jobs([lease])) for lease in site.poll_work("a", 30)] == [
        (BORDER, 20),
        (I0, 10),
    ]


def test_only_a_move_from_or_to_the_site_rebuilds_its_queue():
    site = SiteHarness(LedgerHarness([NORTHMOOR, LYRA, NORTHMOOR, LYRA, NORTHMOOR]))
    ranks = site.scheduler.queue.ranks
    site.ledger.move_blocks(LYRA, WESTHAVEN, I1)
    site.copy_ledger()
    assert site.scheduler.queue.ranks is ranks and site.campaign.ledger.records[I1].owner == WESTHAVEN
    site.ledger.move_blocks(WESTHAVEN, NORTHMOOR, I1, epoch=2)
    site.copy_ledger()
    assert I1 in site.scheduler.queue.ranks
    site.ledger.move_blocks(NORTHMOOR, LYRA, I0)
    site.copy_ledger()
    assert I0 not in site.scheduler.queue.ranks


def test_patch_block_runs_before_the_next_shard_once_its_inputs_are_sealed():
    site = SiteHarness()
    site.complete_jobs(I0, [0])
    site.elect_leader()
    seals = [site.seal_block(I0), site.seal_block(BORDER)]
    patch_lease, image_lease = site.poll_work("a", 10)
    assert (patch_lease.block, image_lease.block) == (P0, I1)
    assert patch_lease.inputs == [seal.manifest for seal in seals]


@pytest.mark.parametrize(
    ("slot_seconds", "slot_count", "expected"), [(20e-6, 1, 50_000), (4.0, 5000, 5625), (10_800.0, 8, 8)]
)
def test_leases_fill_the_slots_and_a_reserve(slot_seconds, slot_count, expected):
    graph = build_strip_graph(2, interior_jobs=1_000_000)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph))
    site.observe_duration(I0, slot_seconds)
    leases = site.poll_work("a", slot_count)
    assert count_jobs(leases) == pytest.approx(expected, rel=0.001)
    assert site.poll_work("a", slot_count, leases) == []


def test_jobs_that_a_worker_no_longer_lists_are_leased_again():
    site = SiteHarness()
    (lost,) = site.poll_work("a", 10)
    (again,) = site.poll_work("a", 10)
    assert (again.block, again.jobs, again.attempt) == (lost.block, lost.jobs, 1)


def test_failed_job_is_retried_first_until_its_attempts_run_out():
    site = SiteHarness(LedgerHarness(max_attempts=2))
    for attempt in (1, 2):
        (lease,) = site.poll_work("a", 1)
        assert (list(decode_jobs(lease)), lease.attempt) == ([0], attempt)
        site.fail_jobs(lease.block, [0], attempt)
    assert list(decode_jobs(site.poll_work("a", 1)[0])) == [1]


def test_new_leader_does_not_restart_running_jobs():
    site = SiteHarness()
    running = site.poll_work("a", 150)
    site.elect_leader()
    assert site.poll_work("a", 150, running) == []
    assert count_jobs(site.poll_work("b", 1000)) == 220 - 150


def test_straggler_gets_one_copy_elsewhere_and_the_loser_is_cancelled():
    site = SiteHarness()
    site.observe_duration(I0, 4.0)
    (slow,) = site.poll_work("a", 1)
    site.poll_work("a", 1, [slow], now=5.0)
    assert not site.detect_stragglers()
    site.poll_work("a", 1, [slow], now=20.0)
    assert site.detect_stragglers()
    (copy,) = site.poll_work("b", 1, now=20.0)
    assert (copy.block, copy.jobs, copy.attempt) == (slow.block, slow.jobs, 2)
    site.poll_work("a", 1, [slow], now=21.0)
    assert not site.detect_stragglers()
    site.complete_jobs(copy.block, decode_jobs(copy))
    assert site.scheduler.cancel_leases(site.leases.workers["a"], 0.0) == [slow.lease_id]


def test_image_block_whose_readers_are_all_donated_is_still_leased():
    site = SiteHarness()
    site.poll_work("a", 1000)
    moves = [site.campaign.describe_move(block, LYRA) for block in range(BORDER)]
    site.apply_entry(PendingReassignment(site.campaign.name, moves))
    assert [lease.block for lease in site.poll_work("a", 1000)] == [BORDER]


def test_block_is_not_leased_while_its_donation_is_being_committed():
    site = SiteHarness()
    site.scheduler.queue.withhold_blocks({I0})
    assert {lease.block for lease in site.poll_work("a", 1000)} == {I1, BORDER}
    site.scheduler.queue.withhold_blocks(set())
    assert {lease.block for lease in site.poll_work("b", 1000)} == {I0}


def test_straggler_is_copied_again_when_its_copy_fails():
    site = SiteHarness()
    site.observe_duration(I0, 4.0)
    (slow,) = site.poll_work("a", 1)
    site.poll_work("a", 1, [slow], now=20.0)
    site.detect_stragglers()
    (copy,) = site.poll_work("b", 1, now=20.0)
    site.fail_jobs(copy.block, decode_jobs(copy), copy.attempt)
    site.poll_work("b", 0, now=24.0)
    site.poll_work("a", 1, [slow], now=25.0)
    assert site.detect_stragglers()
    (second_copy,) = site.poll_work("c", 1, now=25.0)
    assert (second_copy.block, second_copy.jobs, second_copy.attempt) == (slow.block, slow.jobs, 3)


@pytest.mark.parametrize("step_count", range(7))
def test_entries_between_the_steps_of_a_rebuild_take_effect(step_count, monkeypatch):
    monkeypatch.setattr("skyledger.registry.scheduling.queue.BLOCKS_PER_REBUILD_STEP", 2)
    site = SiteHarness()
    site.scheduler.queue.start_rebuild()
    for _ in range(step_count):
        site.scheduler.queue.advance_rebuild()
    site.seal_block(I0)
    site.seal_block(BORDER)
    site.apply_entry(PendingReassignment(site.campaign.name, [site.campaign.describe_move(I1, LYRA)]))
    assert [lease.block for lease in site.poll_work("a", 1000)] == [P0]
    assert site.scheduler.queue.job_counts == {"image": 0, "patch": 0}


def test_queue_position_counts_open_and_unopened_blocks():
    site = SiteHarness()
    assert site.scheduler.queue.count_jobs_before(I0, 7) == 100 + 20 + 7
    site.poll_work("a", 30)
    assert site.scheduler.queue.count_jobs_before(I0, 7) == 70 + 20 + 7
    assert site.scheduler.queue.count_jobs_before(I1, 35) == 5


def test_no_block_is_opened_while_workers_hold_too_many_jobs(monkeypatch):
    monkeypatch.setattr("skyledger.registry.scheduling.queue.MIN_SURPLUS_JOBS", 50)
    site = SiteHarness()
    site.observe_duration(I0, 20e-6)
    (lease,) = site.poll_work("a", 1)
    assert site.poll_work("b", 1) == []
    site.complete_jobs(lease.block, decode_jobs(lease))
    assert site.poll_work("a", 1)


def test_copies_take_a_bounded_share_of_a_busy_site():
    graph = build_strip_graph(2)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph))
    site.observe_duration(I0, 4.0)
    held = {f"slow-{index}": site.poll_work(f"slow-{index}", 1) for index in range(90)}
    for name, leases in held.items():
        site.poll_work(name, 1, leases, now=60.0)
    assert site.detect_stragglers()
    leases = site.poll_work("fast", 8, now=60.0)
    assert count_jobs(lease for lease in leases if lease.attempt > 1) == 5
    assert not site.detect_stragglers()
