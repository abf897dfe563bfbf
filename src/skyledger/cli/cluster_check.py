"""`skyledger cluster check`."""

import statistics
from pathlib import Path
from random import Random
from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    SiteOption,
    create_duration_option,
    open_operator_network,
    print_json,
    run_coroutine,
)
from skyledger.config.cluster import load_cluster
from skyledger.deploy.check import CheckReport, ClusterChecker, NodeReport
from skyledger.system.process import raise_descriptor_limit

MAX_PRINTED_PROBLEMS = 30
MAX_PRINTED_SUBJECTS = 5


def run_check(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    sample_count: Annotated[
        int,
        typer.Option("--samples", min=0, max=20, help="Links to measure per ordered pair of sites; 0: none."),
    ] = 1,
    wait_s: Annotated[
        float, create_duration_option("--wait-seconds", "Time to wait for nodes that are still starting.")
    ] = 0,
    as_json: JsonOption = False,
) -> None:
    """Check every node, each site's quorums and copies, and a sample of the links."""
    raise_descriptor_limit()
    report = run_coroutine(_check_cluster(cluster_path, site, sample_count, wait_s))
    if as_json:
        print_json(report)
    else:
        _print_report(report)
    if report.problems:
        raise typer.Exit(1)


async def _check_cluster(
    cluster_path: Path, site: str | None, sample_count: int, wait_s: float
) -> CheckReport:
    cluster = load_cluster(cluster_path)
    async with open_operator_network(cluster, cluster_path.parent, site) as network:
        checker = ClusterChecker(cluster, cluster_path.parent, network, Random())
        return await checker.check_cluster(sample_count, wait_s)


def _print_report(report: CheckReport) -> None:
    for site in dict.fromkeys(node.site for node in report.nodes):
        print(f"{site}: {_describe_site([node for node in report.nodes if node.site == site])}")
    width = max(len(node.name) for node in report.nodes)
    for link in report.links:
        figures = f"{link.measurement.round_trip_ms:6.1f} ms {link.measurement.mbit_s:7,.0f} Mbit/s"
        print(f"  {link.source:{width}} > {link.target:{width}} {figures}")
    for problem in report.problems[:MAX_PRINTED_PROBLEMS]:
        subjects = ", ".join(problem.subjects[:MAX_PRINTED_SUBJECTS])
        if (omitted_count := len(problem.subjects) - MAX_PRINTED_SUBJECTS) > 0:
            subjects += f" and {omitted_count} more"
        print(f"problem: {subjects}: {problem.message}")
    print(f"{len(report.problems)} problem(s)" if report.problems else f"ok: version {report.build_id}")


def _describe_site(nodes: list[NodeReport]) -> str:
    reachable_nodes = [node for node in nodes if node.is_reachable]
    parts = [f"{len(reachable_nodes)} of {len(nodes)} nodes answer"]
    if reachable_nodes:
        parts += [
            f"median round trip {statistics.median(node.round_trip_ms for node in reachable_nodes):.1f} ms",
            f"clocks within {max(abs(node.clock_offset_s) for node in reachable_nodes):.2f} s",
            f"at least {min(node.free_bytes for node in reachable_nodes) / 1e9:,.1f} GB free on each",
        ]
    return ", ".join(parts)
