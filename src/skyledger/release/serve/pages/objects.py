"""The results of a search around a position, and one object with its exposures."""

from collections.abc import Mapping, Sequence
from pathlib import PurePosixPath

import pyarrow as pa

from skyledger.plan.search import compute_separations
from skyledger.release.collection.model import CollectionSettings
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
from skyledger.release.trace.model import Trace
from skyledger.tables.arrow import get_column_metadata

MAX_LISTED_OBJECTS = 200
MAX_LISTED_EXCLUDED_JOBS = 5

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
    trace: Trace, offset: int, settings: CollectionSettings, fields: Sequence[pa.Field], row: Row
) -> str:
    patch, result = trace.patches[0].patch, trace.patches[0].result or {}
    definitions: dict[str, object] = {
        "Patch": patch,
        "Site": result["site"],
        "Pipeline version": result["pipeline_version"],
        "Images used": f"{result['input_count']:,}",
    }
    for name in settings.output_suffixes:
        label = f"Download, {result['outputs'][name]['size']:,} B"
        path = settings.format_output_path(name, patch)
        definitions[name] = build_element(
            "a", label, href=path, download=f"{name}-{PurePosixPath(path).name}"
        )
    names = list(dict.fromkeys(name for image in trace.images for name in image.exposure))
    images = [
        (
            image.exposure_id,
            image.detector,
            image.band,
            *(
                (image.result or {}).get(key, "")
                for key in ("outcome", "exclusion_reason", "site", "pipeline_version")
            ),
            *(image.exposure.get(name, "") for name in names),
        )
        for image in trace.images
    ]
    headers = ["Exposure", "Detector", "Band", "Outcome", "Reason", "Site", "Pipeline version", *names]
    links = [build_link("First images", f"object?id={trace.object_id}")] * bool(offset)
    if trace.next_offset is not None:
        links.append(build_link("Next images", f"object?id={trace.object_id}&offset={trace.next_offset}"))
    caption = "The detector images that overlap the object's patch or its input margin."
    return _render_page(
        f"Object {trace.object_id}",
        trace.campaign,
        build_table(["Column", "Value"], ((_format_label(field), row[field.name]) for field in fields)),
        build_section("Patch job", build_definitions(definitions.items())),
        build_section(
            "Exposures",
            build_element("p.note", caption),
            build_table(headers, images),
            build_element("nav", *links),
        ),
    )


def _render_page(title: str, campaign: str, *children: Markup) -> str:
    parents = [build_link("All releases", "../"), build_link(campaign, f"../{campaign}")]
    return build_document(title, parents, *build_candidate_notices(campaign), *children)


def _format_label(field: pa.Field) -> str:
    unit = get_column_metadata(field).get("unit")
    return f"{field.name} ({unit})" if unit else str(field.name)
