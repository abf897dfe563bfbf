"""Expands a block into its manifest and packs, so that the registry keeps no state for single files."""

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.storage import Availability, BlockFiles
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import gather_results
from skyledger.store.pack_lists import PackLists
from skyledger.store.server import validate_files


class BlockCoordinator:
    def __init__(self, client: StoreClient, pack_lists: PackLists) -> None:
        self._client = client
        self._pack_lists = pack_lists

    async def hold_blocks(self, _caller: Identity, blocks: list[BlockFiles]) -> list[Availability]:
        validate_files([block.manifest for block in blocks])
        return await gather_results(map(self._hold_block, blocks))

    async def _hold_block(self, block: BlockFiles) -> Availability:
        # Reading the manifest can reveal that its copies are corrupt. The second attempt replaces them.
        for _ in range(2):
            [availability] = await self._client.hold_files([block.manifest], block.sourcing)
            if availability > Availability.DEGRADED or not block.kinds:
                return availability
            try:
                packs = await self._pack_lists.list_packs(block.manifest)
            except RpcError as error:
                if error.code == ErrorCode.INVALID:
                    raise
                continue
            packs = [pack for pack in packs if pack.kind in block.kinds]
            return max([availability, *await self._client.hold_files(packs, block.sourcing)])
        return Availability.UNREACHABLE
