"""Lets a store be its own client, without the cost of encoding and TLS."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Identity, Method, Network, ReplyT, RequestT, RpcError
from skyledger.store.concurrency import start_call
from skyledger.system.errors import SkyledgerError


class LoopbackNetwork:
    """A `Network` on which calls to the node `name` run its handlers directly."""

    def __init__(self, tasks: asyncio.TaskGroup, network: Network, name: str) -> None:
        self._tasks = tasks
        self._network = network
        self._name = name
        self._handlers: dict[str, Callable[[Identity, Any], Awaitable[Any]]] = {}
        self.identity = network.identity
        self.send = network.send
        self.register_receiver = network.register_receiver

    def register_handler(
        self, method: Method[RequestT, ReplyT], handler: Callable[[Identity, RequestT], Awaitable[ReplyT]]
    ) -> None:
        """Run each call as a task of the store: it outlives a cancelled caller, and ends with the store."""

        async def handle_call(caller: Identity, request: RequestT) -> ReplyT:
            try:
                return await asyncio.shield(start_call(self._tasks, partial(handler, caller, request)))
            except RpcError:
                raise
            except (OSError, SkyledgerError) as error:
                raise RpcError(
                    ErrorCode.INTERNAL, f"{method.name} failed on {self._name}: {error}"
                ) from error

        self._handlers[method.name] = handle_call
        self._network.register_handler(method, handle_call)

    async def call(
        self,
        target: str,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_s: float,
        lane: int = CONTROL_LANE,
        via_site: str | None = None,
    ) -> ReplyT:
        if target != self._name:
            return await self._network.call(
                target, method, request, timeout_s=timeout_s, lane=lane, via_site=via_site
            )
        reply: ReplyT = await self._handlers[method.name](self.identity, request)
        return reply
