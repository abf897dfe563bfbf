"""`skyledger campaign usage`."""

from rich.console import Console
from rich.filesize import decimal as format_bytes

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    CampaignOption,
    ClusterOption,
    JsonOption,
    SiteOption,
    print_json,
    run_as_operator,
    warn_if_stale,
)
from skyledger.cli.status import create_table
from skyledger.client.operator import OperatorClient
from skyledger.client.usage import Percentiles, Usage, summarize_campaign_usage
from skyledger.protocol.operator import CampaignRecords

MAX_TABLE_WIDTH = 200  # In a narrower console, rich would truncate the figures.
_HEADINGS = ("jobs", "core-hours", "seconds p50/p99/max", "MiB p50/p99/max", "failures", "output")


def show_usage(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Show the core-hours, durations, memory, failures and bytes of the accepted jobs, by stage and site."""

    async def read_records(client: OperatorClient) -> CampaignRecords:
        await warn_if_stale(client)
        return await client.get_records(campaign)

    records = run_as_operator(cluster_path, site, read_records)
    stages = summarize_campaign_usage(records)
    if as_json:
        print_json({"campaign": records.spec.name, "stages": stages})
        return
    table = create_table("stage and site", *_HEADINGS)
    for name, stage in stages.items():
        table.add_row(name, *_format_cells(stage.total))
        for site_name, usage in stage.sites.items():
            table.add_row(f"  {site_name}", *_format_cells(usage))
    Console(highlight=False, markup=False, width=MAX_TABLE_WIDTH).print(table)
    for name, stage in stages.items():
        counts = {
            "excluded": stage.excluded_job_count,
            "reused": stage.reused_job_count,
            "adopted": stage.adopted_job_count,
            "unmeasured": stage.unmeasured_job_count,
        }
        if omissions := [f"{count:,} {label}" for label, count in counts.items() if count]:
            print(f"{name} omits {' and '.join(omissions)} job(s)")


def _format_cells(usage: Usage) -> tuple[str, ...]:
    return (
        f"{usage.job_count:,}",
        f"{usage.core_hours:,.2f}",
        _format_percentiles(usage.duration_s),
        _format_percentiles(usage.peak_memory_mib),
        f"{usage.failed_attempt_count:,}",
        format_bytes(usage.output_bytes),
    )


def _format_percentiles(percentiles: Percentiles | None) -> str:
    if percentiles is None:
        return "-"
    values = percentiles.p50, percentiles.p99, percentiles.max
    return "/".join(f"{value:.0f}" if value >= 10 else f"{value:.2g}" for value in values)
