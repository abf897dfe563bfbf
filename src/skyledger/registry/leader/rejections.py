"""Reports requests that are rejected as INVALID, and ends their retries: a repetition fails the same way."""

import math
from collections.abc import Callable, Iterator
from typing import NamedTuple

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.system.clock import get_time
from skyledger.system.text import truncate_text

FIRST_DELAY_S = 0.5
MAX_ATTEMPT_COUNT = 12  # They span 17 minutes, in case the rejecting node is only misconfigured or outdated.
MIN_REPORTED_COUNT = 5  # A request that raced with a change of the ledger succeeds earlier.
REPORT_DURATION_S = 120.0  # For a service's step, after its latest rejection.
MAX_MESSAGE_LENGTH = 200


class _Rejection(NamedTuple):
    attempt_count: int
    description: str
    is_current: Callable[[], bool]


class RejectionTracker:
    """An `operation` is a noun phrase that identifies the work, such as "the adoption of block 3"."""

    def __init__(self, node: str) -> None:
        self._node = node
        self._rejections: dict[str, _Rejection] = {}  # By operation.

    def record_failure(self, operation: str, error: RpcError, is_needed: Callable[[], bool]) -> float:
        """Return the least delay before a retry, which is infinite after `MAX_ATTEMPT_COUNT` rejections."""
        if error.code is not ErrorCode.INVALID:
            return 0.0
        count = self._count_attempts(operation) + 1
        is_final = count >= MAX_ATTEMPT_COUNT
        outcome = ", and is no longer retried" if is_final else ""
        self._rejections[operation] = _Rejection(count, f"{outcome}: {error}", is_needed)
        return math.inf if is_final else FIRST_DELAY_S * 2.0 ** (count - 1)

    def record_step_failure(self, operation: str, error: RpcError) -> None:
        """A service's step builds new requests from the current state, so its retries continue."""
        if error.code is ErrorCode.INVALID:
            count, expires_at = self._count_attempts(operation) + 1, get_time() + REPORT_DURATION_S
            self._rejections[operation] = _Rejection(count, f": {error}", lambda: get_time() < expires_at)

    def record_success(self, operation: str) -> None:
        self._rejections.pop(operation, None)

    def find_problems(self) -> Iterator[Problem]:
        """Yield at most one problem, since the same cause usually affects many blocks."""
        self._rejections = {key: item for key, item in self._rejections.items() if item.is_current()}
        for operation, item in self._rejections.items():
            if item.attempt_count >= MIN_REPORTED_COUNT:
                description = truncate_text(item.description, MAX_MESSAGE_LENGTH)
                yield Problem(
                    ProblemKind.REJECTED_REQUEST,
                    f"{operation} on {self._node} is rejected as invalid{description}",
                    f"remove that cause or report this bug, and then restart {self._node}",
                )
                return

    def _count_attempts(self, operation: str) -> int:
        return self._rejections[operation].attempt_count if operation in self._rejections else 0
