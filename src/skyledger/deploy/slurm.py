"""Submits, lists and signals pilots that run as Slurm jobs."""

import itertools
import math
import os
import re
from collections.abc import Sequence
from contextlib import suppress

from skyledger.deploy.batch import BatchError, DrainMarkers, Pilot, PilotSettings, run_batch_command
from skyledger.protocol.resources import convert_to_mib
from skyledger.system.errors import InputError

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


class SlurmQueue:
    def __init__(self, settings: PilotSettings) -> None:
        self._settings = settings
        if option := next(filter(_UNSUPPORTED_OPTION.fullmatch, settings.submit_options), None):
            raise InputError(f"the sbatch option {option} is not supported: each sbatch must queue one pilot")
        slurm_cluster = _find_slurm_cluster(settings.submit_options)
        self._cluster_options = [f"--clusters={slurm_cluster}"] if slurm_cluster else []
        self._markers = DrainMarkers(settings, slurm_cluster or "")

    def list_pilots(self) -> list[Pilot]:
        """Slurm remembers ended pilots for some minutes, also without accounting."""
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
        return self._markers.mark_pilots(
            [_parse_pilot(line) for line in lines if _PILOT_LINE.fullmatch(line)]
        )

    def submit_pilot(self) -> int:
        settings = self._settings
        options = [
            f"--cpus-per-task={settings.requested_core_count}",
            *([f"--mem={convert_to_mib(settings.memory_gb)}M"] if settings.memory_gb else []),
            f"--output={str(settings.log_directory).replace('%', '%%')}/{settings.site}-pilot-%j.log",
            *settings.submit_options,  # The user's options override the options above, but not those below.
            *self._cluster_options,
            f"--job-name={settings.job_name}",
            f"--time={settings.time_limit_minutes}",
            f"--signal=B:TERM@{settings.drain_s}",  # Slurm drains the pilot even if this process dies.
            "--parsable",
        ]
        output = _run_command(["sbatch", *options], format_script(settings))
        if not (job_ids := _SUBMISSION_LINE.findall(output)):
            raise BatchError(f"the output of sbatch --parsable has no line with a job id: {output!r}")
        return int(job_ids[-1])

    def stop_pilot(self, pilot: Pilot) -> None:
        options = ["--batch", "--signal=TERM"] if pilot.is_running else []
        _run_command(["scancel", *self._cluster_options, *options, str(pilot.job_id)])
        with suppress(OSError):
            self._markers.add_marker(pilot)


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
        raise BatchError(f"cannot parse the output of squeue: {line!r}") from error


def format_script(settings: PilotSettings) -> str:
    """The worker reads its cores and memory from the allocation, which sbatch options may have changed."""
    command = settings.format_worker_command("$SLURM_JOB_ID", "$SLURMD_NODENAME")
    return f"#!/bin/sh\n{_SIGNAL_RELAY}{command}"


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
    return run_batch_command(command, input_text, environment)
