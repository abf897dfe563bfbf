"""Submits, lists and signals pilots, which are workers that run as Slurm jobs."""

import itertools
import math
import os
import re
import shlex
import subprocess
from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from pathlib import Path
from urllib.parse import quote

from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.protocol.resources import convert_to_mib
from skyledger.system.errors import InputError, SkyledgerError

COMMAND_TIMEOUT_S = 120.0
MAX_SIGNAL_ADVANCE_S = 60  # sbatch(1): the signal of --signal may come this much earlier than requested.
WORKER_MEMORY_GB = 1  # For the worker's libraries, plan and undelivered results.
# At the start of a preemption's GraceTime, Slurm signals only a job's steps. This idle step relays SIGTERM to
# the worker alone, so that the running jobs can finish. srun would inherit sbatch's --export, and lose PATH.
_SIGNAL_RELAY = """if [ -n "$SLURM_JOB_ID" ]; then
  (srun --overlap --export=ALL --nodes=1 --ntasks=1 sh -c 'trap "exit 99" TERM; sleep infinity & wait'
   [ $? = 99 ] && kill -TERM $$) &
fi
"""

_DURATION = re.compile(r"(?:(?:(\d+)-)?(\d+):)?(\d+):(\d+)")
# A center's wrapper or plugin may print a banner around either of these.
_SUBMISSION_LINE = re.compile(r"^(\d+)(?:;\S+)?$", re.MULTILINE)
_PILOT_LINE = re.compile(r"\s*\d+ [A-Z_]+ (\d\S*:\d\d|INVALID) .*")
# sbatch accepts the abbreviation --cluster.
_CLUSTERS_OPTION = re.compile(r"(?:--clusters?(?:=|$)|-M)(.*)")
# A user's defaults for these would hide pilots, make scancel skip them, or make sbatch block or submit many.
_IGNORED_VARIABLE = re.compile(r"SQUEUE_.*|SCANCEL_.*|SBATCH_(ARRAY_INX|WAIT)")
# These variables describe this process's own allocation, and sbatch would export them to each pilot.
_ALLOCATION_VARIABLE = re.compile(
    r"SLURM_(MEM_PER_.*|CPUS_.*|CPU_BIND.*|TRES_.*|JOB.*|STEP.*|NTASKS.*|NPROCS)"
)
_UNSUPPORTED_OPTION = re.compile(r"--array(=.*)?|-a(\d.*)?|--wait|-W|--wrap(=.*)?|--test-only")


class SlurmError(SkyledgerError):
    """A Slurm command failed."""


@dataclass(frozen=True)
class PilotSettings:
    job_name: str
    cluster_path: Path
    site: str
    slot_count: int | None
    time_limit_minutes: int
    drain_s: int
    log_directory: Path
    sbatch_options: Sequence[str] = ()
    core_count: int | None = None
    memory_gb: float | None = None


@dataclass(frozen=True)
class Pilot:
    job_id: int
    state: str  # As squeue names it.
    elapsed_s: float
    remaining_s: float
    reason: str = ""  # Why the pilot is pending, in squeue's terms.
    is_stopped: bool = False  # This command or an earlier one has told it to drain.

    @property
    def is_running(self) -> bool:
        return self.state in ("RUNNING", "SIGNALING", "RESIZING")


class SlurmQueue:
    def __init__(self, settings: PilotSettings) -> None:
        self._settings = settings
        if option := next(filter(_UNSUPPORTED_OPTION.fullmatch, settings.sbatch_options), None):
            raise InputError(f"the sbatch option {option} is not supported: each sbatch must queue one pilot")
        slurm_cluster = _find_slurm_cluster(settings.sbatch_options)
        self._cluster_options = [f"--clusters={slurm_cluster}"] if slurm_cluster else []
        # squeue does not show that a pilot was signalled, so a file with its job id records that.
        queue_name = quote(f"{settings.job_name}@{slurm_cluster or ''}", safe="@")
        self._marker_directory = settings.log_directory / f".draining-{queue_name}"

    def list_pilots(self) -> list[Pilot]:
        """Include the pilots that ended in the last minutes, which Slurm remembers without accounting."""
        options = [
            *self._cluster_options,
            "--all",  # Includes hidden partitions.
            "--me",
            "--noheader",
            "--states=all",
            f"--name={self._settings.job_name}",
            "--format=%A %T %M %L %r",
        ]
        lines = _run_command(["squeue", *options]).splitlines()
        pilots = [_parse_pilot(line) for line in lines if _PILOT_LINE.fullmatch(line)]
        marker_names: set[str] = set()
        with suppress(OSError):  # Without markers, a draining pilot is replaced only when it ends.
            marker_names = set(os.listdir(self._marker_directory))
            for name in marker_names - {str(pilot.job_id) for pilot in pilots}:
                (self._marker_directory / name).unlink()
        return [replace(pilot, is_stopped=str(pilot.job_id) in marker_names) for pilot in pilots]

    def submit_pilot(self) -> int:
        settings = self._settings
        options = [
            f"--cpus-per-task={settings.core_count or settings.slot_count or 1}",
            *([f"--mem={convert_to_mib(settings.memory_gb)}M"] if settings.memory_gb else []),
            f"--output={str(settings.log_directory).replace('%', '%%')}/{settings.site}-pilot-%j.log",
            *settings.sbatch_options,  # The user's options override the options above, but not those below.
            *self._cluster_options,
            f"--job-name={settings.job_name}",
            f"--time={settings.time_limit_minutes}",
            f"--signal=B:TERM@{settings.drain_s}",  # Slurm drains the pilot even if this process dies.
            "--parsable",
        ]
        output = _run_command(["sbatch", *options], format_script(settings))
        if not (job_ids := _SUBMISSION_LINE.findall(output)):
            raise SlurmError(f"the output of sbatch --parsable has no line with a job id: {output!r}")
        return int(job_ids[-1])

    def stop_pilot(self, pilot: Pilot) -> None:
        """Drain a running pilot, and cancel any other."""
        options = ["--batch", "--signal=TERM"] if pilot.is_running else []
        _run_command(["scancel", *self._cluster_options, *options, str(pilot.job_id)])
        with suppress(OSError):
            self._marker_directory.mkdir(exist_ok=True)
            (self._marker_directory / str(pilot.job_id)).touch()


def _find_slurm_cluster(sbatch_options: Sequence[str]) -> str | None:
    """Return the cluster to which sbatch would submit, unless it is the local one."""
    name = os.environ.get("SLURM_CLUSTERS") or os.environ.get("SBATCH_CLUSTERS")
    for option, next_option in itertools.pairwise([*sbatch_options, ""]):
        if match := _CLUSTERS_OPTION.fullmatch(option):
            name = match[1] or next_option
    if name and (name == "all" or "," in name):
        raise InputError(
            f"--clusters={name}: expected one Slurm cluster, because job ids are unique only within one; "
            "run one `pilots slurm` command for each"
        )
    return name


def _parse_pilot(line: str) -> Pilot:
    try:
        job_id, state, elapsed, remaining, *words = line.split()
        reason = "" if words == ["None"] else " ".join(words)
        return Pilot(int(job_id), state, parse_duration(elapsed), parse_duration(remaining), reason)
    except ValueError as error:
        raise SlurmError(f"cannot parse the output of squeue: {line!r}") from error


def format_script(settings: PilotSettings) -> str:
    """The worker reads its cores and memory from the allocation, which sbatch options may have changed."""
    options = [
        f"--cluster={settings.cluster_path}",
        f"--site={settings.site}",
        f"--time-limit-s={60 * settings.time_limit_minutes}",
        f"--reserved-memory-gb={WORKER_MEMORY_GB}",
        *([f"--slots={settings.slot_count}"] if settings.slot_count else []),
    ]
    command = shlex.join([*SKYLEDGER_COMMAND, "node", "worker", *options, f"--name={settings.site}-pilot-"])
    node_options = '"$SLURM_JOB_ID-$SLURMD_NODENAME" --machine="$SLURMD_NODENAME"'
    return f"#!/bin/sh\n{_SIGNAL_RELAY}exec {command}{node_options}\n"


def parse_duration(text: str) -> float:
    """Parse squeue's [[DAYS-]HOURS:]MINUTES:SECONDS. It prints INVALID for a negative duration."""
    if (match := _DURATION.fullmatch(text)) is None:
        return 0 if text == "INVALID" else math.inf
    days, hours, minutes, seconds = map(int, match.groups("0"))
    return ((days * 24 + hours) * 60 + minutes) * 60 + seconds


def _run_command(command: list[str], input_text: str = "") -> str:
    environment = {
        name: value
        for name, value in os.environ.items()
        if not (_IGNORED_VARIABLE.fullmatch(name) or _ALLOCATION_VARIABLE.fullmatch(name))
    }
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
        raise SlurmError(f"cannot run {command[0]}: {error}") from error
    if result.returncode != 0:
        raise SlurmError(f"{command[0]} exited with code {result.returncode}: {result.stderr.strip()}")
    return result.stdout
