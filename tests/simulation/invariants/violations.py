"""How an invariant reports a failure."""

import asyncio
import contextvars


class ViolationError(AssertionError):
    def __init__(self, rule: str, message: str) -> None:
        super().__init__(f"{rule}: {message}")
        self.rule = rule


def check_rule(rule: str, condition: object, message: str, *values: object) -> None:
    """Stop the simulation unless `condition` holds. Nothing is raised here, where a node could catch it."""
    if not condition:
        context = {"message": "Invariant violated", "exception": ViolationError(rule, message % values)}
        contextvars.Context().run(asyncio.get_running_loop().call_exception_handler, context)
