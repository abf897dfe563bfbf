"""Runs the `skyledger` command as a user does, and reads its results."""

import json
import subprocess
from pathlib import Path
from typing import Any

import pytest

from skyledger.deploy.processes import SKYLEDGER_COMMAND

COMMAND_TIMEOUT_S = 360

# Keeps these tests on one pytest-xdist worker, so that only one of their clusters runs at a time.
runs_cluster = pytest.mark.xdist_group("cluster")


def run_command(*arguments: str | Path, expected_exit_code: int = 0) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(
        [*SKYLEDGER_COMMAND, *arguments], capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
    )
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result


def write_scenario(directory: Path, text: str) -> Path:
    path = directory / "scenario.toml"
    path.write_text(text)
    return path


def read_report(output_directory: Path) -> dict[str, Any]:
    return json.loads((output_directory / "report.json").read_text())


def read_statuses(output_directory: Path, observer: str) -> list[dict[str, Any]]:
    statuses = map(json.loads, (output_directory / "status.jsonl").read_text().splitlines())
    return [status for status in statuses if status["observer"] == observer]
