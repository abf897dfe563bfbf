"""Keeps a release's documents in the site's log while too few of its stores can take them (R10).

The log survives the site's fault budget as `pack_copies` copies do, so a release need not wait for a store.
"""

from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import Availability
from skyledger.registry.entries import MAX_DELTA_PART_BYTES, DocumentPart, DocumentsDropped
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.replication import BlockReplicator
from skyledger.registry.leader.stores import StoreMonitor

MAX_KEPT_BYTES = 64 << 20  # They are in every registry node's memory, and in each snapshot.
CHECK_INTERVAL_S = 2.0


class DocumentKeeper:
    def __init__(self, context: LeaderContext, replicator: BlockReplicator, monitor: StoreMonitor) -> None:
        self._context = context
        self._replicator = replicator
        self._monitor = monitor

    def start(self) -> None:
        part_added = self._context.watch_entries(DocumentPart)
        self._context.run_on_events(self._move_to_stores, part_added, min_interval_s=CHECK_INTERVAL_S)

    @property
    def has_down_store(self) -> bool:
        return bool(self._monitor.list_down_stores())

    async def secure_file(self, file: FileRef) -> bool:
        """Return whether `file`, of which the site has a whole copy, now survives the site's fault budget.

        A file that once had `pack_copies` here does: a store that has lost its copy has used that budget.
        A restore can remove all copies, so that holds only if none has happened since the last audit.
        """
        campaign, is_unrestored = self._context.get_campaign(file.campaign), self._monitor.has_audited_store()
        if file.kind == FileKind.MANIFEST:
            return is_unrestored and file.block in campaign.ledger.held_blocks[campaign.site]
        is_held_plan = is_unrestored and file == campaign.ledger.spec.plan and campaign.state.has_plan
        return is_held_plan or await self._keep_document(file)

    async def _keep_document(self, file: FileRef) -> bool:
        """Return whether the site's log has all of `file`, which this site's stores must be able to read."""
        documents = self._context.machine.kept_documents
        if not self._has_whole_document(file):
            contents = await self._context.stores.read_file(file)
            if sum(each.size for each in {*documents, file}) > MAX_KEPT_BYTES:
                return False
            for offset in range(0, file.size or 1, MAX_DELTA_PART_BYTES):
                part = DocumentPart(file, offset, contents[offset : offset + MAX_DELTA_PART_BYTES])
                await self._context.commit_entry(part)
        return self._has_whole_document(file)

    def _has_whole_document(self, file: FileRef) -> bool:
        documents = self._context.machine.kept_documents
        return file in documents and len(documents[file]) == file.size

    async def _move_to_stores(self) -> float | None:
        """Give the stores each document that they lack, and drop it once they have `pack_copies` copies."""
        documents = self._context.machine.kept_documents
        if not (files := list(documents)):
            return None
        dropped_files = []
        for file, result in zip(files, await self._replicator.replicate_documents(files), strict=True):
            is_whole = self._has_whole_document(file)
            if result == Availability.HELD or (result == Availability.LOST and not is_whole):
                dropped_files.append(file)
            elif result > Availability.DEGRADED and is_whole:
                await self._context.stores.put_files([(file, documents[file])], min_copy_count=1)
        if dropped_files:
            await self._context.commit_entry(DocumentsDropped(dropped_files))
        return CHECK_INTERVAL_S
