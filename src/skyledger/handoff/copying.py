"""Copies a file inside the site, around a store that is slow to take copies."""

from skyledger.net.rpc import Method
from skyledger.protocol.store import FileState, Piece
from skyledger.store.peers import StorePeers
from skyledger.store.placement import get_file_key
from skyledger.store.writer import MIN_COMMIT_BYTES_PER_S, Upload, write_copies
from skyledger.system.clock import get_time

OVERDUE_COPY_S = 1.0


class BulkCopier:
    """Placement gives every store an equal share, so the slowest would set the pace of a site's repair.

    A file avoids at most one store, and so stays on those that readers and checks ask without a search.
    """

    def __init__(self, peers: StorePeers) -> None:
        self._peers = peers
        self._copy_count = peers.cluster.get_pack_copies(peers.site)
        self._running: list[tuple[Upload, list[str], float]] = []  # With its targets, and when they are due.

    async def write_copies(self, upload: Upload, method: Method[list[Piece], list[FileState]]) -> None:
        slow_store = self._find_slow_target(upload)
        if slow_store:
            upload.failures[slow_store] = "an earlier copy is overdue"
        due_at = get_time() + OVERDUE_COPY_S + upload.file.size / MIN_COMMIT_BYTES_PER_S
        self._running.append(entry := (upload, self._choose_targets(upload), due_at))
        try:
            await write_copies(self._peers, [upload], self._copy_count, method)
        finally:
            self._running = [item for item in self._running if item is not entry]
        if slow_store:  # The other stores may have been too few.
            del upload.failures[slow_store]
            await write_copies(self._peers, [upload], self._copy_count, method)

    def _choose_targets(self, upload: Upload) -> list[str]:
        if (missing_count := self._copy_count - len(upload.holders)) <= 0:
            return []
        excluded = {*upload.holders, *upload.failures}
        return self._peers.choose_targets(get_file_key(upload.file), missing_count, excluded, upload.holders)

    def _find_slow_target(self, upload: Upload) -> str | None:
        cluster, site = self._peers.cluster, self._peers.site
        if cluster.store_host_counts[site] < len(cluster.sites[site].stores):
            return None  # The replacement might share a host with another copy.
        now = get_time()
        overdue_stores = {
            store
            for other, targets, due_at in self._running
            for store in targets
            if now > due_at and store not in other.holders and store not in other.failures
        }
        return next(filter(overdue_stores.__contains__, self._choose_targets(upload)), None)
