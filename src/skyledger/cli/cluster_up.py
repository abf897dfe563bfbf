"""`skyledger cluster up` and `cluster down`: the processes of this machine."""

import asyncio
from pathlib import Path
from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    create_directory,
    create_duration_option,
    print_diagnostic,
    print_json,
)
from skyledger.config.cluster import load_cluster
from skyledger.deploy.assignment import list_commands, remove_home_store, select_hosts
from skyledger.deploy.control import (
    MAX_STOP_TIMEOUT_S,
    ControlRequest,
    SupervisorStatus,
    call_supervisor,
    find_supervisor,
    start_supervisor,
)
from skyledger.deploy.supervisor import DEFAULT_STOP_TIMEOUT_S, Supervisor
from skyledger.net.rpc import Identity
from skyledger.net.tls import Credentials
from skyledger.system.errors import SkyledgerError
from skyledger.system.logs import configure_logging

HostsOption = Annotated[
    list[str] | None,
    typer.Option("--host", help="This machine in the cluster file; repeatable. Default: by name or IP."),
]
DataDirectoryOption = Annotated[
    Path | None, typer.Option(help="Has a subdirectory per node. Default: data/ beside the cluster file.")
]


def start_machine(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    requested_hosts: HostsOption = None,
    data_directory: DataDirectoryOption = None,
    log_directory: Annotated[Path | None, typer.Option(help="Default: logs/ in the data directory.")] = None,
    foreground: Annotated[
        bool, typer.Option("--foreground", help="Supervise in this process, as under systemd.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Start and supervise what the cluster file assigns to this machine. Safe to repeat."""
    cluster_path = cluster_path.parent.resolve() / cluster_path.name
    cluster = load_cluster(cluster_path)
    hosts = select_hosts(cluster, requested_hosts or [])
    data_directory = create_directory("--data-directory", data_directory or cluster_path.parent / "data")
    log_directory = create_directory("--log-directory", log_directory or data_directory / "logs")
    commands = list_commands(cluster, cluster_path, hosts, data_directory)
    for identity in dict.fromkeys(Identity(command.site, command.role) for command in commands):
        Credentials(cluster, cluster_path.parent, identity)  # Reports a missing key here instead of in a log.
    if foreground:
        configure_logging(f"supervisor-{hosts[0]}", None)
        asyncio.run(Supervisor(cluster_path, commands, log_directory).run())
        return
    status = find_supervisor(cluster_path, lambda: print_diagnostic("waiting for `cluster down` to finish"))
    was_running = status is not None
    if status is None:
        options = [f"--data-directory={data_directory}", f"--log-directory={log_directory}"]
        options += [f"--host={host}" for host in hosts]
        status = start_supervisor(cluster_path, options, log_directory / f"supervisor-{hosts[0]}.log")
    running_arguments = [remove_home_store(each.arguments) for each in status.processes]
    if running_arguments != [remove_home_store(each.format_arguments()) for each in commands]:
        raise SkyledgerError(
            f"{cluster_path} is up on this machine with other processes or options; "
            "run `skyledger cluster down` first"
        )
    if as_json:
        print_json({"was_running": was_running, "pid": status.pid, "processes": status.processes})
    else:
        _print_status(status, was_running)


def stop_machine(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    timeout_s: Annotated[
        float,
        create_duration_option(
            "--timeout", "Seconds for workers to finish running jobs.", max_s=MAX_STOP_TIMEOUT_S
        ),
    ] = DEFAULT_STOP_TIMEOUT_S,
    as_json: JsonOption = False,
) -> None:
    """Stop the processes that `cluster up` started on this machine. Their data stays."""
    status = call_supervisor(cluster_path, ControlRequest(stop_timeout_s=timeout_s))
    names = [process.name for process in status.processes] if status else []
    if as_json:
        print_json({"stopped": names})
    else:
        print(f"stopped {len(names)} process(es)" if status else f"{cluster_path} is not up on this machine")


def _print_status(status: SupervisorStatus, was_running: bool) -> None:
    print(f"{'already up' if was_running else 'started'}; the supervisor has pid {status.pid}")
    width = max(len(process.name) for process in status.processes)
    for process in status.processes:
        state = f"pid {process.pid}" if process.pid else "refused" if process.is_refused else "restarting"
        exits = f"  (exited {process.exit_count} time(s))" if process.exit_count else ""
        print(f"  {process.name:{width}}  {state:11}  {process.log_path}{exits}")
    if any(process.is_refused for process in status.processes):
        print("A refused node's log ends with the remedy. After it, run `cluster down` and `cluster up`.")
