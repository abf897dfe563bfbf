"""R15: a site keeps its throughput during an overload of each resource, and then recovers."""

import pytest

from tests.simulation.overload import Bottleneck, Overload, simulate_overload


@pytest.mark.slow
@pytest.mark.parametrize("bottleneck", Bottleneck)
def test_overload_causes_no_collapse(bottleneck: Bottleneck) -> None:
    simulate_overload(Overload(bottleneck))
