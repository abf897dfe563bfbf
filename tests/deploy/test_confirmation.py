"""R13: a directory that `cluster upgrade` stamped joins only the cluster that wrote its ledger."""

import pytest

from skyledger.deploy.upgrade import stamp_directories, write_derived_stamp
from skyledger.net.certificates import create_certificates
from skyledger.node.confirmation import check_local_directories
from skyledger.node.stamp import UNCONFIRMED_FILE, build_stamp
from skyledger.raft.directory import LogRecord
from skyledger.raft.state import HardState
from skyledger.raft.storage import initialize_group
from skyledger.system.errors import SkyledgerError
from tests.deploy.machines import CLUSTER, NAMES, Machines
from tests.simulation.loop import run_simulation


def create_upgraded_machines(foreign_names=()):
    machines = Machines()
    for index, name in enumerate(NAMES):
        entries = [(1, {NAMES[0]: 2 if name in foreign_names else 1}), (1, {name: 100 + index})]
        initialize_group(machines.disks[name], "ledger", LogRecord(0, 0, HardState(1), 0, 0, 0, 0, entries))
        write_derived_stamp(machines.disks[name], build_stamp(CLUSTER, name, "derived"))
    return machines


@pytest.mark.parametrize("foreign_names", [NAMES[8:], NAMES[:2], NAMES[:3], [*NAMES[:4], NAMES[6]]])
def test_foreign_directories_never_start(foreign_names):
    async def run():
        machines, own_names = create_upgraded_machines(foreign_names), sorted({*NAMES} - {*foreign_names})
        await machines.start_nodes(foreign_names, duration_s=2)
        assert machines.list_started_nodes() == []
        await machines.start_nodes(own_names)
        assert machines.list_started_nodes() == own_names
        assert sorted(machines.refusals) == foreign_names
        assert all("foreign data directory" in refusal for refusal in machines.refusals.values())

    run_simulation(run())


def test_confirmation_is_durable_and_one_confirmed_peer_suffices():
    async def run():
        machines = create_upgraded_machines()
        await machines.start_nodes(NAMES[:6])
        machines.cut_power(NAMES)
        await machines.start_nodes([NAMES[0], NAMES[8]])
        assert machines.list_started_nodes() == [NAMES[0], NAMES[8]]

    run_simulation(run())


def test_upgrade_refuses_a_foreign_directory_only_beside_a_quorum():
    disks = create_upgraded_machines(NAMES[:2]).disks
    check_local_directories(CLUSTER, {name: disks[name] for name in NAMES[:3]})
    with pytest.raises(SkyledgerError, match=f"{NAMES[0]} has a foreign data directory"):
        check_local_directories(CLUSTER, disks)


def test_directory_that_another_machine_upgraded_needs_confirmation_again(tmp_path):
    create_certificates(CLUSTER, tmp_path)
    arguments = CLUSTER, tmp_path / "cluster.toml", ["localhost"]
    ((directory := tmp_path / "rehearsal" / NAMES[0]) / "ledger").mkdir(parents=True)
    stamp_directories(*arguments, directory.parent)
    (directory / UNCONFIRMED_FILE).unlink()
    stamp_directories(*arguments, directory.parent)
    assert not (directory / UNCONFIRMED_FILE).exists()
    directory = directory.rename(tmp_path / NAMES[0])
    stamp_directories(*arguments, tmp_path)
    assert (directory / UNCONFIRMED_FILE).exists()
