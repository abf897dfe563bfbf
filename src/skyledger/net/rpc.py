"""The RPC interface that all nodes use. The TLS transport and the simulated network implement it."""

from collections.abc import Awaitable, Callable, Mapping
from typing import Protocol

from skyledger.net.calls import ErrorCode as ErrorCode
from skyledger.net.calls import Identity as Identity
from skyledger.net.calls import Method as Method
from skyledger.net.calls import ReplyT as ReplyT
from skyledger.net.calls import RequestT as RequestT
from skyledger.net.calls import RpcError as RpcError
from skyledger.net.calls import TrafficClass as TrafficClass
from skyledger.net.expiry import ExpiryTracker
from skyledger.net.health import SiteHealth
from skyledger.net.limiter import Limiter
from skyledger.net.retries import RetryBudget
from skyledger.net.validation import PeerValidator

MAX_MESSAGE_BYTES = 4 << 30  # Of any request, reply or one-way message.
CONTROL_LANE = 0
FIRST_DETOUR_LANE = 1000  # Lanes from this one on always pass through the third site.
FRONT_END_LANE = -1  # From a worker to the front end of a store, which is a process of its own.
SINGLE_USE_LANE = -2  # Each call opens a connection, and closes it afterwards.


class Network(Protocol):
    """One process's access to the cluster. Targets are node names from the cluster file.

    Each `lane` to a target is its own connection, so that control messages never queue behind bulk
    bytes. Traffic to another site passes through the third site while the direct link is down.
    """

    identity: Identity
    validator: PeerValidator
    expiry_tracker: ExpiryTracker
    limiter: Limiter
    retry_budget: RetryBudget
    health: dict[str, SiteHealth]

    async def call(
        self,
        target: str,
        method: Method[RequestT, ReplyT],
        request: RequestT,
        *,
        timeout_s: float,
        lane: int = CONTROL_LANE,
    ) -> ReplyT:
        """Make one attempt, or raise `RpcError`.

        The call fails with UNREACHABLE before `timeout_s` if the target stops answering keepalives.
        A handler's call also ends at that handler's deadline. After a timeout, a cancellation or a
        disconnection, the server drops the call unless it has started and is not `is_cancellable`.
        """

    def is_rerouted(self, target: str, lane: int) -> bool:
        """Return whether calls now pass through the third site."""

    def measure_input_delay(self) -> float:
        """Return the seconds for which the oldest unread request of a worker has waited."""

    def register_handler(
        self, method: Method[RequestT, ReplyT], handler: Callable[[Identity, RequestT], Awaitable[ReplyT]]
    ) -> None:
        """Serve `method`. Each call runs in its own task."""

    def set_failure(self, failure: str | None) -> None:
        """While `failure` is set, running and new calls end as UNREACHABLE, as if this node had stopped."""

    def send(
        self, target: str, method: Method[RequestT, None], message: RequestT, *, lane: int = CONTROL_LANE
    ) -> None:
        """Send a one-way message. It is dropped if the target is down or its bounded queue is full.

        Another thread may encode `message` later, so the caller must not modify it.
        """

    def set_keepalives(
        self,
        method: Method[RequestT, None],
        messages: Mapping[str, RequestT],
        delay_s: float,
        interval_s: float = 0.0,
    ) -> None:
        """From `delay_s` on, repeat each of `messages` to its target, until the next call for `method`.

        A busy event loop does not delay them, and a hung one ends them.
        """

    def register_receiver(
        self, method: Method[RequestT, None], receiver: Callable[[Identity, RequestT], None]
    ) -> None:
        """Receive one-way messages, in each connection's order."""
