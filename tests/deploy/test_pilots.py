import math
from dataclasses import replace
from unittest import mock

import pytest

from skyledger.deploy.batch import Pilot
from skyledger.deploy.pilots import PilotPool
from skyledger.deploy.slurm import parse_duration


class FakeQueue:
    def __init__(self):
        self.pilots = []
        self.stopped_ids = []

    def list_pilots(self):
        return self.pilots

    def submit_pilot(self):
        self.pilots.append(Pilot(len(self.pilots), "PENDING", 0, 3600))
        return self.pilots[-1].job_id

    def stop_pilot(self, pilot):
        self.stopped_ids.append(pilot.job_id)

    def set_state(self, job_id, state, elapsed_s):
        pilot = self.pilots[job_id]
        self.pilots[job_id] = replace(pilot, state=state, elapsed_s=elapsed_s, remaining_s=3600 - elapsed_s)


@pytest.fixture
def queue():
    return FakeQueue()


def test_pilot_is_replaced_when_it_starts_to_drain(queue):
    pool = PilotPool(queue, 2, drain_s=600)
    pool.reconcile_queue(0)
    queue.set_state(0, "RUNNING", 3000)
    queue.set_state(1, "RUNNING", 100)
    status = pool.reconcile_queue(1)
    assert (status.draining, status.running, status.pending) == ([0], [1], [2])
    assert queue.stopped_ids == [0]
    assert PilotPool(queue, 2, drain_s=600).reconcile_queue(0) == status


def test_lower_count_stops_pending_pilots_first_and_each_once(queue):
    PilotPool(queue, 3, drain_s=600).reconcile_queue(0)
    for job_id in (1, 2):
        queue.set_state(job_id, "RUNNING", 100)
    pool = PilotPool(queue, 1, drain_s=600)
    assert pool.reconcile_queue(0).running == pool.reconcile_queue(1).running == [1]
    assert queue.stopped_ids == [2, 0]


@mock.patch("skyledger.system.backoff.random.uniform", max)  # The longest delays that jitter allows.
def test_failing_pilots_are_submitted_singly_with_backoff_until_one_is_stable(queue):
    pool, submit_times = PilotPool(queue, 3, drain_s=600), []
    for now in range(100):
        for job_id in pool.reconcile_queue(now).pending:
            submit_times.append(now)
            queue.set_state(job_id, "FAILED", 1)
    assert submit_times == [0, 0, 0, 11, 32, 73]
    [job_id] = pool.reconcile_queue(200).pending
    queue.set_state(job_id, "RUNNING", 90)
    assert len(pool.reconcile_queue(290).pending) == 2


@pytest.mark.parametrize(("reason", "max_delay_s"), [("JobHeldAdmin", 30), ("Priority", 1000)])
def test_pending_pilots_do_not_stop_submissions_after_a_failure(queue, reason, max_delay_s):
    pool = PilotPool(queue, 4, drain_s=600)
    pool.reconcile_queue(0)
    for job_id in (1, 2, 3):
        queue.set_state(job_id, "FAILED", 1)
    for now in range(1, 30):
        pool.reconcile_queue(now)
    assert len(queue.pilots) == 5
    queue.pilots[4] = replace(queue.pilots[4], reason=reason)
    pool.reconcile_queue(max_delay_s)
    assert len(queue.pilots) == 6


@pytest.mark.parametrize(("state", "elapsed_s"), [("PENDING", 0), ("RUNNING", 20)])
@pytest.mark.parametrize("is_seen_completing", [False, True])
def test_requeued_pilot_is_stopped_again(queue, state, elapsed_s, is_seen_completing):
    queue.set_state(queue.submit_pilot(), "RUNNING", 10)
    pool = PilotPool(queue, 0, drain_s=600)
    pool.reconcile_queue(0)
    if is_seen_completing:
        queue.set_state(0, "COMPLETING", 40)
        assert pool.reconcile_queue(30).draining == [0]
    queue.set_state(0, state, elapsed_s)
    assert pool.reconcile_queue(60).draining == [0]
    assert queue.stopped_ids == [0, 0]


@pytest.mark.parametrize("state", ["SPECIAL_EXIT", "COMPLETING", "SUSPENDED"])
def test_young_pilot_that_does_not_run_stops_no_submission(queue, state):
    pool = PilotPool(queue, 2, drain_s=600)
    pool.reconcile_queue(0)
    queue.set_state(0, state, 0)
    queue.set_state(1, "FAILED", 1)
    for now in range(1, 30):
        pool.reconcile_queue(now)
    assert len(queue.pilots) == 3


@pytest.mark.parametrize("state", ["COMPLETING", "COMPLETED", "CANCELLED"])
def test_pilots_that_end_at_once_are_reported_once_and_replaced_one_at_a_time(queue, state):
    pool = PilotPool(queue, 4, drain_s=600)
    pool.reconcile_queue(0)
    for job_id in range(4):
        queue.set_state(job_id, state, 1)
    assert pool.reconcile_queue(10).failed == [0, 1, 2, 3]
    assert not any(pool.reconcile_queue(now).failed for now in range(11, 60))
    assert len(queue.pilots) == 5


def test_pilot_that_was_told_to_drain_causes_no_backoff(queue):
    queue.set_state(queue.submit_pilot(), "RUNNING", 10)
    pool = PilotPool(queue, 0, drain_s=600)
    pool.reconcile_queue(0)
    queue.set_state(0, "COMPLETED", 12)
    assert not pool.reconcile_queue(5).is_backing_off


@pytest.mark.parametrize(
    ("state", "reason", "is_replaced"),
    [
        ("PENDING", "launch failed requeued held", True),
        ("PENDING", "job requeued in held state", True),
        ("PENDING", "JobHoldMaxRequeue", True),
        ("SPECIAL_EXIT", "", True),
        ("PENDING", "JobHeldUser", False),
        ("PENDING", "JobHeldAdmin", False),
    ],
)
def test_pilot_that_slurm_holds_after_a_failure_is_cancelled_and_replaced(queue, state, reason, is_replaced):
    queue.pilots.append(Pilot(0, state, 0, 3600, reason))
    pool = PilotPool(queue, 1, drain_s=600)
    failed_ids = [job_id for now in range(60) for job_id in pool.reconcile_queue(now).failed]
    assert failed_ids == queue.stopped_ids == [0] * is_replaced
    assert len(queue.pilots) == 1 + is_replaced


def test_suspension_of_a_draining_pilot_does_not_cancel_it(queue):
    queue.set_state(queue.submit_pilot(), "RUNNING", 10)
    pool = PilotPool(queue, 0, drain_s=600)
    pool.reconcile_queue(0)
    queue.set_state(0, "SUSPENDED", 20)
    pool.reconcile_queue(30)
    assert queue.stopped_ids == [0]


def test_pilots_that_squeue_omits_are_not_submitted_again(queue):
    queue.list_pilots = list
    pool = PilotPool(queue, 2, drain_s=600)
    statuses = [pool.reconcile_queue(30 * poll) for poll in range(8)]
    assert len(queue.pilots) == 2
    assert statuses[-1].pending_reasons == {"not listed in the queue": [0, 1]}
    assert pool.reconcile_queue(3600).pending == [2, 3]


@pytest.mark.parametrize(
    ("text", "expected"),
    [("0:07", 7), ("2:00:01", 7201), ("1-01:00:00", 90_000), ("INVALID", 0), ("UNLIMITED", math.inf)],
)
def test_duration_is_parsed(text, expected):
    assert parse_duration(text) == expected
