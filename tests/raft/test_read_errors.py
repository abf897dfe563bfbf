"""R22: a call that fails changes no log, and a log that stays unreadable is replaced without erasing it."""

import asyncio
import contextlib
import errno
import itertools
from random import Random

import pytest

from skyledger.net.rpc import ErrorCode
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.driver import IO_ERROR_TIMEOUT_S
from skyledger.raft.quorum import Status
from skyledger.raft.repair import finish_repair
from skyledger.raft.storage import LogStorage, initialize_group
from tests.raft.hosts import GROUP, LIMITS, start_cluster, wait_for_items, wait_for_leader, wait_until
from tests.raft.test_group import ITEMS, expect_error, find_first_file, propose_items, simulate_test
from tests.simulation.disk import ReadFault, SimulatedDisk, SimulatedFile

REPAIR_TIMEOUT_S = 2 * IO_ERROR_TIMEOUT_S + 10
FAULTS = {
    "read": ReadFault(),
    "stale handle": ReadFault(code=errno.ESTALE),
    "short read": ReadFault(code=None),
    "stat": ReadFault("get_size"),
    "open": ReadFault("open_file", errno.EUCLEAN),
    "lookup": ReadFault("open_file", errno.ENOENT),
    "listing": ReadFault("list_directory"),
    "empty listing": ReadFault("list_directory", None),
}


async def start_cluster_with_items():
    """Each node has a snapshot and several segments."""
    leader, *_ = hosts = await start_cluster()
    await propose_items(leader, ITEMS[:10])
    await wait_for_items(hosts, ITEMS[:10])
    for host in hosts:
        await host.compact_log()
    for item in ITEMS[10:]:
        await leader.group.propose(item)
    await wait_for_items(hosts, ITEMS)
    return hosts


def read_log_files(host, directory=GROUP):
    paths = [path for path in host.disk.list_files() if path.startswith(f"{directory}/")]
    return {path.partition("/")[2]: host.disk.read_file(path) for path in paths}


def has_log_files(host, files, directory=GROUP):
    current_files = read_log_files(host, directory)
    return all(name in current_files and current_files[name].startswith(data) for name, data in files.items())


def restart_process(host):
    host.process.kill()
    host.start_process()


def is_learner(host):
    return host.group._driver.core.state.status is Status.LEARNER


def fail_first_sector(host):
    return host.disk.fail_sector(find_first_file(host, "segment"), 0)


@pytest.mark.parametrize("duration_s", [8, 70])
@pytest.mark.parametrize("restarts", [False, True])
@pytest.mark.parametrize("name", FAULTS)
@simulate_test
async def test_site_resumes_with_its_logs_and_nonces_after_errors_on_all_nodes(name, restarts, duration_s):
    hosts = await start_cluster_with_items()
    files, nonces = list(map(read_log_files, hosts)), [host.group.nonce for host in hosts]
    with contextlib.ExitStack() as faults:
        for host in hosts:
            faults.enter_context(host.disk.fail_reads(FAULTS[name]))
            if restarts:
                restart_process(host)
        await asyncio.sleep(duration_s)
    leader, *_ = await wait_for_leader(hosts)
    await wait_for_items(hosts, ITEMS)
    await leader.group.propose(b"")
    assert all(map(has_log_files, hosts, files))
    assert [host.group.nonce for host in hosts] == nonces
    assert all(host.disk.list_directory("") == [GROUP] for host in hosts)


@pytest.mark.parametrize("is_wiped", [False, True])
@simulate_test
async def test_long_errors_on_one_node_and_the_loss_of_another_lose_nothing(is_wiped):
    _, failing, lost = hosts = await start_cluster_with_items()
    lost.process.kill()
    with failing.disk.fail_reads(ReadFault()):
        if is_wiped:
            lost.disk.wipe()
            lost.start_process()
        await wait_until(lambda: is_learner(failing), REPAIR_TIMEOUT_S)
        await asyncio.sleep(5)
    hosts = hosts if is_wiped else hosts[:2]
    await wait_for_items(hosts, ITEMS)
    await wait_for_leader(hosts)


@pytest.mark.parametrize(("suffix", "offset"), [("segment", 0), ("segment", 3000), ("snapshot", 3000)])
@pytest.mark.parametrize("index", [0, 1], ids=["leader", "follower"])
@simulate_test
async def test_log_with_an_unreadable_sector_is_set_aside_and_repaired(index, suffix, offset):
    host = (hosts := await start_cluster_with_items())[index]
    files, path = read_log_files(host), find_first_file(host, suffix)
    with host.disk.fail_sector(path, offset):
        await wait_until(lambda: host.group.pause_cause, 6)
        assert f"Input/output error: '{path}'" in host.group.pause_cause
        await wait_until(lambda: read_log_files(host, f"{GROUP}.unreadable.0"), REPAIR_TIMEOUT_S)
        await wait_for_items(hosts, ITEMS)
        await asyncio.sleep(REPAIR_TIMEOUT_S)
        assert has_log_files(host, files, f"{GROUP}.unreadable.0")
        assert host.disk.list_directory("") == [GROUP, f"{GROUP}.unreadable.0"]
        assert (host.start_count, host.group.pause_cause) == (3, None)
        hosts.pop(2).process.kill()
        leader, _ = await wait_for_leader(hosts)
        await leader.group.propose(b"needs the repaired node")


@simulate_test
async def test_learner_completes_no_quorum_with_a_node_on_an_old_disk():
    """A blank node would, and the entry that only its log has kept would be lost."""
    leader, holder, lagging = hosts = await start_cluster_with_items()
    old_disk = leader.disk.copy()
    lagging.process.kill()
    await leader.group.propose(b"committed")
    leader.process.kill()
    leader.disk.restore(old_disk)
    with fail_first_sector(holder):
        restart_process(holder)
        leader.start_process()
        lagging.start_process()
        await asyncio.sleep(REPAIR_TIMEOUT_S)
        assert is_learner(holder)
        assert not any(host.group.leader for host in hosts)
        assert leader.group.list_awaited_nodes() == [holder.name]
    await wait_for_items(hosts, [*ITEMS, b"committed"])


@simulate_test
async def test_rebooted_site_waits_for_an_unreadable_log_until_that_is_moved_away():
    host, *_ = hosts = await start_cluster_with_items()
    with fail_first_sector(host):
        for item in hosts:
            item.runtime_disk.wipe()
            restart_process(item)
        await asyncio.sleep(REPAIR_TIMEOUT_S)
        assert not any(item.group.leader for item in hosts)
        assert f"move {GROUP}/ out of the data directory" in host.group.pause_cause
        host.disk.rename_file(GROUP, "elsewhere")
        await wait_for_items(hosts, ITEMS)


@simulate_test
async def test_learner_keeps_its_incarnation_under_a_newer_cluster_file():
    """`cluster replace-node` was run, but the machine returned, and no replacement has started."""
    _, host, _ = hosts = await start_cluster_with_items()
    host.incarnation, nonce = 1, host.group.nonce
    with host.disk.fail_reads(ReadFault()):
        restart_process(host)
        await wait_until(lambda: is_learner(host), REPAIR_TIMEOUT_S)
        await asyncio.sleep(3)
    await wait_for_items(hosts, ITEMS, REPAIR_TIMEOUT_S)
    await asyncio.sleep(3)
    assert not host.task.done() and host.group.nonce == nonce


@simulate_test
async def test_learner_acknowledges_no_commit():
    leader, learner, other = await start_cluster_with_items()
    with fail_first_sector(learner):
        restart_process(learner)
        await wait_until(lambda: is_learner(learner), REPAIR_TIMEOUT_S)
        other.process.kill()
        other.runtime_disk.wipe()
        other.start_process()  # It is recovering, so a commit needs all three nodes.
        with expect_error(ErrorCode.NOT_LEADER):
            await leader.group.propose(b"")


@simulate_test
async def test_copy_that_only_the_page_cache_can_read_replaces_no_log(monkeypatch):
    def read_unless_evicted(file, offset, size):
        if file._inode in evicted_inodes:
            raise OSError(errno.EIO, "Input/output error")
        return read(file, offset, size)

    _, host, _ = hosts = await start_cluster_with_items()
    for item in hosts:
        await item.compact_log()  # The learner then applies everything from memory.
    files, evicted_inodes, read = read_log_files(host), set(), SimulatedFile.read
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedFile, "evict_cache", lambda file: evicted_inodes.add(file._inode))
        patch.setattr(SimulatedFile, "read", read_unless_evicted)
        restart_process(host)
        await asyncio.sleep(3 * REPAIR_TIMEOUT_S)
    await wait_for_items(hosts, ITEMS)
    assert has_log_files(host, files)
    assert host.disk.list_directory("") == [GROUP]


@simulate_test
async def test_unreadable_final_frame_is_not_truncated():
    _, host, _ = hosts = await start_cluster_with_items()
    host.process.kill()
    files = read_log_files(host)
    name = max(name for name in files if name.endswith("segment"))
    with host.disk.fail_sector(f"{GROUP}/{name}", len(files[name]) - 1):
        host.start_process()
        await asyncio.sleep(5)
        assert read_log_files(host) == files
        assert not host.group.is_voter
        assert host.group.list_awaited_nodes() == []
    await wait_for_items(hosts, ITEMS)


@simulate_test
async def test_failed_read_is_refused_at_once_and_its_leader_steps_down():
    leader, *followers = hosts = await start_cluster()
    indexes = await propose_items(leader)
    with leader.disk.fail_reads(ReadFault()):
        with expect_error(ErrorCode.UNAVAILABLE):
            await asyncio.wait_for(leader.group.read_entries(indexes, 1), 0.1)
        await wait_for_leader(followers, timeout_s=2)
    await wait_for_items(hosts, ITEMS)
    await wait_until(lambda: not leader.group.pause_cause)
    assert await leader.group.read_entries(indexes, 1) == ITEMS[:1]
    assert leader.start_count == 1


@simulate_test
async def test_failed_write_is_repeated(monkeypatch):
    def write_half(file, offset, data):
        write(file, offset, data[: len(data) // 2])
        raise OSError(errno.EIO, "Input/output error")  # An append reads the file's last page.

    leader, *_ = hosts = await start_cluster()
    write = SimulatedFile.write
    with monkeypatch.context() as patch:
        patch.setattr(SimulatedFile, "write", write_half)
        leader.group.propose(ITEMS[0])
        await asyncio.sleep(3)
    await wait_for_items(hosts, ITEMS[:1])


@pytest.mark.parametrize("call_count", range(5))
def test_interrupted_installation_keeps_both_logs(call_count):
    class PowerLossError(Exception):
        pass

    class InterruptedDisk(SimulatedDisk):
        call_numbers = itertools.repeat(-1)

        def sync_directory(self, path):
            if next(self.call_numbers) == call_count:
                raise PowerLossError
            super().sync_directory(path)

    for seed in range(10):
        disk = InterruptedDisk()
        initialize_group(disk, GROUP)
        initialize_group(disk, f"{GROUP}.repair")
        disk.open_file(f"{GROUP}/old", create=True)
        disk.sync_filesystem()
        disk.call_numbers = itertools.count()
        with contextlib.suppress(PowerLossError):
            finish_repair(GroupDirectory(disk, GROUP))
        disk.call_numbers = itertools.repeat(-1)
        disk.lose_power(Random(seed))
        storage = LogStorage(disk, SimulatedDisk(), GROUP, LIMITS.segment_bytes)
        assert not storage.read_blank_flag()
        assert storage.recover_state(1).status is Status.RECOVERING
        assert disk.list_directory("") == [GROUP, f"{GROUP}.unreadable.0"]
        assert "old" in disk.list_directory(f"{GROUP}.unreadable.0")
