"""Open violations of R15: overload delays."""

import pytest
from tests.simulation.overload import Bottleneck
from tests.simulation.test_overload import measure_overload

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="2.18: stores collapse at a twentieth of the sizing")
def test_saturated_stores_keep_their_throughput_with_more_workers():
    slowdown = 800  # With 50 workers for each store, that is 40,000 workers for each core.
    expected_job_count = measure_overload(Bottleneck.STORES, 9, slowdown)["done"]
    assert measure_overload(Bottleneck.STORES, 150, slowdown)["done"] > expected_job_count / 2
