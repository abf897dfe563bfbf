"""Keeps a copy of a document on each store whose workers read it, such as the plan."""

import asyncio
from functools import partial

from skyledger.net.rpc import ErrorCode, Identity, RpcError
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.store import FileState, Piece
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import SingleFlight
from skyledger.store.inventory import Inventory
from skyledger.store.layout import validate_file
from skyledger.store.receiver import FileReceiver


class DocumentCache:
    def __init__(
        self,
        tasks: asyncio.TaskGroup,
        name: str,
        client: StoreClient,
        inventory: Inventory,
        receiver: FileReceiver,
    ) -> None:
        self._name = name
        self._client = client
        self._inventory = inventory
        self._receiver = receiver
        self._copies: SingleFlight[None] = SingleFlight(tasks)

    async def cache_document(self, _caller: Identity, file: FileRef) -> None:
        validate_file(file)
        if file.kind != FileKind.DOCUMENT:
            raise RpcError(ErrorCode.INVALID, f"{file} is not a document")
        if self._inventory.get_state(file) != FileState.HELD:
            await self._copies.share_call(file, partial(self._copy_document, file))

    async def _copy_document(self, file: FileRef) -> None:
        contents = await self._client.read_document(file, self._name)
        await self._receiver.write_pieces([Piece(file, 0, contents)])
