"""Builds manifests, so that the registry leader never handles rows."""

import asyncio
import logging
from functools import partial

import msgspec

from skyledger.formats.manifest import read_source_rows
from skyledger.formats.merge import MergedRows, merge_completions
from skyledger.formats.pack_merging import concatenate_packs, group_small_packs, relocate_outputs
from skyledger.formats.reused_rows import SourceRows
from skyledger.formats.sealing import build_manifest
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.files import FileRef, Seal
from skyledger.protocol.storage import READ_ROWS, RowsRequest, SealRequest
from skyledger.protocol.store import FIRST_BULK_LANE
from skyledger.protocol.work import Completion
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import SingleFlight

logger = logging.getLogger(__name__)

MAX_CONCURRENT_SEALS = 16  # Each holds a block's rows in memory.
MAX_CONCURRENT_BUILDS = 2
READ_TIMEOUT_S = 15.0


class BlockSealer:
    def __init__(self, tasks: asyncio.TaskGroup, network: Network, client: StoreClient) -> None:
        self._network = network
        self._client = client
        self._seals: SingleFlight[Seal] = SingleFlight(tasks)
        self._seal_slots = asyncio.Semaphore(MAX_CONCURRENT_SEALS)
        self._build_slots = asyncio.Semaphore(MAX_CONCURRENT_BUILDS)

    async def seal_block(self, _caller: Identity, request: SealRequest) -> Seal:
        key = (request.campaign, request.block, request.epoch, *request.inputs, *request.log_indexes)
        return await self._seals.share_call(key, partial(self._store_manifest, request))

    async def _store_manifest(self, request: SealRequest) -> Seal:
        async with self._seal_slots:
            completions = await self._read_entries(request)
            try:
                sources = await read_sources(self._client, completions)
                rows = await self._merge_small_packs(request, completions)
                async with self._build_slots:
                    seal, contents = await asyncio.to_thread(
                        build_manifest, request, completions, sources, rows
                    )
            except (ValueError, msgspec.DecodeError) as error:
                raise RpcError(ErrorCode.INVALID, f"cannot seal block {request.block}: {error}") from error
            await self._client.put_files([(seal.manifest, contents)])
        return seal

    async def _merge_small_packs(
        self, request: SealRequest, completions: list[Completion]
    ) -> MergedRows | None:
        """Return rows that name durable concatenations. The originals stay until the block is accepted (R8).

        A failure keeps the originals in the manifest, so merging never delays the detection of a loss.
        """
        groups = group_small_packs([pack for item in completions for pack in item.packs], request.job_count)
        if not groups or sum(pack.size for group in groups for pack in group) > request.max_merged_bytes:
            return None
        async with self._build_slots:
            rows = await asyncio.to_thread(merge_completions, request, completions)
        locations: dict[FileRef, tuple[FileRef, int]] = {}
        try:
            for packs in group_small_packs(rows.packs, request.job_count):
                buffers = await self._client.read_files(packs)
                pack, contents, part = await asyncio.to_thread(concatenate_packs, request, packs, buffers)
                await self._client.put_files([(pack, contents)])
                locations |= part
        except RpcError as error:
            logger.info("sealing block %d without merging all its small packs: %s", request.block, error)
        return relocate_outputs(request, rows, locations)

    async def _read_entries(self, request: SealRequest) -> list[Completion]:
        entries: list[Completion] = []
        failures = []
        for node in request.registry_nodes:
            try:
                while indexes := request.log_indexes[len(entries) :]:
                    reply = await self._network.call(
                        node, READ_ROWS, RowsRequest(indexes), timeout_s=READ_TIMEOUT_S, lane=FIRST_BULK_LANE
                    )
                    if not reply.completions:
                        raise RpcError(ErrorCode.INTERNAL, f"the reply lacks log index {indexes[0]}")
                    entries += reply.completions
                return entries
            except RpcError as error:
                if error.code is ErrorCode.DATA_LOSS:
                    raise
                failures.append(f"; {node}: {error}")
        raise RpcError(
            ErrorCode.UNAVAILABLE, f"cannot read the rows of block {request.block}{''.join(failures)}"
        )


async def read_sources(client: StoreClient, completions: list[Completion]) -> dict[FileRef, SourceRows]:
    """Read the manifests from which `completions` reuse rows."""
    sites = list(client.cluster.sites)
    return {
        file: await asyncio.to_thread(read_source_rows, await client.read_file(file, sites))
        for file in dict.fromkeys(item.reused.manifest for item in completions if item.reused)
    }
