"""The standard streams of a process."""

import io
import sys


def buffer_standard_output() -> None:
    """Under PYTHONUNBUFFERED, Python drops the rest of a write that is interrupted or exceeds 2 GiB.

    A buffer repeats the write. Each line is still flushed at once.
    """
    stream = sys.__stdout__
    if stream and stream is sys.stdout and isinstance(stream.buffer, io.RawIOBase):
        buffer = io.BufferedWriter(io.FileIO(stream.fileno(), "w", closefd=False))
        sys.stdout = io.TextIOWrapper(buffer, stream.encoding, stream.errors, line_buffering=True)
