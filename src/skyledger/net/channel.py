"""One lane to one target: dials on demand, backs off, and chooses the direct or the relayed route."""

import asyncio
import logging
import math
import random
from collections import deque

from skyledger.config.cluster import Node
from skyledger.net import liveness
from skyledger.net.dialer import Dialer
from skyledger.net.outbound import MAX_QUEUED_BYTES, OutboundConnection, build_unreachable_error
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.net.sockets import DialError, TcpRefusalError
from skyledger.net.tasks import TaskSet
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

BACKOFF_RANGE_S = (0.05, 0.15)
OVERLOAD_BACKOFF_RANGE_S = (4.0, 32.0)  # Even a refused dial costs both sides CPU time.
RELAY_DELAY_TICKS = 3  # How long the direct dial runs alone.
# Added to a caller's wait for a dial to another site. TCP and TLS take two round trips of up to 1.4 s.
REMOTE_DIAL_TICKS = RELAY_DELAY_TICKS + 1
DIAL_IDLE_TIMEOUT_S = 5.0  # A failing dial is retried for this long after the channel's last use.
MAX_BACKLOG_MESSAGES = 4096
MAX_BACKLOG_AGE_S = 3.0


class MessageBacklog:
    """One-way messages that wait for a dial. The oldest are dropped first."""

    def __init__(self) -> None:
        self._messages: deque[tuple[float, bytes, bytes]] = deque()  # Time, method name, body.
        self._byte_count = 0

    def add_message(self, now: float, name: bytes, body: bytes) -> None:
        self._messages.append((now, name, body))
        self._byte_count += len(body)
        while self._byte_count > MAX_QUEUED_BYTES or len(self._messages) > MAX_BACKLOG_MESSAGES:
            self._byte_count -= len(self._messages.popleft()[2])

    def take_messages(self, now: float) -> list[tuple[bytes, bytes]]:
        messages, self._messages, self._byte_count = self._messages, deque(), 0
        return [(name, body) for added_at, name, body in messages if now - added_at <= MAX_BACKLOG_AGE_S]


class Channel:
    """Races a direct dial against a delayed relayed dial, unless `is_detour` forces the relay.

    If the relayed dial wins, the direct dial continues, and its connection replaces the relayed one.
    A direct refusal fails the callers at once, but only the relay's shows that the target is stopped.
    """

    def __init__(self, dialer: Dialer, tasks: TaskSet, target: Node, *, is_detour: bool) -> None:
        self._dialer = dialer
        self._tasks = tasks
        self._target = target
        self._is_detour = is_detour and dialer.has_relay(target)
        self._has_fallback = not is_detour and dialer.has_relay(target)
        self._health = dialer.get_health(target, is_relayed=self._is_detour)
        self._dials: list[asyncio.Task[None]] = []
        self._dial_ended: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._backlog = MessageBacklog()
        self._failure_reason = ""
        self._is_refused = False  # The latest direct dial got a TCP refusal.
        self._retry_at = self._overloaded_until = -math.inf
        self._overload_backoff = Backoff(*OVERLOAD_BACKOFF_RANGE_S)
        self._open_connections: list[OutboundConnection] = []  # Includes replaced ones that are draining.
        self._waiting_call_count = 0  # In `acquire_connection`.
        self.connection: OutboundConnection | None = None
        self.is_rerouted = False  # The latest connection is the relayed fallback.
        self.used_at = get_time()

    @property
    def has_pending_calls(self) -> bool:
        return self._waiting_call_count > 0 or any(each.has_pending_calls for each in self._open_connections)

    async def acquire_connection(self, timeout_s: float) -> OutboundConnection:
        """Return an open connection whose queue is not full, or raise `RpcError`."""
        self._waiting_call_count += 1
        started_at = get_time()
        try:
            async with asyncio.timeout(timeout_s):
                await asyncio.sleep(0)  # A caller that retries during the back-off must not block the loop.
                if self.connection is None and self._start_dials():
                    await self._wait_for_dial()
                while self.connection is not None and self.connection.is_queue_full:
                    await self.connection.wait_for_capacity()
        except TimeoutError:
            reason = f"no {'free send queue' if self.connection else 'connection'} after {timeout_s:.3g} s"
            if self.connection or self._health.busy_at >= started_at:
                raise RpcError(ErrorCode.EXPIRED, f"{self._target.name} is busy: {reason}") from None
            raise build_unreachable_error(self._target, reason) from None
        finally:
            self._waiting_call_count -= 1
        if self.connection is None and (retry_after_s := self._overloaded_until - get_time()) > 0:
            message = f"{self._target.name} is overloaded with handshakes"
            raise RpcError(ErrorCode.OVERLOADED, message, retry_after_s=retry_after_s)
        if self.connection is None:
            raise build_unreachable_error(self._target, self._failure_reason)
        return self.connection

    def send_message(self, name: bytes, body: bytes) -> None:
        if self.connection is not None:
            self.connection.send_message(name, body)
        elif self._start_dials():
            self._backlog.add_message(get_time(), name, body)

    def close(self, reason: str) -> None:
        for connection in list(self._open_connections):
            connection.close(reason)
        self._record_failure(reason, backoff_s=math.inf)

    def _start_dials(self) -> bool:
        """Return whether a dial is in progress, which it is not during the back-off."""
        if not self._dials and get_time() >= self._retry_at:
            self._failure_reason = "no response to connection attempts"
            self._dial_ended, self._is_refused = asyncio.get_running_loop().create_future(), False
            self._dials.append(self._tasks.start_task(self._dial_route(0, is_relayed=self._is_detour)))
            if self._has_fallback:
                is_suspected = self._health.is_suspected or self._health.is_firewalled
                delay_ticks = 0 if is_suspected else RELAY_DELAY_TICKS
                self._dials.append(self._tasks.start_task(self._dial_route(delay_ticks, is_relayed=True)))
        return bool(self._dials)

    async def _wait_for_dial(self) -> None:
        """The dial outlives a caller's timeout, so even a very slow one serves a later call."""
        timeout_ticks = self._health.get_timeout_ticks(get_time())
        if self._has_fallback or self._is_detour:
            timeout_ticks += REMOTE_DIAL_TICKS
        dial_ended, silence = self._dial_ended, liveness.SilenceCounter(get_time())
        while (
            silence.skip_tick(self._health.get_timeout_factor())
            or silence.count_tick(get_time(), self._health.busy_at) <= timeout_ticks
        ):
            self.used_at = get_time()
            await asyncio.wait([dial_ended], timeout=liveness.TICK_S)
            if dial_ended.done():
                return

    async def _dial_route(self, delay_ticks: int, *, is_relayed: bool) -> None:
        for _ in range(delay_ticks):
            await asyncio.sleep(liveness.TICK_S)
        while True:
            try:
                connection = await self._dialer.dial_target(self._target, is_relayed=is_relayed)
            except DialError as error:
                is_idle = get_time() - self.used_at > DIAL_IDLE_TIMEOUT_S
                may_be_firewall = isinstance(error, TcpRefusalError) and self._has_fallback
                is_final = error.is_refusal and not may_be_firewall
                self._health.is_firewalled &= not is_final
                if self.connection is None and (is_final or is_idle or not self._has_fallback):
                    self._record_failure(str(error), backoff_s=random.uniform(*BACKOFF_RANGE_S))
                    if error.is_overload:
                        self._retry_at += self._overload_backoff.record_failure()
                        self._overloaded_until = self._retry_at
                    return
                self._failure_reason = str(error)
                if not is_relayed:
                    self._is_refused = may_be_firewall
                elif self._is_refused:
                    self._health.is_firewalled = False
                fails_callers = (
                    self._is_refused and self.connection is None and not self._health.is_firewalled
                )
                if fails_callers:
                    self._wake_callers()
                is_backoff = fails_callers and not is_relayed
                await asyncio.sleep(random.uniform(*BACKOFF_RANGE_S) if is_backoff else liveness.TICK_S)
            else:
                self._adopt_connection(connection, is_fallback=is_relayed and not self._is_detour)
                return

    def _adopt_connection(self, connection: OutboundConnection, *, is_fallback: bool) -> None:
        self._health.is_firewalled = is_fallback and self._is_refused
        if is_fallback:
            logger.info("connected to %s through a third site", self._target.name)
        else:
            self._cancel_dials()
        if self.connection is not None:
            logger.info("restored the direct connection to %s", self._target.name)
            self.connection.close_when_drained()
        self.connection, self.is_rerouted = connection, is_fallback
        self._open_connections.append(connection)
        self._overload_backoff.reset_delay()
        connection.on_close = self._handle_close
        for name, body in self._backlog.take_messages(get_time()):
            connection.send_message(name, body)
        self._wake_callers()

    def _handle_close(self, connection: OutboundConnection) -> None:
        self._open_connections.remove(connection)
        if connection is self.connection:
            self.connection = None
            # In TLS 1.3, a server rejects a certificate after the client has finished its handshake.
            backoff_s = 0 if connection.has_received_frame else random.uniform(*BACKOFF_RANGE_S)
            self._record_failure(str(connection.close_reason), backoff_s=backoff_s)

    def _record_failure(self, reason: str, *, backoff_s: float) -> None:
        logger.debug("no connection to %s: %s", self._target.name, reason)
        self._failure_reason = reason
        self._retry_at = get_time() + backoff_s
        self._backlog = MessageBacklog()
        self._cancel_dials()
        self._wake_callers()

    def _cancel_dials(self) -> None:
        while self._dials:
            self._dials.pop().cancel()

    def _wake_callers(self) -> None:
        if not self._dial_ended.done():
            self._dial_ended.set_result(None)
