"""Files of JSON lines. Records from different machines are matched by their wall-clock `time`."""

import json
import time
from pathlib import Path
from typing import Any

Record = dict[str, Any]


def append_record(directory: Path, kind: str, record: Record) -> None:
    with (directory / f"{kind}.jsonl").open("a") as file:
        print(json.dumps({**record, "time": round(time.time(), 2)}, separators=(",", ":")), file=file)


def read_records(directory: Path, kind: str) -> list[Record]:
    """Return the records of all subdirectories in time order, with the subdirectory's name as `host`."""
    records = [
        {**json.loads(line), "host": path.parent.name}
        for path in directory.rglob(f"{kind}.jsonl")
        for line in path.read_text().splitlines()
    ]
    return sorted(records, key=lambda record: record["time"])
