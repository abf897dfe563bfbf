"""Submits, lists and signals pilots, which are workers that run as Slurm jobs."""

import math
import re
import shlex
import subprocess
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.system.errors import SkyledgerError

COMMAND_TIMEOUT_S = 120.0
MAX_SIGNAL_ADVANCE_S = 60  # sbatch(1): the signal of --signal may come this much earlier than requested.

_DURATION = re.compile(r"(?:(?:(\d+)-)?(\d+):)?(\d+):(\d+)")


class SlurmError(SkyledgerError):
    """A Slurm command failed."""


@dataclass(frozen=True)
class PilotSettings:
    job_name: str
    cluster_path: Path
    site: str
    slot_count: int
    time_limit_minutes: int
    drain_s: int
    log_directory: Path
    sbatch_options: Sequence[str] = ()


@dataclass(frozen=True)
class Pilot:
    job_id: int
    state: str  # As squeue names it.
    elapsed_s: float
    remaining_s: float


class SlurmQueue:
    def __init__(self, settings: PilotSettings) -> None:
        self._settings = settings

    def list_pilots(self) -> list[Pilot]:
        """Include the pilots that ended in the last minutes, which Slurm remembers without accounting."""
        options = ["--me", "--noheader", "--states=all", f"--name={self._settings.job_name}"]
        rows = map(str.split, _run_command(["squeue", *options, "--format=%A %T %M %L"]).splitlines())
        return [
            Pilot(int(job_id), state, parse_duration(elapsed), parse_duration(remaining))
            for job_id, state, elapsed, remaining in rows
        ]

    def submit_pilot(self) -> int:
        settings = self._settings
        options = [
            f"--cpus-per-task={settings.slot_count}",
            f"--output={str(settings.log_directory).replace('%', '%%')}/{settings.site}-pilot-%j.log",
            *settings.sbatch_options,  # They override the options above, but not those below.
            f"--job-name={settings.job_name}",
            f"--time={settings.time_limit_minutes}",
            f"--signal=B:TERM@{settings.drain_s}",  # Slurm drains the pilot even if this process dies.
            "--parsable",
        ]
        return int(_run_command(["sbatch", *options], format_script(settings)).partition(";")[0])

    def stop_pilot(self, pilot: Pilot) -> None:
        """Drain a running pilot, and cancel any other."""
        options = ["--batch", "--signal=TERM"] if pilot.state == "RUNNING" else []
        _run_command(["scancel", *options, str(pilot.job_id)])


def format_script(settings: PilotSettings) -> str:
    options = [
        f"--cluster={settings.cluster_path}",
        f"--site={settings.site}",
        f"--slots={settings.slot_count}",
    ]
    command = shlex.join([*SKYLEDGER_COMMAND, "node", "worker", *options, f"--name={settings.site}-pilot-"])
    return f'#!/bin/sh\nexec {command}"$SLURM_JOB_ID-$SLURMD_NODENAME"\n'


def parse_duration(text: str) -> float:
    """Parse squeue's [[DAYS-]HOURS:]MINUTES:SECONDS. It prints INVALID for a negative duration."""
    if (match := _DURATION.fullmatch(text)) is None:
        return 0 if text == "INVALID" else math.inf
    days, hours, minutes, seconds = map(int, match.groups("0"))
    return ((days * 24 + hours) * 60 + minutes) * 60 + seconds


def _run_command(command: list[str], input_text: str = "") -> str:
    try:
        result = subprocess.run(
            command, input=input_text, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_S
        )
    except (OSError, subprocess.TimeoutExpired) as error:
        raise SlurmError(f"cannot run {command[0]}: {error}") from error
    if result.returncode != 0:
        raise SlurmError(f"{command[0]} exited with code {result.returncode}: {result.stderr.strip()}")
    return result.stdout
