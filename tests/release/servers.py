"""Runs a catalog server in a thread."""

import asyncio
import contextlib
from pathlib import Path

from skyledger.ledger.campaign import Campaign
from skyledger.net.http import create_listeners, open_http_server
from skyledger.release.serve.exported import ExportedRelease
from skyledger.release.serve.server import build_application
from skyledger.release.serve.stored import StoreCaches, StoredRelease
from tests.net.http_thread import serve_in_thread


def serve_release(source, allowed_hosts=(), **options):
    """Yield the URL of the release in `source`, which is a directory or a published `FakeCampaign`."""

    def open_release(tasks):
        if isinstance(source, Path):
            return ExportedRelease(source)
        campaign = Campaign(source.spec, 1)
        campaign.records = source.blocks
        return StoredRelease(source, campaign, source.release, StoreCaches(tasks))

    @contextlib.asynccontextmanager
    async def open_server():
        async with asyncio.TaskGroup() as tasks:
            release = open_release(tasks)
            application = build_application({release.campaign: release}, tasks, 40_000, **options)
            async with open_http_server(
                application, *create_listeners("127.0.0.1", 0, 1), allowed_hosts
            ) as url:
                yield f"{url}{release.campaign}"

    return serve_in_thread(open_server())
