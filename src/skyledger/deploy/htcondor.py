"""Submits, lists and drains pilots that run as HTCondor jobs, on machines that share their files."""

import getpass
import hashlib
import os
import re
import shlex
import tempfile
from pathlib import Path
from urllib.parse import quote

from skyledger.deploy.batch import (
    WORKER_MEMORY_GB,
    BatchError,
    DrainMarkers,
    Pilot,
    PilotSettings,
    run_batch_command,
)
from skyledger.protocol.resources import convert_to_mib
from skyledger.system.errors import InputError

DEFAULT_MEMORY_GB_PER_CORE = 2  # HTCondor's own default is too small for a worker.
ENDED_RETENTION_S = 600  # An ended job otherwise leaves the queue at once, and its failure would be unseen.
# HTCondor sends no signal before a time limit, and after `condor_rm` a machine waits for 10 minutes at most.
# So each pilot watches its own time and its marker.
_DRAIN_WATCHER = """(deadline=$(($(date +%s) + {uptime_s}))
 until [ -e {marker_directory}/"$1" ] || [ "$(date +%s)" -ge $deadline ]; do sleep 5; done
 kill -TERM $$) &
"""

_SUBMIT_COMMAND = re.compile(r"\+?[A-Za-z_][\w.]*\s*=.*(?<!\\)")
_GETENV_COMMAND = re.compile(r"getenv\s*=", re.IGNORECASE)
_SHELL_NAME = re.compile(r"[A-Za-z_][A-Za-z0-9_]*")
_DEFAULTED_VARIABLES = ("PATH", "HOME")  # A shell or HTCondor supplies these to a job that has none.
_SUBMISSION_LINE = re.compile(r"^(\d+)\.0 - \1\.0$", re.MULTILINE)
_ATTRIBUTES = (
    "ClusterId",
    "JobStatus",
    "int(JobStatus == 2 ? time() - EnteredCurrentStatus : RemoteWallClockTime)",
    "SkyledgerTimeLimit",
    "HoldReasonCode",
    "HoldReason",
)
_PILOT_LINE = re.compile(r"^(\d+)\t([1-7])\t(-?\d+)\t(\d+)\t(\w+)\t(.*)$", re.MULTILINE)
# By JobStatus. HTCondor never releases a job that it has held, as Slurm does not after REQUEUE_HOLD.
_STATES = dict(
    enumerate(("PENDING", "RUNNING", "CANCELLED", "COMPLETED", "REQUEUE_HOLD", "COMPLETING", "SUSPENDED"), 1)
)
_DELIBERATE_HOLD_CODES = ("1", "15")  # By `condor_hold`, and by `hold = true`.


class HTCondorQueue:
    def __init__(self, settings: PilotSettings) -> None:
        for option in settings.submit_options:
            if not _SUBMIT_COMMAND.fullmatch(option):
                raise InputError(f"expected a submit command of the form KEY=VALUE after --, got {option!r}")
        if not str(settings.log_directory).isprintable():
            raise InputError(f"--log-directory: a submit file cannot name {str(settings.log_directory)!r}")
        self._settings = settings
        self._markers = DrainMarkers(settings, "htcondor")
        self._memory_gb = settings.memory_gb or (
            WORKER_MEMORY_GB + DEFAULT_MEMORY_GB_PER_CORE * settings.requested_core_count
        )

    def list_pilots(self) -> list[Pilot]:
        constraint = f'JobBatchName =?= "{self._settings.job_name}" && Owner =?= "{getpass.getuser()}"'
        output = run_batch_command(["condor_q", "-constraint", constraint, "-af:t", *_ATTRIBUTES])
        return self._markers.mark_pilots([_parse_pilot(*fields) for fields in _PILOT_LINE.findall(output)])

    def submit_pilot(self) -> int:
        output = run_batch_command(["condor_submit", "-terse", "-"], self._format_submit_file())
        if not (job_ids := _SUBMISSION_LINE.findall(output)):
            raise BatchError(f"the output of condor_submit -terse has no line with a job id: {output!r}")
        return int(job_ids[-1])

    def stop_pilot(self, pilot: Pilot) -> None:
        if not pilot.is_running:
            run_batch_command(["condor_rm", str(pilot.job_id)])
            return
        try:
            self._markers.add_marker(pilot)
        except OSError as error:
            raise BatchError(f"cannot drain job {pilot.job_id}: {error}") from error

    def _format_submit_file(self) -> str:
        settings = self._settings
        log_name = f"{settings.site}-pilot-$(ClusterId).log"
        lines = [
            "getenv = false",  # Every user of the pool can read a job's ClassAd.
            "should_transfer_files = NO",
            f"output = {log_name}",
            f"error = {log_name}",
            *settings.submit_options,  # The user's commands override those above, but not those below.
            f"initialdir = {str(settings.log_directory).replace('$', '$(DOLLAR)')}",
            "executable = /bin/sh",
            "transfer_executable = false",
            f"arguments = {self._write_script().name} $(ClusterId)",
            f"request_cpus = {settings.requested_core_count}",
            f"request_memory = {convert_to_mib(self._memory_gb)}",
            f"batch_name = {settings.job_name}",
            f"MY.SkyledgerTimeLimit = {60 * settings.time_limit_minutes}",
            "want_graceful_removal = true",
            f"job_max_vacate_time = {settings.drain_s}",
            f"leave_in_queue = time() - EnteredCurrentStatus < {ENDED_RETENTION_S} || JobStatus == 2",
            "queue 1",
        ]
        return "\n".join(lines) + "\n"

    def _write_script(self) -> Path:
        """Its name is its digest, because queued pilots of other settings have yet to read theirs."""
        settings = self._settings
        watcher = _DRAIN_WATCHER.format(
            uptime_s=60 * settings.time_limit_minutes - settings.drain_s,
            marker_directory=shlex.quote(str(self._markers.directory)),
        )
        limits = f"--cores={settings.requested_core_count}", f"--memory-gb={self._memory_gb}"
        command = settings.format_worker_command("$1", "$(uname -n)", *limits)
        if not any(map(_GETENV_COMMAND.match, settings.submit_options)):
            watcher = f". {shlex.quote(str(self._write_environment()))}\n{watcher}"
        script = (watcher + command).encode()
        path = settings.log_directory / f".pilot-{hashlib.sha256(script).hexdigest()[:16]}.sh"
        try:
            if not (path.exists() and path.read_bytes() == script):
                path.write_bytes(script)
        except OSError as error:
            raise BatchError(f"cannot write the pilots' script: {error}") from error
        return path

    def _write_environment(self) -> Path:
        """Only the owner can read it. What HTCondor or the user's `environment` command sets has priority."""
        settings, lines = self._settings, []
        for name in filter(_SHELL_NAME.fullmatch, os.environ):
            is_overridden = any(re.search(rf"\b{name}=", option) for option in settings.submit_options)
            guard = "" if name in _DEFAULTED_VARIABLES and not is_overridden else f'[ "${{{name}+set}}" ] || '
            lines.append(f"{guard}export {name}={shlex.quote(os.environ[name])}\n")
        path = settings.log_directory / f".skyledger-environment-{quote(settings.job_name, safe='')}"
        try:
            with tempfile.NamedTemporaryFile(dir=path.parent, prefix=path.name, delete=False) as file:
                file.write(os.fsencode("".join(lines)))
            os.replace(file.name, path)
        except OSError as error:
            raise BatchError(f"cannot write the pilots' environment: {error}") from error
        return path


def _parse_pilot(
    job_id: str, status: str, elapsed: str, limit: str, hold_code: str, hold_reason: str
) -> Pilot:
    state, elapsed_s, reason = _STATES[int(status)], max(int(elapsed), 0), ""
    if state == "REQUEUE_HOLD":
        reason = f"held: {hold_reason}"
        state = "PENDING" if hold_code in _DELIBERATE_HOLD_CODES else state
    if state == "PENDING":
        elapsed_s = 0  # `RemoteWallClockTime` has the runs before an eviction.
    return Pilot(int(job_id), state, elapsed_s, int(limit) - elapsed_s, reason)
