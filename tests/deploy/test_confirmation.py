"""R13: a directory that `cluster upgrade` stamped joins only the cluster that wrote its ledger."""

import asyncio
import itertools
from contextlib import closing

import pytest

from skyledger.config.cluster import Role
from skyledger.deploy.upgrade import stamp_directories, write_derived_stamp
from skyledger.net.certificates import create_certificates
from skyledger.net.validation import Hello, PeerValidator
from skyledger.node.confirmation import check_local_directories
from skyledger.node.stamp import UNCONFIRMED_FILE, build_stamp, read_stamp, write_stamp
from skyledger.raft.directory import SEGMENT, GroupDirectory, LogRecord, RuntimeRecord, get_runtime_path
from skyledger.raft.frames import read_frame, write_frame
from skyledger.raft.quorum import Status
from skyledger.raft.state import HardState
from skyledger.raft.storage import initialize_group
from skyledger.system.errors import SkyledgerError
from tests.deploy.machines import CLUSTER, NAMES, Machines
from tests.simulation.loop import run_simulation

STORES = [name for name in CLUSTER.nodes if name not in NAMES]


def initialize_voter(machines, name, record):
    """Give `name` a ledger with `record`, and the runtime file of a voter that has written it."""
    disk, runtime_disk = machines.disks[name], machines.runtime_disks[name]
    initialize_group(disk, "ledger", record)
    with closing(disk.open_file(path := GroupDirectory(disk, "ledger").get_path(SEGMENT, 0))) as file:
        checksum = read_frame(file, path, 0, LogRecord).checksum
    runtime_disk.make_directory("ledger")
    with closing(runtime_disk.open_file(path := get_runtime_path("ledger"), create=True)) as file:
        write_frame(file, path, 0, RuntimeRecord(record.nonce, Status.VOTER, checksum))


def create_upgraded_machines(foreign_names=()):
    machines = Machines()
    for index, name in enumerate(NAMES):
        entries = [(1, {NAMES[0]: 2 if name in foreign_names else 1}), (1, {name: 100 + index})]
        initialize_voter(machines, name, LogRecord(0, 0, HardState(1), 0, 0, 0, 0, entries))
        write_derived_stamp(machines.disks[name], build_stamp(CLUSTER, name, "derived"))
    for name in STORES:
        write_derived_stamp(machines.disks[name], build_stamp(CLUSTER, name, "derived"))
    return machines


def remove_tokens(machines):
    """Give the directories the stamps of an earlier build's upgrade."""
    for name, disk in machines.disks.items():
        write_stamp(disk, build_stamp(CLUSTER, name, "derived"))
        disk.remove_file(UNCONFIRMED_FILE)


def find_mismatch(first_disk, first_name, second_disk, second_name):
    validator = PeerValidator("a", Role.REGISTRY)
    validator.update_hello(
        cluster_id="derived", cluster_tokens=read_stamp(first_disk, first_name).cluster_tokens
    )
    peer = Hello("derived", cluster_tokens=read_stamp(second_disk, second_name).cluster_tokens)
    return validator.find_mismatch("a", peer)


@pytest.mark.parametrize("trigger", ["first_start", "later_start", "earlier_build"])
@pytest.mark.parametrize("foreign_names", [NAMES[8:], NAMES[:2]])
def test_directories_of_an_upgraded_rehearsal_are_refused(foreign_names, trigger):
    async def run():
        rehearsal, machines = create_upgraded_machines(NAMES), create_upgraded_machines()
        rehearsal.random.seed(1)
        if trigger == "earlier_build":
            remove_tokens(rehearsal)
            remove_tokens(machines)
        for each in [rehearsal] if trigger == "first_start" else [rehearsal, machines]:
            await each.start_nodes(CLUSTER.nodes)
            each.cut_power(CLUSTER.nodes)
        machines.disks.update({name: rehearsal.disks[name] for name in foreign_names})
        await machines.start_nodes([*foreign_names, *STORES], duration_s=2)
        own_names = sorted({*CLUSTER.nodes} - {*foreign_names})
        await machines.start_nodes([name for name in own_names if name not in STORES])
        foreign_name = foreign_names[0]
        for name in own_names:
            assert find_mismatch(machines.disks[name], name, machines.disks[foreign_name], foreign_name)
        for name in CLUSTER.nodes:  # As after a refused Raft message.
            machines.formations[name]._network.validator.mismatch_seen.set()
        await asyncio.sleep(10)
        assert machines.list_started_nodes() == own_names
        assert all("foreign data directory" in machines.refusals[name] for name in foreign_names)

    run_simulation(run())


@pytest.mark.parametrize("is_foreign", [False, True])
def test_backup_of_an_earlier_build_is_refused_until_its_ledger_matches(is_foreign):
    async def run():
        machines, source = create_upgraded_machines(), create_upgraded_machines(NAMES if is_foreign else ())
        remove_tokens(machines)
        remove_tokens(source)
        await machines.start_nodes(NAMES[:8])
        machines.cut_power(NAMES)
        for name in NAMES[:8]:  # Restarts and a compaction replace every nonce.
            machines.disks[name].remove_directory("ledger")
            record = LogRecord(0, 0, HardState(1), 0, 0, 0, 0, [(1, {NAMES[0]: 3})])
            initialize_group(machines.disks[name], "ledger", record)
        machines.disks[NAMES[8]] = source.disks[NAMES[8]]
        await machines.start_nodes(NAMES[8:], duration_s=2)
        assert machines.list_started_nodes() == NAMES[8:]  # As at the first site of a rolling upgrade.
        own_hello = Hello(
            "derived", cluster_tokens=read_stamp(machines.disks[NAMES[0]], NAMES[0]).cluster_tokens
        )
        validator = machines.formations[NAMES[8]]._network.validator
        assert validator.find_mismatch("a", own_hello)
        await machines.start_nodes(NAMES[:8])
        assert list(machines.refusals) == (NAMES[8:] if is_foreign else [])
        assert bool(validator.find_mismatch("a", own_hello)) == is_foreign

    run_simulation(run())


@pytest.mark.parametrize("has_stores", [False, True])
@pytest.mark.parametrize("site_count", [2, 3])
def test_quorum_restored_from_a_backup_without_tokens_accepts_stores_and_no_diverged_ledger(
    site_count, has_stores
):
    async def run():
        machines, backup = create_upgraded_machines(), create_upgraded_machines()
        remove_tokens(machines)
        remove_tokens(backup)
        await machines.start_nodes(CLUSTER.nodes)
        machines.cut_power(CLUSTER.nodes)
        restored_names = NAMES[: 3 * site_count] + (STORES[:site_count] if has_stores else [])
        machines.disks.update({name: backup.disks[name] for name in restored_names})
        await machines.start_nodes(restored_names)
        await machines.start_nodes([name for name in CLUSTER.nodes if name not in restored_names])
        for formation in machines.formations.values():  # As after a refused Raft message.
            formation._network.validator.mismatch_seen.set()
        await asyncio.sleep(10)
        diverged_names = NAMES[3 * site_count :]
        assert sorted(machines.refusals) == diverged_names
        assert all("same backup" in refusal for refusal in machines.refusals.values())
        machines.cut_power(diverged_names)
        machines.disks.update({name: backup.disks[name] for name in diverged_names})
        await machines.start_nodes(diverged_names)
        assert machines.list_started_nodes() == sorted(CLUSTER.nodes)
        validators = [formation._network.validator for formation in machines.formations.values()]
        assert all(validator.hello.cluster_tokens for validator in validators)
        assert not any(
            first.find_mismatch("a", second.hello) for first in validators for second in validators
        )

    run_simulation(run())


def test_store_with_other_tokens_keeps_its_files_and_joins_once_it_is_stamped_again():
    async def run():
        machines, name = create_upgraded_machines(), STORES[0]
        await machines.start_nodes(CLUSTER.nodes)
        machines.cut_power(CLUSTER.nodes)
        backup = create_upgraded_machines()
        machines.disks.update({each: backup.disks[each] for each in NAMES})
        await machines.start_nodes(NAMES)
        await machines.start_nodes([name])
        refusal = machines.refusals[name]
        assert "Do not delete" in refusal and "cluster upgrade" in refusal
        machines.cut_power([name])
        write_derived_stamp(machines.disks[name], build_stamp(CLUSTER, name, "derived"))
        await machines.start_nodes([name])
        assert name in machines.list_started_nodes()

    run_simulation(run())


def test_nodes_without_tokens_accept_only_peers_with_the_same_ledger():
    async def run():
        remove_tokens(machines := create_upgraded_machines(NAMES[2:3]))
        await machines.start_nodes(NAMES[:3])
        first, second, foreign = (machines.formations[name]._network.validator for name in NAMES[:3])
        assert first.find_mismatch("a", second.hello) is None
        assert first.find_mismatch("a", foreign.hello) and foreign.find_mismatch("a", first.hello)

    run_simulation(run())


def test_nodes_that_different_quorums_confirm_accept_each_other():
    async def run():
        machines = create_upgraded_machines()
        await machines.start_nodes([*NAMES[:2], *NAMES[3:5]])
        machines.cut_power(NAMES)
        await machines.start_nodes([*NAMES[4:8]])
        machines.wipe_disks([NAMES[0], STORES[0]])
        machines.cut_power(NAMES)
        await machines.start_nodes(CLUSTER.nodes)
        await asyncio.sleep(10)
        assert machines.list_started_nodes() == sorted(CLUSTER.nodes)
        assert read_stamp(machines.disks[STORES[0]], STORES[0]).cluster_tokens
        for name, disk in machines.disks.items():
            assert find_mismatch(disk, name, machines.disks[NAMES[1]], NAMES[1]) is None

    run_simulation(run())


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


def test_confirmation_is_durable_and_a_confirmed_majority_of_one_site_suffices():
    async def run():
        machines = create_upgraded_machines()
        await machines.start_nodes(NAMES[:6])
        machines.cut_power(NAMES)
        await machines.start_nodes([NAMES[0], NAMES[8]])
        assert machines.list_started_nodes() == [NAMES[0]]
        await machines.start_nodes([NAMES[1]])
        assert machines.list_started_nodes() == [NAMES[0], NAMES[1], NAMES[8]]

    run_simulation(run())


@pytest.mark.parametrize("foreign_names", [NAMES[8:], NAMES[::3]])
def test_tokens_of_a_rehearsal_on_copied_data_are_not_adopted(foreign_names):
    async def run():
        rehearsal, machines = create_upgraded_machines(), create_upgraded_machines()
        for name in NAMES:
            write_ledger(machines, name, 1)
            write_ledger(rehearsal, name, 1)
        await run_nodes(rehearsal, NAMES)
        machines.disks.update({name: rehearsal.disks[name] for name in foreign_names})
        own_names = [name for name in NAMES if name not in foreign_names]
        for name in [*foreign_names, *own_names]:
            await machines.start_nodes([name], duration_s=2)
        assert set(own_names) <= set(machines.list_started_nodes())
        for name, foreign_name in itertools.product(own_names, foreign_names):
            assert find_mismatch(machines.disks[name], name, machines.disks[foreign_name], foreign_name)

    run_simulation(run())


def write_ledger(machines, name, *start_numbers, last_names=NAMES):
    """Give `name` a log with one committed entry for each cold start. Only `last_names` ran in the last."""
    entries = [
        (term, {node: 100 * number + index for index, node in enumerate(NAMES)})
        for term, number in enumerate(start_numbers, 1)
    ]
    entries[-1] = len(entries), {node: entries[-1][1][node] for node in last_names}
    record = LogRecord(0, entries[-1][1][name], HardState(len(entries)), len(entries), 0, 0, 0, entries)
    machines.disks[name].remove_directory("ledger")
    initialize_voter(machines, name, record)


async def run_nodes(machines, names):
    """Let `names`, whose logs have one start, record tokens and commit new nonces. Then stop them."""
    await machines.start_nodes(names, duration_s=4)
    machines.cut_power(names)
    for name in names:
        write_ledger(machines, name, 1, 2, last_names=names)


def create_stopped_machines(is_stamped_by_earlier_build):
    machines = create_upgraded_machines()
    for name in NAMES:
        write_ledger(machines, name, 1)
    if is_stamped_by_earlier_build:
        remove_tokens(machines)
    return machines


def assert_shared_tokens(machines, names):
    assert all(read_stamp(machines.disks[name], name).cluster_tokens for name in names)
    for first, second in itertools.combinations(names, 2):
        assert find_mismatch(machines.disks[first], first, machines.disks[second], second) is None


@pytest.mark.parametrize("is_stamped_by_earlier_build", [False, True])
@pytest.mark.parametrize("has_backup", [False, True])
def test_two_sites_adopt_the_tokens_of_their_only_holder(has_backup, is_stamped_by_earlier_build):
    async def run():
        machines = create_stopped_machines(is_stamped_by_earlier_build)
        await run_nodes(machines, NAMES[:5])
        machines.wipe_disks([NAMES[4]])
        if has_backup:
            machines.disks[NAMES[4]] = create_stopped_machines(is_stamped_by_earlier_build).disks[NAMES[4]]
        await machines.start_nodes(NAMES[3:], duration_s=12)
        assert machines.list_started_nodes() == NAMES[3:]
        assert_shared_tokens(machines, [name for name in NAMES if has_backup or name != NAMES[4]])

    run_simulation(run())


@pytest.mark.parametrize("is_stamped_by_earlier_build", [False, True])
def test_quorum_with_a_restored_site_draws_no_tokens_while_a_holder_answers(is_stamped_by_earlier_build):
    async def run():
        machines, backup = (create_stopped_machines(is_stamped_by_earlier_build) for _ in range(2))
        await run_nodes(machines, NAMES[:6])
        machines.disks.update({name: backup.disks[name] for name in NAMES[3:6]})
        await machines.start_nodes(NAMES[2:], duration_s=4)
        assert not any(read_stamp(machines.disks[name], name).cluster_tokens for name in NAMES[3:])
        if not is_stamped_by_earlier_build:
            assert f"{NAMES[2]} started earlier" in machines.formations[NAMES[8]].wait_reason
        await machines.start_nodes(NAMES[:2], duration_s=4)
        assert_shared_tokens(machines, NAMES)

    run_simulation(run())


@pytest.mark.parametrize("is_stamped_by_earlier_build", [False, True])
def test_restored_node_draws_no_tokens_before_the_only_holder_of_its_site_starts(is_stamped_by_earlier_build):
    async def run():
        machines, backup = (create_stopped_machines(is_stamped_by_earlier_build) for _ in range(2))
        await run_nodes(machines, NAMES[:5])
        machines.disks[NAMES[4]] = backup.disks[NAMES[4]]
        await machines.start_nodes(NAMES[4:], duration_s=4)
        await machines.start_nodes([NAMES[3]], duration_s=4)
        assert machines.list_started_nodes() == NAMES[3:]
        assert_shared_tokens(machines, NAMES)

    run_simulation(run())


@pytest.mark.parametrize("is_site_marked", [False, True], ids=["one node", "marked site"])
def test_disks_that_are_restored_after_a_draw_allow_no_second_draw(is_site_marked):
    async def run():
        machines, backup = (create_stopped_machines(False) for _ in range(2))
        first_names = NAMES[: 6 if is_site_marked else 5]
        await machines.start_nodes(first_names, duration_s=4)
        machines.cut_power(first_names)  # Before a log write, so the runtime files match the backup too.
        for name in NAMES[3:6] if is_site_marked else [NAMES[4]]:
            machines.disks[name] = backup.disks[name]
            if is_site_marked:
                GroupDirectory(machines.disks[name], "ledger").set_blank()
        second_names = NAMES[3 if is_site_marked else 4 :]
        await machines.start_nodes(second_names, duration_s=4)
        await machines.start_nodes([name for name in NAMES if name not in second_names], duration_s=4)
        assert machines.list_started_nodes() == NAMES
        assert_shared_tokens(machines, NAMES)

    run_simulation(run())


def test_restarted_voters_draw_tokens_without_their_sites_third_nodes():
    async def run():
        machines, names = create_stopped_machines(False), [*NAMES[:2], *NAMES[3:5]]
        await machines.start_nodes(names[:3], duration_s=4)
        machines.cut_power(names)
        await machines.start_nodes(names, duration_s=4)
        assert machines.list_started_nodes() == names

    run_simulation(run())


def test_two_rebooted_sites_with_an_empty_disk_draw_tokens():
    async def run():
        machines = create_upgraded_machines()
        for disk in machines.runtime_disks.values():
            disk.wipe()
        machines.wipe_disks([NAMES[0]])
        await machines.start_nodes(NAMES[:6], duration_s=4)
        assert machines.list_started_nodes() == NAMES[:6]
        assert_shared_tokens(machines, NAMES[1:6])

    run_simulation(run())


@pytest.mark.parametrize("own_starts", [(1,), (1, 2)])
@pytest.mark.parametrize("foreign_names", [NAMES[8:], NAMES[:3], NAMES[::3]])
def test_ledger_that_a_rehearsal_on_copied_data_extended_never_starts(foreign_names, own_starts):
    async def run():
        machines, own_names = create_upgraded_machines(), sorted({*NAMES} - {*foreign_names})
        for name in NAMES:
            write_ledger(machines, name, *((1, 3) if name in foreign_names else own_starts))
        for name in [*foreign_names, *own_names]:
            await machines.start_nodes([name], duration_s=2)
            assert set(machines.list_started_nodes()).isdisjoint(foreign_names)
        assert machines.list_started_nodes() == own_names
        assert sorted(machines.refusals) == foreign_names

    run_simulation(run())


@pytest.mark.parametrize("old_names", [NAMES[::3], NAMES[:3]])
def test_old_disks_of_the_cluster_are_confirmed(old_names):
    async def run():
        machines = create_upgraded_machines()
        for name in NAMES:
            write_ledger(machines, name, *((1,) if name in old_names else (1, 2)))
        for name in NAMES:
            await machines.start_nodes([name], duration_s=2)
        assert machines.list_started_nodes() == NAMES
        assert not any(
            find_mismatch(machines.disks[first], first, machines.disks[second], second)
            for first, second in itertools.combinations(NAMES, 2)
        )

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
