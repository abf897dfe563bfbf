"""Open bugs of the finish estimate."""

import pytest
from skyledger.protocol.sites import Capacity
from skyledger.registry.finish_estimate import FinishEstimator
from tests.ledger.fixtures import SITES
from tests.registry.test_finish_estimate import build_running_status

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=AssertionError, reason="5.15: a link without a backlog counts as fast enough")
def test_estimate_is_absent_before_the_first_outputs_cross_a_capped_link():
    status = build_running_status()
    status.done_job_count, status.remaining_job_counts = status.total_job_count - 1, {"patch": 1}
    for name, site in status.sites.items():
        site.link_mbit_s = {peer: 1.0 for peer in SITES if peer != name}
    capacity = Capacity(slot_count=2, can_work=True, job_seconds={"image": 0.1, "patch": 0.5})
    assert FinishEstimator().update_estimate(status, dict.fromkeys(SITES, capacity), 0) is None
