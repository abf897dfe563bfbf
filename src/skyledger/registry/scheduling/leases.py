"""Which worker holds which jobs. These are hints in the leader's memory, rebuilt from polls (R3)."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from operator import attrgetter

from msgspec import Struct, field
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.protocol.resources import NO_RESOURCES, Resources, count_concurrent_jobs
from skyledger.protocol.work import Backlog, DurationSample, PollRequest
from skyledger.registry.scheduling.evidence import WorkerEnvironmentTable
from skyledger.registry.scheduling.sessions import Session

# One process prepares the inputs and encodes the results of all its slots. With this many, that limits a
# burst of jobs sooner than the slots do (journal/stage-scheduling.md).
MIN_LARGE_SLOT_COUNT = 512
COHORT_S = 30.0  # Workers that join within this time of a cohort's first one count as equally young.
# The number of finished jobs shows a machine's speed only if they are short, and many.
MAX_SHORT_JOB_S = 0.01
SHORT_JOBS_PER_RANK = 10_000

WorkerCondition = tuple[str | None, str | None]  # A worker's `problem` and `pipeline_version`.
OfferRank = tuple[float, int, int, int, int]

_get_profile = attrgetter(
    "slot_count",
    "resources",
    "is_draining",
    "backlog",
    "problem",
    "campaign",
    "pipeline_version",
    "file_check",
    "record_check",
)


class _Untracked(Struct, eq=False, gc=False):
    """Must be in no reference cycle. Collecting a fleet's objects would stop Raft's heartbeats (R15)."""


class ActiveLease(_Untracked):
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
    is_confirmed: bool = False  # A poll has listed the lease.
    is_cancelled: bool = False
    is_exclusion: bool = False
    is_probe: bool = False
    may_precede_update: bool = False  # It may run a pipeline version that has been replaced.
    confirmation_jobs: BitMap | None = None  # In a confirmation: the jobs that have not failed yet.
    resources: Resources = NO_RESOURCES  # The resources that each job needs.
    stage_name: str = ""
    running: BitMap = field(default_factory=BitMap)  # `unfinished`, without the jobs that wait for a slot.
    slot_count: float = 0.0  # The number of slots that `running` occupies.
    last_start_s: float = 0.0  # After `granted_at`, of the youngest running job.
    next_copy_at: float = 0.0  # While other jobs wait. Set when a copy is abandoned.


class WorkerState(_Untracked):
    name: str
    machine: str
    join_index: int  # A worker that joins later has a higher index.
    cohort_index: int = 0  # Likewise.
    short_job_count: int = 0  # Finished ones.
    last_join_index: int = 0  # The highest `join_index` of any worker at this worker's latest poll.
    last_lease_id: int = 0
    deadline: float = math.inf  # The time of the worker's time limit.
    is_draining: bool = False
    sequence: int = -1
    slot_count: int = 0
    slot_quota: int | None = None  # The part of `slot_count` that the table's campaign may use (R26).
    resources: Resources = NO_RESOURCES
    pipeline_version: str | None = None
    problem: str | None = None  # Why the worker cannot run jobs.
    backlog: Backlog | None = None
    leases: dict[int, ActiveLease] = field(default_factory=dict)
    unfinished_count: int = 0  # The total over the worker's leases.
    profile: tuple[object, ...] = ()  # The poll's fields that the table's totals depend on. Empty if late.
    # These three are set only in the site's own table, which has no leases.
    last_poll: PollRequest | None = None
    session: Session | None = None
    answered_sequence: int = -1  # The last poll that was answered in `session`.
    open_poll: PollRequest | None = None
    is_idle: bool = False  # The worker is in the queue of workers that wait for a lease.
    late_since: float | None = None
    # Replaces a late worker's grace period once its connection has closed. Infinite while its loss commits.
    release_at: float | None = None

    @property
    def restart_key(self) -> tuple[str, str]:
        """The same for every start of one worker: its name without the random suffix, and its machine."""
        return self.name.rsplit(".", 1)[0], self.machine

    @property
    def allowed_slot_count(self) -> int:
        return self.slot_count if self.slot_quota is None else self.slot_quota

    @property
    def is_large(self) -> bool:
        return self.slot_count >= MIN_LARGE_SLOT_COUNT

    @property
    def offer_rank(self) -> OfferRank:
        """Work goes first to the lowest rank: the latest deadline, and then the youngest worker.

        Large workers take turns instead. Within a cohort the fastest comes first, as the slowest joins last.
        """
        turn, speed = self.last_lease_id if self.is_large else 0, self.short_job_count // SHORT_JOBS_PER_RANK
        return -self.deadline, turn, -self.cohort_index, -speed, -self.join_index

    def record_sample(self, sample: DurationSample) -> None:
        if sample.slot_seconds < MAX_SHORT_JOB_S:
            self.short_job_count += sample.job_count


class _BlockLeases:
    """The leases of one block. It may have thousands, so no frequent operation visits them all."""

    def __init__(self) -> None:
        self.leases: dict[int, ActiveLease] = {}
        self.overlapping: dict[int, ActiveLease] = {}  # The leases that got a job which another one held.
        # By epoch. Item `n` has the jobs that more than `n` leases hold.
        self.levels: defaultdict[int, list[BitMap]] = defaultdict(lambda: [BitMap()])

    def add_jobs(self, lease: ActiveLease, jobs: BitMap) -> None:
        for level in (levels := self.levels[lease.epoch]):
            repeated = jobs & level
            level |= jobs
            if not (jobs := repeated):
                return
            self.overlapping[lease.lease_id] = lease
        levels.append(jobs)

    def remove_jobs(self, lease: ActiveLease, jobs: BitMap) -> None:
        for level in reversed(self.levels[lease.epoch]):
            remaining = jobs - level
            level -= jobs
            jobs = remaining


class LeaseTable:
    def __init__(self) -> None:
        self.workers: dict[str, WorkerState] = {}
        self.machines: dict[str, dict[str, WorkerState]] = {}  # `workers`, by machine.
        # Each machine's worker count. A size stays, with no machine, after its last worker has left.
        self.machines_by_size: defaultdict[Resources, Counter[str]] = defaultdict(Counter)
        self.has_restricted_workers = False  # A worker that runs only some stages has polled.
        self.last_lease_id = 0
        self._join_count = self._cohort_count = 0
        self._cohort_ends_at = -math.inf
        self._latest_starts: dict[tuple[str, str], WorkerState] = {}  # By `restart_key`.
        self.usable_workers: dict[str, int] = {}  # The slot count of each worker with slots and no `problem`.
        self.total_slot_count = 0  # This and `_idle_slot_count` are totals over `usable_workers`.
        self._idle_slot_count = 0
        self.slot_limit: int | None = None  # The campaign's part of the site, while several run.
        self.quota_slot_count = 0  # The total of the workers' `slot_quota`.
        self.backlog_slot_counts = Counter[Backlog | None]()  # `slot_count`, by the workers' `backlog`.
        self.worker_sizes = Counter[tuple[int, Resources]]()  # Usable workers, by slot count and resources.
        self.job_count = 0  # The total over all leases.
        self.unfinished_counts = Counter[str]()  # By stage.
        self.live_workers: dict[WorkerCondition, dict[str, None]] = {}  # The workers that are not late.
        self.evidence = WorkerEnvironmentTable()
        self.copies: dict[int, ActiveLease] = {}
        self._by_block: dict[int, _BlockLeases] = {}

    def __iter__(self) -> Iterator[ActiveLease]:
        return (lease for block in self._by_block.values() for lease in block.leases.values())

    @property
    def worker_count(self) -> int:
        return sum(map(len, self.live_workers.values()))

    @property
    def slot_count(self) -> int:
        return (
            self.total_slot_count if self.slot_limit is None else min(self.total_slot_count, self.slot_limit)
        )

    @property
    def idle_slot_count(self) -> int:
        return max(0, self._idle_slot_count - (self.total_slot_count - self.slot_count))

    def set_quota(self, worker: WorkerState, slot_quota: int | None) -> None:
        self.quota_slot_count += (slot_quota or 0) - (worker.slot_quota or 0)
        worker.slot_quota = slot_quota

    def update_worker(self, request: PollRequest, sent_at: float) -> WorkerState:
        if request.stages:
            request = replace(request, resources=replace(request.resources, stages=request.stages))
            self.has_restricted_workers = True
        if (worker := self.workers.get(request.worker)) is None:
            self._join_count += 1
            if sent_at >= self._cohort_ends_at:
                self._cohort_count, self._cohort_ends_at = self._cohort_count + 1, sent_at + COHORT_S
            machine = request.machine or request.worker
            worker = WorkerState(request.worker, machine, self._join_count, self._cohort_count)
            self.workers[worker.name] = self.machines.setdefault(worker.machine, {})[worker.name] = worker
            self._latest_starts[worker.restart_key] = worker
            self.machines_by_size[request.resources][worker.machine] += 1
        elif worker.resources != request.resources:
            self._remove_size(worker)
            self.machines_by_size[request.resources][worker.machine] += 1
        worker.last_join_index = self._join_count
        if request.remaining_s is not None:  # A repeated or delayed poll overstates `remaining_s`.
            worker.deadline = min(worker.deadline, sent_at + request.remaining_s)
        worker.sequence, profile = request.sequence, _get_profile(request)
        if profile == worker.profile:
            return worker
        self._remove_from_totals(worker)
        worker.profile, worker.slot_count, worker.backlog = profile, request.slot_count, request.backlog
        worker.resources, worker.is_draining = request.resources, request.is_draining
        worker.pipeline_version, worker.problem = request.pipeline_version, request.problem
        worker.late_since = worker.release_at = None
        self.evidence.add_worker(request)
        self.live_workers.setdefault((worker.problem, worker.pipeline_version), {})[worker.name] = None
        if worker.slot_count and worker.problem is None:
            self.usable_workers[worker.name] = worker.slot_count
            self.total_slot_count += worker.slot_count
            self.backlog_slot_counts[worker.backlog] += worker.slot_count
            self.worker_sizes[worker.slot_count, worker.resources] += 1
            self._idle_slot_count += max(0, worker.slot_count - worker.unfinished_count)
        return worker

    def mark_late(self, worker: WorkerState, now: float) -> None:
        """The worker keeps its leases, but no longer counts."""
        worker.late_since, worker.open_poll, worker.profile = now, None, ()
        self.set_quota(worker, None)
        self._remove_from_totals(worker)

    def remove_worker(self, worker: WorkerState) -> None:
        """Forget a worker that has no leases."""
        self.set_quota(worker, None)
        self._remove_from_totals(self.workers.pop(worker.name))
        self._remove_size(worker)
        if self._latest_starts.get(worker.restart_key) is worker:
            del self._latest_starts[worker.restart_key]
        del self.machines[worker.machine][worker.name]
        if not self.machines[worker.machine]:
            del self.machines[worker.machine]

    def has_restarted(self, worker: WorkerState) -> bool:
        """Return whether a worker with the same `restart_key` has joined since `worker` last polled."""
        return self._latest_starts.get(worker.restart_key, worker).join_index > worker.last_join_index

    def add_lease(self, lease: ActiveLease) -> None:
        lease_id, block = lease.lease_id, self._by_block.get(lease.block)
        if block is None:
            block = self._by_block[lease.block] = _BlockLeases()
        self.workers[lease.worker].leases[lease_id] = block.leases[lease_id] = lease
        block.add_jobs(lease, lease.jobs)
        if lease.generation:
            self.copies[lease_id] = lease
        self.last_lease_id = max(self.last_lease_id, lease_id)
        self.workers[lease.worker].last_lease_id = lease_id
        self.job_count += len(lease.jobs)
        self._add_unfinished_jobs(lease, len(lease.unfinished))
        self.set_running_jobs(lease, lease.unfinished)

    def set_running_jobs(self, lease: ActiveLease, jobs: BitMap, jobs_per_slot: float = 1.0) -> None:
        max_slot_count = self.workers[lease.worker].slot_count or len(jobs)  # 0 while it drains.
        lease.running, lease.slot_count = jobs, min(len(jobs) / jobs_per_slot, max_slot_count)

    def update_lease(self, lease: ActiveLease, jobs: BitMap, unfinished: BitMap) -> None:
        if jobs != lease.jobs:
            self._by_block[lease.block].remove_jobs(lease, lease.jobs)
            self._by_block[lease.block].add_jobs(lease, jobs)
            self.job_count += len(jobs) - len(lease.jobs)
        if job_count := len(unfinished) - len(lease.unfinished):
            self._add_unfinished_jobs(lease, job_count)
        lease.jobs, lease.unfinished = jobs, unfinished

    def remove_lease(self, lease: ActiveLease) -> None:
        block, lease_id = self._by_block[lease.block], lease.lease_id
        self.job_count -= len(lease.jobs)
        self._add_unfinished_jobs(lease, -len(lease.unfinished))
        del self.workers[lease.worker].leases[lease_id], block.leases[lease_id]
        block.remove_jobs(lease, lease.jobs)
        block.overlapping.pop(lease_id, None)
        self.copies.pop(lease_id, None)
        if not block.leases:
            del self._by_block[lease.block]

    def count_concurrent_jobs(self, job: Resources) -> int:
        """Return how many such jobs all usable workers can run at once."""
        return sum(count * count_concurrent_jobs(*size, job) for size, count in self.worker_sizes.items())

    def list_largest_sizes(self) -> tuple[Resources, ...]:
        """Return the sizes of usable workers, without those that another size exceeds in every resource."""
        largest: list[Resources] = []
        sizes = {size for _, size in self.worker_sizes}
        for size in sorted(
            sizes, key=lambda item: (-(item.time_limit_s or math.inf), -item.memory_mib, -item.cores)
        ):
            if not any(other.can_hold(size) and (size.stages or not other.stages) for other in largest):
                largest.append(size)
        return tuple(largest)

    def is_leased(self, block: int) -> bool:
        return block in self._by_block

    def find_oldest_lease(self) -> ActiveLease | None:
        """Visit one lease per block. After a failover, that is the first one that a worker listed."""
        first_leases = (next(iter(block.leases.values())) for block in self._by_block.values())
        return min(first_leases, key=lambda lease: lease.granted_at, default=None)

    def list_leases(self, block: int, epoch: int) -> list[ActiveLease]:
        leases = self._by_block[block].leases.values() if block in self._by_block else ()
        return [lease for lease in leases if lease.epoch == epoch]

    def find_leased_jobs(self, block: int, epoch: int, *, only_exclusions: bool = False) -> BitMap:
        if only_exclusions:
            leases = self.list_leases(block, epoch)
            return BitMap.union(BitMap(), *(lease.jobs for lease in leases if lease.is_exclusion))
        return self._by_block[block].levels[epoch][0].copy() if block in self._by_block else BitMap()

    def find_uncopied_jobs(self, lease: ActiveLease) -> BitMap:
        """Return the running jobs of `lease` that no later lease holds. A copy may fail or be lost."""
        if (block := self._by_block.get(lease.block)) is None or lease.lease_id not in block.leases:
            return BitMap()
        # After a failover, a copy may be listed before its original, which then counts as overlapping.
        others = block.leases if lease.lease_id in block.overlapping else block.overlapping
        later_jobs = (other.jobs for other in others.values() if other.lease_id > lease.lease_id)
        return lease.running - BitMap.union(BitMap(), *later_jobs)

    def _add_unfinished_jobs(self, lease: ActiveLease, job_count: int) -> None:
        worker, slot_count = self.workers[lease.worker], self.usable_workers.get(lease.worker, 0)
        self.unfinished_counts[lease.stage_name] += job_count
        self._idle_slot_count -= max(0, slot_count - worker.unfinished_count)
        worker.unfinished_count += job_count
        self._idle_slot_count += max(0, slot_count - worker.unfinished_count)

    def _remove_size(self, worker: WorkerState) -> None:
        worker_counts = self.machines_by_size[worker.resources]
        worker_counts[worker.machine] -= 1
        if not worker_counts[worker.machine]:
            del worker_counts[worker.machine]

    def _remove_from_totals(self, worker: WorkerState) -> None:
        slot_count = self.usable_workers.pop(worker.name, 0)
        self.total_slot_count -= slot_count
        self.backlog_slot_counts[worker.backlog] -= slot_count
        if slot_count:
            self.worker_sizes[size := (slot_count, worker.resources)] -= 1
            if not self.worker_sizes[size]:
                del self.worker_sizes[size]
        self._idle_slot_count -= max(0, slot_count - worker.unfinished_count)
        self.evidence.remove_worker(worker.name)
        names = self.live_workers.get(condition := (worker.problem, worker.pipeline_version), {})
        names.pop(worker.name, None)
        if not names:
            self.live_workers.pop(condition, None)
