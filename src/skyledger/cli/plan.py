"""`skyledger plan`: previews a campaign without a cluster."""

import math
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from rich.console import Console
from rich.filesize import decimal
from rich.table import Column, Table

from skyledger.cli.common import JsonOption, print_json, reject_nan
from skyledger.config.campaign import CampaignConfig, OutputSizes, load_campaign
from skyledger.config.loading import read_toml
from skyledger.config.scenario import load_scenario
from skyledger.config.synthetic import SyntheticPipeline
from skyledger.pipeline.synthetic.imaging import get_output_dtypes
from skyledger.plan.builder import plan_survey
from skyledger.plan.forecast import Conditions, add_forecast
from skyledger.plan.graph import BlockGraph
from skyledger.plan.plan import encode_plan
from skyledger.plan.sphere import convert_to_degrees
from skyledger.plan.survey import load_campaign_survey
from skyledger.plan.tables.exposure_table import TableSummary
from skyledger.plan.workload import LinkTraffic, PhaseTraffic, SiteWorkload, StageWorkload, predict_workload
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError


class PlanSummary(msgspec.Struct):
    name: str
    table: TableSummary | None  # None for synthetic exposures.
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
    unsized_outputs: list[str]  # As "stage.name". Byte counts omit them.
    job_counts: dict[str, int]  # By stage.
    stages: dict[str, StageWorkload]
    phases: list[PhaseTraffic]
    sites: dict[str, SiteWorkload]
    links: dict[str, LinkTraffic]


def show_plan(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml", help="A campaign or scenario.")],
    slots: Annotated[
        int | None, typer.Option(min=1, max=10**9, help="Total slots, for the storage forecast.")
    ] = None,
    duration_hours: Annotated[
        float | None, typer.Option(min=1e-4, max=1e6, callback=reject_nan, help="Campaign duration.")
    ] = None,
    link_mbit_s: Annotated[
        float | None,
        typer.Option(
            min=1e-3, max=1e9, callback=reject_nan, help="Rate per link direction. Needs --duration-hours."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Show how a campaign file is interpreted, its job counts and their split between sites."""
    config, defaults = load_campaign(campaign_path), _read_conditions(campaign_path)
    duration_s = duration_hours * 3600 if duration_hours else defaults.duration_s
    conditions = Conditions(slots or defaults.slot_count, duration_s, link_mbit_s or defaults.link_mbit_s)
    if (duration_hours or link_mbit_s) and not math.isfinite(duration_s * conditions.link_mbit_s):
        raise InputError("--link-mbit-s and --duration-hours must both be set, to finite values")
    summary = summarize_campaign(config, conditions)
    if as_json:
        print_json(summary)
    else:
        console = Console(markup=False, emoji=False, highlight=False)
        console.print(_build_label_table(_describe_inputs(summary)), "")
        if len(summary.stages) > 2:
            console.print(_draw_phases(summary), "")
        console.print(_build_site_table(summary), "")
        console.print(_build_label_table(_describe_workload(summary)))


def _read_conditions(path: Path) -> Conditions:
    """A scenario states its slots and links."""
    if "testbed" not in read_toml(path):
        return Conditions()
    scenario = load_scenario(path)
    return Conditions(scenario.slot_count, link_mbit_s=scenario.testbed.link_mbit_s)


def summarize_campaign(config: CampaignConfig, conditions: Conditions) -> PlanSummary:
    survey = load_campaign_survey(config)
    plan = plan_survey(survey, config)
    sizes = resolve_output_sizes(config, plan.graph)
    sites, links, stages, phases = predict_workload(plan.graph, plan.pipeline, config.shares, sizes)
    if (
        conditions.duration_s == math.inf
        and conditions.slot_count
        and (synthetic := config.pipeline.synthetic)
    ):
        slot_seconds = synthetic.compute_slot_seconds(plan.graph.stage_job_counts)
        conditions = conditions._replace(duration_s=slot_seconds / conditions.slot_count or math.inf)
    add_forecast(sites, links, conditions, keep_intermediates=config.policy.keep_intermediates)
    ra = (convert_to_degrees(plan.exposures.ra) % 360).round(6)
    dec = convert_to_degrees(plan.exposures.dec).round(6)
    return PlanSummary(
        name=config.name,
        table=survey.table,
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
        unsized_outputs=[
            f"{stage.name}.{name}"
            for stage in plan.graph.stages
            for name in plan.pipeline.stages[stage.name].returned_outputs
            if name not in sizes[stage.name] and not (stage.repeats or stage.gathers)
        ],
        job_counts=plan.graph.stage_job_counts,
        stages=stages,
        phases=phases,
        sites=sites,
        links=links,
    )


def resolve_output_sizes(config: CampaignConfig, graph: BlockGraph) -> OutputSizes:
    """Add the sizes that the file implies: of synthetic outputs, second instances and gathered tables."""
    implied = _estimate_synthetic_sizes(config.pipeline.synthetic) if config.pipeline.synthetic else {}
    sizes: OutputSizes = {}
    for stage in graph.stages:
        if source := stage.repeats or stage.gathers:
            scale = graph.stage_job_counts[source] / graph.stage_job_counts[stage.name]
            implied[stage.name] = {name: size * scale for name, size in sizes[source].items()}
        sizes[stage.name] = implied.get(stage.name, {}) | config.output_bytes.get(stage.name, {})
    return sizes


def _estimate_synthetic_sizes(synthetic: SyntheticPipeline) -> OutputSizes:
    def estimate_leaf_bytes(row_count: int) -> float:
        return 1500 + 28 * row_count  # A fit to journal/parquet-encodings.md.

    if synthetic.stages:
        return {
            name: {
                **stage.output_bytes,
                **dict.fromkeys(stage.table_outputs, estimate_leaf_bytes(stage.rows_per_job)),
            }
            for name, stage in synthetic.stages.items()
        }
    dtypes = get_output_dtypes(synthetic.image_pixels, synthetic.image_bytes)
    return {
        "image": {name: dtype.itemsize for name, dtype in dtypes.items()},
        "patch": {"catalog": estimate_leaf_bytes(synthetic.rows_per_patch)},
    }


def _draw_phases(summary: PlanSummary) -> Table:
    """Draw each stage with an arrow from its inputs, and a line at each barrier."""
    table = Table.grid(Column(no_wrap=True), Column(overflow="fold"), padding=(0, 2))
    for phase, traffic in enumerate(summary.phases):
        copied_bytes = traffic.barrier_input_bytes + traffic.local_input_bytes + traffic.replica_bytes
        text = f"copies {decimal(copied_bytes)} between sites"
        if summary.unsized_outputs:
            text = (
                f"{text}, besides unknown sizes" if copied_bytes else "copies an unknown size between sites"
            )
        table.add_row(f"== Phase {phase} ==", text, style="bold")
        for name, stage in summary.stages.items():
            if stage.phase == phase:
                table.add_row(name, _describe_stage(stage))
    return table


def _describe_stage(stage: StageWorkload) -> str:
    inputs = ["raw images"] * (stage.dimension is Dimension.DETECTOR) + stage.inputs
    sizes = {
        "written": stage.output_bytes,
        "published": stage.published_bytes,
        "retained": stage.retained_bytes,
    }
    facts = [
        f"{stage.job_count:,} {stage.dimension} job{'s' * (stage.job_count != 1)}",
        *[f"repeats {stage.repeats}"] * bool(stage.repeats),
        *(f"{decimal(size)} {label}" for label, size in sizes.items() if size),
        *["needs approval"] * stage.needs_approval,
    ]
    return f"<- {', '.join(inputs)}\n   {', '.join(facts)}"


def _describe_inputs(summary: PlanSummary) -> dict[str, str]:
    table = summary.table
    camera = f"{summary.camera} (detectors: {summary.detector_count})"
    if table and table.inferred_detector_size_deg:
        camera += ", {:.3f} x {:.3f} degrees, inferred from the table".format(
            *table.inferred_detector_size_deg
        )
    return {
        "Campaign": summary.name,
        "Exposures": f"{summary.exposure_count:,} from {table.path if table else '[exposures.synthetic]'}",
        **(_describe_table(table) if table else {}),
        "RA": "{:.3f} to {:.3f} degrees".format(*summary.ra_range),
        "Dec": "{:.3f} to {:.3f} degrees".format(*summary.dec_range),
        "Bands": ", ".join(summary.bands),
        "Camera": camera,
        "Image jobs": f"{summary.image_job_count:,}",
        "Patch jobs": f"{summary.patch_job_count:,} at HEALPix order {summary.patch_order}",
        "Plan": f"{summary.shard_count:,} shards, {summary.block_count:,} blocks, "
        f"{decimal(summary.plan_bytes)}",
    }


def _describe_table(table: TableSummary) -> dict[str, str]:
    defaults = {"band": "empty", "mjd": "NaN", "rotation": "0"}
    return {
        "Rows": f"{table.row_count:,}, including {table.duplicate_row_count:,} duplicates",
        "Columns": ", ".join(f"{key}={name}" for key, name in table.columns.items()),
        "Units": ", ".join(f"{key}={unit}" for key, unit in table.units.items()),
        "No column": ", ".join(
            f"{key} is {value}" for key, value in defaults.items() if key not in table.columns
        ),
        "Footprint": ", ".join(table.footprint_columns)
        + (f" (input margin: {margin} arcseconds)" if (margin := table.footprint_margin_arcsec) else ""),
        "Kept for jobs": ", ".join(table.kept_columns),
    }


def _describe_workload(summary: PlanSummary) -> dict[str, str]:
    return {
        "Handoffs": "\n".join(
            f"{name}: {_describe_link(link)}" for name, link in summary.links.items() if link.image_count
        ),
        "Link traffic": "\n".join(
            f"{name}: {decimal(link.total_bytes)}, with {decimal(link.frontier_bytes)} of frontier"
            for name, link in summary.links.items()
            if link.total_bytes
        ),
        "Peak storage": "\n".join(
            f"{name}: {decimal(site.peak_storage_bytes)} for each pack copy"
            for name, site in summary.sites.items()
        ),
        "Only one site": "\n".join(
            f"{name}: {site.exclusive_image_job_count:,} image jobs, "
            f"needed by {site.dependent_patch_job_count:,} patch jobs"
            for name, site in summary.sites.items()
            if site.exclusive_image_job_count
        ),
        "Unknown sizes": f"{', '.join(summary.unsized_outputs)}; set them in [output_bytes] to count them"
        if summary.unsized_outputs
        else "",
    }


def _describe_link(link: LinkTraffic) -> str:
    return f"{link.image_count:,} images" + (f", {decimal(link.input_bytes)}" if link.input_bytes else "")


def _build_label_table(rows: dict[str, str]) -> Table:
    table = Table.grid(Column(style="bold", no_wrap=True), Column(overflow="fold"), padding=(0, 2))
    for label, text in rows.items():
        if text:
            table.add_row(label, text)
    return table


def _build_site_table(summary: PlanSummary) -> Table:
    headers = ("Image jobs", "Patch jobs", "Share", "Outputs", "Published", "Sent")
    table = Table("Site", *(Column(header, justify="right") for header in headers), box=None, pad_edge=False)
    for name, site in summary.sites.items():
        counts = (site.image_job_count, site.patch_job_count)
        share = sum(site.job_counts.values()) / sum(summary.job_counts.values())
        sizes = (site.output_bytes, site.published_bytes, site.sent_bytes)
        table.add_row(name, *(f"{count:,}" for count in counts), f"{share:.1%}", *map(_format_bytes, sizes))
    return table


def _format_bytes(byte_count: int) -> str:
    return decimal(byte_count) if byte_count else "-"
