"""Expands a block into its manifest and packs, so that the registry keeps no state for single files."""

from itertools import islice

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions
from skyledger.store.client import StoreClient
from skyledger.store.pack_lists import PackLists
from skyledger.store.server import validate_files
from skyledger.system.concurrency import gather_results

MAX_READ_ATTEMPTS = 2


class BlockCoordinator:
    def __init__(self, client: StoreClient, pack_lists: PackLists) -> None:
        self._client = client
        self._pack_lists = pack_lists

    async def ensure_block_replicas(self, _caller: Identity, blocks: list[BlockFiles]) -> list[Availability]:
        validate_files([block.manifest for block in blocks])
        groups: dict[FetchOptions, list[BlockFiles]] = {}
        for block in blocks:
            groups.setdefault(block.options, []).append(block)
        results: dict[BlockFiles, Availability] = {}
        for group_results in await gather_results(map(self._replicate_group, groups.values())):
            results |= group_results
        return [results[block] for block in blocks]

    async def _replicate_group(self, blocks: list[BlockFiles]) -> dict[BlockFiles, Availability]:
        """Hold the manifests of blocks with equal options in one call, then their packs in another."""
        options = blocks[0].options
        manifest_results = await self._client.ensure_replicas([block.manifest for block in blocks], options)
        expansions = await gather_results(map(self._expand_block, blocks, manifest_results))
        pack_results = iter(
            await self._client.ensure_replicas([pack for _, packs in expansions for pack in packs], options)
        )
        return {
            block: max([availability, *islice(pack_results, len(packs))])
            for block, (availability, packs) in zip(blocks, expansions, strict=True)
        }

    async def _expand_block(
        self, block: BlockFiles, availability: Availability
    ) -> tuple[Availability, list[FileRef]]:
        """Given the availability of the block's manifest, return its updated value and the packs to hold."""
        for _ in range(MAX_READ_ATTEMPTS):
            if availability > Availability.DEGRADED or not block.kinds:
                return availability, []
            try:
                packs = await self._pack_lists.list_packs(block.manifest)
            except RpcError as error:
                if error.code == ErrorCode.INVALID:
                    raise
                # The read may have revealed that the manifest's copies are corrupt.
                [availability] = await self._client.ensure_replicas([block.manifest], block.options)
            else:
                return availability, [pack for pack in packs if pack.kind in block.kinds]
        return Availability.UNREACHABLE, []
