"""Open bugs of Slurm pilots."""

import pytest
from skyledger.deploy.pilots import PilotPool
from tests.deploy.test_pilots import FakeQueue

pytestmark = pytest.mark.known_bug

PILOT_COUNT = 4


@pytest.mark.xfail(raises=AssertionError, reason="a completing pilot is replaced before its outcome is known")
def test_pilots_that_end_at_once_are_replaced_one_at_a_time_during_an_epilog():
    queue = FakeQueue()
    pool = PilotPool(queue, PILOT_COUNT, drain_s=600)
    pool.reconcile_queue(0)
    for job_id in range(PILOT_COUNT):
        queue.set_state(job_id, "COMPLETING", 1)
    pool.reconcile_queue(10)
    assert len(queue.pilots) <= PILOT_COUNT + 1
