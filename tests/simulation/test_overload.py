"""R15: a site keeps its throughput during an overload of each resource, and then recovers."""

import pytest

from tests.simulation.overload import Bottleneck, Overload, PowerLoss, simulate_overload


@pytest.mark.slow
@pytest.mark.parametrize("bottleneck", Bottleneck)
def test_overload_causes_no_collapse(bottleneck: Bottleneck) -> None:
    simulate_overload(Overload(bottleneck))


@pytest.mark.slow
def test_a_site_with_saturated_disks_recovers_from_a_power_loss() -> None:
    simulate_overload(Overload(Bottleneck.DISKS, seed=6648, load_factor=8.0, power_loss=PowerLoss.SITE))
