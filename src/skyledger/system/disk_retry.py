"""R22: a disk call that fails proves nothing about the stored data, so it is repeated."""

import asyncio
import logging
import math
from collections.abc import Callable
from typing import TypeVar

from skyledger.system.clock import get_time
from skyledger.system.disk import describe_shortage, is_disk_full, is_out_of_descriptors
from skyledger.system.errors import SkyledgerError

logger = logging.getLogger(__name__)

RETRY_INTERVAL_S = 0.25

ResultT = TypeVar("ResultT")


class PersistentDiskError(SkyledgerError):
    """Each attempt of one call has failed with an I/O error, for the whole timeout."""


class DiskRetrier:
    def __init__(
        self, subject: str, on_failure: Callable[[], None] = lambda: None, timeout_s: float = math.inf
    ) -> None:
        """`subject` names the files in messages. A lack of space or descriptors never times out."""
        self._subject = subject
        self._on_failure = on_failure
        self._timeout_s = timeout_s
        self._failures: dict[object, str] = {}  # By call.

    @property
    def failure(self) -> str | None:
        """The cause, while the latest attempt of any call in progress has failed."""
        return next(iter(self._failures.values()), None)

    async def run_call(self, function: Callable[[], ResultT]) -> ResultT:
        """Run `function` in a thread until it raises no `OSError`."""
        call, deadline = object(), math.inf
        try:
            while True:
                try:
                    return await asyncio.to_thread(function)
                except OSError as error:
                    if call not in self._failures:
                        logger.warning("paused until a call on %s succeeds: %s", self._subject, error)
                    if is_disk_full(error) or is_out_of_descriptors(error):
                        self._failures[call], deadline = describe_shortage(error), math.inf
                    else:
                        self._failures[call] = f"the disk fails on {self._subject}: {error}"
                        deadline = min(deadline, get_time() + self._timeout_s)
                    self._on_failure()
                    if get_time() >= deadline:
                        raise PersistentDiskError(self._failures[call]) from error
                await asyncio.sleep(RETRY_INTERVAL_S)
        finally:
            self._failures.pop(call, None)
