"""`skyledger cluster init`."""

from typing import Annotated

import typer

from skyledger.cli.common import DEFAULT_CLUSTER_PATH, ClusterOption, JsonOption, print_json
from skyledger.node.setup import initialize_cluster


def run_init(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: Annotated[str | None, typer.Option(help="Initialize only this site. Default: all sites.")] = None,
    as_json: JsonOption = False,
) -> None:
    """Create certificates and registry seeds beside the cluster file. Safe to repeat."""
    report = initialize_cluster(cluster_path, site)
    if as_json:
        print_json(report)
        return
    for path in (*report.seed_directories, *report.certificates):
        print(f"created {path}")
    if not report.seed_directories and not report.certificates:
        print("already initialized; nothing changed")
