"""The errors that fail an attempt, and the message that reports one."""

import traceback

from skyledger.config.redaction import redact_secret_variables, truncate_unredacted_text
from skyledger.formats.rows_header import MAX_OUTPUT_BYTES
from skyledger.protocol.work import MAX_FAILURE_MESSAGE_LENGTH
from skyledger.system.errors import InfrastructureError as InfrastructureError
from skyledger.system.text import truncate_text

MAX_CAUSE_LENGTH = 400
TRUNCATION_MARK = "[truncated] "


class OutputError(Exception):
    """A pipeline function returned something other than its stage's outputs."""


class ProcessError(Exception):
    """An attempt failed in a child process. The first line of `message` is the cause."""

    def __init__(self, message: str, log: str = "") -> None:
        super().__init__(message)
        self.log = log


class OutOfMemoryError(ProcessError):
    """The supervisor killed the process for its memory, or a SIGKILL suggests that the kernel did."""


def is_infrastructure_error(message: str) -> bool:
    """Return whether `message`, a result of `format_failure`, describes an `InfrastructureError`."""
    return message.startswith(f"{InfrastructureError.__name__}: ")


def format_failure(error: object) -> str:
    """Return the cause on one line, followed by as much of the end of the traceback as fits.

    The policy may publish the cause through another worker, which does not know this one's secret variables.
    """
    if isinstance(error, BaseException):
        summary = traceback.TracebackException.from_exception(error)
        cause = f"{type(error).__name__}: {redact_secret_variables(str(summary))}"
        has_traceback = error.__traceback__ is not None and not isinstance(error, OutputError)
        details = "".join(summary.format()) if has_traceback else ""
    else:
        cause, _, details = redact_secret_variables(str(error)).partition("\n")
    cause = " ".join(truncate_unredacted_text(cause, MAX_CAUSE_LENGTH).split())
    if len(details) > (max_length := MAX_FAILURE_MESSAGE_LENGTH - len(cause) - 1):
        details = TRUNCATION_MARK + details[len(TRUNCATION_MARK) - max_length :]
    return truncate_text(f"{cause}\n{details}".rstrip(), MAX_FAILURE_MESSAGE_LENGTH)


def check_value_size(byte_count: int) -> None:
    if byte_count > MAX_OUTPUT_BYTES:
        raise ValueError(f"got {byte_count} bytes; the limit is {MAX_OUTPUT_BYTES}")
