"""Parses Python source in a process with several threads."""

import ast
from contextlib import suppress

MAX_PARSE_ATTEMPTS = 10


def parse_source(source: bytes) -> ast.Module:
    """Python 3.11 raises `SystemError` if other code parses during one of this call's garbage collections.

    A lock would not exclude libraries, such as `traceback`, so the call is repeated.
    """
    for _ in range(MAX_PARSE_ATTEMPTS - 1):
        with suppress(SystemError):
            return ast.parse(source)
    return ast.parse(source)
