import asyncio
from random import Random
from unittest import mock

import pytest

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.rpc import ErrorCode, Identity, Method, RpcError
from skyledger.system.clock import get_time
from tests.simulation.loop import SimulatedProcess, get_current_process, run_simulation
from tests.simulation.network import SimulatedFabric

CLUSTER = ClusterConfig({site: SiteConfig((), ("localhost:1",)) for site in "abc"})
SERVER = "b-store-0"
GET_SIZE = Method("get_size", bytes, int, (Role.WORKER,), (Role.STORE,))
NOTIFY = Method("notify", int, type(None), remote_roles=(Role.STORE,))
UNREACHABLE = ErrorCode.UNREACHABLE


class Harness:
    def __init__(self, seed=0):
        self.fabric = SimulatedFabric(CLUSTER, Random(seed))
        self.client = self.fabric.connect("a-store-0", Identity("a", Role.STORE))
        self.received = []
        self.start_server()

    def start_server(self):
        self.process = SimulatedProcess(SERVER)
        network = self.fabric.connect(SERVER, Identity("b", Role.STORE), self.process)
        network.register_handler(GET_SIZE, self.get_size)
        network.register_receiver(NOTIFY, lambda _, message: self.received.append(message))

    async def get_size(self, caller, request):
        assert get_current_process() is self.process
        if request == b"slow":
            await asyncio.sleep(10)
        if request == b"redirect":
            raise RpcError(ErrorCode.NOT_LEADER, "not the leader", leader="other")
        if request == b"crash":
            raise KeyError(request)
        self.received.append(request)
        return len(request)

    async def check_call(self, expected, duration_s, request=b"abc", timeout_s=60, **options):
        start = get_time()
        try:
            outcome = await self.client.call(SERVER, GET_SIZE, request, timeout_s=timeout_s, **options)
        except RpcError as error:
            outcome = error.code
        assert (outcome, get_time() - start) == (expected, pytest.approx(duration_s, rel=0.05, abs=0.001))


def simulate_test(test):
    return lambda: run_simulation(test(Harness()))


@simulate_test
async def test_latency_and_roles_depend_on_the_site(harness):
    await harness.check_call(3, 0.15)
    harness.client = harness.fabric.connect("b-worker", Identity("b", Role.WORKER))
    await harness.check_call(3, 0.0006)
    harness.client = harness.fabric.connect("a-worker", Identity("a", Role.WORKER))
    await harness.check_call(ErrorCode.FORBIDDEN, 0.15)


@simulate_test
async def test_rpc_error_reaches_caller_and_observer(harness):
    events = []
    harness.fabric.observers.append(events.append)
    with pytest.raises(RpcError, match="not the leader") as raised:
        await harness.client.call(SERVER, GET_SIZE, b"redirect", timeout_s=1)
    assert [event.kind for event in events] == ["request", "reply"]
    assert raised.value.leader == events[1].error.leader == "other"


@simulate_test
async def test_oversized_request_is_refused(harness):
    with mock.patch("skyledger.net.codec.MAX_MESSAGE_BYTES", 1000):
        await harness.check_call(ErrorCode.INVALID, 0, bytes(1000))


def test_handler_exception_fails_the_simulation():
    with pytest.raises(KeyError):
        run_simulation(Harness().check_call(5, 0.15, b"crash"))


@simulate_test
async def test_handler_finishes_after_the_timeout(harness):
    await harness.check_call(ErrorCode.EXPIRED, 5, b"slow", timeout_s=5)
    await asyncio.sleep(6)
    assert harness.received == [b"slow"]


@simulate_test
async def test_killed_target_fails_fast_until_restarted(harness):
    asyncio.get_running_loop().call_later(1, harness.process.kill)
    await harness.check_call(UNREACHABLE, 1.075, b"slow")
    await harness.check_call(UNREACHABLE, 0.075)
    harness.start_server()
    await harness.check_call(4, 10.15, b"slow")
    assert harness.received == [b"slow"]


@simulate_test
async def test_paused_target_times_out_and_handles_the_request_on_resume(harness):
    harness.process.pause()
    await harness.check_call(UNREACHABLE, 2, b"old")
    assert harness.received == []
    asyncio.get_running_loop().call_later(1, harness.process.resume)
    await harness.check_call(3, 1.075, b"new")
    assert harness.received == [b"old", b"new"]


@simulate_test
async def test_isolated_target_is_silent(harness):
    harness.fabric.isolate_site("b")
    await harness.check_call(UNREACHABLE, 2)
    harness.fabric.heal_site("b")
    harness.fabric.isolate_node(SERVER)
    await harness.check_call(UNREACHABLE, 2)
    asyncio.get_running_loop().call_later(1, harness.fabric.heal_node, SERVER)
    await harness.check_call(3, 1.15)
    assert harness.received == [b"abc"]


@simulate_test
async def test_cut_link_detours_through_the_third_site(harness):
    await harness.check_call(3, 0.15)
    harness.fabric.cut_link("a", "b")
    await harness.check_call(UNREACHABLE, 2)
    await harness.check_call(3, 0.3)
    assert harness.fabric.byte_counts["a", "c"] == harness.fabric.byte_counts["c", "b"] > 0
    harness.fabric.heal_link("a", "b")
    await harness.check_call(3, 0.15)


@simulate_test
async def test_one_way_cut_loses_only_the_reply(harness):
    for site in "ac":
        harness.fabric.cut_link("b", site, one_way=True)
    await harness.check_call(UNREACHABLE, 2)
    assert harness.received == [b"abc"]


@simulate_test
async def test_reset_fails_calls_whether_or_not_the_handler_runs(harness):
    for _ in range(20):
        asyncio.get_running_loop().call_later(0.05, harness.fabric.reset_connections, SERVER)
        await harness.check_call(UNREACHABLE, 0.05)
    await asyncio.sleep(1)
    assert 0 < len(harness.received) < 20


@simulate_test
async def test_lanes_share_bandwidth_fairly(harness):
    size = 10_000_000
    harness.fabric.set_bandwidth("a", "b", size)
    transfers = [harness.check_call(size, 2.15, bytes(size), lane=lane) for lane in (1, 2)]
    await asyncio.gather(*transfers, harness.check_call(3, 0.163))


def test_lossy_messages_are_ordered_and_reproducible():
    async def send_messages(seed):
        harness = Harness(seed)
        harness.fabric.loss_probability = 0.3
        for index in range(100):
            harness.client.send(SERVER, NOTIFY, index)
        await asyncio.sleep(1)
        return harness.received

    first, replay, other = (run_simulation(send_messages(seed)) for seed in (1, 1, 2))
    assert first == sorted(first) == replay != other
    assert 50 < len(first) < 90
