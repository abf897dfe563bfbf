"""How a check reports a discrepancy."""

from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from skyledger.system.errors import SkyledgerError

# What a failed comparison, or parsing a malformed file, can raise.
PARSE_ERRORS = (ValueError, LookupError, OSError, pa.ArrowException, SkyledgerError)


class VerificationError(Exception):
    """`args` are the problems that one step found."""


def raise_problems(problems: list[str]) -> None:
    if problems:
        raise VerificationError(*problems)


def check_value(name: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise ValueError(f"{name} is {actual!r}; expected {expected!r}")


def check_column(name: str, actual: NDArray[Any], expected: NDArray[Any] | int) -> None:
    rows = np.flatnonzero(actual != expected)
    if len(rows):
        values = (column[rows[0]].item() for column in np.broadcast_arrays(actual, expected))
        check_value(
            f"{name} of row {rows[0]}",
            *(value.hex() if isinstance(value, bytes) else value for value in values),
        )
