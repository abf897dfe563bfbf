"""Replaces `ChildCall` for functions that are not in a file, or that run on virtual time."""

from skyledger.worker.function_calls import FunctionCall


def create_inline_call(group, *arguments):
    return FunctionCall(group, on_results=arguments[-1])
