"""Open bugs of `status`."""

import pytest
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.seeds import run_seed

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=ViolationError, reason="R9: a relayed report's age omits its relay's suspension")
def test_silent_site_stays_stale_when_a_suspended_leader_resumes():
    run_seed(3020002)
