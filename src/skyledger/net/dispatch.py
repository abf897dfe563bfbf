"""Authorizes and decodes incoming requests, and runs their handlers."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from skyledger.net.admission import Admission, Hello
from skyledger.net.codec import decode_body, encode_body, encode_error
from skyledger.net.frames import Frame, FrameKind
from skyledger.net.limited_log import RateLimitedLog
from skyledger.net.rpc import ErrorCode, Identity, Method, RpcError

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")
MethodTable = dict[bytes, tuple[Method[Any, Any], Callable[[Identity, Any], ResultT]]]  # By method name.


class Dispatcher:
    def __init__(self, name: str, site: str, admission: Admission) -> None:
        self._name = name
        self._admission = admission
        self._site = site
        self._drop_log = RateLimitedLog(logger)
        self.handlers: MethodTable[Awaitable[Any]] = {}
        self.receivers: MethodTable[None] = {}

    async def answer_request(self, caller: Identity, hello: Hello, frame: Frame) -> tuple[FrameKind, bytes]:
        """Return the kind and the body of the response."""
        try:
            return FrameKind.REPLY, encode_body(
                await self._invoke_method(self.handlers, caller, hello, frame)
            )
        except RpcError as error:
            return FrameKind.ERROR, encode_error(error)
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            # The handler awaited a future that its owner cancelled. The caller still needs a response.
            failure = RpcError(ErrorCode.UNAVAILABLE, f"{frame.name.decode()} was cancelled")
        except Exception as error:
            logger.exception("handler of %s failed", frame.name.decode())
            failure = RpcError(ErrorCode.INTERNAL, f"{frame.name.decode()} failed: {error!r}")
        return FrameKind.ERROR, encode_error(failure)

    def deliver_message(self, caller: Identity, hello: Hello, frame: Frame) -> None:
        try:
            self._invoke_method(self.receivers, caller, hello, frame)
        except RpcError as error:
            # A starting node listens before it has registered its receivers.
            log = self._drop_log.log_warning if frame.name in self.receivers else logger.debug
            log("dropped a one-way message from %s-%s: %s", caller.site, caller.role, error)
        except Exception:
            logger.exception("receiver of %s failed", frame.name.decode())

    def _invoke_method(
        self, table: MethodTable[ResultT], caller: Identity, hello: Hello, frame: Frame
    ) -> ResultT:
        if (entry := table.get(frame.name)) is None:
            # A node that waits for its disk or its cluster id listens too. Its callers must try another.
            name = frame.name.decode(errors="replace")
            raise RpcError(ErrorCode.UNREACHABLE, f"method {name!r} is not registered at {self._name}")
        method, function = entry
        if not method.is_allowed(caller, self._site):
            raise RpcError(
                ErrorCode.FORBIDDEN,
                f"role {caller.role} of site {caller.site} may not call {method.name} at site {self._site}",
            )
        if mismatch := self._admission.check_request(method, caller.site, hello):
            # To its caller, a node of another cluster is a node that is down.
            raise RpcError(ErrorCode.UNREACHABLE, f"{self._name} refuses {method.name}: {mismatch}")
        return function(caller, decode_body(frame.body, method.request_type))
