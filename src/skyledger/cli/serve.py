"""`skyledger release serve`."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    SiteOption,
    open_operator,
    print_json,
)
from skyledger.cli.http import DEFAULT_HOST, HostOption, PortOption, run_server
from skyledger.system.logs import configure_logging
from skyledger.system.process import tune_process

if TYPE_CHECKING:
    from skyledger.release.serve.catalog import ReleaseFiles

app = typer.Typer(name="release")


@app.command("serve")
def serve_releases(
    release_directory: Annotated[
        Path | None, typer.Argument(help="An exported release. Default: every release of the cluster.")
    ] = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    host: HostOption = DEFAULT_HOST,
    port: PortOption = 8600,
    cache_mib: Annotated[
        int, typer.Option(min=0, help="Memory for the leaves that cone searches read.")
    ] = 512,
    as_json: JsonOption = False,
) -> None:
    """Serve published catalogs over HTTP, as HATS files and through IVOA Simple Cone Search."""
    from skyledger.release.serve.server import describe_urls, open_catalog_server

    async def serve_forever(tasks: asyncio.TaskGroup) -> None:
        async with (
            _open_releases(release_directory, cluster_path, site, tasks) as releases,
            open_catalog_server(releases, tasks, host, port, cache_mib << 20) as url,
        ):
            _print_urls(url, [describe_urls(url, release) for release in releases.values()], as_json)
            await asyncio.Future()

    tune_process()
    run_server(serve_forever)


@contextlib.asynccontextmanager
async def _open_releases(
    release_directory: Path | None, cluster_path: Path, site: str | None, tasks: asyncio.TaskGroup
) -> AsyncIterator[Mapping[str, "ReleaseFiles"]]:
    from skyledger.release.serve.exported import ExportedRelease
    from skyledger.release.serve.stored import ReleaseWatcher

    if release_directory is not None:
        release = ExportedRelease(release_directory)
        configure_logging("catalog", None)
        yield {release.campaign: release}
        return
    async with open_operator(cluster_path, site) as client:
        configure_logging(f"{client.site}-catalog", client.site)
        watcher = ReleaseWatcher(client, tasks)
        await watcher.update_releases()
        tasks.create_task(watcher.run())
        yield watcher.releases


def _print_urls(url: str, releases: list[dict[str, str]], as_json: bool) -> None:
    if as_json:
        print_json({"url": url, "releases": releases})
        return
    typer.echo(f"Serving {len(releases)} release(s) at {url}")
    for release in releases:
        typer.echo(
            "{campaign}\n  HATS:        {hats_url}\n  cone search: {cone_search_url}".format(**release)
        )
