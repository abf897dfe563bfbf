"""The list of releases, and the page that describes one."""

import json
import math
from collections.abc import Iterable, Sequence
from typing import Any

import numpy as np
import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.formats.table_leaves import is_dependent_table
from skyledger.plan.healpix import compute_cells
from skyledger.release import hats
from skyledger.release.accounting.descriptions import describe_row_accounts
from skyledger.release.collection.flat import FlatTable
from skyledger.release.collection.model import Collection, Table
from skyledger.release.layout import EXCLUSIONS_PATH, ReleaseSummary, is_candidate_name
from skyledger.release.serve.catalog import ReleaseFiles
from skyledger.release.serve.pages import coverage
from skyledger.release.serve.pages.markup import (
    Markup,
    build_candidate_notices,
    build_code,
    build_definitions,
    build_document,
    build_element,
    build_form,
    build_link,
    build_section,
    build_table,
)
from skyledger.release.serve.pages.objects import build_alert, build_search_form
from skyledger.release.serve.projection import list_default_columns
from skyledger.release.serve.votable import REQUIRED_FIELDS
from skyledger.tables.arrow import get_column_metadata

MAX_EXAMPLE_COLUMNS = 12


def render_index(releases: Iterable[ReleaseFiles]) -> str:
    digests = {item.campaign: item.root_digest[:16] for item in releases}
    rows = [(build_link(name, f"./{name}"), digest) for name, digest in digests.items()]
    kind = "Candidate" if any(map(is_candidate_name, digests)) else "Release"  # A candidate is served alone.
    listing = build_table([kind, "Root digest"], rows) if rows else "No release is published yet."
    return build_document(f"Sky survey {kind.lower()}s", [], *build_candidate_notices(*digests), listing)


def render_release(
    summary: ReleaseSummary,
    collection: Collection,
    area: float | None,
    exclusions: Sequence[dict[str, Any]],
    cone: coverage.Cone,
    url: str,
) -> str:
    """Render the page at `url`. `area` is in square degrees. `exclusions` start exclusions.jsonl."""
    catalog, prefix = collection.tables[CATALOG_OUTPUT], f"./{summary.public_name}"
    job_counts, catalog_stage = (
        summary.job_counts or {},
        collection.settings.table_stages.get(CATALOG_OUTPUT, ""),
    )
    tables: list[Table | FlatTable] = [*collection.tables.values()]
    tables += (table for table in collection.flat_tables.values() if table.row_count)
    counts = {
        "Objects": f"{summary.catalog_row_count:,}",
        "Area of the images used": _format_area(area),
        "Exposures in the campaign" if summary.is_candidate else "Exposures": f"{summary.exposure_count:,}",
        "Detector images": f"{next(iter(job_counts.values()), summary.image_job_count):,}",
        "Sky patches": f"{job_counts.get(catalog_stage, summary.patch_job_count):,}",
        "Excluded jobs": f"{summary.excluded_job_count:,}",
    }
    sky_map = [build_element("p", "The catalog has no rows.")]
    if len(catalog.leaves):
        sky_map = coverage.build_coverage_map(catalog, f"{prefix}/search")
    return build_document(
        f"{'Candidate' if summary.is_candidate else 'Release'} {summary.campaign}",
        [build_link("All releases", "./")],
        *build_candidate_notices(summary.public_name),
        *map(build_alert, filter(None, [summary.describe_missing_shards(), summary.describe_lone_site()])),
        build_element("p", "A sky survey catalog, in which every object can be traced to its exposures."),
        build_definitions(counts.items()),
        build_element(
            "p.note",
            "Root digest, which identifies this version: ",
            build_element("code", summary.root_digest),
        ),
        build_section("Sky coverage", *sky_map),
        build_section(
            "Search",
            build_search_form(f"{prefix}/search", *cone),
            build_form(f"{prefix}/object", "Show object", [("object_id", "id", "")]),
        ),
        build_section("Use it from Python", *_build_examples(collection, url, cone)),
        build_section("Tables and columns", *(_describe_table(table, summary, prefix) for table in tables)),
        *_describe_stages(summary, collection),
        *_describe_dropped_rows(summary),
        build_section("Exclusions", *_describe_exclusions(summary, exclusions, prefix)),
    )


def _format_area(area: float | None) -> str:
    if area is None:
        return "not yet known"
    rounded = float(f"{area:.2g}")  # The estimate's precision.
    return f"about {rounded:,.{max(0, 1 - math.floor(math.log10(rounded or 10)))}f} deg²"


def _describe_stages(summary: ReleaseSummary, collection: Collection) -> list[Markup]:
    settings, rows = collection.settings, []
    for stage, job_count in (summary.job_counts or {}).items() if settings.table_stages else ():
        tables = (name for name, owner in settings.table_stages.items() if owner == stage)
        names = [
            name for name in tables if name in collection.tables or collection.flat_tables[name].row_count
        ]
        rerun_count = (summary.rerun_job_counts or {}).get(stage)
        jobs = f"{job_count:,}" + ("" if rerun_count is None else f", of which {rerun_count:,} ran again")
        rows.append((stage, jobs, ", ".join([*names, *settings.stage_outputs.get(stage, ())])))
    return [build_section("Stages", build_table(["Stage", "Jobs", "Publishes"], rows))] if rows else []


def _describe_dropped_rows(summary: ReleaseSummary) -> list[Markup]:
    paragraphs = [build_element("p", text) for text in describe_row_accounts(summary.row_accounts or {})]
    return [build_section("Dropped and duplicated rows", *paragraphs)] if paragraphs else []


def _build_examples(collection: Collection, url: str, cone: coverage.Cone) -> list[Markup]:
    hats_url = url if collection.is_indexed else f"{url}/{CATALOG_OUTPUT}"
    lines = [
        "import lsdb\n",
        f'catalog = lsdb.open_catalog("{hats_url}"{_format_lsdb_columns(collection.tables[CATALOG_OUTPUT])})',
        f"cone = catalog.cone_search(ra={cone.ra}, dec={cone.dec}, radius_arcsec={cone.radius_arcsec})",
        "print(cone.compute())",
    ]
    for name, table in collection.tables.items():
        if name != CATALOG_OUTPUT and len(table.leaves):
            margin = f', margin_cache="{url}/{hats.format_margin_directory(name)}"' * table.has_margin
            options = margin + _format_lsdb_columns(table)
            lines.append(f'\ntable = lsdb.open_catalog("{url}/{hats.format_table_directory(name)}"{options})')
            if is_dependent_table(name, table.schema):
                # lsdb refuses to join catalogs that do not overlap.
                patch = compute_cells(
                    np.array([cone.ra]), np.array([cone.dec]), collection.settings.patch_order
                )
                left, action = (
                    ("catalog", "head") if table.find_leaf(patch.item()) is None else ("cone", "compute")
                )
                lines.append(
                    f'print({left}.join(table, left_on="object_id", right_on="object_id").{action}())'
                )
    pyvo_source = (
        f'import pyvo\n\nservice = pyvo.dal.SCSService("{url}/cone?")\n'
        f"print(service.search(({cone.ra}, {cone.dec}), radius={cone.radius_arcsec} / 3600).to_table())"
    )
    return [
        build_element("p", "lsdb reads the HATS files, for crossmatches, joins and whole-catalog work:"),
        build_code("\n".join(lines)),
        build_element("p", "pyvo and other Virtual Observatory clients use the cone search:"),
        build_code(pyvo_source),
    ]


def _format_lsdb_columns(table: Table) -> str:
    """lsdb fails on a list of structs, so select other columns if `table` has one."""
    names = list_default_columns(table.schema)
    readable_names = [name for name in names if not _is_struct_list(table.schema.field(name).type)]
    if readable_names == names:
        return ""
    readable_names.sort(key=lambda name: name not in REQUIRED_FIELDS)
    return f", columns={json.dumps(readable_names[:MAX_EXAMPLE_COLUMNS], ensure_ascii=False)}"


def _is_struct_list(column_type: pa.DataType) -> bool:
    return hasattr(column_type, "value_type") and bool(pa.types.is_struct(column_type.value_type))


def _describe_table(table: Table | FlatTable, summary: ReleaseSummary, prefix: str) -> Markup:
    rows, row_count = [], summary.catalog_row_count if table.name == CATALOG_OUTPUT else table.row_count
    for field in table.schema:
        metadata = get_column_metadata(field)
        description = build_element("span.prose", metadata.get("description", ""))
        rows.append((field.name, description, metadata.get("unit", ""), field.type, metadata.get("ucd", "")))
    return build_element(
        "details",
        build_element(
            "summary", build_element("b", table.name), f": {row_count:,} rows, {len(rows):,} columns"
        ),
        *([_list_flat_files(table, prefix)] if isinstance(table, FlatTable) else []),
        build_element(
            "input",
            type="search",
            placeholder="Filter columns",
            aria_label="Filter columns",
            autocomplete="off",
        ),
        build_table(["Column", "Description", "Unit", "Type", "UCD"], rows),
        **({"open": ""} if table.name == CATALOG_OUTPUT else {}),
    )


def _list_flat_files(table: FlatTable, prefix: str) -> Markup:
    paths = map(table.format_file_path, table.blocks)
    links = (build_link(path.rpartition("/")[2], f"{prefix}/{path}") for path in paths)
    text = f"It is not partitioned by position, and has {len(table.blocks):,} Parquet file(s)."
    return build_element("details", build_element("summary", text), build_element("nav", *links))


def _describe_exclusions(
    summary: ReleaseSummary, exclusions: Sequence[dict[str, Any]], prefix: str
) -> list[Markup]:
    if not exclusions:
        return [build_element("p", "No image or patch was excluded.")]
    rows = [
        (
            _format_job(item),
            build_element("span.prose", item["reason"]),
            item["excluded_by"],
        )
        for item in exclusions
    ]
    text = (
        "An excluded image contributes to no object, and an excluded patch has no objects. "
        f"Showing {len(rows):,} of {summary.excluded_job_count:,}. "
    )
    return [
        build_element("p", text, build_link("Download the list", f"{prefix}/{EXCLUSIONS_PATH}")),
        build_table(["Job", "Reason", "Excluded by"], rows),
    ]


def _format_job(exclusion: dict[str, Any]) -> str:
    names = (name for name in ("stage", "exposure_id", "detector", "patch", "band") if name in exclusion)
    return ", ".join(f"{name.removesuffix('_id')} {exclusion[name]}" for name in names)
