"""The results of a search around a position, and one object with its exposures."""

from collections.abc import Mapping, Sequence
from itertools import zip_longest
from pathlib import PurePosixPath
from urllib.parse import quote

import pyarrow as pa

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.plan.search import compute_separations
from skyledger.release.collection.model import Collection, CollectionSettings
from skyledger.release.serve.cone import ConeQuery
from skyledger.release.serve.pages.markup import (
    Markup,
    build_candidate_notices,
    build_definitions,
    build_document,
    build_element,
    build_form,
    build_link,
    build_section,
    build_table,
)
from skyledger.release.serve.sky_coverage import SkyGaps
from skyledger.release.trace.model import Trace, TracedImage, TracedJob, TracedPatch
from skyledger.specs.stages import Stage
from skyledger.tables.arrow import get_column_metadata

MAX_LISTED_OBJECTS = 200
MAX_LISTED_EXCLUDED_JOBS = 5

_KEY_LABELS = {"Exposure": "exposure_id", "Detector": "detector", "Patch": "patch", "Band": "band"}
_RESULT_LABELS = {
    "Outcome": "outcome",
    "Reason": "exclusion_reason",
    "Site": "site",
    "Pipeline version": "pipeline_version",
    "Reused from": "reused_from",
}

Row = Mapping[str, str]  # Text by column name.


def build_search_form(action: str, ra: object, dec: object, radius_arcsec: object) -> Markup:
    fields = [("RA (deg)", "ra", ra), ("Dec (deg)", "dec", dec), ("Radius (arcsec)", "radius", radius_arcsec)]
    return build_form(action, "Search", fields)


def render_search(campaign: str, parameters: Mapping[str, str], *contents: Markup) -> str:
    form = build_search_form("search", *(parameters.get(name, "") for name in ("ra", "dec", "radius")))
    return _render_page("Search", campaign, form, *contents)


def render_missing_object(campaign: str, message: str) -> str:
    return _render_page("Object not found", campaign, build_alert(message))


def build_alert(message: str) -> Markup:
    return build_element("p.alert", message, role="alert")


def build_gap_alerts(gaps: SkyGaps) -> list[Markup]:
    """The patches of a cone include a few that nearly overlap it."""
    patches = _format_examples([f"patch {patch}: {reason}" for patch, reason in gaps.patch_reasons.items()])
    images = _format_examples(["exposure {}, detector {}: {}".format(*item) for item in gaps.excluded_images])
    patch_causes = [
        (len(gaps.patch_reasons), f"were excluded ({patches})"),
        (gaps.missing_patch_count, "are missing from this candidate"),
    ]
    area_causes = [
        (gaps.excluded_fraction, f"is covered only by images that were excluded ({images})"),
        (gaps.unobserved_fraction, "is outside the survey: no image covers it"),
    ]
    messages = [
        f"{count:,} sky patch(es) in or next to this cone have no objects because they {cause}."
        for count, cause in patch_causes
        if count
    ]
    messages += [f"{_format_fraction(fraction)} {cause}." for fraction, cause in area_causes if fraction]
    return list(map(build_alert, messages))


def _format_examples(examples: list[str]) -> str:
    omitted_count = len(examples) - MAX_LISTED_EXCLUDED_JOBS
    return "; ".join(
        examples[:MAX_LISTED_EXCLUDED_JOBS] + [f"and {omitted_count:,} more"] * (omitted_count > 0)
    )


def _format_fraction(fraction: float) -> str:
    if fraction == 1:
        return "This cone"
    percent = round(100 * fraction)
    return {0: "Under 1%", 100: "Over 99%"}.get(percent, f"About {percent}%") + " of this cone"


def build_results(
    query: ConeQuery,
    fields: Sequence[pa.Field],
    rows: Sequence[Row],
    download_url: str,
    max_download_rows: int,
) -> list[Markup]:
    if not rows:
        return [build_element("p", "The catalog has no object within this radius.")]
    ra, dec = ([float(row[name]) for row in rows] for name in ("ra", "dec"))
    separations = 3600 * compute_separations(ra, dec, query.ra, query.dec)
    others = [field for field in fields if field.name != "object_id"]
    cells = [
        (
            build_link(rows[index]["object_id"], f"object?id={rows[index]['object_id']}"),
            f"{separations[index]:.2f}",
            *(rows[index][field.name] for field in others),
        )
        for index in separations.argsort(kind="stable")[:MAX_LISTED_OBJECTS].tolist()
    ]
    download: str = build_link("Download all columns as a VOTable", download_url)
    if len(rows) > max_download_rows:
        download = f"A download may have {max_download_rows:,} objects. Reduce the radius, or use lsdb."
    text = f"Showing the nearest {len(cells):,} of {len(rows):,} objects. "
    return [
        build_element("p", text, download),
        build_table(["object_id", "Distance (arcsec)", *map(_format_label, others)], cells),
    ]


def render_object(
    trace: Trace,
    offset: int,
    collection: Collection,
    fields: Sequence[pa.Field],
    row: Row,
    stages: Mapping[str, Stage],
) -> str:
    values = ((build_element("span.name", _format_label(field)), row[field.name]) for field in fields)
    patch_job: TracedJob | TracedPatch = trace.stages[0].jobs[0] if trace.stages else trace.patches[0]
    stage = next(stage for stage in stages.values() if stage.has_catalog)
    sections = [
        build_section(
            "Patch job", build_definitions(_describe_patch_job(trace, patch_job, stage, collection).items())
        )
    ]
    if trace.images:
        caption = "The detector images that overlap the object's patch or its input margin."
        sections.append(
            build_section("Exposures", build_element("p.note", caption), _build_job_table(trace.images))
        )
    for traced in trace.stages[1:]:
        note = build_element("p.note", f"The object derives from {traced.describe_extent()}.")
        stage = stages[traced.name]
        downloads = [_build_downloads(job, stage, collection.settings) for job in traced.jobs]
        sections.append(build_section(f"Stage {traced.name}", note, _build_job_table(traced.jobs, downloads)))
    noun = "jobs" if trace.stages else "images"
    links = [build_link(f"First {noun}", f"object?id={trace.object_id}")] * bool(offset)
    if trace.next_offset is not None:
        links.append(build_link(f"Next {noun}", f"object?id={trace.object_id}&offset={trace.next_offset}"))
    return _render_page(
        f"Object {trace.object_id}",
        trace.campaign,
        build_table(["Column", "Value"], values),
        *sections,
        build_element("nav", *links),
    )


def _describe_patch_job(
    trace: Trace, job: TracedJob | TracedPatch, stage: Stage, collection: Collection
) -> dict[str, object]:
    result = job.result or {}
    origin, version = result.get("reused_from"), result["pipeline_version"]
    code_digest = (trace.reused_code_digests.get(origin, {}) if origin else trace.code_digests).get(version)
    definitions: dict[str, object] = {
        "Patch": job.patch,
        "Site": result["site"],
        "Pipeline version": version,
        "Code digest": code_digest,
        "Reused from": origin,
        "Inputs" if trace.stages else "Images used": f"{result['input_count']:,}",
    }
    for name, table in collection.tables.items():
        if name != CATALOG_OUTPUT and job.patch is not None:
            leaf = table.find_leaf(job.patch)
            definitions[f"Table {name}"] = (
                f"{0 if leaf is None else table.leaves['row_count'][leaf]:,} rows in this patch"
            )
    definitions |= _build_downloads(job, stage, collection.settings)
    return {name: value for name, value in definitions.items() if value is not None and value != ""}


def _build_downloads(
    job: TracedJob | TracedPatch, stage: Stage, settings: CollectionSettings
) -> dict[str, Markup]:
    """Link to the job's published outputs, by name. Only an export has those of detectors and exposures."""
    outputs, links = (job.result or {}).get("outputs"), dict[str, Markup]()
    if not outputs or "exposure_id" in stage.dimension.key_columns:
        return links
    key = job.describe_key() if isinstance(job, TracedJob) else {"patch": job.patch}
    for name in settings.stage_outputs.get(stage.name, settings.output_suffixes):
        path, label = (
            settings.format_job_output_path(stage, name, key),
            f"Download, {outputs[name]['size']:,} B",
        )
        links[name] = build_element(
            "a", label, href=quote(path, "/="), download=f"{name}-{PurePosixPath(path).name}"
        )
    return links


def _build_job_table(
    jobs: Sequence[TracedImage | TracedJob], downloads: Sequence[Mapping[str, Markup]] = ()
) -> Markup:
    """Omit the columns that no job has."""
    rows = []
    for job, links in zip_longest(jobs, downloads, fillvalue=None):
        assert job is not None
        cells = {label: getattr(job, name, None) for label, name in _KEY_LABELS.items()}
        cells |= {label: (job.result or {}).get(name) for label, name in _RESULT_LABELS.items()}
        rows.append({**job.exposure, **cells, **(links or {})})
    labels = dict.fromkeys([*_KEY_LABELS, *_RESULT_LABELS, *(label for row in rows for label in row)])
    headers = [label for label in labels if any(row.get(label) is not None for row in rows)]
    return build_table(
        headers, (["" if row.get(label) is None else row[label] for label in headers] for row in rows)
    )


def _render_page(title: str, campaign: str, *children: Markup) -> str:
    parents = [build_link("All releases", "../"), build_link(campaign, f"../{campaign}")]
    return build_document(title, parents, *build_candidate_notices(campaign), *children)


def _format_label(field: pa.Field) -> str:
    unit = get_column_metadata(field).get("unit")
    return f"{field.name} ({unit})" if unit else str(field.name)
