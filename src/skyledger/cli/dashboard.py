"""`skyledger dashboard`."""

import contextlib
from functools import partial

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    DEFAULT_HOST,
    AllowedHostsOption,
    ClusterOption,
    HostOption,
    JsonOption,
    PortOption,
    SiteOption,
    print_json,
    print_text,
    run_as_operator,
)
from skyledger.client.operator import OperatorClient
from skyledger.config.cluster import Role
from skyledger.dashboard.server import run_dashboard
from skyledger.system.logs import configure_logging


def serve_dashboard(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    host: HostOption = DEFAULT_HOST,
    port: PortOption = 8700,
    allowed_hosts: AllowedHostsOption = None,
    as_json: JsonOption = False,
) -> None:
    """Serve one site's view of the campaigns as a web page and as Prometheus metrics."""

    async def serve_forever(client: OperatorClient) -> None:
        configure_logging(f"{client.site}-dashboard", client.site)
        await run_dashboard(
            client, host, port, partial(_print_url, client.site, as_json), allowed_hosts or ()
        )

    with contextlib.suppress(KeyboardInterrupt):
        run_as_operator(cluster_path, site, serve_forever, Role.READER)


def _print_url(site: str, as_json: bool, url: str) -> None:
    if as_json:
        print_json({"site": site, "url": url, "metrics_url": f"{url}metrics"})
    else:
        print_text(f"Dashboard of {site}: {url}")
