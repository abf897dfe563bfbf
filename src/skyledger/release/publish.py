"""Publication (R10): build the release's documents, store them and commit the root digest."""

import contextlib
from collections.abc import AsyncIterator
from typing import NoReturn

from skyledger.client.operator import OperatorClient
from skyledger.client.plans import read_plan
from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.net.rpc import RpcError
from skyledger.protocol.files import describe_document
from skyledger.protocol.operator import CampaignRecords
from skyledger.protocol.records import Release
from skyledger.release import hats, layout
from skyledger.release.accepted import hash_release, list_accepted_blocks
from skyledger.release.leaf_index import index_catalog
from skyledger.release.operations import build_operations
from skyledger.release.ownership import build_ownership
from skyledger.system.concurrency import gather_pair
from skyledger.system.errors import ReleaseRefusedError


async def check_release(client: OperatorClient, campaign: str | None = None) -> str:
    """Return the campaign's name, or raise `ReleaseRefusedError` if publication would. Commits nothing."""
    records = await client.get_records(campaign)
    name = records.spec.name
    async with _mark_stale_refusal(client, name):
        async with _refuse_on_store_error(client, name):
            await _build_documents(client, records)
        await client.commit_release(name, None)
    return name


async def publish_release(client: OperatorClient, campaign: str | None = None) -> Release:
    """Return the campaign's release, committing it first if there is none. Raises `ReleaseRefusedError`."""
    records = await client.get_records(campaign)
    if records.release is not None:
        return records.release
    try:
        async with _mark_stale_refusal(client, records.spec.name):
            return await _create_release(client, records)
    except ReleaseRefusedError as error:
        # A concurrent attempt that read a shorter or longer audit log has another root digest.
        if error.is_permanent and (release := (await client.get_records(records.spec.name)).release):
            return release
        raise


async def _create_release(client: OperatorClient, records: CampaignRecords) -> Release:
    name = records.spec.name
    async with _refuse_on_store_error(client, name):
        contents = await _build_documents(client, records)
        documents = {path: describe_document(name, data) for path, data in contents.items()}
        await client.stores.put_files([(documents[path], data) for path, data in contents.items()])
    release = Release(hash_release(records, documents), documents)
    await client.commit_release(name, release)
    return release


@contextlib.asynccontextmanager
async def _mark_stale_refusal(client: OperatorClient, campaign: str) -> AsyncIterator[None]:
    try:
        yield
    except ReleaseRefusedError as error:
        if not (await client.get_status(campaign)).stale:
            raise
        warning = (
            f"{client.site} has no ledger quorum, so its view is stale: "
            "another site may find the campaign complete, or already published"
        )
        raise ReleaseRefusedError([warning, *error.reasons], is_permanent=False) from error


@contextlib.asynccontextmanager
async def _refuse_on_store_error(client: OperatorClient, campaign: str) -> AsyncIterator[None]:
    try:
        yield
    except RpcError as error:
        reason = f"the release's metadata files cannot be built: {error}"
        await _refuse_release(client, campaign, [reason], is_permanent=False)


async def _refuse_release(
    client: OperatorClient, campaign: str, reasons: list[str], *, is_permanent: bool
) -> NoReturn:
    """Raise `ReleaseRefusedError` with the registry's reasons as well as `reasons`."""
    try:
        await client.commit_release(campaign, None)
    except ReleaseRefusedError as error:
        reasons, is_permanent = error.reasons + reasons, is_permanent or error.is_permanent
    raise ReleaseRefusedError(reasons, is_permanent=is_permanent)


async def _build_documents(client: OperatorClient, records: CampaignRecords) -> dict[str, bytes]:
    spec = records.spec
    blocks = list_accepted_blocks(records)
    if len(blocks) < spec.graph.block_count:
        await client.commit_release(spec.name, None)
        raise ReleaseRefusedError(["the last blocks were accepted during this attempt"], is_permanent=False)
    documents = {
        layout.OWNERSHIP_PATH: layout.encode_json(build_ownership(records)),
        layout.OPERATIONS_PATH: layout.encode_json(build_operations(records)),
    }
    if CATALOG_OUTPUT not in spec.pipeline.patch.publish:
        return documents
    plan, (patches, schemas) = await gather_pair(read_plan(client, spec), index_catalog(client, blocks))
    if len(schemas) > 1:
        reasons = [
            f"catalog schemas differ: patch {patch} has columns {columns}"
            for columns, (patch, _) in schemas.items()
        ]
        await _refuse_release(client, spec.name, reasons, is_permanent=True)
    schema = next((schema for _, schema in schemas.values()), hats.EMPTY_CATALOG_SCHEMA)
    documents[hats.SCHEMA_PATH] = hats.encode_schema(schema)
    row_count = sum(accepted.seal.catalog_row_count for accepted in blocks)
    return documents | hats.encode_index_files(spec.name, plan.patch_order, patches, row_count)
