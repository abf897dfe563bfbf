"""One running campaign's side of dispatching: its scheduler, its view of the workers, and the idle ones."""

import heapq
from collections.abc import Iterator

from msgspec.structs import replace

from skyledger.protocol.resources import Resources
from skyledger.protocol.work import Lease, PollReply, PollRequest
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.leases import LeaseTable, OfferRank, WorkerState
from skyledger.registry.scheduling.scheduler import Scheduler


class CampaignDispatch:
    def __init__(self, campaign: SiteCampaign, lease_ids: Iterator[int]) -> None:
        self.name = campaign.name
        self.ledger = campaign.ledger
        self.leases = LeaseTable()
        self.scheduler = Scheduler(campaign, self.leases, lease_ids)
        self.announced_version: str | None = None
        self.withholds_surplus = False  # It withholds the blocks that a drain gives away.
        # The workers whose open polls found nothing to lease: for each size, a heap by `offer_rank`.
        self._idle_workers: dict[Resources, list[tuple[OfferRank, WorkerState]]] = {}

    def select_part(self, request: PollRequest) -> PollRequest:
        """Return what `request` says about this campaign, which the worker may not know yet."""
        if request.subject == self.name:
            return request
        for part in request.others:
            if part.subject == self.name:
                return part
        return replace(
            request.remove_events(),
            campaign=None,
            leases=(),
            pipeline_version=None,
            problem=None,
            announced=None,
            announced_campaign=None,
            backlog=None,
            file_check=None,
            excluded_probe_ids=(),
            stages=(),
            slot_quota=None,
            others=(),
        )

    def build_reply(
        self, sequence: int, worker: WorkerState, part: PollRequest, leases: list[Lease], now: float
    ) -> PollReply:
        has_leases = bool(worker.leases) and part.campaign == self.name
        return PollReply(
            sequence,
            self.ledger.spec.plan,
            leases,
            self.scheduler.cancel_leases(worker, now) if has_leases else [],
            recalled_lease_ids=self.scheduler.list_recalled_leases(worker, now) if has_leases else (),
            file_check=self.leases.evidence.get_unsent_check(part),
            slot_quota=worker.slot_quota,
            poll_delay_s=self.scheduler.pace.poll_delay_s,
        )

    def add_idle_worker(self, worker: WorkerState) -> None:
        worker.is_idle = True
        heapq.heappush(self._idle_workers.setdefault(worker.resources, []), (worker.offer_rank, worker))

    def find_idle_size(self) -> Resources | None:
        """Return the resources of idle workers for which there is a job."""
        if not (self._idle_workers and self.scheduler.can_lease()):
            return None
        return next((size for size in self._idle_workers if self.scheduler.can_lease(size.can_hold)), None)

    def pop_idle_worker(self, size: Resources) -> WorkerState:
        workers = self._idle_workers.pop(size)
        _, worker = heapq.heappop(workers)
        worker.is_idle = False
        if workers:
            self._idle_workers[size] = workers  # Last, so that the sizes take turns.
        return worker

    def drop_departed_workers(self) -> None:
        """Old workers rank last, and leave without an offer."""
        known = self.leases.workers
        for size, heap in list(self._idle_workers.items()):
            if len(heap) > 2 * len(known):
                heap[:] = sorted(item for item in heap if known.get(item[1].name) is item[1])
                if not heap:
                    del self._idle_workers[size]
