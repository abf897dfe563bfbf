"""R12.6 in virtual time: a seed is installed in a new cluster, and never after a wipe."""

import asyncio

import pytest

from tests.deploy.machines import NAMES, SEED, Machines
from tests.simulation.loop import run_simulation


@pytest.mark.parametrize("seed", range(10))
def test_cluster_forms_in_any_order_despite_power_losses(seed):
    async def run():
        machines = Machines(seed)
        for name in machines.random.sample(NAMES, 9) + machines.random.choices(NAMES, k=15):
            machines.cut_power([name])
            await machines.start_nodes([name], duration_s=machines.random.uniform(0, 0.2))
        await asyncio.sleep(20)
        assert machines.list_started_nodes() == NAMES
        assert [machines.read_files(name) for name in NAMES] == [SEED] * 9
        assert len(machines.read_cluster_ids(NAMES)) == 1

    run_simulation(run(), seed)


@pytest.mark.parametrize("seed", range(10))
def test_cluster_has_one_id_although_its_first_node_is_wiped_during_formation(seed):
    async def run():
        machines = Machines(seed)
        await machines.start_nodes(NAMES, duration_s=0)
        for _ in range(5):
            await asyncio.sleep(machines.random.uniform(0, 0.6))
            machines.wipe_disks(NAMES[:1])
            await machines.start_nodes(NAMES[:1], duration_s=0)
        await asyncio.sleep(20)
        assert machines.list_started_nodes() == NAMES
        assert len(machines.read_cluster_ids(NAMES)) == 1

    run_simulation(run(), seed)


@pytest.mark.parametrize("wiped_count", [1, 3, 7])
def test_wiped_nodes_stay_blank_even_if_all_others_are_down(wiped_count):
    async def run():
        machines, wiped_names = Machines(), NAMES[:wiped_count]
        await machines.start_nodes(NAMES)
        machines.cut_power(NAMES)
        for name in wiped_names:
            machines.disks[name].wipe()
        await machines.start_nodes(wiped_names, duration_s=8)
        assert machines.list_started_nodes() == []
        await machines.start_nodes(NAMES[-1:], duration_s=8)
        assert machines.list_started_nodes() == NAMES[-1:]  # R13: one directory could be foreign.
        await machines.start_nodes(NAMES[-2:-1])
        assert machines.list_started_nodes() == [*wiped_names, *NAMES[-2:]]
        assert len(machines.read_cluster_ids(NAMES)) == 1
        assert [machines.read_files(name) for name in wiped_names] == [{}] * wiped_count

    run_simulation(run())


def test_new_cluster_waits_for_a_node_without_its_seed():
    async def run():
        machines = Machines()
        await machines.start_nodes(NAMES[:1], seed={}, duration_s=0)
        await machines.start_nodes(NAMES[1:], duration_s=5)
        assert machines.list_started_nodes() == []
        assert machines.formations[NAMES[1]].wait_reason == "waiting for a-registry-0 to form a new cluster"
        assert "seeds/" in machines.formations[NAMES[0]].wait_reason
        machines.cut_power(NAMES[:1])
        await machines.start_nodes(NAMES[:1])
        assert [machines.read_files(name) for name in NAMES] == [SEED] * 9

    run_simulation(run())
