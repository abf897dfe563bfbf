"""Open bugs of clusters that were upgraded from a5ad806."""

import pytest
from tests.deploy.machines import NAMES
from tests.deploy.test_confirmation import create_upgraded_machines, find_mismatch
from tests.simulation.loop import run_simulation

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="1.2: a rehearsal on a copy of the data shares its nonces")
def test_directory_of_a_rehearsal_on_copied_data_is_refused_at_the_first_start():
    async def run():
        rehearsal, machines, name = create_upgraded_machines(), create_upgraded_machines(), NAMES[8]
        await rehearsal.start_nodes(NAMES)
        rehearsal.cut_power(NAMES)
        machines.disks[name] = rehearsal.disks[name]
        await machines.start_nodes([name], duration_s=1)
        await machines.start_nodes(NAMES[:8])
        assert find_mismatch(machines.disks[NAMES[0]], NAMES[0], machines.disks[name], name)

    run_simulation(run())
