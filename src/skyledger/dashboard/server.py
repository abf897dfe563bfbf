"""The dashboard's routes. It is read-only and has no authentication."""

from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec
from aiohttp import hdrs, web
from prometheus_client import CONTENT_TYPE_LATEST

from skyledger.client.operator import OperatorClient
from skyledger.dashboard.metrics import encode_metrics
from skyledger.dashboard.poller import Poller
from skyledger.net.http import create_listeners, open_http_server

STATIC_DIRECTORY = Path(__file__).parent / "static"

_HEADERS = {
    hdrs.CACHE_CONTROL: "no-cache",
    "Content-Security-Policy": "default-src 'self'; img-src data:",
    "X-Content-Type-Options": "nosniff",
}


async def run_dashboard(
    client: OperatorClient,
    host: str,
    port: int,
    report_url: Callable[[str], None],
    allowed_hosts: Sequence[str] = (),
) -> None:
    poller = Poller(client)
    (listener,) = create_listeners(host, port, 1)
    async with open_http_server(build_application(poller), listener, allowed_hosts) as url:
        report_url(url)
        await poller.run()


def build_application(poller: Poller) -> web.Application:
    async def get_page(_request: web.Request) -> web.FileResponse:
        return web.FileResponse(STATIC_DIRECTORY / "index.html")

    def select_poller(request: web.Request) -> Poller:
        return poller.select_poller(name) if (name := request.query.get("campaign")) else poller

    async def get_view(request: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(select_poller(request).view))

    async def get_sky_map(request: web.Request) -> web.Response:
        return web.json_response(body=msgspec.json.encode(select_poller(request).sky_map))

    async def get_metrics(_request: web.Request) -> web.Response:
        return web.Response(
            body=encode_metrics(poller.view), headers={hdrs.CONTENT_TYPE: CONTENT_TYPE_LATEST}
        )

    application = web.Application()
    application.on_response_prepare.append(_add_headers)
    application.add_routes(
        [
            web.get("/", get_page),
            web.get("/view.json", get_view),
            web.get("/sky-map.json", get_sky_map),
            web.get("/metrics", get_metrics),
            web.static("/static", STATIC_DIRECTORY),
        ]
    )
    return application


async def _add_headers(_request: web.Request, response: web.StreamResponse) -> None:
    response.headers.update(_HEADERS)
