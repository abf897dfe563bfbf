"""`skyledger cluster upgrade`."""

import sys
from pathlib import Path

from skyledger.cli.cluster_up import DataDirectoryOption, HostsOption
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    SiteOption,
    open_operator_network,
    print_json,
    run_coroutine,
)
from skyledger.client.upgrade import commit_cluster_version
from skyledger.config.cluster import ClusterConfig, Role, load_cluster
from skyledger.deploy.assignment import is_listening, list_local_hosts, select_hosts
from skyledger.deploy.control import ControlRequest, call_supervisor
from skyledger.deploy.upgrade import needs_stamp, stamp_directories
from skyledger.net.certificates import create_certificates
from skyledger.net.tls import AUTHORITY, get_certificate_path, get_key_path
from skyledger.system.errors import InputError, SkyledgerError


def upgrade_cluster(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    requested_hosts: HostsOption = None,
    data_directory: DataDirectoryOption = None,
    site: SiteOption = None,
    as_json: JsonOption = False,
) -> None:
    """Prepare a stopped machine's data for this build. Anywhere else, commit this build's cluster version."""
    cluster_path = cluster_path.parent.resolve() / cluster_path.name
    cluster = load_cluster(cluster_path)
    data_directory = data_directory or cluster_path.parent / "data"
    hosts = (
        select_hosts(cluster, requested_hosts or []) if requested_hosts or list_local_hosts(cluster) else []
    )
    nodes = [node for node in cluster.nodes.values() if node.host in hosts]
    stamped_nodes, version = [], None
    if hosts and not call_supervisor(cluster_path, ControlRequest()) and not any(map(is_listening, nodes)):
        if nodes and not any((data_directory / node.name).is_dir() for node in nodes):
            raise InputError(f"{data_directory / nodes[0].name} does not exist; pass --data-directory")
        stamped_nodes = stamp_directories(cluster, cluster_path, hosts, data_directory)
        _issue_missing_certificates(cluster, cluster_path.parent)
    elif unstamped_nodes := [node.name for node in nodes if needs_stamp(data_directory / node.name)]:
        raise SkyledgerError(
            f"the directory of {unstamped_nodes[0]} can be upgraded only while this machine's nodes are "
            "stopped; run `skyledger cluster down` first"
        )
    else:
        if not hosts:  # The cluster file need not name the CA's machine.
            _issue_missing_certificates(cluster, cluster_path.parent)
        version = run_coroutine(_commit_version(cluster, cluster_path.parent, site))
    if as_json:
        print_json({"stamped": stamped_nodes, "cluster_version": version})
    elif version is None:
        print(f"this machine is stopped; stamped {len(stamped_nodes)} node(s). Next: `skyledger cluster up`")
    else:
        print(f"the running cluster has version {version}")


async def _commit_version(cluster: ClusterConfig, directory: Path, site: str | None) -> int:
    async with open_operator_network(cluster, directory, site) as network:
        return await commit_cluster_version(network, cluster)


def _issue_missing_certificates(cluster: ClusterConfig, directory: Path) -> None:
    """A later build may have more roles."""
    for site in cluster.all_sites:
        is_complete = all(get_certificate_path(directory, site, role).exists() for role in Role)
        if not is_complete and get_key_path(directory, site, AUTHORITY).exists():
            for path in create_certificates(cluster, directory, [site]):
                print(f"created {path}", file=sys.stderr)
