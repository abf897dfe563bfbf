"""The part of a `Network` that does no I/O, which the TLS transport and the simulated one share."""

import abc
import asyncio
from collections.abc import Awaitable, Callable

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.net.dispatch import Dispatcher
from skyledger.net.health import SiteHealth
from skyledger.net.retries import RetryBudget
from skyledger.net.rpc import (
    CONTROL_LANE,
    FIRST_DETOUR_LANE,
    FRONT_END_LANE,
    ErrorCode,
    Identity,
    Method,
    ReplyT,
    RequestT,
    RpcError,
)
from skyledger.net.validation import PeerValidator
from skyledger.system.clock import get_time
from skyledger.system.deadlines import get_deadline


class Endpoint(abc.ABC):
    def __init__(
        self, cluster: ClusterConfig, name: str, identity: Identity, validator: PeerValidator
    ) -> None:
        self.name = name
        self.identity = identity
        self.validator = validator
        self._cluster = cluster
        self._dispatcher = Dispatcher(name, identity.site, validator)
        self.limiter = self._dispatcher.limiter
        self.retry_budget = RetryBudget()
        self.health = {site: SiteHealth() for site in cluster.all_sites}

    @abc.abstractmethod
    async def _send_request(
        self, target: str, method: Method[RequestT, ReplyT], request: RequestT, timeout_s: float, lane: int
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
    ) -> ReplyT:
        node, sent_at = self._get_node(target), get_time()
        remaining_s = get_deadline() - sent_at
        is_store = node.role is Role.STORE and FRONT_END_LANE < lane < FIRST_DETOUR_LANE
        try:
            if remaining_s <= 0:
                raise TimeoutError
            if is_store and target == self.name:
                response = self._dispatcher.call_locally(self.identity, method, request)
            else:
                response = self._send_request(target, method, request, timeout_s, lane)
            if remaining_s >= timeout_s:
                reply = await response
            else:
                # An inherited deadline may be too near for any reply, so its expiry does not blame `target`.
                async with asyncio.timeout(remaining_s):
                    reply = await response
        except TimeoutError:
            message = f"the caller's deadline passed during {method.name} at {target}"
            raise RpcError(ErrorCode.EXPIRED, message) from None
        except RpcError as error:
            if is_store and error.code is ErrorCode.UNREACHABLE:
                self.health[node.site].record_failure(target, sent_at, str(error))
            elif is_store and error.code is not ErrorCode.EXPIRED:
                self.health[node.site].record_reply(target)
            raise
        if is_store:
            self.health[node.site].record_reply(target)
        self.retry_budget.record_reply()
        return reply

    def measure_input_delay(self) -> float:
        return 0.0

    def set_failure(self, failure: str | None) -> None:
        self._dispatcher.set_failure(failure)

    def _get_node(self, target: str) -> Node:
        if (node := self._cluster.nodes.get(target)) is None:
            raise RpcError(ErrorCode.INVALID, f"target {target!r} is not a node of the cluster")
        return node

    def register_handler(
        self, method: Method[RequestT, ReplyT], handler: Callable[[Identity, RequestT], Awaitable[ReplyT]]
    ) -> None:
        self._dispatcher.handlers[method.name.encode()] = (method, handler)

    def register_receiver(
        self, method: Method[RequestT, None], receiver: Callable[[Identity, RequestT], None]
    ) -> None:
        self._dispatcher.receivers[method.name.encode()] = (method, receiver)
