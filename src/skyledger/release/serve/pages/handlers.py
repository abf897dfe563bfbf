"""Reads what each page shows."""

import asyncio
import contextlib
import html
import re
from collections.abc import Sequence
from typing import Any

import msgspec
from aiohttp import hdrs, web

from skyledger.release.serve import cone, responses, votable
from skyledger.release.serve.catalog import Catalog, ReleaseFiles, iterate_public_exclusions
from skyledger.release.serve.pages import objects
from skyledger.release.serve.pages.markup import CONTENT_SECURITY_POLICY
from skyledger.release.serve.pages.release import render_release
from skyledger.release.serve.projection import list_default_columns
from skyledger.release.serve.tracing import ObjectTracer
from skyledger.system.errors import InputError

MAX_LISTED_EXCLUSIONS = 200
MAX_LISTED_COLUMNS = 12
MAX_SEARCH_ROWS = 10_000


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
    def __init__(self, searcher: cone.ConeSearcher, public_columns: Sequence[str]) -> None:
        self._searcher = searcher
        self._tracer = ObjectTracer(public_columns)

    async def show_release(self, request: web.Request, catalog: Catalog, url: str) -> web.StreamResponse:
        summary, exclusions = await catalog.files.read_summary(), await _read_first_exclusions(catalog.files)
        page = await asyncio.to_thread(render_release, summary, catalog.collection, exclusions, url)
        return await send_page(request, page)

    async def show_search(self, request: web.Request, catalog: Catalog) -> web.StreamResponse:
        def parse_number(name: str, minimum: float, maximum: float, unit: str = "decimal degrees") -> float:
            texts = [text.replace("\N{MINUS SIGN}", "-") for text in request.query.getall(name, [])]
            return cone.parse_number(name, texts, minimum, maximum, unit)

        try:
            ra, dec = parse_number("ra", 0, 360), parse_number("dec", -90, 90)
            radius = parse_number("radius", 0, 3600 * cone.compute_max_radius(catalog), "arcseconds") / 3600
            names = tuple(list_default_columns(catalog.schema)[:MAX_LISTED_COLUMNS])
            query = cone.ConeQuery(ra, dec, radius, columns=names)
            result = await self._searcher.search_cone(catalog, query, MAX_SEARCH_ROWS)
            contents, status = objects.build_results(query, result.fields, _list_rows(result)), 200
        except cone.TooManyRowsError:
            message = f"More than {MAX_SEARCH_ROWS:,} objects lie within this radius. Reduce it, or use lsdb."
            contents, status = [objects.build_alert(message)], 400
        except InputError as error:
            contents, status = [objects.build_alert(str(error))], 400
        return await send_page(
            request, objects.render_search(catalog.files.campaign, request.query, *contents), status
        )

    async def show_object(self, request: web.Request, catalog: Catalog) -> web.StreamResponse:
        def parse_integer(name: str, default: str) -> int:
            if (
                not re.fullmatch("[0-9]{1,19}", text := request.query.get(name, default).strip())
                or int(text) >> 62
            ):
                raise InputError(f"{name}: expected an integer from 0 to {2**62 - 1}, got {text!r}")
            return int(text)

        try:
            object_id, offset = parse_integer("id", ""), parse_integer("offset", "0")
            trace = await self._tracer.trace_object(catalog.files, object_id, offset)
        except InputError as error:
            return await send_page(
                request, objects.render_missing_object(catalog.files.campaign, str(error)), 404
            )
        result = await self._searcher.read_object(catalog, object_id)
        page = objects.render_object(
            trace, offset, catalog.collection.settings, result.fields, *_list_rows(result)
        )
        return await send_page(request, page)


def _list_rows(result: cone.ConeResult) -> list[objects.Row]:
    names, rows = [field.name for field in result.fields], list[objects.Row]()
    for blocks in result.batches:
        cells = iter(map(html.unescape, votable.format_cells(blocks).to_pylist()))
        rows += (dict(zip(names, cells, strict=False)) for _ in range(blocks[0].row_count))
    return rows


async def _read_first_exclusions(files: ReleaseFiles) -> list[dict[str, Any]]:
    contents = b""
    async with contextlib.aclosing(iterate_public_exclusions(files)) as chunks:
        async for chunk in chunks:
            if (contents := contents + chunk).count(b"\n") >= MAX_LISTED_EXCLUSIONS:
                break
    return list(map(msgspec.json.decode, contents.splitlines()[:MAX_LISTED_EXCLUSIONS]))
