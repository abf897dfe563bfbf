"""The leader and a front end agree on which workers are alive, whatever the order of their messages."""

import itertools

from skyledger.frontend.workers import WorkerTable
from skyledger.protocol.frontend import PollBatch
from skyledger.protocol.work import PollRequest
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.scheduling.dispatch import DispatchMachine
from tests.ledger.fixtures import LYRA

TIMEOUT_S = 10.0  # Above the worker timeout.


class DispatchHarness:
    def __init__(self):
        self.front_end = WorkerTable()
        self.leader = DispatchMachine(RegistryMachine(LYRA), itertools.count(), 0.0)
        self.now = 0.0

    def send_poll(self, sequence=1, slot_count=4):
        self.front_end.record_poll(PollRequest("worker", sequence, slot_count, None, [], [], []), self.now)
        self._relay_changes()

    def expire_worker(self):
        self.now += TIMEOUT_S
        self.front_end.expire_workers(self.now)
        self._relay_changes()

    def deliver_replies(self):
        for reply in self.session.take_replies(1):
            self.front_end.record_reply(reply)

    def _relay_changes(self):
        batch = PollBatch("store", 1, True, True, self.front_end.take_changes(self.now), TIMEOUT_S)
        self.session = self.leader.handle_batch(batch, self.now)


def test_worker_whose_last_heartbeat_races_its_release_times_out_again():
    harness = DispatchHarness()
    harness.send_poll()
    harness.expire_worker()
    harness.send_poll()
    harness.deliver_replies()
    assert harness.leader.leases.slot_count == 4
    harness.expire_worker()
    harness.deliver_replies()
    assert harness.leader.leases.workers == harness.front_end.records == {}


def test_worker_whose_last_poll_is_invalid_is_released():
    harness = DispatchHarness()
    harness.send_poll()
    harness.send_poll(sequence=2, slot_count=-1)
    harness.deliver_replies()
    harness.expire_worker()
    harness.deliver_replies()
    assert harness.leader.leases.workers == harness.front_end.records == {}


def test_worker_that_polls_while_its_loss_is_committed_is_not_released():
    harness = DispatchHarness()
    harness.send_poll()
    worker = harness.leader.leases.workers["worker"]
    harness.leader.leases.mark_late(worker, 0.0)
    harness.send_poll(sequence=2)
    harness.leader.release_worker(worker, 0.0)
    assert harness.leader.leases.slot_count == 4
