"""`skyledger pilots`: workers that run in a batch system."""

import contextlib
import re
import shlex
import time
from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    MAX_COUNT,
    MAX_DURATION_S,
    ClusterOption,
    JsonOption,
    create_directory,
    create_duration_option,
    create_memory_option,
    print_diagnostic,
    print_json,
    print_text,
)
from skyledger.config.cluster import Role, load_cluster
from skyledger.deploy.batch import MAX_SIGNAL_ADVANCE_S, BatchError, BatchQueue, PilotSettings
from skyledger.deploy.htcondor import HTCondorQueue
from skyledger.deploy.pilots import PilotPool, PoolStatus
from skyledger.deploy.processes import SKYLEDGER_COMMAND
from skyledger.deploy.rehearsal import get_rehearsal_marker
from skyledger.deploy.slurm import SlurmQueue
from skyledger.net.rpc import Identity
from skyledger.net.tls import Credentials
from skyledger.system.errors import InputError

_JOB_NAME = re.compile(r"[A-Za-z0-9_.-]{1,100}")


def _create_command(
    create_queue: Callable[[PilotSettings], BatchQueue], system_name: str
) -> Callable[..., None]:
    def run_pilots(
        site: Annotated[str, typer.Option(help="The site to work for.")],
        pilot_count: Annotated[
            int, typer.Option("--count", min=0, max=MAX_COUNT, help="Pilots to keep. 0 drains all.")
        ],
        submit_options: Annotated[list[str] | None, typer.Argument(metavar="[-- SUBMIT_OPTION...]")] = None,
        cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
        core_count: Annotated[
            int | None,
            typer.Option("--cores", min=1, max=MAX_COUNT, help="CPUs to request. Default: --slots, or 1."),
        ] = None,
        memory_gb: Annotated[
            float | None,
            create_memory_option("Memory to request. Default: Slurm's, or with HTCondor 1 and 2 per core."),
        ] = None,
        slot_count: Annotated[
            int | None,
            typer.Option(
                "--slots", min=1, max=MAX_COUNT, help="Concurrent jobs. Default: one per allocated CPU."
            ),
        ] = None,
        time_limit_minutes: Annotated[
            int, typer.Option(min=1, max=MAX_DURATION_S // 60, help="Each pilot's time limit.")
        ] = 720,
        drain_s: Annotated[
            int,
            typer.Option(
                "--drain-seconds", min=1, max=65535, help="Start no job this long before the limit."
            ),
        ] = 1800,
        stages: Annotated[str, typer.Option(help="As for `node worker`.", show_default=False)] = "",
        launcher: Annotated[
            str,
            typer.Option(
                help="Starts the worker, such as 'apptainer exec IMAGE'. It must pass on SIGTERM.",
                show_default=False,
            ),
        ] = "",
        executable: Annotated[
            str | None,
            typer.Option(help="The skyledger program on compute nodes. Default: this installation."),
        ] = None,
        job_name: Annotated[
            str | None, typer.Option(help="Identifies the pool. Default: skyledger-SITE.")
        ] = None,
        log_directory: Annotated[
            Path | None, typer.Option(help="Default: logs/ beside the cluster file.")
        ] = None,
        interval_s: Annotated[
            float, create_duration_option("--interval", "Seconds between polls.", min_s=0.1)
        ] = 30,
        once: Annotated[bool, typer.Option("--once", help="Adjust the queue once and exit.")] = False,
        as_json: JsonOption = False,
    ) -> None:
        cluster = load_cluster(cluster_path)
        cluster.check_site(site)
        Credentials(
            cluster, cluster_path.parent, Identity(site, Role.WORKER)
        )  # Fails here, not in each pilot.
        if time_limit_minutes * 60 <= drain_s + MAX_SIGNAL_ADVANCE_S:
            raise InputError(
                f"--time-limit-minutes {time_limit_minutes} must exceed --drain-seconds {drain_s} by more "
                f"than {MAX_SIGNAL_ADVANCE_S} s, or pilots would drain at their start"
            )
        if not job_name and (marker := get_rehearsal_marker(cluster_path)).exists():
            raise InputError(
                f"{marker} marks a rehearsal, which would count and drain the real cluster's pilots under "
                f"the default name; pass a --job-name of its own, such as rehearsal-{site}"
            )
        if not _JOB_NAME.fullmatch(job_name := job_name or f"skyledger-{site}"):
            raise InputError(
                f"--job-name: expected 1 to 100 letters, digits, '_', '.' or '-', got {job_name!r}"
            )
        settings = PilotSettings(
            job_name=job_name,
            cluster_path=cluster_path.absolute(),
            site=site,
            slot_count=slot_count,
            core_count=core_count,
            memory_gb=memory_gb,
            time_limit_minutes=time_limit_minutes,
            drain_s=drain_s,
            log_directory=create_directory("--log-directory", log_directory or cluster_path.parent / "logs"),
            submit_options=submit_options or (),
            command=[*_split_launcher(launcher), *([executable] if executable else SKYLEDGER_COMMAND)],
            stages=stages,
        )
        pool = PilotPool(create_queue(settings), pilot_count, drain_s)
        # A failure now is probably a wrong option, so it is fatal.
        status = pool.reconcile_queue(time.monotonic())
        _print_status(status, as_json)
        if not once:
            with contextlib.suppress(KeyboardInterrupt):
                _poll_queue(pool, status, pilot_count, interval_s, as_json)

    run_pilots.__doc__ = (
        f"Keep long-lived workers in {system_name}, and replace each as it drains before its time limit."
    )
    return run_pilots


run_slurm_pilots = _create_command(SlurmQueue, "a Slurm queue")
run_htcondor_pilots = _create_command(HTCondorQueue, "an HTCondor pool")


def _split_launcher(launcher: str) -> list[str]:
    try:
        return shlex.split(launcher)
    except ValueError as error:
        raise InputError(f"--launcher: {error} in {launcher!r}") from error


def _poll_queue(
    pool: PilotPool, status: PoolStatus, pilot_count: int, interval_s: float, as_json: bool
) -> None:
    while pilot_count or status.draining:
        time.sleep(interval_s)
        try:
            previous_status, status = status, pool.reconcile_queue(time.monotonic())
        except BatchError as error:
            print_diagnostic(f"warning: {error}")
            continue
        if status != previous_status:
            _print_status(status, as_json)


def _print_status(status: PoolStatus, as_json: bool) -> None:
    if as_json:
        print_json(status)
        return
    line = f"{len(status.running)} running, {len(status.pending)} pending, {len(status.draining)} draining"
    for reason, job_ids in status.pending_reasons.items():
        line += f"; {len(job_ids)} pending: {reason}"
    if status.failed:
        line += (
            f"; {len(status.failed)} did not start or ended at once: see job {status.failed[0]} and its log"
        )
    for reason, job_ids in status.failure_reasons.items():
        line += f"; {len(job_ids)} failed: {reason}"
    if status.is_backing_off:
        line += "; submitting one pilot at a time, with backoff"
    print_text(f"{time.strftime('%F %T')} {line}")
