"""Over real sockets: a leader with a busy event loop stays, and one with a hung loop is replaced (R15)."""

import asyncio
import contextlib
import functools
import sys
import threading
import time
from random import Random
from types import SimpleNamespace

import pytest
import uvloop

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.certificates import create_certificates
from skyledger.net.rpc import Identity
from skyledger.net.transport import open_network
from skyledger.node.registry import REGISTRY_TIMING
from skyledger.raft.group import RaftGroup, initialize_group
from skyledger.system.disk import LocalDisk
from skyledger.testbed.ports import reserve_address

STALL_S = 2.0  # Above both the election timeout and the leader's quorum timeout.
MAX_ELECTION_S = 1.5


class Member(threading.Thread):
    """One node, with an event loop of its own."""

    def __init__(self, name, cluster, directory):
        super().__init__(name=name, target=lambda: uvloop.run(self._run_group(cluster, directory)))
        self.group = None
        self.start()

    async def _run_group(self, cluster, directory):
        self.loop, self._task = asyncio.get_running_loop(), asyncio.current_task()
        disk = LocalDisk(directory / self.name)
        initialize_group(disk, "test")
        async with open_network(cluster, directory, Identity("a", Role.REGISTRY), self.name) as network:
            self.group = RaftGroup(
                name="test",
                node=self.name,
                sites={"a": cluster.list_nodes("a", Role.REGISTRY)},
                state_machine=SimpleNamespace(),
                timing=REGISTRY_TIMING,
                network=network,
                disk=disk,
                runtime_disk=LocalDisk(directory / f"{self.name}.runtime"),
                random=Random(),
            )
            with contextlib.suppress(asyncio.CancelledError):
                await self.group.run()

    def run_in_one_iteration(self, callbacks):
        self.loop.call_soon_threadsafe(lambda: [self.loop.call_soon(callback) for callback in callbacks])

    def stop_member(self):
        self.loop.call_soon_threadsafe(self._task.cancel)
        self.join()


def wait_until(predicate, timeout_s):
    deadline = time.monotonic() + timeout_s
    while not predicate():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.fixture
def members(tmp_path):
    """The leader is first."""
    with contextlib.ExitStack() as stack:

        def reserve_addresses(count):
            return tuple(stack.enter_context(reserve_address()) for _ in range(count))

        stack.callback(sys.setswitchinterval, sys.getswitchinterval())
        sys.setswitchinterval(0.0002)  # As in a real node. Here all members share one interpreter lock.
        cluster = ClusterConfig(
            {site: SiteConfig(reserve_addresses(3), reserve_addresses(2)) for site in "abc"}
        )
        create_certificates(cluster, tmp_path)
        members = [Member(name, cluster, tmp_path) for name in cluster.list_nodes("a", Role.REGISTRY)]
        for member in members:
            stack.callback(member.stop_member)
        wait_until(
            lambda: all(each.group and each.group.is_voter and each.group.leader for each in members), 30
        )
        yield sorted(members, key=lambda member: not member.group.is_leader)


@pytest.mark.slow
@pytest.mark.parametrize("busy_indexes", [[0], [1, 2]], ids=["leader", "followers"])
def test_a_busy_event_loop_causes_no_election(members, busy_indexes):
    term = members[0].group.term
    for index in busy_indexes:
        members[index].run_in_one_iteration([lambda: time.sleep(STALL_S / 50)] * 50)
    time.sleep(STALL_S + 0.2)
    assert members[0].group.is_leader
    assert {member.group.term for member in members} == {term}


@pytest.mark.slow
@pytest.mark.parametrize("max_busy_s", [15.0, 0.1])
def test_a_computation_causes_an_election_only_after_its_limit(members, monkeypatch, max_busy_s):
    def run_long_callback():
        deadline = time.monotonic() + STALL_S
        while time.monotonic() < deadline:
            pass

    monkeypatch.setattr("skyledger.net.keepalive.MAX_BUSY_S", max_busy_s)
    term = members[0].group.term
    members[0].run_in_one_iteration([run_long_callback])
    time.sleep(STALL_S + 0.2)
    assert ({member.group.term for member in members} == {term}) == (max_busy_s > STALL_S)


def call_functions_until(event):
    while not event.wait(0.001):
        pass


@pytest.mark.parametrize("hang", [threading.Event.wait, call_functions_until], ids=["blocked", "looping"])
def test_a_leader_that_hangs_in_one_callback_is_replaced(members, hang):
    leader, *followers = members
    may_return = threading.Event()
    leader.run_in_one_iteration([functools.partial(hang, may_return)])
    try:
        wait_until(lambda: any(follower.group.is_leader for follower in followers), MAX_ELECTION_S)
    finally:
        may_return.set()
