"""What `PilotPool` needs of a batch system. A pilot is a worker that runs as one of its jobs."""

import os
import shlex
import subprocess
from collections.abc import Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Protocol
from urllib.parse import quote

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.system.errors import SkyledgerError

COMMAND_TIMEOUT_S = 120.0
MAX_SIGNAL_ADVANCE_S = 60  # sbatch(1): the signal of --signal may come this much earlier than requested.
WORKER_MEMORY_GB = 1  # For the worker's libraries, plan and undelivered results.


class BatchError(SkyledgerError):
    """A command of the batch system failed."""


@dataclass(frozen=True)
class PilotSettings:
    job_name: str
    cluster_path: Path
    site: str
    slot_count: int | None
    time_limit_minutes: int
    drain_s: int
    log_directory: Path
    submit_options: Sequence[str] = ()
    core_count: int | None = None
    memory_gb: float | None = None
    command: Sequence[str] = SKYLEDGER_COMMAND  # With any launcher.
    stages: str = ""

    @property
    def requested_core_count(self) -> int:
        return self.core_count or self.slot_count or 1

    def format_worker_command(self, job_id: str, machine: str, *options: str) -> str:
        """Return a line of a shell script. `job_id` and `machine` are expanded by the shell."""
        arguments = [
            f"--cluster={self.cluster_path}",
            f"--site={self.site}",
            f"--time-limit-s={60 * self.time_limit_minutes}",
            f"--reserved-memory-gb={WORKER_MEMORY_GB}",
            *([f"--slots={self.slot_count}"] if self.slot_count else []),
            *([f"--stages={self.stages}"] if self.stages else []),
            *options,
        ]
        command = shlex.join([*self.command, "node", "worker", *arguments, f"--name={self.site}-pilot-"])
        return f'exec {command}"{job_id}-{machine}" --machine="{machine}"\n'


@dataclass(frozen=True)
class Pilot:
    job_id: int
    state: str  # As squeue names it. Other systems translate theirs.
    elapsed_s: float
    remaining_s: float
    reason: str = ""  # Why the pilot is pending or held, in the batch system's terms.
    is_stopped: bool = False  # This command or an earlier one has told it to drain.

    @property
    def is_running(self) -> bool:
        return self.state in ("RUNNING", "SIGNALING", "RESIZING")


class BatchQueue(Protocol):
    def list_pilots(self) -> list[Pilot]:
        """Include the pilots that ended in the last minutes."""

    def submit_pilot(self) -> int: ...

    def stop_pilot(self, pilot: Pilot) -> None:
        """Drain a running pilot, and cancel any other."""


class DrainMarkers:
    """No queue shows that a pilot was told to drain, so a file with its job id records that."""

    def __init__(self, settings: PilotSettings, queue_name: str) -> None:
        name = quote(f"{settings.job_name}@{queue_name}", safe="@")
        self.directory = settings.log_directory / f".draining-{name}"

    def add_marker(self, pilot: Pilot) -> None:
        self.directory.mkdir(exist_ok=True)
        (self.directory / str(pilot.job_id)).touch()

    def mark_pilots(self, pilots: list[Pilot]) -> list[Pilot]:
        """Set `is_stopped`, and remove the markers of all other job ids."""
        names: set[str] = set()
        with suppress(OSError):  # Without markers, a draining pilot is replaced only when it ends.
            names = set(os.listdir(self.directory))
            for name in names - {str(pilot.job_id) for pilot in pilots}:
                (self.directory / name).unlink()
        return [replace(pilot, is_stopped=str(pilot.job_id) in names) for pilot in pilots]


def run_batch_command(
    command: list[str], input_text: str = "", environment: Mapping[str, str] | None = None
) -> str:
    try:
        result = subprocess.run(
            command,
            env=environment,
            input=input_text,
            capture_output=True,
            errors="replace",
            timeout=COMMAND_TIMEOUT_S,
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise BatchError(f"cannot run {command[0]}: {error}") from error
    if result.returncode != 0:
        raise BatchError(f"{command[0]} exited with code {result.returncode}: {result.stderr.strip()}")
    return result.stdout
