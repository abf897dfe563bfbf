"""Calls to whichever node leads a Raft group."""

import asyncio
import contextlib
import copy
from collections.abc import Sequence

from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Method, Network, ReplyT, RequestT, RpcError
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.system.deadlines import get_deadline, start_child_task

RETRY_DELAY_S = 0.05
MAX_RETRY_DELAY_S = 0.25
HEDGE_DELAY_S = 0.4  # No other node can have been elected earlier.
RETRYABLE_CODES = (
    ErrorCode.NOT_LEADER,
    ErrorCode.UNREACHABLE,
    ErrorCode.UNAVAILABLE,
    ErrorCode.OVERLOADED,
    ErrorCode.EXPIRED,
)


class LeaderClient:
    """Remembers the last leader, follows redirections, and tries the nodes in turn."""

    def __init__(self, network: Network, nodes: Sequence[str], *, fallback: str | None = None) -> None:
        """After a failure, ask `fallback` instead of each node in turn. It must be the caller's own node."""
        self._network = network
        self._nodes = list(nodes)
        self._fallback = fallback
        self.target = fallback or self._nodes[0]

    async def call_once(
        self,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_s: float,
        lane: int = CONTROL_LANE,
    ) -> ReplyT:
        """Make one attempt. After a failure, the next attempt goes to a more likely node."""
        target = self.target
        try:
            return await self._network.call(target, method, request, timeout_s=timeout_s, lane=lane)
        except RpcError as error:
            # A concurrent call may already have found the new leader.
            if self.target == target and error.code in (ErrorCode.NOT_LEADER, ErrorCode.UNREACHABLE):
                if error.leader is not None and error.leader != target and error.leader in self._nodes:
                    self.target = error.leader
                else:
                    self.target = (
                        self._fallback or self._nodes[(self._nodes.index(target) + 1) % len(self._nodes)]
                    )
            raise

    async def call(
        self,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_s: float,
        call_timeout_s: float | None = None,
        lane: int = CONTROL_LANE,
    ) -> ReplyT:
        """Retry transient failures for `timeout_s` in all. The request must be safe to repeat.

        `call_timeout_s` lets an attempt that a leader is working on outlast `timeout_s`.
        """
        deadline = get_time() + timeout_s
        delay_s, backoff = 0.0, Backoff(RETRY_DELAY_S, MAX_RETRY_DELAY_S)
        while True:
            try:
                return await self.call_once(
                    method, request, timeout_s=call_timeout_s or deadline - get_time(), lane=lane
                )
            except RpcError as error:
                delay_s = max(delay_s, error.retry_after_s)
                is_late = get_time() + delay_s + RETRY_DELAY_S >= min(deadline, get_deadline())
                if error.code not in RETRYABLE_CODES or is_late:
                    raise
            await asyncio.sleep(delay_s)
            delay_s = backoff.record_failure()

    async def call_hedged(
        self, method: Method[RequestT, ReplyT], request: RequestT, *, timeout_s: float
    ) -> ReplyT:
        """Like `call`, but also ask the other nodes: an election is faster than a hung leader's timeout."""

        async def poll_node(node: str) -> ReplyT:
            await asyncio.sleep(HEDGE_DELAY_S)
            while True:
                if node != client.target:
                    with contextlib.suppress(RpcError):
                        reply = await self._network.call(node, method, request, timeout_s=timeout_s)
                        client.target = node
                        return reply
                await asyncio.sleep(RETRY_DELAY_S)

        # A concurrent call may change `self.target`, which then no longer is the node that this one awaits.
        client, first_target = copy.copy(self), self.target
        calls = [client.call(method, request, timeout_s=timeout_s), *map(poll_node, self._nodes)]
        tasks = list(map(start_child_task, calls))
        try:
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
            return next(task for task in tasks if task.done()).result()
        finally:
            if client.target != first_target:
                self.target = client.target
            for task in tasks:
                task.cancel()
