"""Builds a release's documents and root digest from the ledger's records, on a store (R10)."""

import asyncio

from skyledger.formats.catalog import CATALOG_OUTPUT
from skyledger.net.rpc import RpcError
from skyledger.plan.plan import decode_plan
from skyledger.protocol.files import FileRef, describe_document
from skyledger.protocol.operator import CampaignRecords, PublishReply
from skyledger.protocol.records import Release
from skyledger.protocol.release import BuildRequest
from skyledger.release import hats, layout
from skyledger.release.accepted import hash_release, list_accepted_blocks
from skyledger.release.leaf_index import index_catalog
from skyledger.release.operations import build_operations
from skyledger.release.ownership import build_ownership
from skyledger.store.client import StoreClient
from skyledger.system.concurrency import gather_pair
from skyledger.system.errors import ReleaseRefusedError


async def build_release(stores: StoreClient, request: BuildRequest) -> PublishReply:
    """Return the release, with its documents stored at this site unless the request is only a check."""
    records = request.records
    try:
        history_documents, catalog_documents = await gather_pair(
            asyncio.to_thread(_encode_history_documents, records), _build_catalog_documents(stores, request)
        )
        contents = history_documents | catalog_documents
        release = await asyncio.to_thread(_describe_release, records, contents)
        if not request.is_check_only:
            await stores.put_files([(release.documents[path], data) for path, data in contents.items()])
    except ReleaseRefusedError as error:
        return PublishReply(error.reasons, error.is_permanent)
    except RpcError as error:
        return PublishReply([f"the release's metadata files cannot be built: {error}"])
    return PublishReply(release=release)


def _describe_release(records: CampaignRecords, contents: dict[str, bytes]) -> Release:
    documents = {path: describe_document(records.spec.name, data) for path, data in contents.items()}
    return Release(hash_release(records, documents, layout.VERSION), documents, layout.VERSION)


def _encode_history_documents(records: CampaignRecords) -> dict[str, bytes]:
    return {
        layout.OWNERSHIP_PATH: layout.encode_json(build_ownership(records)),
        layout.OPERATIONS_PATH: layout.encode_json(build_operations(records)),
    }


async def _build_catalog_documents(stores: StoreClient, request: BuildRequest) -> dict[str, bytes]:
    spec, blocks = request.records.spec, list_accepted_blocks(request.records)
    if CATALOG_OUTPUT not in spec.pipeline.patch.publish:
        return {}
    sites = sorted(stores.cluster.sites, key=request.stale_sites.__contains__)
    patch_order, (patches, schemas) = await gather_pair(
        _read_patch_order(stores, spec.plan, sites), index_catalog(stores, blocks, request.stale_sites)
    )
    if len(schemas) > 1:
        reasons = [
            f"catalog schemas differ: patch {patch} has columns {columns}"
            for columns, (patch, _) in schemas.items()
        ]
        raise ReleaseRefusedError(reasons, is_permanent=True)
    schema = next((schema for _, schema in schemas.values()), hats.EMPTY_CATALOG_SCHEMA)
    row_count = sum(accepted.seal.catalog_row_count for accepted in blocks)
    index_files = await asyncio.to_thread(hats.encode_index_files, spec.name, patch_order, patches, row_count)
    return {hats.SCHEMA_PATH: hats.encode_schema(schema), **index_files}


async def _read_patch_order(stores: StoreClient, plan: FileRef, sites: list[str]) -> int:
    return (await asyncio.to_thread(decode_plan, await stores.read_file(plan, sites))).patch_order
