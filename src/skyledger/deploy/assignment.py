"""The processes that the cluster file assigns to one machine."""

import ipaddress
import os
import socket
from collections.abc import Collection, Iterator, Sequence
from itertools import takewhile
from pathlib import Path

import msgspec

from skyledger.config.cluster import ClusterConfig, DashboardConfig, Node, Role
from skyledger.protocol.resources import MIB_PER_GB
from skyledger.system.errors import InputError
from skyledger.system.limits import detect_core_count, detect_memory_mib

CONNECT_TIMEOUT_S = 2.0


class NodeCommand(msgspec.Struct, frozen=True):
    """One `skyledger node` process, or with the reader's role one `skyledger dashboard` process."""

    name: str
    site: str
    role: Role
    cluster_path: Path
    data_directory: Path | None = None
    runtime_directory: Path | None = None
    slots: int | None = None
    core: int | None = None
    pipeline_path: Path | None = None
    dashboard: DashboardConfig | None = None
    home_store: str | None = None
    worker_count: int | None = None
    cores: int | None = None
    memory_gb: float | None = None

    def format_arguments(self) -> list[str]:
        options = {
            "--cluster": self.cluster_path,
            "--name": None if self.dashboard else self.name,
            "--site": self.site if self.role in (Role.WORKER, Role.READER) else None,
            "--data-directory": self.data_directory,
            "--runtime-directory": self.runtime_directory,
            "--slots": self.slots,
            "--cores": self.cores,
            "--memory-gb": self.memory_gb,
            "--count": self.worker_count,
            "--core": self.core,
            "--pipeline-path": self.pipeline_path,
            "--host": self.dashboard and self.dashboard.listen,
            "--port": self.dashboard and self.dashboard.port,
            "--home-store": self.home_store,
        }
        words = (str(word) for option in options.items() if option[1] is not None for word in option)
        return ["dashboard", *words] if self.dashboard else ["node", self.role.value, *words]


def remove_home_store(arguments: Sequence[str]) -> list[str]:
    """That option, the last, depends on other machines. A change only moves copies, and needs no restart."""
    return list(takewhile(lambda argument: argument != "--home-store", arguments))


def select_hosts(cluster: ClusterConfig, requested_hosts: Sequence[str]) -> list[str]:
    """Validate `requested_hosts`, or find this machine in the cluster file without any DNS query."""
    hosts = cluster.list_hosts()
    for host in requested_hosts:
        if host not in hosts:
            raise InputError(f"--host: the cluster file has no host {host!r}; its first is {hosts[0]!r}")
    hostname = socket.gethostname()
    selected_hosts = list(requested_hosts) or list_local_hosts(cluster)
    if not selected_hosts:
        raise InputError(f"the cluster file assigns nothing to this machine, {hostname!r}; pass --host")
    domain_names = [host for host in selected_hosts if host.lower().startswith(f"{hostname.lower()}.")]
    if not requested_hosts and len(domain_names) > 1:
        raise InputError(f"the host name {hostname!r} matches {' and '.join(domain_names)}; pass --host")
    return selected_hosts


def list_local_hosts(cluster: ClusterConfig) -> list[str]:
    return [host for host in cluster.list_hosts() if _is_local_host(host, socket.gethostname())]


def is_listening(node: Node) -> bool:
    """The first release takes no lock on its directories, and its nodes may run without a supervisor."""
    try:
        socket.create_connection((node.host, node.port), CONNECT_TIMEOUT_S).close()
    except OSError:
        return False
    return True


def list_commands(
    cluster: ClusterConfig, cluster_path: Path, hosts: Collection[str], data_directory: Path
) -> list[NodeCommand]:
    commands = [
        NodeCommand(node.name, node.site, node.role, cluster_path, data_directory / node.name)
        for node in cluster.nodes.values()
        if node.host in hosts
    ]
    for site, config in cluster.sites.items():
        if (dashboard := config.dashboard) and dashboard.host in hosts:
            name = f"{site}-dashboard"
            commands.append(NodeCommand(name, site, Role.READER, cluster_path, dashboard=dashboard))
        for host in sorted(set(hosts)):
            commands += _iterate_worker_commands(cluster, cluster_path, site, host)
    return commands


def _iterate_worker_commands(
    cluster: ClusterConfig, cluster_path: Path, site: str, host: str
) -> Iterator[NodeCommand]:
    cores = sorted(os.sched_getaffinity(0))
    groups = [group for group in cluster.sites[site].workers if host in group.host_names]
    home_store = _find_home_store(cluster, site, host)
    groups = [each for each in groups for _ in range(each.processes or (len(cores) if each.pin_cores else 1))]
    core_share = memory_share_gb = None  # A machine's only worker detects its resources itself.
    if len(groups) > 1:
        core_share = max(1, detect_core_count(os.environ) // len(groups))
        memory_share_gb = detect_memory_mib(os.environ) // len(groups) / MIB_PER_GB
    for index, group in enumerate(groups):
        yield NodeCommand(
            f"{site}-worker-{host}-{index}",
            site,
            Role.WORKER,
            cluster_path,
            slots=group.slots,
            core=cores[index % len(cores)] if group.pin_cores else None,
            home_store=home_store,
            cores=group.cores or (1 if group.pin_cores else core_share),
            memory_gb=group.memory_gb or memory_share_gb,
        )


def _find_home_store(cluster: ClusterConfig, site: str, host: str) -> str | None:
    """Home stores fill the disks evenly only if each worker host has one store, and no other host has any."""
    stores = [cluster.nodes[name] for name in cluster.list_nodes(site, Role.STORE)]
    worker_hosts = {name for group in cluster.sites[site].workers for name in group.host_names}
    if sorted(store.host for store in stores) != sorted(worker_hosts):
        return None
    return next((store.name for store in stores if store.host == host), None)


def _is_local_host(host: str, hostname: str) -> bool:
    try:
        address = ipaddress.ip_address(host)
    except ValueError:
        host, hostname = host.lower(), hostname.lower()
        return host in ("localhost", hostname, hostname.partition(".")[0]) or host.startswith(f"{hostname}.")
    try:
        with socket.socket(socket.AF_INET if address.version == 4 else socket.AF_INET6) as probe:
            probe.bind((host, 0))
    except OSError:
        return False
    return True
