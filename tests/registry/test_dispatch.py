"""`DispatchMachine`, driven by events alone."""

import itertools

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.net.rpc import RpcError
from skyledger.protocol.control import DrainSite, FenceSite, ResumeSite
from skyledger.protocol.frontend import PollBatch, RelayedPoll, WorkerStatus
from skyledger.protocol.work import HeldLease, PollRequest
from skyledger.registry.entries import PlanHeld, WorkerChange
from skyledger.registry.scheduling.dispatch import OFFERS_PER_STEP, REVIEWS_PER_TICK, DispatchMachine
from tests.ledger.fixtures import CAMPAIGN, I1, NORTHMOOR
from tests.registry.fixtures import SiteHarness, decode_jobs

TIMEOUT_S = 5.0


class Leader:
    def __init__(self, *registered_front_ends):
        self.site = SiteHarness()
        self.site.apply_entry(PlanHeld(CAMPAIGN))
        for name in registered_front_ends:
            self.site.apply_entry(WorkerChange(name, is_present=True))
        self.machine = DispatchMachine(self.site.machine, itertools.count(100), 0.0)
        self.machine.follow_campaigns()

    def build_poll(self, worker, sequence, leases=(), status=WorkerStatus.WAITING, first_sequence=None):
        empty, version = BitMap().serialize(), self.site.campaign.ledger.pipeline.version
        held = [HeldLease(item.lease_id, item.block, item.epoch, item.jobs, empty, 0.0) for item in leases]
        digest = self.site.campaign.ledger.pipeline_digest
        fields = {"announced": digest, "first_sequence": first_sequence or sequence}
        return RelayedPoll(
            PollRequest(worker, sequence, 1, CAMPAIGN, held, [], [], version, machine="host", **fields),
            status,
        )

    def send_batch(self, *polls, front_end="a", session=1, now=0.0, is_first=True, timeout_s=TIMEOUT_S):
        """Return the leases in the replies, by worker."""
        batch = PollBatch(front_end, session, is_first, True, list(polls), timeout_s)
        replies, _ = self.machine.handle_batch(batch, now).take_replies()
        return {item.worker: item.reply.leases for item in replies if not isinstance(item.reply, str)}


def list_jobs(leases):
    return [(lease.block, job) for lease in leases for job in decode_jobs(lease)]


def test_a_revision_that_crosses_a_reply_neither_loses_nor_repeats_its_lease():
    leader = Leader()
    granted = leader.send_batch(leader.build_poll("w", 1))["w"]
    assert leader.send_batch(leader.build_poll("w", 2, first_sequence=1)) == {}
    assert list_jobs(leader.send_batch(leader.build_poll("other", 1))["other"]) != list_jobs(granted)


def test_a_new_session_gets_the_jobs_of_a_lost_reply_again():
    leader = Leader()
    lost = leader.send_batch(leader.build_poll("w", 1))["w"]
    assert list_jobs(leader.send_batch(leader.build_poll("w", 1), session=2)["w"]) == list_jobs(lost)
    with pytest.raises(RpcError, match="session 1 of a has ended"):
        leader.send_batch(is_first=False)


def test_previous_front_end_is_told_to_forget_a_worker_that_has_moved():
    leader = Leader()
    leader.send_batch(leader.build_poll("w", 1))
    leader.send_batch(leader.build_poll("w", 2), front_end="b")
    (refusal,), _ = leader.machine.sessions.sessions["a"].take_replies()
    assert (refusal.worker, refusal.sequence, type(refusal.reply)) == ("w", 1, str)


def test_a_new_leader_leases_nothing_before_the_last_poll_of_the_last_front_end():
    previous = Leader()
    running = previous.send_batch(previous.build_poll("busy", 1))["busy"]
    leader = Leader("a", "b")
    assert leader.send_batch(leader.build_poll("early", 1)) == {}
    replies = leader.send_batch(
        leader.build_poll("idle", 1), leader.build_poll("busy", 2, running), front_end="b"
    )
    assert list(replies) == ["idle"] and list_jobs(replies["idle"]) != list_jobs(running)
    leader.machine.offer_work(0.0)
    assert list(leader.send_batch()) == ["early"]


def test_a_new_leader_that_hears_no_front_end_waits_for_the_grace_period():
    leader = Leader("a", "b")
    leader.machine.handle_tick(100, can_checkpoint=True)
    leader.send_batch(leader.build_poll("w", 1), now=100)
    leader.machine.handle_tick(101, can_checkpoint=True)
    assert not leader.machine.knows_all_leases
    silent_leader = Leader("a")
    silent_leader.machine.handle_tick(160, can_checkpoint=True)
    assert silent_leader.machine.knows_all_leases


def test_a_new_leader_stops_waiting_for_a_dead_front_end():
    leader = Leader("dead")
    leader.send_batch(leader.build_poll("w", 1))
    leader.machine.handle_tick(TIMEOUT_S - 1, can_checkpoint=True)
    assert not leader.machine.knows_all_leases
    leader.machine.handle_tick(TIMEOUT_S + 1, can_checkpoint=True)
    assert leader.machine.knows_all_leases


@pytest.mark.parametrize(("status", "is_released"), [(WorkerStatus.LATE, False), (WorkerStatus.LOST, True)])
def test_only_a_late_worker_keeps_its_job(status, is_released):
    leader = Leader()
    running = leader.send_batch(leader.build_poll("w", 1))["w"]
    leader.send_batch(leader.build_poll("w", 2, running))
    leader.send_batch(leader.build_poll("w", 2, running, status))
    assert leader.machine.campaigns[CAMPAIGN].leases.worker_count == 0
    leader.machine.handle_tick(TIMEOUT_S, can_checkpoint=True)
    granted = leader.send_batch(leader.build_poll("other", 1))["other"]
    assert (list_jobs(granted) == list_jobs(running)) is is_released


def test_the_timeout_of_a_previous_front_end_is_ignored():
    leader = Leader()
    running = leader.send_batch(leader.build_poll("w", 1))["w"]
    leader.send_batch(leader.build_poll("w", 3, running), front_end="b")
    leader.send_batch(leader.build_poll("w", 2, running, WorkerStatus.LOST))
    assert (
        leader.machine.campaigns[CAMPAIGN].leases.worker_count,
        leader.machine.campaigns[CAMPAIGN].leases.job_count,
    ) == (1, 1)


def test_a_tick_reviews_a_bounded_number_of_workers():
    leader = Leader()
    leader.send_batch(*(leader.build_poll(f"w{index}", 1) for index in range(2 * REVIEWS_PER_TICK)))
    for expected_count in (REVIEWS_PER_TICK, 0):  # The front end has timed out.
        leader.machine.handle_tick(TIMEOUT_S + 1, can_checkpoint=True)
        assert (
            leader.machine.campaigns[CAMPAIGN].leases.worker_count
            == expected_count + REVIEWS_PER_TICK - OFFERS_PER_STEP
        )
        while leader.machine.has_offers:
            leader.machine.offer_work(TIMEOUT_S + 1)
        assert leader.machine.campaigns[CAMPAIGN].leases.worker_count == expected_count


@pytest.mark.parametrize(("new_worker", "is_released"), [("w.2", True), ("other.2", False)])
def test_a_late_worker_that_has_restarted_gets_no_grace_period(new_worker, is_released):
    leader = Leader()
    running = leader.send_batch(leader.build_poll("w.1", 1))["w.1"]
    leader.send_batch(leader.build_poll("w.1", 2, running), leader.build_poll(new_worker, 1))
    leader.send_batch(leader.build_poll("w.1", 2, running, WorkerStatus.LATE))
    assert ("w.1" not in leader.machine.campaigns[CAMPAIGN].leases.workers) == is_released


def test_a_new_session_gets_no_reply_to_a_poll_that_it_has_not_sent():
    """The poll would arrive after the reply, and release its lease to another worker."""
    leader = Leader("a", "b")
    leader.send_batch(leader.build_poll("w", 1))
    leader.send_batch(session=2)
    leader.send_batch(front_end="b")
    leader.machine.offer_work(0.0)
    assert leader.send_batch(session=2, is_first=False) == {}
    assert list(leader.send_batch(leader.build_poll("w", 1), session=2, is_first=False)) == ["w"]
    assert leader.machine.campaigns[CAMPAIGN].leases.job_count == 1


@pytest.mark.parametrize(("restarted_stores", "expected_s"), [("a", 61), ("ab", 10), ("abc", 10)])
def test_after_a_power_loss_the_leader_waits_only_while_leases_return(restarted_stores, expected_s):
    previous = Leader()
    running = previous.send_batch(previous.build_poll("busy", 1))["busy"]
    leader = Leader("a.old", "b.old", "c.old")
    polls = {0: [leader.build_poll("idle", 1)], 4: [leader.build_poll("busy", 2, running)]}
    for now in range(expected_s + 1):
        assert not leader.machine.knows_all_leases
        for store in restarted_stores:
            leader.send_batch(*polls.pop(now, ()), front_end=f"{store}.new", now=now, timeout_s=60)
        leader.machine.handle_tick(now, can_checkpoint=True)
    assert leader.machine.knows_all_leases


def test_a_silent_front_end_stays_registered_while_its_workers_keep_their_jobs():
    leader = Leader("a")
    running = leader.send_batch(leader.build_poll("w", 1))["w"]
    leader.send_batch(leader.build_poll("w", 2, running))
    for now, expected in [(10, []), (60, []), (200, []), (201, ["a"])]:
        leader.machine.handle_tick(now, can_checkpoint=True)
        assert leader.machine.list_departed_front_ends() == expected


def test_a_job_stays_leased_until_its_last_lease_ends():
    leader = Leader()
    (lease,) = leader.send_batch(leader.build_poll("w0", 1))["w0"]
    names = ["w0", "w1", "w2"]
    for index, name in enumerate(names):
        leader.send_batch(leader.build_poll(name, 2, [replace(lease, lease_id=lease.lease_id - index)]))
    for name in names:
        assert leader.machine.campaigns[CAMPAIGN].leases.find_leased_jobs(lease.block, lease.epoch) == BitMap(
            decode_jobs(lease)
        )
        leader.send_batch(leader.build_poll(name, 3, status=WorkerStatus.ANSWERED))
    assert not leader.machine.campaigns[CAMPAIGN].leases.find_leased_jobs(lease.block, lease.epoch)


def test_site_leases_nothing_from_the_entry_that_fences_it_until_it_is_resumed():
    leader = Leader()
    leader.site.ledger.commit_action(FenceSite(NORTHMOOR))
    leader.site.copy_ledger()
    assert leader.send_batch(leader.build_poll("w", 1)) == {}
    assert not leader.machine.has_offers
    leader.site.ledger.commit_action(ResumeSite(NORTHMOOR))
    leader.site.copy_ledger()
    leader.machine.offer_work(0.0)
    assert leader.send_batch()["w"]


def test_drained_site_leases_nothing_until_its_surplus_blocks_are_withheld():
    leader = Leader()
    leader.site.ledger.commit_action(DrainSite(NORTHMOOR), NORTHMOOR)
    leader.site.copy_ledger()
    assert leader.send_batch(leader.build_poll("w", 1)) == {}
    leader.machine.withhold_blocks(CAMPAIGN, frozenset(range(5)) - {I1})
    leader.machine.offer_work(0.0)
    assert {lease.block for lease in leader.send_batch()["w"]} == {I1}
