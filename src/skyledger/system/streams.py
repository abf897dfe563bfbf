"""The standard streams of a process."""

import io
import os
import sys


def buffer_standard_output() -> None:
    """Under PYTHONUNBUFFERED, Python drops the rest of a write that is interrupted or exceeds 2 GiB.

    A buffer repeats the write. Each line is still flushed at once.
    """
    stream = sys.__stdout__
    if stream and stream is sys.stdout and isinstance(stream.buffer, io.RawIOBase):
        buffer = io.BufferedWriter(io.FileIO(stream.fileno(), "w", closefd=False))
        sys.stdout = io.TextIOWrapper(buffer, stream.encoding, stream.errors, line_buffering=True)


def flush_standard_output() -> None:
    """Exit with code 1 if that fails. The interpreter's own flush would exit with code 120."""
    try:
        print(end="", flush=True)
    except OSError as error:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        sys.exit(f"error: cannot write to standard output: {error.strerror}")
