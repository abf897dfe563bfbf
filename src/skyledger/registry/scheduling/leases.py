"""Which worker holds which jobs. These are hints in the leader's memory, rebuilt from polls (R3)."""

from collections.abc import Iterator
from dataclasses import dataclass, field

from pyroaring import BitMap

from skyledger.protocol.work import PollRequest


@dataclass(slots=True, eq=False)
class ActiveLease:
    lease_id: int
    worker: str
    block: int
    epoch: int
    jobs: BitMap  # Unfinished or unreported.
    unfinished: BitMap
    granted_at: float
    attempt: int = 1
    queue_s: float = 0.0  # The expected time from the grant until its last job starts.
    generation: int = 0  # 1 for a speculative copy, 2 for a copy of that.
    is_cancelled: bool = False
    is_exclusion: bool = False


@dataclass(slots=True)
class WorkerState:
    name: str
    sequence: int = -1
    slot_count: int = 0
    polled_at: float = 0.0
    pipeline_version: str | None = None
    problem: str | None = None  # Why it cannot run jobs.
    leases: dict[int, ActiveLease] = field(default_factory=dict)


class LeaseTable:
    def __init__(self) -> None:
        self.workers: dict[str, WorkerState] = {}
        self.usable_workers: dict[str, int] = {}  # The slot counts of those with slots and no `problem`.
        self.slot_count = 0  # Of usable workers.
        self.job_count = 0  # Of all leases.
        self._by_block: dict[int, dict[int, ActiveLease]] = {}

    def __iter__(self) -> Iterator[ActiveLease]:
        return (lease for leases in self._by_block.values() for lease in leases.values())

    def update_worker(self, request: PollRequest, now: float) -> WorkerState | None:
        """Record a poll. Return None if a later one has already arrived."""
        worker = self.workers.setdefault(request.worker, WorkerState(request.worker))
        if request.sequence <= worker.sequence:
            return None
        worker.sequence, worker.slot_count, worker.polled_at = request.sequence, request.slot_count, now
        worker.pipeline_version, worker.problem = request.pipeline_version, request.problem
        self.slot_count -= self.usable_workers.pop(worker.name, 0)
        if worker.slot_count and worker.problem is None:
            self.usable_workers[worker.name] = worker.slot_count
            self.slot_count += worker.slot_count
        return worker

    def remove_worker(self, worker: WorkerState) -> None:
        """Forget a worker that has no leases."""
        del self.workers[worker.name]
        self.slot_count -= self.usable_workers.pop(worker.name, 0)

    def add_lease(self, lease: ActiveLease) -> None:
        self.workers[lease.worker].leases[lease.lease_id] = lease
        self._by_block.setdefault(lease.block, {})[lease.lease_id] = lease
        self.job_count += len(lease.jobs)

    def update_lease(self, lease: ActiveLease, jobs: BitMap, unfinished: BitMap) -> None:
        self.job_count += len(jobs) - len(lease.jobs)
        lease.jobs, lease.unfinished = jobs, unfinished

    def remove_lease(self, lease: ActiveLease) -> None:
        self.job_count -= len(lease.jobs)
        del self.workers[lease.worker].leases[lease.lease_id]
        del self._by_block[lease.block][lease.lease_id]
        if not self._by_block[lease.block]:
            del self._by_block[lease.block]

    def is_leased(self, block: int) -> bool:
        return block in self._by_block

    def find_oldest_lease(self) -> ActiveLease | None:
        """Visit one lease per block. After a failover, that is the first one that a worker listed."""
        first_leases = (next(iter(leases.values())) for leases in self._by_block.values())
        return min(first_leases, key=lambda lease: lease.granted_at, default=None)

    def list_leases(self, block: int, epoch: int) -> list[ActiveLease]:
        return [lease for lease in self._by_block.get(block, {}).values() if lease.epoch == epoch]

    def find_leased_jobs(self, block: int, epoch: int, *, only_exclusions: bool = False) -> BitMap:
        leases = self.list_leases(block, epoch)
        return BitMap.union(
            BitMap(), *(item.jobs for item in leases if item.is_exclusion or not only_exclusions)
        )

    def find_uncopied_jobs(self, lease: ActiveLease) -> BitMap:
        """Return the unfinished jobs of `lease` that no later lease holds. A copy may fail or be lost."""
        leases = self._by_block.get(lease.block, {})
        if lease.lease_id not in leases:
            return BitMap()
        later_jobs = (other.jobs for other in leases.values() if other.lease_id > lease.lease_id)
        return lease.unfinished - BitMap.union(BitMap(), *later_jobs)

    def count_idle_slots(self) -> int:
        return sum(
            max(0, worker.slot_count - sum(len(lease.unfinished) for lease in worker.leases.values()))
            for worker in self.workers.values()
        )
