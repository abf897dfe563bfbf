"""The jobs that a site can start, in the order in which it should."""

import bisect
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence

from pyroaring import BitMap

from skyledger.protocol.resources import (
    Resources,
)
from skyledger.registry.block_states import BlockState
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failure_queries import Exclusions
from skyledger.registry.scheduling.demands import JobDemands
from skyledger.registry.scheduling.leases import LeaseTable
from skyledger.registry.scheduling.ordering import URGENT_DIMENSIONS, order_blocks
from skyledger.registry.scheduling.phase_endings import PhaseEndings
from skyledger.registry.scheduling.space import SpaceBudget
from skyledger.registry.scheduling.throughput import ThroughputMeter
from skyledger.specs.stages import Dimension

BLOCKS_PER_REBUILD_STEP = 4096
# When workers outrun the registry, more leased jobs would only wait in the leader's memory, as rows.
MAX_SURPLUS_S = 8.0  # Above the lifetime of a lease that does not wait, so that the rate can grow.
MIN_SURPLUS_JOBS = 2_000_000
JOBS_PER_SLOT = 3  # One is queued, one is running and one is being reported.

DemandFilter = Callable[[Resources], bool]


def accept_any_demand(_demand: Resources) -> bool:
    return True


class RunQueue:
    """A block has no state until its turn comes, and a block with inputs none until they are here.

    Released jobs keep their block's rank, so retries first serve the blocks that are nearest to sealing.
    """

    def __init__(self, campaign: SiteCampaign, leases: LeaseTable, throughput: ThroughputMeter) -> None:
        self._campaign = campaign
        self._graph = campaign.graph
        self._leases = leases
        self._throughput = throughput
        self._job_bytes: dict[
            int, float
        ] = {}  # Has only the blocks with local inputs that have been runnable.
        self.max_job_bytes = 0.0
        self.demands = JobDemands(campaign)
        self.space = SpaceBudget(campaign)
        # The blocks whose acceptance frees space, by rank. Accepted ones are removed when they come first.
        self._final_blocks: deque[int] = deque()
        # By assigned block that lacks inputs from an earlier phase: the one whose arrival is checked.
        self._barrier_blocks: dict[int, int] = {}
        self.deferred_jobs: dict[int, BitMap] = {}  # By block.
        self._unreadable_blocks: set[int] = set()  # Being repaired, so their readers cannot run.
        self.ranks: dict[int, int] = {}
        self.unleased: dict[int, BitMap] = {}
        self._is_throttled = False
        self._withheld_blocks: frozenset[int] = frozenset()
        self.job_counts: dict[str, int] = {}  # By stage: the unleased jobs of open and unopened blocks.
        self._open_job_counts: dict[str, int] = {}  # The part of `job_counts` in open blocks.
        self._min_demands: dict[int, Resources] = {}  # Among each block's `unleased` jobs.
        self._open: dict[Resources, list[int]] = {}  # The keys of `unleased`, by that demand and then rank.
        self._unopened: deque[int] = deque()
        self._reused_counts: dict[int, int] = {}  # For the partly reused blocks in `_unopened`.
        self._unopened_offsets: list[int] = []  # By rank: the jobs of earlier, initially unopened blocks.
        self._excludable: dict[int, None] = {}  # Blocks that may have an exclusion to record.
        self._policy_exclusions: Exclusions = {}
        self._endings = PhaseEndings(throughput.durations)
        self.start_rebuild()

    @property
    def has_exclusions(self) -> bool:
        return bool(self._excludable)

    @property
    def has_jobs(self) -> bool:
        if self.is_rebuilding or self.can_lease():
            return True
        # The awaited shard may need a block of a fenced site, which moves only to a site without jobs.
        return bool(self._unopened) and self.find_shard_awaited_for_space() is None

    @property
    def is_throttled(self) -> bool:
        return self._is_throttled

    def update_throttle(self, *, can_checkpoint: bool) -> None:
        """Apply `max_unaccepted_jobs`, unless no checkpoint can lower the number of unaccepted jobs."""
        campaign, ledger = self._campaign, self._campaign.ledger
        self._is_throttled = can_checkpoint and campaign.exceeds_unaccepted_limit()
        if self._is_throttled and campaign.awaits_inheritance and ledger.catalog_schema is None:
            # R17.5: a sealed shard waits for a schema, which waits for the inputs of the unmatched shards.
            self._is_throttled = campaign.find_sealed_schema() is None

    def update_ending_phases(self) -> None:
        if not self.is_rebuilding and self._endings.update_phases(
            self.job_counts, self._leases.slot_count, is_space_low=self.space.is_low
        ):
            self.start_rebuild()

    def find_shard_awaited_for_space(self) -> int | None:
        """Return the shard that must be accepted before the next block is opened, if space is low.

        The first shard's inputs and the blocks that other sites read never wait, so some shard can finish.
        """
        if not self._unopened:
            return None
        campaign, shards, block = self._campaign, self._final_blocks, self._unopened[0]
        job_count = self._graph.job_counts[block] - self._reused_counts.get(block, 0)
        job_counts = self._open_job_counts.copy()
        job_counts[campaign.get_stage_name(block)] += job_count + self._leases.job_count
        if self.space.has_space(job_counts) or campaign.list_reader_sites(block):
            return None
        while shards and not campaign.is_assigned(shards[0]):
            shards.popleft()
        return shards[0] if shards and self.ranks[shards[0]] < self.ranks[block] else None

    def get_job_bytes(self, block: int) -> float:
        """Return the bytes of the block's inputs, divided among its jobs."""
        return self._job_bytes.get(block, 0.0)

    def is_unreadable(self, block: int) -> bool:
        return block in self._unreadable_blocks

    def set_readability(self, block: int, is_readable: bool) -> None:
        if is_readable:
            self._unreadable_blocks.discard(block)
        else:
            self._unreadable_blocks.add(block)

    def can_start(self, block: int) -> bool:
        return not self._unreadable_blocks or self._unreadable_blocks.isdisjoint(
            self._graph.all_inputs[block]
        )

    def is_unopened(self, block: int) -> bool:
        """Return whether `find_next_block` will refresh `block` later."""
        if not self._unopened or block in self._barrier_blocks or not self._is_opened_lazily(block):
            return False
        is_open = block in self.unleased or self._leases.is_leased(block)
        return not is_open and self.ranks.get(block, -1) >= self.ranks[self._unopened[0]]

    def can_lease(self, accept: DemandFilter = accept_any_demand) -> bool:
        if self.is_rebuilding:
            return False
        return self.find_next_block(accept) is not None or any(map(self.can_start, self._excludable))

    def list_waiting_blocks(self) -> list[tuple[Resources, Sequence[int]]]:
        """Return the runnable blocks, grouped by the least that their jobs need."""
        unopened = (
            [(self.demands.get_initial_demand(self._unopened[0]), self._unopened)] if self._unopened else []
        )
        return [*unopened, *self._open.items()]

    def is_waiting_for_inputs(self) -> bool:
        """Return whether nothing can start, and a block lacks an input."""
        readers = filter(self._graph.all_inputs.__getitem__, reversed(self.ranks))
        blocks = filter(self._campaign.is_assigned, readers)
        return not self.has_jobs and any(self._campaign.get_inputs(block) is None for block in blocks)

    def compute_input_priority(self, block: int) -> float:
        """Return the number of jobs that `block` holds up, discounted by how late their turn comes."""
        graph, ranks = self._graph, self.ranks
        readers = filter(ranks.__contains__, (*graph.readers[block], *graph.barrier_readers[block]))
        return sum(graph.job_counts[reader] / (1 + ranks[reader]) for reader in readers)

    def count_jobs_before(self, block: int, job: int) -> int:
        """Return the number of runnable jobs that will be leased before `job`."""
        if self.is_rebuilding or block not in self.ranks:
            return sum(self.job_counts.values())
        rank, offsets = self.ranks[block], self._unopened_offsets
        first_unopened_rank = self.ranks[self._unopened[0]] if self._unopened else rank
        return (
            sum(len(self.unleased[other]) for other in self.unleased if self.ranks[other] < rank)
            + max(0, offsets[rank] - offsets[first_unopened_rank])
            + (self.unleased[block].range_cardinality(0, job) if block in self.unleased else job)
        )

    def start_rebuild(self) -> None:
        """Start again from the replicated state. A large plan then needs calls of `advance_rebuild`."""
        self.is_rebuilding, self._rebuild_steps = True, self._iterate_rebuild_steps()
        while self.is_rebuilding and self._graph.block_count <= BLOCKS_PER_REBUILD_STEP:
            self.advance_rebuild()

    def advance_rebuild(self) -> None:
        """Do a few milliseconds of work. Entries may be applied between calls."""
        next(self._rebuild_steps, None)

    def withhold_blocks(self, blocks: frozenset[int]) -> None:
        """Replace the set of blocks that must not be leased, because they are about to leave the site."""
        previous, self._withheld_blocks = self._withheld_blocks, blocks
        if any(map(self._campaign.is_assigned, previous - blocks)):
            self.start_rebuild()
        for block in sorted(self.unleased.keys() & blocks):
            self.refresh_block(block)

    def refresh_block(self, block: int) -> None:
        """Recompute which jobs of `block` can start."""
        campaign = self._campaign
        if block in self.unleased:
            self.remove_jobs(block, self.unleased[block])
        if self._track_barrier(block) or not self._is_runnable(block):
            return
        if block in campaign.ledger.exclusions:
            self._excludable[block] = None
        if self._graph.inputs[block] and block not in self._job_bytes:
            seals = (
                campaign.get_local_seal(item) or campaign.ledger.records[item].seal
                for item in self._graph.inputs[block]
            )
            self._job_bytes[block] = (
                sum(seal.input_bytes for seal in seals if seal) / self._graph.job_counts[block]
            )
            self.max_job_bytes = max(self.max_job_bytes, self._job_bytes[block])
        jobs = BitMap(range(self._graph.job_counts[block]))
        jobs -= self._leases.find_leased_jobs(block, campaign.ledger.records[block].epoch)
        if jobs := campaign.select_runnable_jobs(block, jobs - self.deferred_jobs.get(block, BitMap())):
            self.unleased[block] = jobs
            self._add_job_count(block, len(jobs))
            self._index_block(block)

    def defer_jobs(self, block: int, jobs: BitMap) -> None:
        self.deferred_jobs.setdefault(block, BitMap()).update(jobs)
        self.remove_jobs(block, jobs)

    def restore_deferred_jobs(self, block: int) -> None:
        del self.deferred_jobs[block]
        self.refresh_block(block)

    def check_barrier_readers(self, blocks: Iterable[int]) -> None:
        """Call when `blocks` may have become readable for later phases."""
        if awaited := self._barrier_blocks:
            readers = self._graph.barrier_readers
            self.check_barriers(
                [reader for block in blocks for reader in readers[block] if awaited.get(reader) == block]
            )

    def check_barriers(self, blocks: Iterable[int] | None = None) -> None:
        """Queue those of `blocks`, by default all that wait, whose last barrier input has arrived."""
        if self.is_rebuilding:  # A rebuild ends with this call.
            return
        awaited, ready = self._barrier_blocks, []
        for block in list(awaited) if blocks is None else blocks:
            if (source := self._campaign.find_missing_barrier_input(block, awaited[block])) is None:
                ready.append(block)
            else:
                awaited[block] = source
        for block in sorted(set(ready), key=self.ranks.__getitem__):
            self.add_ready_block(block)

    def add_ready_block(self, block: int) -> None:
        """A detector block waits for its turn to run, so that backpressure applies to it."""
        if self._track_barrier(block):
            return
        if self.is_rebuilding or block not in self.ranks or not self._is_opened_lazily(block):
            self.refresh_block(block)
        else:
            bisect.insort(self._unopened, block, key=self.ranks.__getitem__)
            self._add_unopened_jobs(block)

    def remove_jobs(self, block: int, jobs: BitMap) -> None:
        if (previous := self.unleased.get(block)) is not None:
            remaining = self.unleased[block] = previous - jobs
            self._add_job_count(block, len(remaining) - len(previous))
            if not remaining:
                del self.unleased[block]
            self._index_block(block)

    def find_next_block(self, accept: DemandFilter = accept_any_demand, min_rank: int = 0) -> int | None:
        """Return the block that should start next, among those with `unleased` jobs that pass `accept`."""
        while True:
            first = None
            for demand in filter(accept, self._open):
                blocks = self._open[demand]
                indexes = range(self._find_rank(blocks, min_rank) if min_rank else 0, len(blocks))
                found = next(filter(self.can_start, map(blocks.__getitem__, indexes)), None)
                if found is not None and (first is None or self.ranks[found] < self.ranks[first]):
                    first = found
            if not (
                self._should_open_block(first) and accept(self.demands.get_initial_demand(self._unopened[0]))
            ):
                return first
            block = self._unopened.popleft()
            job_count = self._graph.job_counts[block] - self._reused_counts.pop(block, 0)
            self.job_counts[self._graph.get_stage_name(block)] -= job_count
            self.refresh_block(block)

    def set_policy_exclusions(self, exclusions: Exclusions) -> None:
        """Replace the exhausted jobs that `on_exhausted` excludes."""
        self._policy_exclusions = {
            block: items
            for block, items in exclusions.items()
            if self._graph.get_dimension(block) is not Dimension.SURVEY
        }
        self._excludable.update(dict.fromkeys(self._policy_exclusions))

    def list_exclusions(self, block: int) -> list[tuple[BitMap, str]]:
        """Return the operators' exclusions, then the policy's, without the jobs retried since."""
        progress = self._campaign.progress.get(block)
        return self._campaign.ledger.exclusions.get(block, []) + [
            (jobs & progress.exhausted, reason)
            for jobs, reason in self._policy_exclusions.get(block, ())
            if progress
        ]

    def pop_excludable_block(self) -> int | None:
        """Return a block with excluded jobs that may have neither an outcome nor a lease to record one."""
        while (block := next(filter(self.can_start, self._excludable), None)) is not None:
            del self._excludable[block]
            if self._is_runnable(block):
                return block
        return None

    def _iterate_rebuild_steps(self) -> Iterator[None]:
        blocks = yield from order_blocks(self._campaign, self._endings.phases)
        self.ranks = {block: rank for rank, block in enumerate(blocks)}
        self.unleased, self._open, self._unopened, self._excludable = {}, {}, deque(), {}
        self._min_demands, self._reused_counts = {}, {}
        self.job_counts = dict.fromkeys(self._graph.stage_blocks, 0)
        self._open_job_counts = self.job_counts.copy()
        self._final_blocks, self._barrier_blocks = deque(filter(self._frees_space, blocks)), {}
        self._unopened_offsets, offset = [], 0
        for rank, block in enumerate(blocks):
            self._unopened_offsets.append(offset)
            if rank % BLOCKS_PER_REBUILD_STEP == 0:
                yield
            if not self._is_opened_lazily(block):
                self.refresh_block(block)
            elif self._track_barrier(block):
                offset += self._graph.job_counts[block]
            else:
                self._unopened.append(block)
                offset += self._add_unopened_jobs(block)
        self.is_rebuilding = False
        self.check_barriers()

    def _track_barrier(self, block: int) -> bool:
        """Return whether `block` lacks a barrier input, and make `_barrier_blocks` agree."""
        if not self._graph.barrier_inputs[block]:
            return False
        if block in self.ranks and (source := self._campaign.find_missing_barrier_input(block)) is not None:
            self._barrier_blocks[block] = source
            return True
        self._barrier_blocks.pop(block, None)
        return False

    def _frees_space(self, block: int) -> bool:
        """Exposure and survey blocks rank before their inputs, so no block may wait for them."""
        return not self._graph.readers[block] and self._graph.get_dimension(block) not in URGENT_DIMENSIONS

    def _add_unopened_jobs(self, block: int) -> int:
        """Return the number of jobs that `block` adds to `job_counts`."""
        job_count = self._graph.job_counts[block]
        if progress := self._campaign.progress.get(block):
            self._reused_counts[block] = len(progress.done)
            job_count -= len(progress.done)
        self.job_counts[self._graph.get_stage_name(block)] += job_count
        return job_count

    def _is_opened_lazily(self, block: int) -> bool:
        campaign = self._campaign
        if self._graph.get_dimension(block) is not Dimension.DETECTOR or campaign.awaits_reuse(block):
            return False
        if (progress := campaign.progress.get(block)) is None:
            return True
        has_run = bool(progress.slot_seconds or progress.failed_by_attempt or progress.excluded)
        is_partial = campaign.get_block_state(block) is BlockState.PARTIAL
        return campaign.ledger.spec.reuse is not None and is_partial and not has_run

    def _is_runnable(self, block: int) -> bool:
        campaign = self._campaign
        return (
            block in self.ranks
            and block not in self._withheld_blocks
            and campaign.get_block_state(block) in (BlockState.PENDING, BlockState.PARTIAL)
            and not campaign.awaits_reuse(block)
            and campaign.get_inputs(block) is not None
        )

    def _index_block(self, block: int) -> None:
        """Make `_open` and `_min_demands` agree with `unleased`."""
        jobs, previous = self.unleased.get(block), self._min_demands.get(block)
        demand = self.demands.split_jobs(block, jobs)[-1][0] if jobs else None
        if previous is not None and previous != demand:
            blocks = self._open[previous]
            del blocks[self._find_rank(blocks, self.ranks[block])], self._min_demands[block]
            if not blocks:
                del self._open[previous]
        if demand is not None and previous != demand:
            self._min_demands[block] = demand
            bisect.insort(self._open.setdefault(demand, []), block, key=self.ranks.__getitem__)

    def _find_rank(self, blocks: list[int], rank: int) -> int:
        return bisect.bisect_left(blocks, rank, key=self.ranks.__getitem__)

    def _add_job_count(self, block: int, job_count: int) -> None:
        stage = self._graph.get_stage_name(block)
        self.job_counts[stage] += job_count
        self._open_job_counts[stage] += job_count

    def _should_open_block(self, first_open_block: int | None) -> bool:
        leases = self._leases
        surplus_count = max(MIN_SURPLUS_JOBS, MAX_SURPLUS_S * self._throughput.jobs_per_s)
        if not self._unopened or leases.job_count > JOBS_PER_SLOT * leases.slot_count + surplus_count:
            return False
        stage = self._graph.get_stage_name(block := self._unopened[0])
        is_unmeasured = self.space.lacks_job_size(stage) and self._throughput.durations.get_mean_seconds(
            stage
        )
        if is_unmeasured and leases.unfinished_counts.total() >= leases.slot_count > 0:
            return False  # Leases grow with the first duration, which arrives before the first completion.
        if self.is_throttled and not self._campaign.list_reader_sites(block):
            return False
        is_next = first_open_block is None or self.ranks[block] < self.ranks[first_open_block]
        return is_next and self.find_shard_awaited_for_space() is None
