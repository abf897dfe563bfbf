"""A candidate in the stores. It has the shards that were accepted when the server started."""

import asyncio

from skyledger.client.operator import OperatorClient
from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.ledger.campaign import Campaign
from skyledger.release.accepted import get_release
from skyledger.release.candidate import ReleaseRoot
from skyledger.release.layout import format_candidate_name
from skyledger.release.serve.catalog import CatalogFile
from skyledger.release.serve.stored import StoreCaches, StoredRelease
from skyledger.system.errors import InputError


class StoredCandidate(StoredRelease):
    def __init__(self, client: OperatorClient, root: ReleaseRoot, tasks: asyncio.TaskGroup) -> None:
        campaign = Campaign(root.records.spec, 0)
        if CATALOG_OUTPUT not in campaign.pipeline.catalog_stage.publish:
            raise InputError(f"campaign {campaign.name} publishes no catalog")
        for record in root.records.blocks:
            campaign.put_record(record, 0)
        super().__init__(client, campaign, get_release(root.records), StoreCaches(tasks))
        self.campaign = format_candidate_name(campaign.name)
        self._contents = root.documents

    async def open_document(self, path: str) -> CatalogFile:
        async def read_range(offset: int, size: int) -> bytes:
            return self._contents[path][offset : offset + size]

        file = await super().open_document(path)
        return file._replace(read_range=read_range) if path in self._contents else file
