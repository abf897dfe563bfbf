"""Confines an unexpected exception to the leader's service that raised it, so that Raft keeps running."""

import asyncio
from collections.abc import Iterator

from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.system.clock import get_time

PROBLEM_DURATION_S = 600.0  # After the latest exception of an operation.
MAX_MESSAGE_LENGTH = 200


class ErrorReporter:
    def __init__(self, node: str) -> None:
        self._node = node
        self._problems: dict[str, tuple[float, Problem]] = {}  # By operation, with the expiry time.

    def report_error(self, operation: str, error: Exception) -> None:
        cause = f"{operation} raised {repr(error)[:MAX_MESSAGE_LENGTH]} on {self._node}"
        problem = Problem(
            ProblemKind.INTERNAL_ERROR, cause, "report this bug, with the traceback from that node's log"
        )
        self._problems[operation] = get_time() + PROBLEM_DURATION_S, problem
        # The default handler logs the traceback. The simulation's handler fails the run.
        asyncio.get_running_loop().call_exception_handler({"message": cause, "exception": error})

    def find_problems(self) -> Iterator[Problem]:
        return (problem for expires_at, problem in self._problems.values() if get_time() < expires_at)
