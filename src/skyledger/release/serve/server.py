"""The catalog server's routes. It is read-only and has no authentication."""

import asyncio
import contextlib
import logging
import re
from collections.abc import Iterable, Mapping, Sequence
from functools import partial
from pathlib import PurePosixPath

import pyarrow as pa
from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.release import hats, layout
from skyledger.release.candidate import NOTICE
from skyledger.release.collection.descriptions import COLLECTION_PATH, encode_collection
from skyledger.release.serve import cone, responses, votable
from skyledger.release.serve.cache import LoadingCache
from skyledger.release.serve.catalog import Catalog, ReleaseFiles, load_catalog, wrap_contents
from skyledger.release.serve.pages.handlers import PageHandlers, accepts_html, send_page
from skyledger.release.serve.pages.release import render_index
from skyledger.release.serve.row_cache import RowCache
from skyledger.system.errors import InputError, SkyledgerError
from skyledger.tables.arrow import get_column_metadata

logger = logging.getLogger(__name__)

MAX_CONCURRENT_REQUESTS = 500
MAX_CACHED_CATALOGS = 100
MAX_STARTUP_DELAY_S = 15.0  # After this delay, the row cache fills in the background.

_PARQUET_CONTENT_TYPE = "application/vnd.apache.parquet"
_CONTENT_TYPES = {  # No type that a browser would run, because a pipeline chooses its outputs' suffixes.
    ".properties": "text/plain; charset=utf-8",
    ".csv": "text/csv",
    ".fits": "application/fits",
    ".parquet": _PARQUET_CONTENT_TYPE,
    "": _PARQUET_CONTENT_TYPE,
}
_BASE_URL = re.compile(r"https?://[\w.:\[\]-]+(/[\w.~%-]+)*/", re.ASCII)
_RETRY_HEADERS = {hdrs.RETRY_AFTER: "2"}
_DEFAULT_HEADERS = {
    hdrs.ACCESS_CONTROL_EXPOSE_HEADERS: "Accept-Ranges, Content-Range, ETag",
    hdrs.CACHE_CONTROL: "no-store",
    "X-Content-Type-Options": "nosniff",
}


def build_application(
    releases: Mapping[str, ReleaseFiles],
    tasks: asyncio.TaskGroup,
    cache_bytes: int,
    allowed_origins: Sequence[str] = (),
    public_url: str | None = None,
    row_cache: RowCache | None = None,
    public_columns: Sequence[str] = (),
) -> web.Application:
    """`releases` is by campaign name, and may change. Pages of `allowed_origins` may read the responses."""
    searcher = cone.ConeSearcher(tasks, cache_bytes, row_cache)
    handlers = _Handlers(releases, tasks, searcher, public_url, public_columns)
    application = web.Application(middlewares=[handlers.guard_request])
    application.on_response_prepare.append(partial(_add_default_headers, allowed_origins))
    application.on_startup.append(handlers.load_catalogs)
    routes: dict[str, Handler] = {
        "/": handlers.list_releases,
        "/{campaign}": handlers.describe_release,
        "/{campaign}/cone": handlers.search_cone,
        "/{campaign}/search": handlers.show_search,
        "/{campaign}/object": handlers.show_object,
        f"/{{campaign}}/{layout.SUMMARY_PATH}": handlers.get_summary,
        f"/{{campaign}}/{layout.EXCLUSIONS_PATH}": handlers.get_exclusions,
        f"/{{campaign}}/collections/{{table}}/{COLLECTION_PATH}": handlers.describe_table_collection,
        "/{campaign}/collections/{table}/{path:.+}": handlers.get_file,
        "/{campaign}/{path:.*}": handlers.get_file,
    }
    for path, handler in routes.items():
        application.add_routes([web.get(path, handler), web.options(path, _answer_preflight)])
    return application


def describe_urls(base_url: str, release: ReleaseFiles) -> dict[str, str]:
    url = f"{base_url}{release.campaign}"
    return {
        "campaign": release.campaign,
        "root_digest": release.root_digest,
        "url": url,
        "hats_url": url if release.is_collection else f"{url}/catalog",  # Only a collection has a margin.
        "cone_search_url": f"{url}/cone?",
    }


async def describe_candidate(release: ReleaseFiles) -> dict[str, str]:
    """Return the `notice` that goes with a candidate's URLs, and nothing for a release."""
    if not layout.is_candidate_name(release.campaign):
        return {}
    return {"notice": f"{NOTICE} {(await release.read_summary()).describe_missing_shards()}".strip()}


async def list_release_urls(base_url: str, releases: Iterable[ReleaseFiles]) -> list[dict[str, str]]:
    return [describe_urls(base_url, item) | await describe_candidate(item) for item in list(releases)]


class _Handlers:
    def __init__(
        self,
        releases: Mapping[str, ReleaseFiles],
        tasks: asyncio.TaskGroup,
        searcher: cone.ConeSearcher,
        public_url: str | None,
        public_columns: Sequence[str],
    ) -> None:
        self._public_url = public_url
        self._releases = releases
        self._catalogs = LoadingCache[Catalog](tasks, MAX_CACHED_CATALOGS, lambda _: 1)
        self._tasks = tasks
        self._searcher = searcher
        self._pages = PageHandlers(tasks, self._searcher, public_columns)
        self._request_slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def load_catalogs(self, _application: web.Application) -> None:
        """Save the first readers the slow loads. A request repeats one that failed."""

        async def prepare_catalogs() -> None:
            for catalog in catalogs:
                if isinstance(catalog, Catalog):
                    with contextlib.suppress(SkyledgerError):
                        await self._searcher.fill_row_cache(catalog)

        catalogs = await asyncio.gather(*map(self._get_catalog, self._releases), return_exceptions=True)
        await asyncio.wait([self._tasks.create_task(prepare_catalogs())], timeout=MAX_STARTUP_DELAY_S)

    @web.middleware
    async def guard_request(self, request: web.Request, handler: Handler) -> web.StreamResponse:
        """Answer overload and unreadable files with 503, which no client can mistake for an empty patch."""
        try:
            if self._request_slots.locked():
                raise SkyledgerError(f"the server is at its limit of {MAX_CONCURRENT_REQUESTS} requests")
            async with self._request_slots:
                return await handler(request)
        except SkyledgerError as error:
            logger.warning("cannot serve %s: %s", request.path, error, extra={"path": request.path})
            if request.match_info.handler == self.search_cone:
                body = votable.encode_error(str(error))
                return web.Response(status=503, body=body, content_type="text/xml", headers=_RETRY_HEADERS)
            return web.Response(status=503, text=str(error), headers=_RETRY_HEADERS)

    async def list_releases(self, request: web.Request) -> web.StreamResponse:
        if accepts_html(request):
            return await send_page(request, render_index(self._releases.values()))
        base_url = self._get_base_url(request)
        return web.json_response({"releases": await list_release_urls(base_url, self._releases.values())})

    async def describe_release(self, request: web.Request) -> web.StreamResponse:
        catalog = await self._get_catalog(request.match_info["campaign"])
        urls = describe_urls(self._get_base_url(request), catalog.files)
        if accepts_html(request):
            return await self._pages.show_release(request, catalog, urls["url"])
        tables = {
            name: {
                "hats_url": f"{urls['url']}/collections/{name}",
                "row_count": table.row_count,
                "columns": _describe_columns(table.schema),
            }
            for name, table in catalog.collection.tables.items()
            if name != CATALOG_OUTPUT
        }
        return web.json_response(
            {
                **urls,
                **await describe_candidate(catalog.files),
                "row_count": await catalog.count_rows(),
                "max_cone_radius": cone.compute_max_radius(catalog),
                "max_cone_row_count": cone.compute_max_row_count(catalog),
                "columns": _describe_columns(catalog.schema),
                "collection_url": urls["url"] if catalog.collection.is_indexed else None,
                "tables": tables,
            }
        )

    async def describe_table_collection(self, request: web.Request) -> web.StreamResponse:
        """HATS links a margin only to a collection's primary table, so each table gets a collection."""
        catalog, name = await self._get_catalog(request.match_info["campaign"]), request.match_info["table"]
        if name not in catalog.collection.tables or not catalog.collection.is_indexed:
            raise web.HTTPNotFound(text=f"the release has no collection {name!r}")
        file = wrap_contents(encode_collection(catalog.collection.tables[name]))
        return await responses.stream_file(request, file, catalog.files.root_digest, "text/plain")

    async def get_file(self, request: web.Request) -> web.StreamResponse:
        catalog, path = await self._get_catalog(request.match_info["campaign"]), request.match_info["path"]
        names = catalog.collection.tables
        directories = (
            "",
            *map(hats.format_table_directory, names),
            *(f"collections/{name}" for name in names),
        )
        if path.removesuffix("/") in directories and "table" not in request.match_info:
            raise web.HTTPFound("../" * (path.count("/") + 1) + catalog.files.campaign)
        if (file := await catalog.files.open_public_file(catalog.collection, path)) is None:
            raise web.HTTPNotFound(text=f"the release has no file {path!r}")
        etag = catalog.files.root_digest
        if catalog.collection.is_indexed and (
            path.endswith((".parquet", "/_metadata")) or "margins/" in path
        ):
            etag += f"-{file.digest.hex()[:16]}"  # Another server may derive other bytes.
        content_type = _CONTENT_TYPES.get(PurePosixPath(path).suffix, "application/octet-stream")
        return await responses.stream_file(request, file, etag, content_type)

    async def get_summary(self, request: web.Request) -> web.StreamResponse:
        catalog = await self._get_catalog(request.match_info["campaign"])
        file = wrap_contents(layout.encode_json(await catalog.files.read_summary()))
        return await responses.stream_file(request, file, catalog.files.root_digest, "application/json")

    async def get_exclusions(self, request: web.Request) -> web.StreamResponse:
        catalog = await self._get_catalog(request.match_info["campaign"])
        file = await catalog.files.open_exclusions()
        etag = f"{catalog.files.root_digest}-{file.digest.hex()[:16]}"  # Another build may redact more.
        return await responses.stream_file(request, file, etag, "application/jsonl")

    async def search_cone(self, request: web.Request) -> web.StreamResponse:
        catalog = await self._get_catalog(request.match_info["campaign"])
        etag = catalog.files.root_digest
        response = web.StreamResponse(
            headers={hdrs.CONTENT_TYPE: "text/xml", **responses.build_cache_headers(etag)}
        )
        try:
            query = cone.parse_query(request.query.items(), cone.compute_max_radius(catalog))
            responses.check_preconditions(request, etag)
            async with self._searcher.open_votable(catalog, query) as chunks:
                return await responses.send_chunks(request, response, chunks)
        except InputError as error:  # The standard reports a bad query in the document, not in the status.
            return web.Response(body=votable.encode_error(str(error)), content_type="text/xml")

    async def show_search(self, request: web.Request) -> web.StreamResponse:
        return await self._pages.show_search(request, await self._get_catalog(request.match_info["campaign"]))

    async def show_object(self, request: web.Request) -> web.StreamResponse:
        return await self._pages.show_object(request, await self._get_catalog(request.match_info["campaign"]))

    async def _get_catalog(self, name: str) -> Catalog:
        if name not in self._releases:
            raise web.HTTPNotFound(text=f"campaign {name!r} has no published catalog")
        files = self._releases[name]
        return await self._catalogs.get_value((name, files.root_digest), partial(load_catalog, files))

    def _get_base_url(self, request: web.Request) -> str:
        """A forged header misleads only its sender, because no reply that has a URL may be cached."""
        if self._public_url:
            return self._public_url
        forwarded = request.forwarded[0] if request.forwarded else {}
        scheme, host, prefix = (
            forwarded.get(name) or request.headers.get(f"X-Forwarded-{name}", default).split(",")[0].strip()
            for name, default in (("proto", request.scheme), ("host", request.host), ("prefix", ""))
        )
        if not _BASE_URL.fullmatch(url := f"{scheme}://{host}{prefix.rstrip('/')}/"):
            raise web.HTTPBadRequest(text=f"the Host and forwarding headers give the invalid URL {url!r}")
        return url


def _describe_columns(schema: pa.Schema) -> list[dict[str, str]]:
    return [{"name": field.name, "type": str(field.type), **get_column_metadata(field)} for field in schema]


async def _answer_preflight(_request: web.Request) -> web.Response:
    headers = {hdrs.ACCESS_CONTROL_ALLOW_METHODS: "GET, HEAD", hdrs.ACCESS_CONTROL_ALLOW_HEADERS: "*"}
    return web.Response(status=204, headers=headers)


async def _add_default_headers(
    allowed_origins: Sequence[str], request: web.Request, response: web.StreamResponse
) -> None:
    for name, value in _DEFAULT_HEADERS.items():
        response.headers.setdefault(name, value)
    if "*" in allowed_origins:
        response.headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = "*"
    elif allowed_origins:
        response.headers[hdrs.VARY] = hdrs.ORIGIN
        if (origin := request.headers.get(hdrs.ORIGIN, "")) in allowed_origins:
            response.headers[hdrs.ACCESS_CONTROL_ALLOW_ORIGIN] = origin
