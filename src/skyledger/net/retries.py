"""R15: the one budget that a process's retries, hedges and calls to failed peers share. No I/O."""

import asyncio
import math
import random
from collections.abc import Awaitable, Callable
from typing import TypeVar

from skyledger.net.calls import RpcError
from skyledger.system.clock import get_time
from skyledger.system.deadlines import get_deadline

ResultT = TypeVar("ResultT")

TOKENS_PER_REPLY = 0.1
TOKENS_PER_S = 2.0
RESERVED_TOKENS = 4  # A retried upload needs further tokens to call the stores that have failed.
MAX_TOKENS = 32 + RESERVED_TOKENS


class RetryBudget:
    """A token bucket. An extra attempt that succeeds returns its token, so only wasted ones are limited."""

    def __init__(self) -> None:
        self._tokens = 0.0
        self._refilled_at = -math.inf

    def record_reply(self) -> None:
        self._tokens += TOKENS_PER_REPLY

    def take_token(self, reserved_count: int = 0) -> bool:
        now = get_time()
        self._tokens = min(self._tokens + (now - self._refilled_at) * TOKENS_PER_S, MAX_TOKENS)
        self._refilled_at = now
        if has_token := self._tokens >= 1 + reserved_count:
            self._tokens -= 1
        return has_token

    def return_token(self) -> None:
        self._tokens += 1

    async def retry_call(
        self, call: Callable[[], Awaitable[ResultT]], choose_delay: Callable[[RpcError], float | None]
    ) -> ResultT:
        """Repeat `call` until it succeeds or `choose_delay` returns None. No delay is below `retry_after_s`.

        A handler retries until its deadline, when its caller has left, so nested retries never multiply.
        """
        is_retry = False
        while True:
            try:
                result = await call()
            except RpcError as error:
                if get_time() >= get_deadline() or (delay_s := choose_delay(error)) is None:
                    raise
                await asyncio.sleep(max(delay_s, error.retry_after_s))
                while (is_retry := get_time() < get_deadline()) and not self.take_token(RESERVED_TOKENS):
                    await asyncio.sleep(random.uniform(1, 2) / TOKENS_PER_S)
                if not is_retry:
                    raise
            else:
                if is_retry:
                    self.return_token()
                return result
