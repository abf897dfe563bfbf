"""Runs the `skyledger` command as a user does, and reads its results."""

import asyncio
import contextlib
import json
import subprocess
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.net.rpc import RpcError
from skyledger.protocol.operator import Status
from skyledger.testbed.cluster import Testbed

COMMAND_TIMEOUT_S = 360
POLL_INTERVAL_S = 0.1

# Keeps these tests on one pytest-xdist worker, so that only one of their clusters runs at a time.
runs_cluster = pytest.mark.xdist_group("cluster")


def run_command(*arguments: str | Path, expected_exit_code: int = 0) -> subprocess.CompletedProcess[str]:
    result = subprocess.run(
        [*SKYLEDGER_COMMAND, *arguments], capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
    )
    assert result.returncode == expected_exit_code, result.stdout + result.stderr
    return result


async def wait_for_status(testbed: Testbed, site: str, condition: Callable[[Status], object]) -> Status:
    while True:
        with contextlib.suppress(RpcError):
            if condition(status := await testbed.operators[site].get_status()):
                return status
        await asyncio.sleep(POLL_INTERVAL_S)


async def wait_for_nodes(testbed: Testbed) -> None:
    def is_ready(status: Status) -> bool:
        return not status.stale and all(
            site.worker_count and site.store_count == len(testbed.cluster.sites[name].stores)
            for name, site in status.sites.items()
        )

    await wait_for_status(testbed, testbed.scenario.sites[0], is_ready)


def write_scenario(directory: Path, text: str) -> Path:
    path = directory / "scenario.toml"
    path.write_text(text)
    return path


def read_report(output_directory: Path) -> dict[str, Any]:
    return json.loads((output_directory / "report.json").read_text())


def read_statuses(output_directory: Path, observer: str) -> list[dict[str, Any]]:
    statuses = map(json.loads, (output_directory / "status.jsonl").read_text().splitlines())
    return [status for status in statuses if status["observer"] == observer]
