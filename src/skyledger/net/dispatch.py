"""Authorizes, admits and runs incoming calls. No I/O: the simulated network uses it too."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from skyledger.net.codec import decode_body
from skyledger.net.limited_log import RateLimitedLog
from skyledger.net.limiter import MAX_CALL_BYTES, AdmissionQueue, Limiter
from skyledger.net.rpc import ErrorCode, Identity, Method, ReplyT, RequestT, RpcError
from skyledger.net.tasks import cancel_tasks
from skyledger.net.validation import Hello, PeerValidator
from skyledger.system.clock import get_time
from skyledger.system.deadlines import get_deadline, set_deadline
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
MethodEntry = tuple[Method[Any, Any], Callable[[Identity, Any], ResultT]]
Responder = Callable[[Any], None]  # Takes the reply or an `RpcError`.


class ServerCall:
    """A call from its admission until its handler ends."""

    def __init__(
        self,
        entry: MethodEntry[Awaitable[Any]],
        queue: AdmissionQueue,
        caller: Identity,
        request: object,
        size: int,
        deadline: float,
        respond: Responder,
    ) -> None:
        self.method, self._handler = entry
        self.queue = queue
        self.permits = queue.reserve_permits(size, len(request) if isinstance(request, list) else 1)
        self._respond: Responder | None = respond
        self._has_started = False
        self.task = self.permits.granted.get_loop().create_task(self._run(caller, request, deadline))

    def cancel(self) -> None:
        """Send no response. A handler that has started and is not cancellable finishes, with its permits."""
        self._respond = None
        if self.method.is_cancellable or self.method.is_long_poll or not self._has_started:
            self.task.cancel()

    def send_response(self, outcome: object) -> None:
        if self._respond:
            self._respond(outcome)  # If the reply cannot be encoded, `_run` sends that error instead.
            self._respond = None

    async def _run(self, caller: Identity, request: object, deadline: float) -> None:
        name = self.method.name
        try:
            await self.permits.granted
            if self.task.get_loop().time() > deadline:
                raise RpcError(ErrorCode.EXPIRED, f"the deadline of {name} passed before it could start")
            set_deadline(self.task, deadline)
            self._has_started = True
            self.send_response(await self._handler(caller, request))
        except RpcError as error:
            self.send_response(error)
        except (OSError, SkyledgerError) as error:
            self.send_response(RpcError(ErrorCode.INTERNAL, f"{name} failed: {error}"))
        except asyncio.CancelledError:
            if self.task.cancelling():
                raise
            # The handler awaited a future that its owner cancelled. The caller still needs a response.
            self.send_response(RpcError(ErrorCode.UNAVAILABLE, f"{name} was cancelled"))
        except Exception as error:
            logger.exception("handler of %s failed", name)
            self.send_response(RpcError(ErrorCode.INTERNAL, f"{name} failed: {error!r}"))


class Dispatcher:
    def __init__(self, name: str, site: str, validator: PeerValidator) -> None:
        self._name = name
        self._validator = validator
        self._site = site
        self._drop_log = RateLimitedLog(logger)
        self._calls: dict[asyncio.Task[None], ServerCall] = {}
        self._failure: str | None = None
        self.limiter = Limiter(name)
        self.handlers: dict[bytes, MethodEntry[Awaitable[Any]]] = {}  # By method name, like `receivers`.
        self.receivers: dict[bytes, MethodEntry[None]] = {}

    def get_queue(self, method: Method[Any, Any], caller: Identity) -> AdmissionQueue:
        remote_site = None if caller.site == self._site else caller.site
        return self.limiter.get_queue(method.classify_call(caller), remote_site)

    def grant_credit(self, method: Method[Any, Any], caller: Identity, size: int) -> None:
        self.get_queue(method, caller).grant_credit(min(max(size, 0), MAX_CALL_BYTES))

    def start_call(
        self,
        entry: MethodEntry[Awaitable[Any]],
        caller: Identity,
        body: memoryview,
        timeout_s: float,
        respond: Responder,
    ) -> ServerCall:
        """Raise `RpcError` if the call is refused. OVERLOADED costs neither decoding nor a task."""
        queue, size = self.get_queue(entry[0], caller), min(len(body), MAX_CALL_BYTES)
        queue.admit_request(size)
        request = decode_body(body, entry[0].request_type)
        deadline = get_time() + timeout_s
        return self._add_call(ServerCall(entry, queue, caller, request, size, deadline, respond))

    async def call_locally(
        self, caller: Identity, method: Method[RequestT, ReplyT], request: RequestT
    ) -> ReplyT:
        """Serve a call of this process, without encoding it. It waits for permits but is never refused."""
        entry = self.find_entry(self.handlers, caller, self._validator.hello, method.name.encode())
        responses: asyncio.Queue[ReplyT | RpcError] = asyncio.Queue()
        queue, deadline = self.get_queue(method, caller), get_deadline()
        call = self._add_call(ServerCall(entry, queue, caller, request, 0, deadline, responses.put_nowait))
        try:
            response = await responses.get()
        finally:
            call.cancel()
        if isinstance(response, RpcError):
            raise response
        return response

    def _add_call(self, call: ServerCall) -> ServerCall:
        self._calls[call.task] = call
        call.task.add_done_callback(self._remove_call)
        return call

    def _remove_call(self, task: asyncio.Task[None]) -> None:
        call = self._calls.pop(task)
        call.queue.release_permits(call.permits)

    async def cancel_calls(self) -> None:
        await cancel_tasks(self._calls)

    def set_failure(self, failure: str | None) -> None:
        self._failure = failure and f"{self._name} is out of service: {failure}"
        for call in list(self._calls.values()):
            if self._failure and not call.method.is_diagnostic:
                call.send_response(RpcError(ErrorCode.UNREACHABLE, self._failure))
                call.cancel()

    def deliver_message(self, caller: Identity, hello: Hello, name: bytes, body: memoryview) -> None:
        try:
            method, receiver = self.find_entry(self.receivers, caller, hello, name)
            receiver(caller, decode_body(body, method.request_type))
        except RpcError as error:
            # A starting node listens before it has registered its receivers.
            log = self._drop_log.log_warning if name in self.receivers else logger.debug
            log("dropped a one-way message from %s-%s: %s", caller.site, caller.role, error)
        except Exception:
            logger.exception("receiver of %s failed", name.decode())

    def find_entry(
        self, table: dict[bytes, MethodEntry[ResultT]], caller: Identity, hello: Hello, name: bytes
    ) -> MethodEntry[ResultT]:
        """Raise `RpcError` unless `caller` may use the method `name`."""
        if (entry := table.get(name)) is None:
            # A node that waits for its disk or its cluster id listens too. Its callers must try another.
            message = f"method {name.decode(errors='replace')!r} is not registered at {self._name}"
            raise RpcError(ErrorCode.UNREACHABLE, message)
        method, _ = entry
        if not method.is_allowed(caller, self._site):
            raise RpcError(
                ErrorCode.FORBIDDEN,
                f"role {caller.role} of site {caller.site} may not call {method.name} at site {self._site}",
            )
        if mismatch := self._validator.check_request(method, caller.site, hello):
            # To its caller, a node of another cluster is a node that is down.
            raise RpcError(ErrorCode.UNREACHABLE, f"{self._name} refuses {method.name}: {mismatch}")
        if self._failure and not method.is_diagnostic:
            raise RpcError(ErrorCode.UNREACHABLE, self._failure)
        return entry
