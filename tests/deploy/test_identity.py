"""R13: a directory serves one cluster, under one name, with one membership."""

import asyncio
import contextlib
import shutil

import pytest

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.deploy.upgrade import stamp_directories
from skyledger.net.certificates import create_certificates
from skyledger.net.rpc import Identity, RpcError
from skyledger.node.directory import lock_data_directory
from skyledger.node.discovery import follow_running_cluster
from skyledger.node.stamp import STAMP_FILE, build_stamp, decode_stamp, encode_stamp, read_stamp, write_stamp
from skyledger.protocol.work import PROBE_LEADER
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import SkyledgerError
from tests.deploy.machines import CLUSTER, NAMES, Machines
from tests.simulation.loop import run_simulation

ALL_NAMES = sorted(CLUSTER.nodes)
GROWN_CLUSTER = ClusterConfig(CLUSTER.sites | {"a": SiteConfig(("localhost:1",) * 5, ("localhost:1",))})


def run_on_formed_cluster(script):
    async def run():
        machines = Machines(fabric_cluster=GROWN_CLUSTER)
        await machines.start_nodes(ALL_NAMES)
        assert machines.list_started_nodes() == ALL_NAMES
        await script(machines)

    run_simulation(run())


async def answer_probe(_caller, _request):
    return None


@pytest.mark.parametrize("name", ["a-registry-0", "c-store-0"])
def test_backup_of_an_earlier_formation_is_refused_unchanged(name):
    @run_on_formed_cluster
    async def run(machines):
        backup, earlier_ids = machines.disks[name].copy(), machines.read_cluster_ids(ALL_NAMES)
        machines.wipe_disks(ALL_NAMES)
        await machines.start_nodes(ALL_NAMES)
        (cluster_id,) = machines.read_cluster_ids(ALL_NAMES)
        assert cluster_id not in earlier_ids
        machines.cut_power([name])
        machines.disks[name].restore(backup)
        await machines.start_nodes([name])
        assert list(machines.refusals) == [name]
        assert f"the running cluster has the id {cluster_id}" in machines.refusals[name]
        assert machines.read_cluster_ids([name]) == earlier_ids


@pytest.mark.parametrize("foreign_names", [NAMES[:2], NAMES[:3], [*NAMES[:4], NAMES[6]]])
def test_foreign_majority_at_one_site_stops_no_healthy_node(foreign_names):
    @run_on_formed_cluster
    async def run(machines):
        machines.cut_power(ALL_NAMES)
        for name in foreign_names:
            write_stamp(machines.disks[name], build_stamp(CLUSTER, name, "foreign"))
        await machines.start_nodes(foreign_names, duration_s=1)
        await machines.start_nodes(sorted({*ALL_NAMES} - {*foreign_names}))
        assert {*machines.list_started_nodes()} >= {*ALL_NAMES} - {*foreign_names}


@pytest.mark.parametrize("names", [("a-registry-0", "a-registry-1"), ("a-store-0", "b-store-0")])
def test_swapped_directories_are_refused(names):
    @run_on_formed_cluster
    async def run(machines):
        first, second = names
        machines.cut_power(names)
        machines.disks[first], machines.disks[second] = machines.disks[second], machines.disks[first]
        await machines.start_nodes(names)
        assert f"belongs to {second}" in machines.refusals[first]
        assert f"belongs to {first}" in machines.refusals[second]


def test_changed_membership_is_refused_by_old_wiped_and_added_nodes():
    @run_on_formed_cluster
    async def run(machines):
        machines.cut_power(["a-registry-0"])
        machines.wipe_disks(["b-registry-0"])
        names = ["a-registry-0", "a-registry-4", "b-registry-0"]
        await machines.start_nodes(names, cluster=GROWN_CLUSTER)
        assert sorted(machines.refusals) == names
        assert all("membership cannot change" in refusal for refusal in machines.refusals.values())
        assert machines.disks["a-registry-4"].list_files() == []


def test_data_without_a_stamp_is_refused_but_a_new_file_system_is_empty():
    @run_on_formed_cluster
    async def run(machines):
        machines.cut_power(["a-registry-0"])
        machines.disks["a-registry-0"].remove_file(STAMP_FILE)
        machines.wipe_disks(["b-store-0"])
        machines.disks["b-store-0"].make_directory("lost+found")
        await machines.start_nodes(["a-registry-0", "b-store-0"])
        assert list(machines.refusals) == ["a-registry-0"]
        assert "cluster upgrade" in machines.refusals["a-registry-0"]


def test_running_node_restores_its_deleted_stamp():
    @run_on_formed_cluster
    async def run(machines):
        machines.disks["a-store-0"].wipe()
        await asyncio.sleep(6)
        assert len(machines.read_cluster_ids(ALL_NAMES)) == 1


def test_stamp_survives_any_corrupt_byte():
    stamp = build_stamp(CLUSTER, "a-registry-0", "id")
    data = encode_stamp(stamp)
    for index, byte in enumerate(data):
        for mask in (0x01, 0x20, 0xFF):
            assert decode_stamp(data[:index] + bytes([byte ^ mask]) + data[index + 1 :]) == stamp


def test_worker_that_outlives_its_cluster_restarts_before_the_next_one_serves_it():
    @run_on_formed_cluster
    async def run(machines):
        network, ids_by_run = machines.fabric.connect("worker", Identity("a", Role.WORKER)), []

        async def call_repeatedly():
            ids_by_run.append(set())
            while True:
                machines.fabric.endpoints[NAMES[0]].register_handler(PROBE_LEADER, answer_probe)
                with contextlib.suppress(RpcError):
                    await network.call(NAMES[0], PROBE_LEADER, None, timeout_s=1)
                    ids_by_run[-1] |= machines.read_cluster_ids(NAMES[:1])
                await asyncio.sleep(7)

        task = asyncio.create_task(follow_running_cluster(CLUSTER, network, call_repeatedly))
        await asyncio.sleep(1)
        earlier_ids = machines.read_cluster_ids(NAMES)
        machines.wipe_disks(ALL_NAMES)
        await machines.start_nodes(ALL_NAMES)
        assert ids_by_run == [earlier_ids, machines.read_cluster_ids(NAMES)]
        task.cancel()


def test_directory_has_one_process(tmp_path):
    with lock_data_directory(tmp_path), pytest.raises(SkyledgerError, match="locked by another process"):
        lock_data_directory(tmp_path).__enter__()
    with lock_data_directory(tmp_path):
        pass


def test_upgrade_gives_all_machines_one_id_and_refuses_a_later_backup(tmp_path):
    create_certificates(CLUSTER, tmp_path)

    def upgrade_machine(name):
        (tmp_path / name / name / "files").mkdir(parents=True, exist_ok=True)
        return stamp_directories(CLUSTER, tmp_path / "cluster.toml", ["localhost"], tmp_path / name)

    names = ["a-registry-0", "c-store-0"]
    assert [upgrade_machine(name) for name in names * 2] == [names[:1], names[1:], [], []]
    assert len({read_stamp(LocalDisk(tmp_path / name / name), name).cluster_id for name in names}) == 1
    shutil.rmtree(tmp_path / names[0] / names[0])
    with pytest.raises(SkyledgerError, match="restored backup"):
        upgrade_machine(names[0])
    (tmp_path / names[0] / f"{names[0]}.upgraded").unlink()  # The runbook's step for a restored site.
    assert upgrade_machine(names[0]) == names[:1]


@pytest.mark.slow
@pytest.mark.parametrize("do_stores_start_late", [False, True])
def test_empty_registries_form_no_cluster_beside_stores_with_data(do_stores_start_late):
    @run_on_formed_cluster
    async def run(machines):
        stores = sorted({*ALL_NAMES} - {*NAMES})
        earlier_ids = machines.read_cluster_ids(ALL_NAMES)
        machines.wipe_disks(NAMES)
        if do_stores_start_late:
            machines.cut_power(stores)
        await machines.start_nodes(NAMES, is_seed_used=do_stores_start_late)
        if do_stores_start_late:
            assert "a-store-0 to answer" in machines.formations[NAMES[0]].wait_reason
            await machines.start_nodes(stores)
        assert machines.list_started_nodes() == stores
        assert "Mount or restore" in machines.formations[NAMES[0]].wait_reason
        machines.wipe_disks(stores)
        await machines.start_nodes(stores)
        assert machines.list_started_nodes() == ALL_NAMES
        assert machines.read_cluster_ids(ALL_NAMES).isdisjoint(earlier_ids)
