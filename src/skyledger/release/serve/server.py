"""The catalog server's routes. It is read-only and has no authentication."""

import asyncio
import logging
from collections.abc import Mapping, Sequence
from functools import partial

from aiohttp import hdrs, web
from aiohttp.typedefs import Handler

from skyledger.release import hats
from skyledger.release.serve import cone, responses, votable
from skyledger.release.serve.cache import LoadingCache
from skyledger.release.serve.catalog import Catalog, ReleaseFiles, load_catalog
from skyledger.system.errors import InputError, SkyledgerError
from skyledger.tables.arrow import get_column_metadata

logger = logging.getLogger(__name__)

MAX_CONCURRENT_REQUESTS = 500
MAX_CACHED_CATALOGS = 100

_CONTENT_TYPES = {hats.PROPERTIES_PATH: "text/plain; charset=utf-8", hats.PARTITIONS_PATH: "text/csv"}
_PARQUET_CONTENT_TYPE = "application/vnd.apache.parquet"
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
) -> web.Application:
    """`releases` is by campaign name, and may grow. Web pages of `allowed_origins` may read the responses."""
    handlers = _Handlers(releases, tasks, cache_bytes)
    application = web.Application(middlewares=[handlers.guard_request])
    application.on_response_prepare.append(partial(_add_default_headers, allowed_origins))
    application.on_startup.append(handlers.load_catalogs)
    routes: dict[str, Handler] = {
        "/": handlers.list_releases,
        "/{campaign}": handlers.describe_release,
        "/{campaign}/cone": handlers.search_cone,
        "/{campaign}/{path:catalog/.+}": handlers.get_file,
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
        "hats_url": f"{url}/catalog",
        "cone_search_url": f"{url}/cone?",
    }


class _Handlers:
    def __init__(
        self, releases: Mapping[str, ReleaseFiles], tasks: asyncio.TaskGroup, cache_bytes: int
    ) -> None:
        self._releases = releases
        self._catalogs = LoadingCache[Catalog](tasks, MAX_CACHED_CATALOGS, lambda _: 1)
        self._searcher = cone.ConeSearcher(tasks, cache_bytes)
        self._request_slots = asyncio.Semaphore(MAX_CONCURRENT_REQUESTS)

    async def load_catalogs(self, _application: web.Application) -> None:
        """Save the first readers two remote reads. A request repeats a load that failed."""
        await asyncio.gather(*map(self._get_catalog, self._releases), return_exceptions=True)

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

    async def list_releases(self, request: web.Request) -> web.Response:
        base_url = _get_base_url(request)
        return web.json_response(
            {"releases": [describe_urls(base_url, item) for item in self._releases.values()]}
        )

    async def describe_release(self, request: web.Request) -> web.Response:
        catalog = await self._get_catalog(request.match_info["campaign"])
        columns = [
            {"name": field.name, "type": str(field.type), **get_column_metadata(field)}
            for field in catalog.schema
        ]
        return web.json_response(
            {
                **describe_urls(_get_base_url(request), catalog.files),
                "row_count": catalog.row_count,
                "max_cone_radius": cone.compute_max_radius(catalog),
                "max_cone_row_count": cone.compute_max_row_count(catalog),
                "columns": columns,
            }
        )

    async def get_file(self, request: web.Request) -> web.StreamResponse:
        catalog, path = await self._get_catalog(request.match_info["campaign"]), request.match_info["path"]
        if (file := await catalog.open_file(path)) is None:
            raise web.HTTPNotFound(text=f"the release has no file {path!r}")
        content_type = _CONTENT_TYPES.get(path, _PARQUET_CONTENT_TYPE)
        # The root digest determines every byte, so all servers of a release have the same entity tags.
        return await responses.stream_file(request, file, catalog.files.root_digest, content_type)

    async def search_cone(self, request: web.Request) -> web.Response:
        catalog = await self._get_catalog(request.match_info["campaign"])
        etag = catalog.files.root_digest
        try:
            query = cone.parse_query(request.query.items(), cone.compute_max_radius(catalog))
            responses.check_preconditions(request, etag)
            body = await self._searcher.search_cone(catalog, query)
        except InputError as error:  # The standard reports a bad query in the document, not in the status.
            return web.Response(body=votable.encode_error(str(error)), content_type="text/xml")
        return web.Response(body=body, content_type="text/xml", headers=responses.build_cache_headers(etag))

    async def _get_catalog(self, name: str) -> Catalog:
        if name not in self._releases:
            raise web.HTTPNotFound(text=f"campaign {name!r} has no published catalog")
        return await self._catalogs.get_value(name, partial(load_catalog, self._releases[name]))


def _get_base_url(request: web.Request) -> str:
    return f"{request.scheme}://{request.host}/"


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
