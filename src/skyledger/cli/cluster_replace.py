"""`skyledger cluster replace-node`."""

from typing import Annotated

import typer
from msgspec.structs import replace

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    SiteOption,
    open_operator_network,
    print_json,
    run_coroutine,
)
from skyledger.config.cluster import load_cluster
from skyledger.config.hosts import split_address
from skyledger.deploy.replacement import (
    choose_incarnation,
    find_running_replacement,
    validate_replacement,
    write_replacement,
)
from skyledger.node.reloading import RELOAD_INTERVAL_S


def replace_node(
    name: Annotated[str, typer.Argument(metavar="NODE", help="A registry node or store: SITE-ROLE-INDEX.")],
    address: Annotated[
        str | None, typer.Option(help="HOST:PORT of the replacement, if it differs from the old machine's.")
    ] = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give a node's name to a new machine. Once that has started, the cluster rejects the old one."""
    cluster = load_cluster(cluster_path)
    validate_replacement(cluster, name, address)
    node, incarnation = cluster.nodes[name], cluster.get_incarnation(name)
    is_repeated = address is not None and split_address(address) == (node.host, node.port) and incarnation > 0
    address = address or node.address
    host, port = split_address(address)

    async def prepare_replacement() -> int:
        if (host, port) != (node.host, node.port):
            async with open_operator_network(cluster, cluster_path.parent, site) as network:
                if running_incarnation := await find_running_replacement(network, cluster, name, address):
                    return running_incarnation
            cluster.move_node(replace(node, host=host, port=port))
        async with open_operator_network(cluster, cluster_path.parent, site) as network:
            running_incarnation = await find_running_replacement(network, cluster, name, address)
            return running_incarnation or await choose_incarnation(network, cluster, name)

    if not is_repeated:
        incarnation = run_coroutine(prepare_replacement())
        write_replacement(cluster_path, node, address, incarnation)
    steps = [
        f"Copy {cluster_path} to every machine; a site that keeps its own copy repeats this command. "
        f"Running processes apply it within {RELOAD_INTERVAL_S:g} s, without a restart.",
        f"On {host}, with no data for {name}, run `skyledger cluster up --host {host}`. "
        "If that machine is already up, run `skyledger cluster down` there first.",
        "Run `skyledger cluster check`, which names the nodes that still have the old address.",
    ]
    worker_hosts = {each for group in cluster.all_sites[node.site].workers for each in group.host_names}
    if node.host in worker_hosts and host not in worker_hosts:
        key = f"sites.{node.site}.workers"
        steps.insert(0, f"If {host} also takes over the workers of {node.host}, change the host in {key}.")
    if as_json:
        replacement = {"name": name, "address": address, "incarnation": incarnation}
        print_json(replacement | {"is_changed": not is_repeated, "next_steps": steps})
        return
    description = f"incarnation {incarnation} at {address} in {cluster_path}"
    if is_repeated:
        print(f"{name} is already {description}. To replace it again at that address, omit --address. Next:")
    else:
        print(f"{name} is now {description}. Next:")
    for number, step in enumerate(steps, 1):
        print(f"  {number}. {step}")
