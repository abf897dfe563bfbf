"""`skyledger status` and `transfers`."""

import itertools
import math
from typing import Annotated

import typer
from rich.console import Console
from rich.filesize import decimal as format_bytes
from rich.table import Column, Table

from skyledger.api.client import Client
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    CampaignOption,
    ClusterOption,
    JsonOption,
    SiteOption,
    format_catalog_rows,
    print_json,
    print_text,
    run_as_operator,
)
from skyledger.client.operator import OperatorClient
from skyledger.ledger.next_steps import describe_next_step
from skyledger.protocol.operator import SiteStatus, Status, Transfer
from skyledger.system.errors import ReleaseRefusedError

MIN_PRINTED_LAG = 100  # A healthy follower may be a few entries behind.

console = Console(highlight=False, markup=False)


def show_status(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    watch: Annotated[
        bool,
        typer.Option(
            "--watch",
            help="Repeat every second. Exit with code 3 if the campaign is blocked, cancelled or superseded.",
        ),
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show the campaign's progress as one site sees it."""
    client, print_status = Client(cluster_path, site), print_json if as_json else _print_status
    if not watch:
        print_status(client.get_status(campaign))
    elif client.wait_for_campaign(campaign, report_status=print_status).state not in (
        "complete",
        "published",
    ):
        raise typer.Exit(ReleaseRefusedError.exit_code)


def show_transfers(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH, site: SiteOption = None, as_json: JsonOption = False
) -> None:
    """Show each link's cap, backlog and traffic, and the transfers that hold up the most jobs."""

    status = run_as_operator(cluster_path, site, OperatorClient.get_status)
    sites, pairs = status.sites, list(itertools.permutations(status.sites, 2))
    routes = {f"{source}>{target}": status.get_route(source, target) for source, target in pairs}
    relayed = {f"{source}>{target}": sites[target].relayed_bytes.get(source, 0) for source, target in pairs}
    links = {
        f"{source}>{target}": counters
        for target in sites
        for source, counters in sites[target].inbound_links.items()
    }
    stragglers = sorted((item for status in sites.values() for item in status.slow_transfers), reverse=True)
    stale_sites = [name for name, each in status.get_members().items() if each.stale]
    caps = {name: status.link_mbit_s for name, status in sites.items()}
    if as_json:
        print_json(
            {
                "links": links,
                "link_mbit_s": caps,
                "stragglers": stragglers,
                "stale_sites": stale_sites,
                "routes": routes,
                "relayed_bytes": relayed,
            }
        )
        return
    _print_transfers(links, caps, stragglers)
    for link, route in routes.items():
        if route != "direct" or relayed[link]:
            print(
                f"{link} is {route or 'unknown'}; {format_bytes(relayed[link])} came through the third site"
            )
    for name in stale_sites:
        print(f"STALE: the figures for links to {name} are {sites[name].age_s:.0f} s old")


def create_table(first_header: str, *headers: str) -> Table:
    columns = (Column(header, justify="right") for header in headers)
    return Table(Column(first_header, no_wrap=True), *columns, box=None, pad_edge=False)


def _print_status(status: Status) -> None:
    if any(item.name != status.campaign for item in status.open_campaigns):
        _print_open_campaigns(status)
    print(f"campaign {status.campaign}: {status.state}" if status.campaign else "no campaign")
    if status.stale:
        print(f"STALE: {status.observer} has no ledger quorum, so these counts are frozen")
        print(f"{status.observer} itself has done {status.local_done_job_count:,} jobs")
    print(
        f"accepted {status.accepted_job_count:,} of {status.total_job_count:,} jobs "
        f"({_format_percentage(status.accepted_job_count, status.total_job_count)}); "
        f"provisionally done {_format_percentage(status.done_job_count, status.total_job_count)}"
    )
    if status.finish_limit:
        jobs = " and ".join(f"{count:,} {stage}" for stage, count in status.remaining_job_counts.items())
        if len(status.stages) > 2:  # The table of stages has the counts.
            jobs = f"{sum(status.remaining_job_counts.values()):,}"
        print(f"remaining: {jobs} jobs, {_format_remaining_time(status)}, limited by {status.finish_limit}")
    print(f"excluded {status.excluded_job_count:,} of the {status.done_job_count:,} done jobs")
    if status.reused_job_count:
        print(f"reused {status.reused_job_count:,} of the {status.accepted_job_count:,} accepted jobs")
    print(f"catalog: {format_catalog_rows(status.catalog_row_count, status.dropped_row_count)}")
    if len(status.stages) > 2:
        _print_stages(status)
    table = create_table("site", "state", "owned", "accepted", "done", "refused", "failed", "slots")
    for name, site in status.sites.items():
        counts = (
            site.owned_job_count,
            site.accepted_job_count,
            site.done_job_count,
            site.refused_job_count,
            site.failed_job_count,
            site.slot_count,
        )
        table.add_row(name, describe_site_state(site), *(f"{count:,}" for count in counts))
    console.print(table)
    for name, site in status.sites.items():
        if site.drain_blockers:
            print(f"draining {name}: {'; '.join(site.drain_blockers)}")
        for item in site.refused_workers:
            print_text(f"{item.worker_count} worker(s) at {name} ({', '.join(item.workers)}): {item.problem}")
        if site.repair_block_count:
            print(f"repair at {name}: {site.repair_block_count:,} block(s) left to check or restore")
        for group, lags in site.follower_lags.items():
            for node, entry_count in lags.items():
                if entry_count >= MIN_PRINTED_LAG and not site.stale:
                    print(f"{node} is {entry_count:,} entries behind the {group}'s leader")
    for problem in status.problem_details:
        print_text(f"problem: {problem} [{problem.severity}]")
    if status.release:
        print(f"release: {status.release}")
    print(f"next step: {describe_next_step(status)}")


def _print_open_campaigns(status: Status) -> None:
    table = create_table(
        "open campaign", "state", "share", "busy slots", "jobs", "accepted", "done", "critical"
    )
    for item in status.open_campaigns:
        table.add_row(
            item.name,
            item.state,
            f"{item.share:g}",
            f"{item.busy_slot_count:,}",
            f"{item.total_job_count:,}",
            *(
                _format_percentage(count, item.total_job_count)
                for count in (item.accepted_job_count, item.done_job_count)
            ),
            str(item.critical_problem_count),
        )
    console.print(table)
    print("--campaign selects the one below\n")


def _print_stages(status: Status) -> None:
    table = create_table("stage", "phase", "jobs", "accepted", "done", "excluded", "approval")
    for name, stage in status.stages.items():
        counts = stage.job_count, stage.accepted_job_count, stage.done_job_count, stage.excluded_job_count
        table.add_row(name, str(stage.phase), *(f"{count:,}" for count in counts), stage.approval or "-")
    console.print(table)


def _format_remaining_time(status: Status) -> str:
    if status.remaining_s is None:
        prefix, minutes = "at least", math.floor((status.min_remaining_s or 0) / 60)
    else:
        prefix, minutes = "about", math.ceil(status.remaining_s / 60)
    return f"{prefix} {minutes // 60:,} h {minutes % 60} min"


def _format_percentage(count: int, total_count: int) -> str:
    """Round down, so that 100% means every job."""
    return f"{1000 * count // max(total_count, 1) / 10}%"


def describe_site_state(site: SiteStatus) -> str:
    if site.membership != "member":
        return site.membership
    contact = f"stale {site.age_s:.0f} s" if site.stale else "live"
    stores = "too few stores" * (not site.stale and not site.has_enough_stores)
    return ", ".join(
        filter(None, (site.drain, "fenced" * site.fenced, "paused" * site.paused, stores, contact))
    )


def _print_transfers(
    links: dict[str, dict[str, int]], caps: dict[str, dict[str, float]], stragglers: list[Transfer]
) -> None:
    kinds = ("backlog", "input", "frontier", "manifest", "published", "repeated")
    table = create_table("link", *kinds)
    for link, counters in sorted(links.items()):
        table.add_row(link, *(format_bytes(counters[f"{kind}_bytes"]) for kind in kinds))
    console.print(table)
    for site, site_caps in caps.items():
        for peer_site, mbit_s in site_caps.items():
            print(f"{site} caps its link with {peer_site} at {mbit_s:,g} Mbit/s in each direction")
    for item in stragglers:
        print(
            f"{item.source}>{item.target}: block {item.block} ({format_bytes(item.size)}) has held up "
            f"{item.waiting_job_count:,} jobs for {item.age_s:.0f} s"
        )
