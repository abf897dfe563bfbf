"""Calls that ask every node while the last known leader is silent."""

import asyncio
from types import SimpleNamespace

from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.system.clock import get_time
from tests.net.harness import ECHO
from tests.simulation.loop import run_simulation

ELECTION_S = 0.6


def test_concurrent_hedged_calls_all_find_the_new_leader():
    async def call_node(node, _method, _request, **_options):
        if node == "silent":
            await asyncio.Event().wait()
        if get_time() < ELECTION_S:
            raise RpcError(ErrorCode.NOT_LEADER, f"{node} is not the leader")
        return node

    async def run_calls():
        client = LeaderClient(SimpleNamespace(call=call_node), ["silent", "successor"])
        async with asyncio.timeout(1):
            replies = await asyncio.gather(*(client.call_hedged(ECHO, b"", timeout_s=10) for _ in range(2)))
        assert replies == ["successor"] * 2

    run_simulation(run_calls(), timeout_s=60)
