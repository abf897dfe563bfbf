"""`skyledger release serve`."""

import asyncio
import contextlib
import re
import shutil
import socket
import tempfile
from collections.abc import AsyncIterator, Mapping
from functools import partial
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from skyledger.cli.candidate import CandidateOption, ConeOption, parse_candidate
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    DEFAULT_HOST,
    MAX_PROCESS_COUNT,
    AllowedHostsOption,
    CampaignOption,
    ClusterOption,
    HostOption,
    JsonOption,
    PortOption,
    SiteOption,
    open_operator,
    print_json,
    print_text,
)
from skyledger.config.cluster import Role
from skyledger.net.http import create_listeners, is_loopback, open_http_server
from skyledger.protocol.release import CandidateSelection
from skyledger.release.serve.processes import run_processes
from skyledger.system.errors import InputError
from skyledger.system.logs import configure_logging
from skyledger.system.process import count_cores, tune_process

if TYPE_CHECKING:
    from skyledger.release.serve.catalog import ReleaseFiles

MAX_DEFAULT_PROCESS_COUNT = 4
MIN_CACHE_MIB_PER_PROCESS = 128  # About what a process needs besides its cache.


class ServerUrls(msgspec.Struct):
    url: str
    releases: list[dict[str, str]]


def serve_releases(
    release_directory: Annotated[
        Path | None, typer.Argument(help="An exported release. Default: every release of the cluster.")
    ] = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    host: HostOption = DEFAULT_HOST,
    port: PortOption = 8600,
    allowed_hosts: AllowedHostsOption = None,
    allowed_origins: Annotated[
        list[str] | None,
        typer.Option(
            "--allow-origin",
            help="A web origin whose pages may read the catalogs, or * for all. Repeatable. "
            "Default: none on a loopback address, and otherwise all.",
        ),
    ] = None,
    public_url: Annotated[
        str | None,
        typer.Option(help="The server's URL as readers see it. Default: from each request's headers."),
    ] = None,
    public_columns: Annotated[
        list[str] | None,
        typer.Option("--public-column", help="A column of the exposure table to show on pages. Repeatable."),
    ] = None,
    process_count: Annotated[
        int | None,
        typer.Option(
            "--processes",
            min=1,
            max=MAX_PROCESS_COUNT,
            help="Process count. Default: one per core and per 128 MiB of cache, up to 4.",
        ),
    ] = None,
    cache_mib: Annotated[
        int, typer.Option(min=0, max=1 << 24, help="Cone searches' cache, over all processes.")
    ] = 512,
    row_cache_gib: Annotated[
        int, typer.Option(min=0, max=1 << 20, help="Space in $TMPDIR for the decoded rows of wide catalogs.")
    ] = 8,
    campaign: CampaignOption = None,
    is_candidate: CandidateOption = False,
    cone: ConeOption = None,
    as_json: JsonOption = False,
) -> None:
    """Serve published catalogs over HTTP, as HATS files and through IVOA Simple Cone Search."""
    candidate = parse_candidate(is_candidate, cone)
    if (campaign or cone) and (release_directory or not candidate):
        raise InputError("--campaign and --cone require --candidate, without a directory")
    if candidate and not release_directory:  # Each process would select the shards at another time.
        process_count = process_count or 1
        if process_count > 1:
            raise InputError("--candidate uses one process; for --processes, serve an export of it")
    origins = [_parse_origin(origin) for origin in allowed_origins or ()]
    public_url = public_url and _parse_public_url(public_url)
    default_count = min(MAX_DEFAULT_PROCESS_COUNT, count_cores(), cache_mib // MIN_CACHE_MIB_PER_PROCESS)
    server_count = process_count or default_count or 1

    @contextlib.asynccontextmanager
    async def open_server(listener: socket.socket, tasks: asyncio.TaskGroup) -> AsyncIterator[ServerUrls]:
        # Deferred until after the fork, because pyarrow starts threads.
        from skyledger.release.serve.row_cache import RowCache
        from skyledger.release.serve.server import build_application, list_release_urls

        async with _open_releases(
            release_directory, cluster_path, site, campaign, candidate, tasks
        ) as releases:
            web_origins = origins or ([] if is_loopback(listener) else ["*"])
            cache_bytes = (cache_mib << 20) // server_count
            row_cache = (
                RowCache(Path(directory), row_cache_gib << 30, server_count) if row_cache_gib else None
            )
            application = build_application(
                releases,
                tasks,
                cache_bytes,
                web_origins,
                public_url,
                row_cache,
                public_columns or (),
            )
            async with open_http_server(application, listener, allowed_hosts or ()) as url:
                yield ServerUrls(url, await list_release_urls(public_url or url, releases.values()))

    tune_process()
    with (
        contextlib.suppress(KeyboardInterrupt),
        tempfile.TemporaryDirectory(prefix="skyledger-rows-", ignore_cleanup_errors=True) as directory,
    ):
        run_processes(
            create_listeners(host, port, server_count),
            open_server,
            print_json if as_json else _print_urls,
            partial(_remove_directory, Path(directory)),
        )


@contextlib.asynccontextmanager
async def _open_releases(
    release_directory: Path | None,
    cluster_path: Path,
    site: str | None,
    campaign: str | None,
    candidate: CandidateSelection | None,
    tasks: asyncio.TaskGroup,
) -> AsyncIterator[Mapping[str, "ReleaseFiles"]]:
    from skyledger.release.candidate import load_release_root
    from skyledger.release.serve.candidate import StoredCandidate
    from skyledger.release.serve.exported import ExportedRelease
    from skyledger.release.serve.stored import ReleaseWatcher

    if release_directory is not None:
        with contextlib.closing(ExportedRelease(release_directory)) as release:
            if candidate and not (await release.read_summary()).is_candidate:
                raise InputError(f"--candidate: {release_directory} is a release")
            configure_logging("catalog", None)
            yield {release.campaign: release}
        return
    async with open_operator(cluster_path, site, Role.READER) as client:
        configure_logging(f"{client.site}-catalog", client.site)
        tasks.create_task(client.stores.maintain_connections())
        if candidate:
            files = StoredCandidate(client, await load_release_root(client, campaign, candidate), tasks)
            yield {files.campaign: files}
            return
        watcher = ReleaseWatcher(client, tasks)
        await watcher.update_releases()
        tasks.create_task(watcher.run())
        yield watcher.releases


def _remove_directory(directory: Path) -> None:
    """After the rename, no thread or other process can add a file."""
    with contextlib.suppress(FileNotFoundError):
        shutil.rmtree(directory.rename(f"{directory}.removed"), ignore_errors=True)


def _parse_origin(text: str) -> str:
    origin = text.lower().removesuffix("/")
    if not re.fullmatch(r"\*|https?://[^/*]+", origin):
        raise InputError(f"--allow-origin is {text!r}; expected * or an origin such as https://example.org")
    return origin


def _parse_public_url(text: str) -> str:
    if not re.fullmatch(r'https?://[^/?#\s"][^?#\s"]*', text):
        raise InputError(f"--public-url is {text!r}; expected a URL such as https://example.org/releases")
    return text.rstrip("/") + "/"


def _print_urls(urls: ServerUrls) -> None:
    print_text(f"Serving {len(urls.releases)} catalog(s) at {urls.url}")
    for release in urls.releases:
        print_text("{campaign}\n  page, lsdb:  {url}\n  cone search: {cone_search_url}".format(**release))
        if "notice" in release:
            print_text(f"  {release['notice']}")
