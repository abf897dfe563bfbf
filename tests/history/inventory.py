"""`python -m tests.history.inventory HISTORY_DIRECTORY STORE_DIRECTORY`: records what a store's disk has."""

import contextlib
from collections import Counter
from pathlib import Path

import typer

from tests.history.recorder import Recorder


def count_block_files(store_directory: Path) -> Counter[str]:
    """Count each campaign's complete and partial files, except documents such as the plan."""
    names = (path.name for path in store_directory.glob("*/*+*") if path.parent.name != "quarantine")
    return Counter(name.partition("+")[0] for name in names if "+document+" not in name)


def record_inventory(history_directory: Path, store_directory: Path) -> None:
    """Run this at the end, for a store that is up and has had time to delete a cancelled campaign."""
    with contextlib.closing(Recorder(history_directory, "inventory")) as recorder:
        file_counts = count_block_files(store_directory)
        recorder.append_event("inventory", store=store_directory.name, file_counts=file_counts)


if __name__ == "__main__":
    typer.run(record_inventory)
