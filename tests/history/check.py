"""`python -m tests.history.check HISTORY_DIRECTORY RELEASE_DIRECTORY`: exits with 1 on a violation."""

import json
from pathlib import Path

import typer

from tests.history.checker.events import load_events
from tests.history.checker.history import History
from tests.history.checker.promises import find_violations, measure_coverage
from tests.history.checker.release import load_release


def check_directories(history_directory: Path, release_directory: Path) -> None:
    """Check one campaign's history, with one subdirectory per machine, against its exported release."""
    history, release = History(load_events(history_directory)), load_release(release_directory)
    violations = find_violations(history, release)
    print(json.dumps(measure_coverage(history, release)))
    print("\n".join(violations) or "every promise holds")
    raise typer.Exit(1 if violations else 0)


if __name__ == "__main__":
    typer.run(check_directories)
