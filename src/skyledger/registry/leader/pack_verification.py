"""Checks the packs of a report that predates a store change, or of a worker with an old store list (P1)."""

from collections.abc import Iterable, Mapping

from skyledger.handoff.locator import Locator
from skyledger.protocol.storage import FetchOptions, Purpose
from skyledger.protocol.store import MAX_REQUEST_FILES
from skyledger.protocol.work import ReportRequest, StoreGeneration
from skyledger.registry.leader.auditing import Auditor
from skyledger.registry.leader.context import LeaderContext
from skyledger.store.concurrency import split_batches
from skyledger.store.peers import StorePeers

# With Purpose.REPAIR, a report would wait in the stores' repair queue.
_LOCAL_COPY_OPTIONS = FetchOptions((), Purpose.CHECKPOINT)


class PackVerifier:
    def __init__(self, context: LeaderContext, auditor: Auditor) -> None:
        self._context = context
        self._auditor = auditor
        self._locator = Locator(context.tasks, StorePeers(context.network, context.cluster))
        self._copy_count = context.cluster.get_pack_copies(context.site)

    @property
    def store_generation(self) -> StoreGeneration:
        return self._auditor.store_generation

    async def find_incomplete_reports(self, requests: Mapping[int, ReportRequest]) -> set[int]:
        """Return the keys of the `requests` with a needed pack that has too few copies."""
        generation, get_campaign = self.store_generation, self._context.get_campaign
        packs = [
            (index, pack)
            for index, request in requests.items()
            if self._has_too_few_copies(request)
            or (self._auditor.has_store_changed and request.store_generation != generation)
            for completion in request.completions
            if get_campaign(completion.campaign).is_assigned(completion.block, completion.epoch)
            for pack in completion.list_files()
        ]
        # Another upload by the same worker would add no copy.
        if files := [pack for index, pack in packs if self._has_too_few_copies(requests[index])]:
            await self._context.stores.ensure_replicas(files, _LOCAL_COPY_OPTIONS)
        indexes = set()
        for batch in split_batches(packs, MAX_REQUEST_FILES):
            holders = await self._locator.find_likely_holders([pack for _, pack in batch], self._copy_count)
            for (index, _), stores in zip(batch, holders, strict=True):
                if len(stores) < self._copy_count:
                    indexes.add(index)
        return indexes

    def _has_too_few_copies(self, request: ReportRequest) -> bool:
        """Two copies on one host count as one, if the site has more hosts than the worker knows."""
        host_count = min(self._copy_count, self._context.cluster.store_host_counts[self._context.site])
        if request.store_host_count is not None and request.store_host_count < host_count:
            return True
        return request.pack_copies is not None and request.pack_copies < self._copy_count

    def audit_if_outdated(self, requests: Iterable[ReportRequest], generation: StoreGeneration) -> None:
        """Cover a store change between the verification of `requests` at `generation` and their commit."""
        for request in requests if generation != self.store_generation else ():
            for completion in request.completions:
                self._auditor.schedule_block(completion.campaign, completion.block)
