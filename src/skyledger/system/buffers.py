"""The contents of a large file as several buffers, whose concatenation would cost as much as their hash."""

import bisect
import itertools
from collections.abc import Sequence

from skyledger.system.disk import Buffer


class SplitBuffer:
    """The concatenation of `parts`. Only a slice that spans several of them is copied."""

    def __init__(self, parts: Sequence[Buffer]) -> None:
        self.parts = [memoryview(part).cast("B") for part in parts]
        self._offsets = [0, *itertools.accumulate(map(len, self.parts))]

    def __len__(self) -> int:
        return self._offsets[-1]

    def __bytes__(self) -> bytes:
        return b"".join(self.parts)

    def __getitem__(self, span: slice) -> Buffer:
        start, stop, _ = span.indices(len(self))
        indexes = range(
            bisect.bisect_right(self._offsets, start) - 1, bisect.bisect_left(self._offsets, stop)
        )
        views = [
            self.parts[index][max(start - self._offsets[index], 0) : stop - self._offsets[index]]
            for index in indexes
        ]
        return views[0] if len(views) == 1 else b"".join(views)


Contents = Buffer | SplitBuffer


def view_contents(contents: Contents) -> memoryview | SplitBuffer:
    """The result is sliced by bytes, without a copy."""
    return contents if isinstance(contents, SplitBuffer) else memoryview(contents).cast("B")
