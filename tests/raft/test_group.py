"""The asyncio driver and the public API, on virtual time."""

import asyncio
import errno
import functools
from random import Random

import pytest

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, Identity, Method, RpcError
from skyledger.raft.errors import SyncFailedError
from skyledger.raft.group import MAX_ENTRY_BYTES
from skyledger.raft.messages import Message, TermRejection
from skyledger.raft.quorum import Status
from skyledger.system.clock import get_time
from tests.raft.hosts import (
    GROUP,
    LIMITS,
    start_cluster,
    start_hosts,
    wait_for_items,
    wait_for_leader,
    wait_until,
)
from tests.simulation.disk import SimulatedFile
from tests.simulation.loop import get_current_process, run_simulation

ITEMS = [bytes([number]) * 500 for number in range(60)]


def simulate_test(test):
    @functools.wraps(test)
    def run_test(**fixtures):
        run_simulation(test(**fixtures), timeout_s=600)

    return run_test


def expect_error(code):
    return pytest.raises(RpcError, check=lambda error: error.code is code)


async def propose_items(leader, items=ITEMS):
    return await asyncio.gather(*map(leader.group.propose, items))


def delay_disk_calls(monkeypatch, delay_s):
    async def run_delayed(function, *arguments):
        await asyncio.sleep(delay_s)
        return function(*arguments)

    monkeypatch.setattr(asyncio, "to_thread", run_delayed)


def find_first_file(host, suffix):
    return next(f"{GROUP}/{name}" for name in host.disk.list_directory(GROUP) if name.endswith(suffix))


def corrupt_first_file(host, suffix):
    host.disk.flip_bytes(find_first_file(host, suffix), 3000)


@simulate_test
async def test_proposals_apply_in_call_order_and_reach_followers_before_the_next_heartbeat():
    leader, *followers = await start_cluster()
    indexes = await propose_items(leader)
    await wait_for_items(followers, ITEMS)
    for offset in range(1, 6):
        index = await leader.group.propose(b"")
        assert index == indexes[-1] + offset
        await asyncio.wait_for(followers[0].group.wait_until_applied(index), 0.01)


@pytest.mark.parametrize("seed", range(5))
@pytest.mark.parametrize(
    ("site_count", "site_size", "start_timeout_s", "failover_timeout_s"),
    [(1, 3, 0.5, 1.0), (1, 5, 0.5, 1.0), (3, 3, 1.5, 2.5), (3, 5, 1.5, 2.5)],
)
@simulate_test
async def test_elections_are_fast(site_count, site_size, start_timeout_s, failover_timeout_s, seed):
    leader, *followers = await wait_for_leader(start_hosts(site_count, site_size, seed), start_timeout_s)
    await wait_for_items(followers, [])
    await leader.group.propose(b"acknowledged")
    leader.process.kill()
    successor, *_ = await wait_for_leader(followers, failover_timeout_s)
    assert successor.machine.items == [b"acknowledged"]


@simulate_test
async def test_follower_names_the_leader():
    leader, follower, _ = await start_cluster()
    with expect_error(ErrorCode.NOT_LEADER) as raised:
        follower.group.propose(b"")
    assert raised.value.leader == leader.name


@simulate_test
async def test_isolated_leader_fails_its_proposals_and_reads():
    leader, *followers = await start_cluster()
    await leader.group.confirm_leadership()
    leader.fabric.isolate_node(leader.name)
    proposal = leader.group.propose(b"lost")
    with expect_error(ErrorCode.NOT_LEADER):
        await leader.group.confirm_leadership()
    with expect_error(ErrorCode.NOT_LEADER):
        await proposal
    assert leader.group.list_awaited_nodes() == [follower.name for follower in followers]

    successor, _ = await wait_for_leader(followers)
    await successor.group.propose(b"kept")
    leader.fabric.heal_all()
    await wait_for_items([leader], [b"kept"])
    assert successor.group.is_leader


@simulate_test
async def test_oversized_entry_and_excess_backlog_are_refused():
    leader, *_ = await start_cluster()
    with expect_error(ErrorCode.INVALID):
        leader.group.propose(bytes(MAX_ENTRY_BYTES + 1))
    proposal = leader.group.propose(bytes(100_000))
    with expect_error(ErrorCode.UNAVAILABLE):
        leader.group.propose(b"")
    index = await proposal
    assert await leader.group.propose(b"") == index + 1


@simulate_test
async def test_entries_after_a_snapshot_stay_readable():
    leader, *_ = await start_cluster()
    indexes = [await leader.group.propose(item) for item in ITEMS]
    assert await leader.group.read_entries(indexes[::2], 1500) == ITEMS[:6:2]
    await leader.group.compact(indexes[39], b"state")
    await leader.group.compact(indexes[10], b"older state")
    assert await leader.group.read_entries(indexes[40:], 1) == ITEMS[40:41]
    assert await leader.group.read_entries([*indexes[40:], indexes[-1] + 1], 1 << 20) == ITEMS[40:]
    with expect_error(ErrorCode.NOT_FOUND):
        await leader.group.read_entries(indexes[39:], 1 << 20)
    with expect_error(ErrorCode.UNAVAILABLE):
        await leader.group.read_entries([indexes[-1] + 1], 1 << 20)


@simulate_test
async def test_segment_removed_during_a_read_is_not_corruption(monkeypatch):
    leader, *_ = await start_cluster()
    indexes = [await leader.group.propose(item) for item in ITEMS]
    with monkeypatch.context() as patch:
        delay_disk_calls(patch, 1)
        read = asyncio.create_task(leader.group.read_entries(indexes, 1))
        await asyncio.sleep(0.01)
    await leader.compact_log()
    with expect_error(ErrorCode.NOT_FOUND):
        await read
    assert leader.group.is_leader


@simulate_test
async def test_blank_node_catches_up_from_a_snapshot_and_all_survive_a_power_loss():
    leader, follower, _ = hosts = await start_cluster()
    follower.process.kill()
    await propose_items(leader)
    await leader.compact_log()
    await propose_items(leader)
    follower.disk.wipe()
    follower.start_process()
    await wait_for_items(hosts, ITEMS * 2)
    for host in hosts:
        host.process.kill()
        host.disk.lose_power(Random(0))
        host.runtime_disk.wipe()
        host.start_process()
    await wait_for_items(hosts, ITEMS * 2)


@simulate_test
async def test_corruption_found_by_a_read_is_repaired():
    leader, follower, _ = hosts = await start_cluster()
    indexes = await propose_items(leader)
    await wait_for_items(hosts, ITEMS)
    corrupt_first_file(follower, "segment")
    with expect_error(ErrorCode.UNAVAILABLE):
        await follower.group.read_entries(indexes, 1 << 20)
    await wait_for_items(hosts, ITEMS)
    assert await follower.group.read_entries(indexes, 1 << 20) == ITEMS


@pytest.mark.parametrize("suffix", ["segment", "snapshot"])
@simulate_test
async def test_corruption_found_by_the_leader_during_catch_up_is_repaired(suffix):
    leader, follower, _ = hosts = await start_cluster()
    follower.process.kill()
    await propose_items(leader)
    if suffix == "snapshot":
        await leader.compact_log()
    await propose_items(leader)
    corrupt_first_file(leader, suffix)
    follower.start_process()
    await wait_until(lambda: leader.start_count == 2)
    await wait_for_items(hosts, ITEMS * 2)
    assert leader.start_count == 2


@pytest.mark.parametrize("suffix", ["segment", "snapshot"])
@simulate_test
async def test_corruption_in_unread_files_is_repaired_node_by_node(suffix):
    leader, *_ = hosts = await start_cluster()
    await propose_items(leader)
    await wait_for_items(hosts, ITEMS)
    for host in hosts if suffix == "snapshot" else ():
        await host.compact_log()
    for host in hosts:
        corrupt_first_file(host, suffix)
        await asyncio.sleep(15)
    assert [host.start_count for host in hosts] == [2, 2, 2]
    await wait_for_items(hosts, ITEMS)


@simulate_test
async def test_leader_with_a_hung_write_steps_down_and_later_catches_up(monkeypatch):
    leader, *followers = hosts = await start_cluster()
    disk_resumed, to_thread = asyncio.Event(), asyncio.to_thread

    async def hang_on_leader(function, *arguments):
        if get_current_process() is leader.process:
            await disk_resumed.wait()
        return await to_thread(function, *arguments)

    monkeypatch.setattr(asyncio, "to_thread", hang_on_leader)
    await propose_items(leader)
    successor, _ = await wait_for_leader(followers, timeout_s=12)
    await propose_items(successor)
    disk_resumed.set()
    await wait_for_items(hosts, ITEMS * 2)


@simulate_test
async def test_follower_with_a_hung_write_does_not_delay_an_election():
    leader, *followers = await wait_for_leader(start_hosts(site_size=5))
    await wait_for_items([leader, *followers], [])
    followers[-1].process.block_threads()
    leader.group.propose(b"")
    await asyncio.sleep(2)
    for host in followers[:-1]:
        host.process.pause()  # The hung follower times out first.
    leader.process.kill()
    await asyncio.sleep(1)
    for host in followers[:-1]:
        host.process.resume()
    await wait_for_leader(followers[:-1], timeout_s=1.5)


@pytest.mark.parametrize(("item_count", "idle_s", "is_warm"), [(1, 0, True), (0, 6, True), (0, 0, False)])
@simulate_test
async def test_node_survives_the_deletion_of_its_runtime_directory(item_count, idle_s, is_warm):
    leader, *_ = hosts = await start_cluster()
    for host in hosts:
        host.runtime_disk.wipe()
    await propose_items(leader, ITEMS[:item_count])
    await wait_for_items(hosts, ITEMS[:item_count])
    await asyncio.sleep(idle_s + 0.1)
    assert not any(host.task.done() for host in hosts)
    for host in hosts:
        host.process.kill()
    leader.start_process()
    await asyncio.sleep(1)
    assert leader.group.is_voter == is_warm


@simulate_test
async def test_leader_stays_while_every_disk_hangs(monkeypatch):
    leader, *_ = await start_cluster()
    delay_disk_calls(monkeypatch, 30.01)
    await leader.group.propose(b"")
    assert leader.group.is_leader


@pytest.mark.parametrize("attribute", ["disk", "runtime_disk"])
@simulate_test
async def test_leader_with_a_full_disk_steps_down_and_later_catches_up(attribute, monkeypatch):
    def fail_open(path, *, create=False):
        raise OSError(errno.EFBIG, "File too large")

    leader, *followers = hosts = await start_cluster()
    with monkeypatch.context() as patch:
        patch.setattr(getattr(leader, attribute), "open_file", fail_open)
        leader.group.propose(b"unknown outcome")
        successor, _ = await wait_for_leader(followers)
        await propose_items(successor)
    await wait_for_items(hosts, successor.machine.items)
    assert leader.start_count == 1


@pytest.mark.parametrize("method", ["open_file", "sync_directory"])
@simulate_test
async def test_node_without_free_descriptors_waits_and_later_catches_up(method, monkeypatch):
    def fail_call(path, **_options):
        raise OSError(errno.EMFILE, "Too many open files")

    leader, *followers = hosts = await start_cluster()
    first_index = await leader.group.propose(ITEMS[0])
    await propose_items(leader)
    with monkeypatch.context() as patch:
        patch.setattr(leader.disk, method, fail_call)
        read = asyncio.create_task(leader.group.read_entries([first_index], 1))
        leader.group.propose(bytes(LIMITS.segment_bytes))
        await asyncio.sleep(0.1)
        if leader.group.is_leader:
            leader.group.propose(b"starts a segment")
        await asyncio.sleep(10)  # Includes a pass of the scrubber.
        successor, _ = await wait_for_leader(followers)
        await propose_items(successor)
    await wait_for_items(hosts, successor.machine.items)
    assert await read == ITEMS[:1]
    assert leader.start_count == 1


@simulate_test
async def test_full_disks_on_a_majority_commit_nothing_until_space_returns():
    leader, *followers = hosts = await start_cluster()
    for follower in followers:
        follower.disk.set_full(free_bytes=100)
    with expect_error(ErrorCode.NOT_LEADER):
        await leader.group.propose(ITEMS[0])
    await asyncio.sleep(10)
    assert not any(host.machine.items for host in hosts)
    for follower in followers:
        follower.disk.set_full(False)
    await wait_for_items(hosts, ITEMS[:1])


@simulate_test
async def test_failed_fsync_stops_the_node(monkeypatch):
    def fail_sync(self):
        raise OSError(errno.EIO, "Input/output error")

    (leader,) = await wait_for_leader(start_hosts(site_size=1))
    monkeypatch.setattr(SimulatedFile, "sync", fail_sync)
    proposal = leader.group.propose(b"")
    with pytest.raises(SyncFailedError):
        await leader.task
    with expect_error(ErrorCode.NOT_LEADER):
        await proposal


@pytest.mark.parametrize("site_count", [1, 3])
@simulate_test
async def test_slow_fsyncs_neither_depose_a_leader_nor_prevent_an_election(site_count, monkeypatch):
    leader, *followers = await start_cluster(site_count)
    delay_disk_calls(monkeypatch, 3)
    start_time = get_time()
    proposal = leader.group.propose(b"")
    await asyncio.wait_for(leader.group.confirm_leadership(), 0.5)
    await proposal
    assert get_time() - start_time < 3.5  # The leader's fsync overlaps the followers'.
    leader.process.kill()
    await wait_for_leader(followers, timeout_s=30)


@simulate_test
async def test_stall_of_the_whole_machine_causes_no_election():
    leader, *followers = hosts = await start_cluster()
    term = leader.group.term
    for _ in range(10):
        for host in hosts:
            host.process.pause()
        await asyncio.sleep(3)
        for host in (*followers, leader):
            host.process.resume()
            await asyncio.sleep(0.1)
    assert leader.group.is_leader
    assert leader.group.term == term


@pytest.mark.parametrize(
    ("caller", "sender", "is_accepted"),
    [
        (Identity("site1", Role.REGISTRY), "site1-registry-0", True),
        (Identity("site1", Role.REGISTRY), "site2-registry-0", False),
        (Identity("site1", Role.REGISTRY), "site1-registry-9", False),
        (Identity("site1", Role.WORKER), "site1-registry-0", False),
        (Identity("site0", Role.REGISTRY), "site0-registry-0", False),
    ],
)
@simulate_test
async def test_sender_must_be_a_peer_at_the_site_of_the_certificate(caller, sender, is_accepted):
    target, *_ = hosts = start_hosts(site_count=3)
    await wait_for_items(hosts, [])
    message = Message(sender, target.name, 1000, 1, Status.VOTER, None, TermRejection())
    method = Method(f"raft.{GROUP}.v1", Message, type(None))
    target.fabric.connect("caller", caller).send(target.name, method, message)
    await asyncio.sleep(1)
    assert (target.group.term >= 1000) == is_accepted
