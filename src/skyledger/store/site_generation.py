"""R16.5: checks that a store sees the copy of the site's storage that the registry has recorded.

Stores keep writing numbered files, and the registry commits the latest number. An old copy lacks that file.
"""

import asyncio
import logging
import math
from collections.abc import Awaitable, Callable
from functools import partial

from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.protocol.site_storage import REVIEW_GENERATION, GenerationChange, GenerationVote
from skyledger.protocol.storage import RetentionUpdate
from skyledger.store.site_monitor import MAX_WITNESSES, WITNESS_TIMEOUT_S, StorageMonitor
from skyledger.store.site_storage import report_throttling
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results

logger = logging.getLogger(__name__)


class GenerationTracker:
    def __init__(self, monitor: StorageMonitor, network: Network) -> None:
        self.is_verified = False  # The latest read found the recorded generation.
        self.written_change: GenerationChange | None = None
        self._monitor = monitor
        self._storage = monitor.storage
        self._network = network
        self._generation: int | None = None  # None until a leader has answered a heartbeat.
        self._valid_until = -math.inf
        self._requested_changes = asyncio.Queue[GenerationChange](1)

    def register_handlers(self, network: Network) -> None:
        run_reads = self._monitor.run_unless_hung
        network.register_handler(REVIEW_GENERATION, lambda _, change: run_reads(self._review_change(change)))

    def apply_update(self, update: RetentionUpdate, sent_at: float) -> None:
        self._generation, self._valid_until = update.storage_generation, sent_at + update.admission_s
        if update.generation_change and not self._requested_changes.full():
            self._requested_changes.put_nowait(update.generation_change)

    def check_freshness(self) -> None:
        """A copy that was made since the leader's last reply has the generation of that reply."""
        if get_time() >= self._valid_until:
            message = f"no registry leader has recently named the generation of {self._storage.address.url}"
            raise RpcError(ErrorCode.UNAVAILABLE, message)

    async def verify_storage(self) -> None:
        """Raises `RpcError` or `OSError` unless this host reads the recorded generation now."""
        if self._generation is None:
            raise RpcError(
                ErrorCode.UNAVAILABLE, "no registry leader has admitted this store since its start"
            )
        failure = self._monitor.generation_failure = await self._find_failure(self._generation)
        self.is_verified = failure is None
        if failure:
            self.written_change = None  # It is on another copy, so its commit would void an adoption.
            raise RpcError(ErrorCode.UNAVAILABLE, failure)

    async def _find_failure(self, generation: int) -> str | None:
        with report_throttling(self._storage.address.url):
            return await self._storage.start_read(partial(self._storage.find_generation_failure, generation))

    async def run(self, compare_probes: Callable[[], Awaitable[None]]) -> None:
        while True:
            change = await self._requested_changes.get()
            try:
                if change.previous != self._generation:
                    continue
                if (vote := await self._write_generation(change)) is GenerationVote.ABSTAIN:
                    await compare_probes()  # This store may be the next to be rejected.
                if vote is not GenerationVote.OBJECT:
                    is_trusted = self.is_verified and self._monitor.mount_failure is None
                    self.written_change = change if is_trusted else None
            except (OSError, RpcError) as error:  # The leader asks again.
                logger.debug("cannot write generation %d: %s", change.following, error)

    async def _write_generation(self, change: GenerationChange) -> GenerationVote:
        """Return whether the registry may record it. A store on a fresh copy must not exclude the others."""
        await self.verify_storage()
        await asyncio.to_thread(self._storage.write_generation, change)
        await self.verify_storage()  # The mount may have changed before or after the write.
        if await self._find_failure(change.following):
            return GenerationVote.OBJECT
        witnesses = self._monitor.list_witnesses()[:MAX_WITNESSES]
        votes = await gather_results(self._request_review(store, change) for store in witnesses)
        return min(votes, default=GenerationVote.APPROVE)

    async def _request_review(self, store: str, change: GenerationChange) -> GenerationVote:
        try:
            return await self._network.call(store, REVIEW_GENERATION, change, timeout_s=WITNESS_TIMEOUT_S)
        except RpcError as error:
            return GenerationVote.OBJECT if error.is_overload else GenerationVote.APPROVE

    async def _review_change(self, change: GenerationChange) -> GenerationVote:
        if self._monitor.is_rejected:
            return GenerationVote.ABSTAIN
        if await self._find_failure(change.following) and not await self._find_failure(change.previous):
            return GenerationVote.OBJECT
        return GenerationVote.APPROVE
