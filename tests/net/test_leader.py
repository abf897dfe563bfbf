import asyncio

from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.work import PROBE_LEADER, REPORT_WORK
from skyledger.system.clock import get_time
from tests.simulation.loop import run_simulation


class ElectingGroup:
    """Node "a" is dead, and "c" leads after `election_s`."""

    def __init__(self, election_s):
        self.elected_at = get_time() + election_s
        self.calls = []

    async def call(self, target, method, request, *, timeout_s, lane):
        self.calls.append((target, method))
        if target == "a":
            raise RpcError(ErrorCode.UNREACHABLE, "connection refused")
        if target == "b" or get_time() < self.elected_at:
            raise RpcError(ErrorCode.NOT_LEADER, "not the leader")


def test_request_with_a_probe_is_sent_only_to_the_leader():
    async def send_two_reports():
        group = ElectingGroup(election_s=5)
        client = LeaderClient(group, "abc")
        for _ in range(2):
            await client.call(REPORT_WORK, None, timeout_s=10, probe=PROBE_LEADER)
        return group.calls

    calls = run_simulation(send_two_reports())
    assert [target for target, method in calls if method is REPORT_WORK] == ["c", "c"]
    assert calls[-3:] == [("c", PROBE_LEADER), ("c", REPORT_WORK), ("c", REPORT_WORK)]


def test_concurrent_requests_share_one_search_for_the_leader():
    async def count_probes(report_count):
        group = ElectingGroup(election_s=5)
        client = LeaderClient(group, "abc")
        await asyncio.gather(
            *(client.call(REPORT_WORK, None, timeout_s=10, probe=PROBE_LEADER) for _ in range(report_count))
        )
        assert get_time() < group.elected_at + 1.5
        return sum(method is PROBE_LEADER for _, method in group.calls)

    assert run_simulation(count_probes(50)) < 2 * run_simulation(count_probes(1))
