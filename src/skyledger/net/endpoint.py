"""The part of a `Network` that does no I/O, which the TLS transport and the simulated one share."""

import abc
import asyncio
from collections.abc import Awaitable, Callable

from skyledger.net.dispatch import Dispatcher
from skyledger.net.retries import RetryBudget
from skyledger.net.rpc import CONTROL_LANE, ErrorCode, Identity, Method, ReplyT, RequestT, RpcError
from skyledger.net.tasks import TaskSet
from skyledger.net.validation import PeerValidator
from skyledger.system.clock import get_time
from skyledger.system.deadlines import get_deadline


class Endpoint(abc.ABC):
    def __init__(self, name: str, identity: Identity, validator: PeerValidator) -> None:
        self.name = name
        self.identity = identity
        self.validator = validator
        self._tasks = TaskSet()
        self._dispatcher = Dispatcher(name, identity.site, validator, self._tasks)
        self.limiter = self._dispatcher.limiter
        self.retry_budget = RetryBudget()

    @abc.abstractmethod
    async def _send_request(
        self,
        target: str,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        timeout_s: float,
        lane: int,
        via_site: str | None,
    ) -> ReplyT:
        """Return the reply, or raise `RpcError`. On a timeout or a cancellation, tell the server."""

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
        remaining_s = get_deadline() - get_time()
        try:
            if remaining_s <= 0:
                raise TimeoutError
            # An inherited deadline may be too near for any reply, so its expiry says nothing about `target`.
            async with asyncio.timeout(remaining_s if remaining_s < timeout_s else None):
                reply = await self._send_request(target, method, request, timeout_s, lane, via_site)
        except TimeoutError:
            message = f"the caller's deadline passed during {method.name} at {target}"
            raise RpcError(ErrorCode.EXPIRED, message) from None
        self.retry_budget.record_reply()
        return reply

    def register_handler(
        self, method: Method[RequestT, ReplyT], handler: Callable[[Identity, RequestT], Awaitable[ReplyT]]
    ) -> None:
        self._dispatcher.handlers[method.name.encode()] = (method, handler)

    def register_receiver(
        self, method: Method[RequestT, None], receiver: Callable[[Identity, RequestT], None]
    ) -> None:
        self._dispatcher.receivers[method.name.encode()] = (method, receiver)
