"""`skyledger cluster resize-registry`."""

from typing import Annotated

import typer

from skyledger.cli.common import DEFAULT_CLUSTER_PATH, ClusterOption, JsonOption, print_json
from skyledger.config.cluster import Role, load_cluster
from skyledger.deploy.resizing import add_registry_nodes


def resize_registry(
    site: Annotated[str, typer.Argument(metavar="SITE", help="A site with three registry nodes.")],
    addresses: Annotated[list[str], typer.Option("--add", help="HOST:PORT of a new node. Give two.")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    as_json: JsonOption = False,
) -> None:
    """Grow a site's registry from three nodes to five. It takes effect when the site restarts."""
    is_changed = add_registry_nodes(cluster_path, site, addresses)
    cluster = load_cluster(cluster_path)
    nodes = {name: cluster.nodes[name].address for name in cluster.list_nodes(site, Role.REGISTRY)}
    steps = [
        f"Copy {cluster_path} to every machine, and the registry certificates of {site} to the new ones.",
        "Restart the other sites' nodes, one machine at a time.",
        f"End the pilots of {site}, and run `skyledger cluster down` on its machines.",
        "Run `skyledger cluster up` on those and on the new ones. The first start needs all five nodes.",
        "Run `skyledger cluster check --wait-seconds 600`.",
    ]
    if as_json:
        print_json({"site": site, "nodes": nodes, "is_changed": is_changed, "next_steps": steps})
        return
    print(f"{site} {'now' if is_changed else 'already'} has five registry nodes in {cluster_path}. Next:")
    for number, step in enumerate(steps, 1):
        print(f"  {number}. {step}")
