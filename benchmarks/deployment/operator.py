"""The operator's commands, each timed as a separate process."""

import asyncio
import random
import subprocess
import sys
import threading
import time
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from benchmarks.deployment.records import append_record
from skyledger.config.campaign import load_campaign
from skyledger.config.cluster import load_cluster
from skyledger.formats.catalog import OBJECTS_PER_PATCH
from skyledger.net.rpc import RpcError
from skyledger.testbed.cluster import open_site_operator

SKYLEDGER = (sys.executable, "-m", "skyledger")
REGISTRY_PORT = 7400
STORE_PORT = 7500
STATUS_INTERVAL_S = 1.0
STATUS_TIMEOUT_S = 5.0


def configure_cluster(
    cluster: Path,
    sites: Annotated[list[str], typer.Argument(help="NAME/REGISTRY_HOST,.../STORE_HOST,.../WORKER_HOST,...")],
) -> None:
    """Write the cluster file, its certificates and its seeds. A repeated host gets successive ports."""
    sections = []
    for site in sites:
        name, registry_hosts, store_hosts, worker_hosts = site.split("/")
        sections += [
            f"[sites.{name}]",
            f"registry = {_list_addresses(registry_hosts.split(','), REGISTRY_PORT)}",
            f"stores = {_list_addresses(store_hosts.split(','), STORE_PORT)}",
            f"workers = [{{ hosts = {worker_hosts.split(',')} }}]" if worker_hosts else "",
        ]
    cluster.parent.mkdir(parents=True, exist_ok=True)
    cluster.write_text("\n".join(sections) + "\n")
    subprocess.run([*SKYLEDGER, "cluster", "init", "--cluster", cluster], check=True)


def publish_campaign(cluster: Path, site: str, scenario: Path, output_directory: Path) -> None:
    """Submit the scenario's campaign, publish it and verify the release."""
    for name, *arguments in ("submit", str(scenario)), ("release publish", "--wait"), ("release verify",):
        result = _time_command(cluster, site, output_directory, name, *arguments)
        print(result.stdout, result.stderr, flush=True)
        result.check_returncode()


def observe_site(
    cluster: Path, site: str, scenario: Path, output_directory: Path, query_interval_s: float = 1.0
) -> None:
    """Record the site's status, and the latency of queries with random keys, until interrupted."""
    arguments = cluster, site, scenario, output_directory, query_interval_s
    threading.Thread(target=_time_queries, args=arguments, daemon=True).start()
    asyncio.run(_record_statuses(cluster, site, output_directory))


def _list_addresses(hosts: list[str], first_port: int) -> list[str]:
    return [f"{host}:{first_port + hosts[:index].count(host)}" for index, host in enumerate(hosts)]


async def _record_statuses(cluster: Path, site: str, output_directory: Path) -> None:
    async with open_site_operator(load_cluster(cluster), cluster.parent, site) as client:
        while True:
            try:
                status = await client.get_status(timeout_s=STATUS_TIMEOUT_S)
                append_record(output_directory, "statuses", msgspec.to_builtins(status))
            except RpcError as error:
                print(f"{time.time():.1f}: {error}", flush=True)
            await asyncio.sleep(STATUS_INTERVAL_S)


def _time_queries(
    cluster: Path, site: str, scenario: Path, output_directory: Path, interval_s: float
) -> None:
    campaign = load_campaign(scenario)
    if (survey := campaign.exposures.synthetic) is None:
        raise ValueError(f"{scenario}: random queries require [exposures.synthetic]")
    while True:
        # The last third of the HEALPix indexes are southern, as the scenarios' surveys are.
        patch = random.randrange(8 * 4**campaign.sky.patch_order, 12 * 4**campaign.sky.patch_order)
        queries = [
            ("status",),
            ("jobs why --patch", str(patch)),
            ("jobs why --exposure", str(random.randrange(survey.count))),
            ("trace --object", str(patch * OBJECTS_PER_PATCH)),
            ("trace --exposure", str(random.randrange(survey.count))),
        ]
        for query in queries:
            _time_command(cluster, site, output_directory, *query)
            time.sleep(interval_s)


def _time_command(
    cluster: Path, site: str, output_directory: Path, name: str, *arguments: str
) -> subprocess.CompletedProcess[str]:
    command = [*SKYLEDGER, *name.split(), *arguments, "--cluster", str(cluster), "--site", site]
    started_at = time.monotonic()
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    record = {"name": name, "duration_s": time.monotonic() - started_at, "exit_code": result.returncode}
    append_record(output_directory, "commands", {**record, "error": result.stderr[-200:]})
    return result
