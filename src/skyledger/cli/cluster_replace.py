"""`skyledger cluster replace-node`."""

from typing import Annotated

import typer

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
from skyledger.deploy.replacement import check_node_is_down, validate_replacement, write_address
from skyledger.node.reloading import RELOAD_INTERVAL_S
from skyledger.system.errors import InputError


def replace_node(
    name: Annotated[str, typer.Argument(metavar="NODE", help="A registry node or store: SITE-ROLE-INDEX.")],
    address: Annotated[str, typer.Option(help="HOST:PORT of the replacement.")],
    is_decommissioned: Annotated[
        bool, typer.Option("--decommissioned", help="Confirm that the old machine can never run NODE again.")
    ] = False,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    as_json: JsonOption = False,
) -> None:
    """Give a node's name to a new machine, which starts blank and catches up."""
    cluster = load_cluster(cluster_path)
    validate_replacement(cluster, name, address)
    node, (host, port) = cluster.nodes[name], split_address(address)
    if not is_decommissioned:
        raise InputError(
            f"two machines that run as {name} can lose data; make sure that {node.host} can never run it "
            "again, then pass --decommissioned"
        )

    async def check_old_machine() -> None:
        async with open_operator_network(cluster, cluster_path.parent, site) as network:
            await check_node_is_down(network, node)

    if is_changed := (host, port) != (node.host, node.port):
        run_coroutine(check_old_machine())
        write_address(cluster_path, node, address)
    steps = [
        f"Copy {cluster_path} to every machine; a site that keeps its own copy repeats this command. "
        f"Running processes apply it within {RELOAD_INTERVAL_S:g} s, without a restart.",
        f"On {host}, with no data for {name}, run `skyledger cluster up --host {host}`. "
        "If that machine is already up, run `skyledger cluster down` there first.",
        "Run `skyledger cluster check`, which names the nodes that still have the old address.",
    ]
    if as_json:
        print_json({"name": name, "address": address, "is_changed": is_changed, "next_steps": steps})
        return
    print(f"{name} is {'now' if is_changed else 'already'} at {address} in {cluster_path}. Next:")
    for number, step in enumerate(steps, 1):
        print(f"  {number}. {step}")
