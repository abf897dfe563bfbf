"""`skyledger plan`: previews a campaign without a cluster."""

from collections import Counter
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.table import Column, Table

from skyledger.cli.common import JsonOption, print_json
from skyledger.config.campaign import CampaignConfig, load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.plan.builder import assemble_plan
from skyledger.plan.graph import BlockGraph
from skyledger.plan.partition import assign_blocks
from skyledger.plan.plan import encode_plan
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.survey import load_survey

app = typer.Typer()


class SiteSummary(msgspec.Struct):
    shard_count: int
    image_job_count: int
    patch_job_count: int


class PlanSummary(msgspec.Struct):
    name: str
    exposure_path: str | None
    columns: dict[str, str]
    exposure_count: int
    ra_range: tuple[float, float]
    dec_range: tuple[float, float]
    bands: list[str]
    camera: str
    detector_count: int
    patch_order: int
    image_job_count: int
    patch_job_count: int
    shard_count: int
    block_count: int
    plan_bytes: int
    sites: dict[str, SiteSummary]
    link_image_counts: dict[str, int]  # By "source>target": images whose outputs another site reads.


@app.command("plan")
def show_plan(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml", help="A campaign or scenario.")],
    as_json: JsonOption = False,
) -> None:
    """Show how a campaign file is interpreted, its job counts and their split between sites."""
    summary = summarize_campaign(load_campaign(campaign_path))
    if as_json:
        print_json(summary)
    else:
        console = Console(markup=False, emoji=False, highlight=False)
        console.print(_build_overview_table(summary), "", _build_site_table(summary))


def summarize_campaign(config: CampaignConfig) -> PlanSummary:
    survey = load_survey(config.exposures, config.camera)
    plan = assemble_plan(survey.exposures, survey.camera, config.sky, resolve_pipeline(config.pipeline))
    owners = assign_blocks(plan.graph, config.shares)
    ra = (convert_to_degrees(plan.exposures.ra) % 360).round(6)
    dec = convert_to_degrees(plan.exposures.dec).round(6)
    return PlanSummary(
        name=config.name,
        exposure_path=config.exposures.path,
        columns=survey.column_names,
        exposure_count=plan.exposure_count,
        ra_range=(float(ra.min()), float(ra.max())),
        dec_range=(float(dec.min()), float(dec.max())),
        bands=[band for band in plan.exposures.band_names if band],
        camera=plan.camera.name,
        detector_count=plan.camera.detector_count,
        patch_order=plan.patch_order,
        image_job_count=plan.graph.image_job_count,
        patch_job_count=plan.graph.patch_job_count,
        shard_count=plan.graph.shard_count,
        block_count=plan.graph.block_count,
        plan_bytes=len(encode_plan(plan)),
        sites={site: _summarize_site(plan.graph, owners, site) for site in config.shares},
        link_image_counts=_count_link_images(plan.graph, owners),
    )


def _summarize_site(graph: BlockGraph, owners: list[str], site: str) -> SiteSummary:
    job_counts = [
        count if owner == site else 0 for count, owner in zip(graph.job_counts, owners, strict=True)
    ]
    return SiteSummary(
        shard_count=owners[: graph.shard_count].count(site),
        image_job_count=sum(job_counts[graph.shard_count :]),
        patch_job_count=sum(job_counts[: graph.shard_count]),
    )


def _count_link_images(graph: BlockGraph, owners: list[str]) -> dict[str, int]:
    counts: Counter[str] = Counter()
    for source, readers, job_count in zip(owners, graph.readers, graph.job_counts, strict=True):
        for target in {owners[reader] for reader in readers} - {source}:
            counts[f"{source}>{target}"] += job_count
    return dict(sorted(counts.items()))


def _build_overview_table(summary: PlanSummary) -> Table:
    rows = {
        "Campaign": summary.name,
        "Exposures": f"{summary.exposure_count:,} from {summary.exposure_path or '[exposures.synthetic]'}",
        "Columns": ", ".join(f"{key}={name}" for key, name in summary.columns.items()),
        "RA": "{:.3f} to {:.3f} degrees".format(*summary.ra_range),
        "Dec": "{:.3f} to {:.3f} degrees".format(*summary.dec_range),
        "Bands": ", ".join(summary.bands),
        "Camera": f"{summary.camera} (detectors: {summary.detector_count})",
        "Image jobs": f"{summary.image_job_count:,}",
        "Patch jobs": f"{summary.patch_job_count:,} at HEALPix order {summary.patch_order}",
        "Plan": f"{summary.shard_count:,} shards, {summary.block_count:,} blocks, {summary.plan_bytes:,} B",
        "Handoffs": "\n".join(
            f"{link}: {count:,} images" for link, count in summary.link_image_counts.items()
        ),
    }
    table = Table.grid(Column(style="bold"), Column(overflow="fold"), padding=(0, 2))
    for label, text in rows.items():
        if text:
            table.add_row(label, text)
    return table


def _build_site_table(summary: PlanSummary) -> Table:
    columns = (Column(header, justify="right") for header in ("Shards", "Image jobs", "Patch jobs", "Share"))
    table = Table("Site", *columns, box=None, pad_edge=False)
    for name, site in summary.sites.items():
        share = (site.image_job_count + site.patch_job_count) / (
            summary.image_job_count + summary.patch_job_count
        )
        counts = (site.shard_count, site.image_job_count, site.patch_job_count)
        table.add_row(name, *(f"{count:,}" for count in counts), f"{share:.1%}")
    return table
