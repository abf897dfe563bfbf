"""The network as one store uses it."""

import asyncio
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Identity, Method, Network, ReplyT, RequestT, RpcError
from skyledger.store.concurrency import fail_future, start_call
from skyledger.system.disk_monitor import MonitorGroup
from skyledger.system.errors import SkyledgerError


class StoreNetwork:
    """A `Network` on which calls to the store `name` run its handlers directly, without encoding or TLS.

    While a device has failed, running and new calls to the store end as UNREACHABLE. Callers therefore treat
    it like a stopped store, and need no timeout that would also end the calls to a busy one.
    """

    def __init__(self, tasks: asyncio.TaskGroup, network: Network, name: str, monitors: MonitorGroup) -> None:
        self._tasks = tasks
        self._network = network
        self._name = name
        self._handlers: dict[str, Callable[[Identity, Any], Awaitable[Any]]] = {}
        self._monitors = monitors
        self._running_calls: dict[asyncio.Future[Any], None] = {}
        monitors.add_listener(self._fail_running_calls)
        self.identity = network.identity
        self.expiry_tracker = network.expiry_tracker
        self.validator = network.validator
        self.limiter = network.limiter
        self.retry_budget = network.retry_budget
        self.is_rerouted = network.is_rerouted
        self.send = network.send
        self.set_keepalives = network.set_keepalives
        self.register_receiver = network.register_receiver

    def register_handler(
        self, method: Method[RequestT, ReplyT], handler: Callable[[Identity, RequestT], Awaitable[ReplyT]]
    ) -> None:
        """Run each call as a task of the store: it outlives a cancelled caller, and ends with the store."""

        async def handle_call(caller: Identity, request: RequestT) -> ReplyT:
            if disk_error := self._get_disk_error():
                raise disk_error
            call = start_call(self._tasks, partial(handler, caller, request))
            self._running_calls[call] = None
            try:
                return await asyncio.shield(call)
            except RpcError:
                raise
            except (OSError, SkyledgerError) as error:
                raise RpcError(
                    ErrorCode.INTERNAL, f"{method.name} failed on {self._name}: {error}"
                ) from error
            finally:
                del self._running_calls[call]

        self._handlers[method.name] = handle_call
        self._network.register_handler(method, handle_call)

    def _get_disk_error(self) -> RpcError | None:
        failure = self._monitors.failure
        return (
            RpcError(ErrorCode.UNREACHABLE, f"{self._name} is out of service: {failure}") if failure else None
        )

    def _fail_running_calls(self) -> None:
        for call in self._running_calls:
            if error := self._get_disk_error():
                fail_future(call, error)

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
