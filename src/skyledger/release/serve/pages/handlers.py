"""Reads what each page shows."""

import asyncio
import contextlib
import html
import re
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlencode

import msgspec
import numpy as np
import pyarrow as pa
from aiohttp import hdrs, web
from cachetools import LRUCache

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.protocol.release import OBJECTS_PER_PATCH
from skyledger.release.serve import cone, responses, votable
from skyledger.release.serve.cache import LoadingCache
from skyledger.release.serve.catalog import Catalog, ReleaseFiles, iterate_public_exclusions
from skyledger.release.serve.pages import coverage, objects
from skyledger.release.serve.pages.markup import CONTENT_SECURITY_POLICY, Markup
from skyledger.release.serve.pages.release import render_release
from skyledger.release.serve.projection import list_default_columns
from skyledger.release.serve.tracing import ObjectTracer
from skyledger.system.errors import InputError, SkyledgerError

MAX_LISTED_EXCLUSIONS = 200
MAX_LISTED_COLUMNS = 12
MAX_SEARCH_ROWS = 10_000
MAX_CACHED_RELEASES = 100
AREA_TIMEOUT_S = 10.0
MIN_RADIUS = 1e-9  # In degrees. A `ConeQuery` with radius 0 requests only the columns.


def accepts_html(request: web.Request) -> bool:
    """Browsers list HTML first and XHTML too. Java's default header has only the former."""
    accepted = request.headers.get(hdrs.ACCEPT, "")
    return accepted.startswith("text/html") and ("xhtml" in accepted or "image/gif" not in accepted)


async def send_page(request: web.Request, page: str, status: int = 200) -> web.StreamResponse:
    headers = {
        hdrs.CONTENT_TYPE: "text/html; charset=utf-8",
        "Content-Security-Policy": CONTENT_SECURITY_POLICY,
    }
    response = web.StreamResponse(status=status, headers=headers)
    return await responses.send_chunks(
        request, response, responses.iterate_chunks([page.encode(errors="replace")])
    )


class PageHandlers:
    def __init__(
        self, tasks: asyncio.TaskGroup, searcher: cone.ConeSearcher, public_columns: Sequence[str]
    ) -> None:
        self._searcher = searcher
        self._tracer = ObjectTracer(public_columns)
        self._exclusions: LRUCache[str, list[dict[str, Any]]] = LRUCache(MAX_CACHED_RELEASES)
        self._areas = LoadingCache[float](tasks, MAX_CACHED_RELEASES, lambda _: 1)

    async def show_release(self, request: web.Request, catalog: Catalog, url: str) -> web.StreamResponse:
        summary, exclusions = await catalog.files.read_summary(), await self._get_exclusions(catalog.files)
        example, leaves = coverage.Cone(0, 0, 60), catalog.collection.tables[CATALOG_OUTPUT].leaves
        if len(leaves):
            example = await self._find_example_cone(catalog, int(leaves["row_count"].argmax()))
        area = await self._get_area(catalog.files)
        page = await asyncio.to_thread(
            render_release, summary, catalog.collection, area, exclusions, example, url
        )
        return await send_page(request, page)

    async def show_search(self, request: web.Request, catalog: Catalog) -> web.StreamResponse:
        def parse_number(name: str, minimum: float, maximum: float, unit: str = "decimal degrees") -> float:
            texts = [text.replace("\N{MINUS SIGN}", "-") for text in request.query.getall(name, [])]
            return cone.parse_number(name, texts, minimum, maximum, unit)

        try:
            if "patch" in request.query:
                raise web.HTTPFound(await self._build_patch_search_url(request, catalog))
            ra, dec = parse_number("ra", 0, 360), parse_number("dec", -90, 90)
            radius = parse_number("radius", 0, 3600 * cone.compute_max_radius(catalog), "arcseconds") / 3600
            names = tuple(list_default_columns(catalog.schema)[:MAX_LISTED_COLUMNS])
            query = cone.ConeQuery(ra, dec, max(radius, MIN_RADIUS), columns=names)
            if "download" in request.query:
                return await self._send_votable(request, catalog, query._replace(verbosity=3, columns=()))
            result = await self._searcher.search_cone(catalog, query, MAX_SEARCH_ROWS)
            download_url = "search?" + urlencode({**request.query, "download": "votable"})
            results = objects.build_results(
                query, result.fields, _list_rows(result), download_url, cone.compute_max_row_count(catalog)
            )
            contents, status = [*await self._describe_gaps(catalog.files, query), *results], 200
        except cone.TooManyRowsError:
            max_count = (
                cone.compute_max_row_count(catalog) if "download" in request.query else MAX_SEARCH_ROWS
            )
            message = f"More than {max_count:,} objects lie within this radius. Reduce it, or use lsdb."
            contents, status = [objects.build_alert(message)], 400
        except InputError as error:
            contents, status = [objects.build_alert(str(error))], 400
        return await send_page(
            request, objects.render_search(catalog.files.campaign, request.query, *contents), status
        )

    async def show_object(self, request: web.Request, catalog: Catalog) -> web.StreamResponse:
        try:
            object_id, offset = _parse_integer(request, "id"), _parse_integer(request, "offset", "0")
            trace, stages = await self._tracer.trace_object(catalog.files, object_id, offset)
        except InputError as error:
            return await send_page(
                request, objects.render_missing_object(catalog.files.campaign, str(error)), 404
            )
        result = await self._searcher.read_object(catalog, object_id)
        page = objects.render_object(
            trace, offset, catalog.collection, result.fields, _list_rows(result)[0], stages
        )
        return await send_page(request, page)

    async def _send_votable(
        self, request: web.Request, catalog: Catalog, query: cone.ConeQuery
    ) -> web.StreamResponse:
        """Raise `InputError` for a cone that is too large. /cone would send the error as a file."""
        headers = {hdrs.CONTENT_TYPE: "text/xml", hdrs.CONTENT_DISPOSITION: "attachment; filename=cone.xml"}
        async with self._searcher.open_votable(catalog, query) as chunks:
            return await responses.send_chunks(request, web.StreamResponse(headers=headers), chunks)

    async def _build_patch_search_url(self, request: web.Request, catalog: Catalog) -> str:
        patch = _parse_integer(request, "patch")
        if (leaf := catalog.collection.tables[CATALOG_OUTPUT].find_leaf(patch)) is None:
            raise InputError(f"patch: the catalog has no object in patch {patch}")
        ra, dec, radius = await self._find_example_cone(catalog, leaf)
        return "search?" + urlencode({"ra": ra, "dec": dec, "radius": radius})

    async def _find_example_cone(self, catalog: Catalog, leaf: int) -> coverage.Cone:
        """A leaf's objects may fill only a small part of its patch, so the cone is centered on one."""
        table = catalog.collection.tables[CATALOG_OUTPUT]
        object_id = table.patches.item(leaf) * OBJECTS_PER_PATCH + table.leaves["row_count"].item(leaf) // 2
        (row,) = _list_rows(await self._searcher.read_object(catalog, object_id, verbosity=1))
        return coverage.build_example_cone(table, leaf, float(row["ra"]), float(row["dec"]))

    async def _get_exclusions(self, files: ReleaseFiles) -> list[dict[str, Any]]:
        if (exclusions := self._exclusions.get(files.root_digest)) is None:
            exclusions = self._exclusions[files.root_digest] = await _read_first_exclusions(files)
        return exclusions

    async def _get_area(self, files: ReleaseFiles) -> float | None:
        """Return the covered square degrees, or None if that takes long or a manifest cannot be read."""

        async def estimate_area() -> float:
            return await (await self._tracer.get_coverage(files)).estimate_area()

        try:
            async with asyncio.timeout(AREA_TIMEOUT_S):  # The estimate continues, for a later request.
                return await self._areas.get_value(files.root_digest, estimate_area)
        except (TimeoutError, SkyledgerError):
            return None

    async def _describe_gaps(self, files: ReleaseFiles, query: cone.ConeQuery) -> list[Markup]:
        try:
            gaps = await (await self._tracer.get_coverage(files)).find_gaps(query.ra, query.dec, query.radius)
        except SkyledgerError as error:
            return [objects.build_alert(f"Whether the images cover this cone is unknown: {error}")]
        return objects.build_gap_alerts(gaps)


def _parse_integer(request: web.Request, name: str, default: str = "") -> int:
    if not re.fullmatch("[0-9]{1,19}", text := request.query.get(name, default).strip()) or int(text) >> 62:
        raise InputError(f"{name}: expected an integer from 0 to {2**62 - 1}, got {text!r}")
    return int(text)


def _list_rows(result: cone.ConeResult) -> list[dict[str, str]]:
    names, rows = [field.name for field in result.fields], list[dict[str, str]]()
    for blocks in result.batches:
        cells = iter(map(html.unescape, votable.format_cells(blocks).to_pylist()))
        rows += (dict(zip(names, cells, strict=False)) for _ in range(blocks[0].row_count))
    for field in result.fields:
        value_type = field.type.value_type if pa.types.is_list(field.type) else field.type
        if value_type in (pa.float16(), pa.float32()) and field.name not in votable.REQUIRED_FIELDS:
            number_type = np.float16 if value_type == pa.float16() else np.float32
            for row in rows:  # A VOTable cell has the digits of a float64.
                row[field.name] = " ".join(str(number_type(text)) for text in row[field.name].split())
    return rows


async def _read_first_exclusions(files: ReleaseFiles) -> list[dict[str, Any]]:
    contents = b""
    async with contextlib.aclosing(iterate_public_exclusions(files)) as chunks:
        async for chunk in chunks:
            if (contents := contents + chunk).count(b"\n") >= MAX_LISTED_EXCLUSIONS:
                break
    return list(map(msgspec.json.decode, contents.splitlines()[:MAX_LISTED_EXCLUSIONS]))
