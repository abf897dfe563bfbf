"""The history file format, and the order of events.

Each process writes one gzip stream of JSON lines, flushed after every line. A line is
`[tick, monotonic seconds, kind, data]`. Ticks come from a counter that all processes of a directory share,
so they order one machine's events. Events of different machines are unordered. No wall clock is recorded.
"""

import json
import zlib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

FORMAT = "skyledger.history.v3"
FILE_SUFFIX = ".jsonl.gz"
ATTEMPT_LOG = "attempts.jsonl"  # The functions of a graph append what each attempt read and returned.
GZIP_WINDOW_BITS = 31


@dataclass
class Event:
    machine: str
    process: str
    site: str | None
    tick: int
    time_s: float  # Only for durations within one machine.
    kind: str
    data: dict[str, Any]

    def precedes(self, other: "Event") -> bool:
        """Return whether this event is known to have occurred before `other`."""
        return self.machine == other.machine and self.tick < other.tick


def load_events(directory: Path) -> list[Event]:
    """Read all history files below `directory`. Each subdirectory counts as one machine."""
    events = [event for path in sorted(directory.rglob(f"*{FILE_SUFFIX}")) for event in _load_file(path)]
    for path in directory.rglob(ATTEMPT_LOG):  # Its lines have no ticks.
        lines = path.read_text().splitlines()
        events += [
            Event(str(path.parent), path.name, None, 0, 0.0, "attempt", json.loads(line)) for line in lines
        ]
    return sorted(events, key=lambda event: (event.machine, event.tick))


def _load_file(path: Path) -> list[Event]:
    text = zlib.decompressobj(GZIP_WINDOW_BITS).decompress(path.read_bytes())
    lines = [json.loads(line) for line in text.split(b"\n")[:-1]]  # A killed writer may truncate a line.
    if not lines:
        return []
    header = lines[0][-1]
    if header.get("format") != FORMAT:
        raise ValueError(f"{path} has format {header.get('format')!r}; expected {FORMAT!r}")
    return [Event(str(path.parent), path.name, header["site"], *line) for line in lines]
