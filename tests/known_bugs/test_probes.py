"""Open bugs of the probes that test a machine."""

import pytest
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.seeds import run_seed

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(
    raises=ViolationError, strict=False, reason="a probe's lost input counts against its machine"
)
def test_probe_whose_input_was_lost_with_the_stores_blocks_no_campaign():
    run_seed(510099)  # Any change of the simulation's timing may hide the bug in this seed.
