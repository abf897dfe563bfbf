import pytest
from msgspec.structs import replace

from skyledger.protocol.control import (
    DrainSite,
    FenceSite,
    Pause,
    Resume,
    ResumeSite,
    SitePause,
    UpdatePipeline,
)
from skyledger.protocol.ledger import Reassign, Rejoin
from skyledger.protocol.records import MoveReason
from skyledger.protocol.resources import Resources
from skyledger.protocol.sites import Capacity, SiteReport
from skyledger.registry.entries import PendingReassignment
from skyledger.registry.scheduling.reassignment import (
    MovesCommitted,
    ReassignmentMachine,
    SitesObserved,
    WithholdBlocks,
)
from skyledger.registry.scheduling.silence import SilentSlots
from tests.ledger.fixtures import (
    BORDER,
    CAMPAIGN,
    GRAPH,
    I0,
    I1,
    LYRA,
    NORTHMOOR,
    P0,
    P1,
    PIPELINE,
    WESTHAVEN,
    LedgerHarness,
)
from tests.registry.fixtures import SiteHarness

ALL_BLOCKS = range(5)
LARGE = Capacity(slot_count=128, can_work=True, is_known=True)
SMALL = Capacity(slot_count=1, can_work=True, is_known=True, has_runnable_jobs=True)
NO_WORKERS = Capacity(is_known=True)
NO_REBALANCING = replace(SMALL, has_silent_workers=True)


class ReassigningSite(SiteHarness):
    """Northmoor, which hears an idle Lyra."""

    def __init__(self, owner=NORTHMOOR, graph=GRAPH):
        super().__init__(LedgerHarness([owner] * 5, graph, fence_after_s=100, reassign="all"))
        self.reassigner = ReassignmentMachine(self.machine, self.campaign)
        self.peer_worker_sizes, self.peer_capacity = (), LARGE

    def observe_sites(self, now, capacity=LARGE, is_ledger_fresh=True, **silent_seconds):
        """Return the last instruction, unless it only withholds blocks."""
        self.copy_ledger()
        peer_capacity = replace(self.peer_capacity, worker_sizes=self.peer_worker_sizes)
        reports = {
            site: SiteReport(site, (1, 1), self.machine.ledger.sequence, CAMPAIGN, capacity=item)
            for site, item in ((NORTHMOOR, capacity), (LYRA, peer_capacity))
        }
        event = SitesObserved(reports, silent_seconds, is_ledger_fresh, self.scheduler)
        self.instructions = self.reassigner.handle_event(event, now)
        return None if isinstance(self.instructions[-1], WithholdBlocks) else self.instructions[-1]

    def move_all_blocks(self, previous_owner, owner, reason):
        moves = [self.campaign.describe_move(block, owner) for block in ALL_BLOCKS]
        self.ledger.apply_command(previous_owner, Reassign(CAMPAIGN, reason, previous_owner, moves))
        self.copy_ledger()


def list_blocks(command):
    return sorted(move.block for move in command.moves)


def test_silent_site_is_fenced_only_after_the_timeout_and_with_a_fresh_ledger():
    site = ReassigningSite(owner=WESTHAVEN)
    assert site.observe_sites(0, westhaven=100) is None
    assert site.observe_sites(0, westhaven=101, is_ledger_fresh=False) is None
    command = site.observe_sites(0, westhaven=101)
    assert (command.reason, command.previous_owner) == (MoveReason.FENCE, WESTHAVEN)
    assert list_blocks(command) == list(ALL_BLOCKS)


@pytest.mark.parametrize("is_operator_fence", [False, True])
def test_delayed_fence_is_void_after_the_site_has_returned(is_operator_fence):
    def plan_fence():
        if is_operator_fence:
            site.ledger.commit_action(FenceSite(WESTHAVEN))
            return site.observe_sites(0)
        site.ledger.move_blocks(WESTHAVEN, LYRA)
        return site.observe_sites(0, westhaven=101)

    site = ReassigningSite(owner=WESTHAVEN)
    for _ in range(2):
        delayed_command = plan_fence()
        if is_operator_fence:
            site.ledger.commit_action(ResumeSite(WESTHAVEN))
        else:
            site.ledger.apply_command(WESTHAVEN, Rejoin())
        site.ledger.machine.restore(site.ledger.machine.take_snapshot())
        assert site.ledger.apply_command(NORTHMOOR, delayed_command).refusal
        assert site.ledger.campaign.list_unaccepted_blocks(WESTHAVEN) == list(ALL_BLOCKS)
        assert not site.ledger.machine.ledger.out_of_service_sites
    assert not site.ledger.apply_command(NORTHMOOR, plan_fence()).refusal
    assert not site.ledger.campaign.list_unaccepted_blocks(WESTHAVEN)


@pytest.mark.parametrize(
    ("job_s", "fields", "peer_fields", "timeout_s"),
    [
        (1.0, {}, {}, 30),
        (128.0, {}, {}, 100),
        (1.0, {"has_down_store": True}, {}, 200),
        (1.0, {}, {"has_runnable_jobs": True}, 200),
    ],
    ids=["short jobs", "long jobs", "down store", "busy peer"],
)
def test_site_with_full_stores_waits_no_longer_than_its_jobs_take_to_repeat(
    job_s, fields, peer_fields, timeout_s
):
    site = ReassigningSite()
    site.complete_jobs(I0, range(100))
    site.peer_capacity = replace(LARGE, job_seconds={"image": job_s}, **peer_fields)
    capacity = replace(NO_WORKERS, store_count=1, has_low_space=True, has_silent_workers=True, **fields)
    assert site.observe_sites(0, capacity) is site.observe_sites(timeout_s, capacity) is None
    command = site.observe_sites(timeout_s + 1, capacity)
    assert (command.reason, list_blocks(command)) == (MoveReason.STALL, list(ALL_BLOCKS))


def test_site_that_was_fenced_for_silence_rejoins():
    site = ReassigningSite()
    site.ledger.move_blocks(NORTHMOOR, LYRA)
    assert site.observe_sites(0) == Rejoin()


def test_site_that_an_operator_fenced_starts_and_gives_away_nothing():
    site = ReassigningSite()
    site.ledger.commit_action(FenceSite(NORTHMOOR))
    site.observe_sites(0, SMALL)
    assert site.instructions == [WithholdBlocks(frozenset(ALL_BLOCKS))]


@pytest.mark.parametrize("is_job_done_first", [False, True])
def test_rebalancing_withholds_then_commits_then_proposes(is_job_done_first):
    site = ReassigningSite()
    entry = site.observe_sites(0, SMALL)
    assert site.instructions[-2] == WithholdBlocks(frozenset(list_blocks(entry)))
    if is_job_done_first:
        site.complete_jobs(list_blocks(entry)[-1], [0])
    site.apply_entry(entry)
    expected = [] if is_job_done_first else [Reassign(CAMPAIGN, MoveReason.REBALANCE, NORTHMOOR, entry.moves)]
    assert site.reassigner.handle_event(MovesCommitted(), 0) == expected


def test_shard_is_not_rebalanced_until_an_input_has_reused_nothing(monkeypatch):
    only_borders = replace(GRAPH, image_shards=[(), (), *[GRAPH.readers[BORDER]] * 3])
    site = ReassigningSite(graph=only_borders)
    unmatched_blocks = set(ALL_BLOCKS)
    monkeypatch.setattr(type(site.campaign), "awaits_reuse", lambda _, block: block in unmatched_blocks)
    assert site.observe_sites(0, SMALL) is None
    unmatched_blocks.remove(BORDER)
    assert isinstance(site.observe_sites(0, SMALL), PendingReassignment)


def test_drained_site_keeps_only_the_shard_that_it_has_started():
    site = ReassigningSite()
    site.complete_jobs(I1, [0])
    site.ledger.commit_action(DrainSite(NORTHMOOR), NORTHMOOR)
    assert list_blocks(site.observe_sites(0)) == [P0, I0]


def test_pending_move_to_a_drained_site_stays_at_the_owner():
    site = ReassigningSite()
    site.apply_entry(PendingReassignment(CAMPAIGN, [site.campaign.describe_move(BORDER, LYRA)]))
    site.ledger.commit_action(DrainSite(LYRA), LYRA)
    assert site.observe_sites(0).moves == [site.campaign.describe_move(BORDER, NORTHMOOR)]


def test_nothing_is_rebalanced_while_workers_may_only_be_late():
    site = ReassigningSite()
    assert site.observe_sites(0, Capacity(is_known=True, has_silent_workers=True)) is None
    assert list_blocks(site.observe_sites(30, NO_WORKERS)) == list(ALL_BLOCKS)


@pytest.mark.parametrize(("move_count", "grace_period_s"), [(0, 30), (2, 120)])
def test_block_of_a_silent_worker_stays_for_a_period_that_doubles_with_each_move(move_count, grace_period_s):
    site = ReassigningSite()
    for _ in range(move_count):
        site.move_all_blocks(NORTHMOOR, NORTHMOOR, MoveReason.REBALANCE)
    (lease,) = site.poll_work("a", 1)
    site.lose_worker("a")
    assert lease.block not in list_blocks(site.observe_sites(grace_period_s - 1, NO_WORKERS))
    assert lease.block in list_blocks(site.observe_sites(grace_period_s, NO_WORKERS))


def test_block_with_a_failed_job_is_not_rebalanced():
    site = ReassigningSite()
    site.fail_jobs(I0, [0], 1)
    assert I0 not in list_blocks(site.observe_sites(0, NO_WORKERS))


@pytest.mark.parametrize(("owner", "timeout_s"), [(NORTHMOOR, 200), (LYRA, 400)])
def test_stall_timeout_doubles_for_blocks_that_stalled_another_site(owner, timeout_s):
    site = ReassigningSite(owner)
    if owner != NORTHMOOR:
        site.move_all_blocks(owner, NORTHMOOR, MoveReason.STALL)
    assert [site.observe_sites(now, Capacity()) for now in (0, timeout_s)] == [None, None]
    assert site.observe_sites(timeout_s + 1, Capacity()).reason == MoveReason.STALL


def test_site_without_workers_keeps_its_finished_blocks_until_its_stores_stall_too():
    site, capacity = ReassigningSite(), Capacity(can_hand_off=True)
    for block in (I0, BORDER, P0):
        site.seal_block(block)
    site.complete_jobs(I1, [0])
    assert site.observe_sites(0, capacity) is None
    command = site.observe_sites(201, capacity)
    assert list_blocks(command) == [P1, I1]
    site.ledger.apply_command(NORTHMOOR, command)
    assert site.observe_sites(1000, capacity) is None
    assert [site.observe_sites(now, Capacity()) for now in (1001, 1201)] == [None, None]
    assert list_blocks(site.observe_sites(1202, Capacity())) == [P0, I0, BORDER]


def test_drained_site_without_workers_keeps_its_done_jobs_until_a_timeout_after_its_resume():
    site, capacity = ReassigningSite(), Capacity(can_hand_off=True)
    site.complete_jobs(I1, [0])
    site.ledger.commit_action(DrainSite(NORTHMOOR), NORTHMOOR)
    assert site.observe_sites(0, capacity) is None
    command = site.observe_sites(201, capacity)
    assert list_blocks(command) == [P0, P1, I0, BORDER]
    site.ledger.apply_command(NORTHMOOR, command)
    assert site.observe_sites(10_000, capacity) is None
    site.ledger.commit_action(ResumeSite(NORTHMOOR), NORTHMOOR)
    assert [site.observe_sites(now, capacity) for now in (10_001, 10_200)] == [None, None]
    assert list_blocks(site.observe_sites(10_201, capacity)) == [I1]


def test_drained_site_without_stores_gives_up_its_done_jobs():
    site = ReassigningSite()
    site.complete_jobs(I1, [0])
    site.ledger.commit_action(DrainSite(NORTHMOOR), NORTHMOOR)
    assert site.observe_sites(0, Capacity()) is None
    assert list_blocks(site.observe_sites(201, Capacity())) == list(ALL_BLOCKS)


def test_stalled_site_gets_time_to_recover_after_an_outage_of_all_sites():
    site = ReassigningSite()
    site.peer_capacity = Capacity()
    assert [site.observe_sites(now, Capacity()) for now in (0, 1000)] == [None, None]
    site.peer_capacity = LARGE
    assert site.observe_sites(1020, Capacity()) is None
    assert site.observe_sites(1031, Capacity()).reason == MoveReason.STALL


def test_pause_is_no_stall():
    site = ReassigningSite()
    site.ledger.commit_action(Pause())
    assert [site.observe_sites(now, Capacity()) for now in (0, 1e6)] == [None, None]


def build_site_with_oversized_jobs():
    """Image jobs need 2 cores, one job of I1 is done, and the leader has seen only a worker with 1 core."""
    site = ReassigningSite()
    site.peer_worker_sizes = (Resources(cores=2),)
    pipeline = replace(PIPELINE, version="2", image=replace(PIPELINE.image, cores=2))
    assert site.ledger.commit_action(UpdatePipeline(pipeline)) is None
    site.copy_ledger()
    site.complete_jobs(I1, [0])
    assert not site.poll_work("small", 1, resources=Resources(cores=1))
    return site


def test_oversized_block_with_a_done_job_stays_for_the_whole_stall_timeout():
    site = build_site_with_oversized_jobs()
    assert site.observe_sites(0, NO_REBALANCING) is None
    entry = site.observe_sites(31, NO_REBALANCING)
    assert list_blocks(entry) == [P0, I0, BORDER]
    site.apply_entry(entry)
    (command,) = site.reassigner.handle_event(MovesCommitted(), 31)
    assert command.reason == MoveReason.STALL
    site.ledger.apply_command(NORTHMOOR, command)
    assert [site.observe_sites(now, NO_REBALANCING) for now in (32, 200)] == [None, None]
    assert list_blocks(site.observe_sites(201, NO_REBALANCING)) == [P1, I1]


def test_move_of_unstarted_oversized_blocks_is_void_if_a_job_is_done_first():
    site = build_site_with_oversized_jobs()
    site.observe_sites(0, NO_REBALANCING)
    entry = site.observe_sites(31, NO_REBALANCING)
    assert isinstance(entry, PendingReassignment)
    site.complete_jobs(I0, [0])
    site.apply_entry(entry)
    assert site.reassigner.handle_event(MovesCommitted(), 31) == []


@pytest.mark.parametrize("is_ledger_fresh", [False, True])
@pytest.mark.parametrize("is_local", [False, True])
def test_pause_restarts_the_timeout_of_oversized_jobs(is_local, is_ledger_fresh):
    site = build_site_with_oversized_jobs()
    site.observe_sites(0, NO_REBALANCING)
    if not is_local:
        site.ledger.commit_action(Pause())
    assert site.observe_sites(1000, replace(NO_REBALANCING, is_paused=is_local), is_ledger_fresh) is None
    site.ledger.commit_action(Resume())
    assert [site.observe_sites(now, NO_REBALANCING) for now in (2000, 2030)] == [None, None]
    assert site.observe_sites(2031, NO_REBALANCING)


def test_silent_slots_count_until_they_are_replaced_or_the_grace_period_ends():
    slots = SilentSlots()
    slots.record_timeout(50, now=0)
    assert slots.is_significant(50, now=1)
    slots.record_arrival(45)
    assert not slots.is_significant(95, now=2)
    slots.record_timeout(20, now=10)
    assert slots.is_significant(75, now=39)
    assert not slots.is_significant(75, now=40)


@pytest.mark.parametrize(("round_trip_count", "is_moved"), [(0, True), (3, False)])
def test_block_with_returned_jobs_stops_moving(round_trip_count, is_moved):
    site = ReassigningSite()
    for _ in range(round_trip_count):
        site.move_all_blocks(NORTHMOOR, LYRA, MoveReason.REBALANCE)
        site.move_all_blocks(LYRA, NORTHMOOR, MoveReason.REBALANCE)
    assert site.poll_work("a", 1000)
    site.poll_work("a", 0, problem="TMPDIR is too small")
    commands = [site.observe_sites(now, NO_WORKERS) for now in (0, 10)]
    assert any(commands) == is_moved


def test_paused_site_gives_away_a_border_block_without_a_shard():
    site = ReassigningSite()
    moves = [site.campaign.describe_move(block, LYRA) for block in (P0, P1, I0, I1)]
    site.ledger.apply_command(NORTHMOOR, Reassign(CAMPAIGN, MoveReason.REBALANCE, NORTHMOOR, moves))
    site.apply_entry(SitePause(True, 0.0, "operator", "cooling"))
    commands = [site.observe_sites(now, replace(NO_WORKERS, is_paused=True)) for now in (0, 10)]
    assert list_blocks(commands[-1]) == [BORDER]
