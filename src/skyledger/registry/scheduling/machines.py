"""A site's machines: the health of each, and which of them can run a job."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Container, Iterable, Iterator
from typing import NamedTuple

from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.protocol.resources import Resources, get_stage_resources
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import normalize_cause
from skyledger.registry.scheduling.health import BlockEpoch, MachineHealth
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState

# A machine still counts for this long after its workers have left, so that a restart excludes no job.
ABSENCE_TIMEOUT_S = 60.0
MAX_LISTED_MACHINES = 8
MAX_DESCRIBED_SUSPECTS = 256  # Each report describes them, and an outage makes every machine suspect.


class FittingMachines(NamedTuple):
    """The machines that are large enough for a job. Each list has at most MAX_LISTED_MACHINES."""

    healthy: list[str]  # The machines that can run the job now, and are not suspect.
    working: list[str]  # The machines that can run the job now, and are not broken.
    has_broken_machine: bool
    only_machine: str | None  # Set if the site has had no second one for ABSENCE_TIMEOUT_S.


class MachineTable:
    def __init__(self, campaign: SiteCampaign, leases: LeaseTable) -> None:
        self._campaign = campaign
        self._leases = leases
        self._health: dict[str, defaultdict[str, MachineHealth]] = {}  # By machine, then by stage.
        # By stage: indexes of `_health`, so that no search of a large site evaluates every machine.
        self._suspects: defaultdict[str, dict[str, None]] = defaultdict(dict)
        self._broken: defaultdict[str, dict[str, None]] = defaultdict(dict)
        self._departure_times: dict[tuple[str, Resources], float] = {}  # Oldest first.
        self.find_machines = functools.cache(self._find_machines)  # Each tick clears the cache.
        # An earlier leader of a started campaign may have known a machine that is now restarting.
        self._may_lack_machines = any(campaign.state.job_seconds)
        self._first_tick_at: float | None = None

    @property
    def has_suspects(self) -> bool:
        return any(self._suspects.values())

    def get_health(self, machine: str, stage: str) -> MachineHealth:
        if machine not in self._health:
            self._health[machine] = defaultdict(MachineHealth)
        return self._health[machine][stage]

    def can_run_jobs(self, worker: WorkerState) -> bool:
        is_present = worker.late_since is None and not worker.is_draining
        has_pipeline = worker.pipeline_version == self._campaign.ledger.pipeline.version
        return is_present and has_pipeline and worker.problem is None

    def is_usable(self, machine: str, demand: Resources) -> bool:
        workers = self._leases.machines.get(machine, {}).values()
        return any(self.can_run_jobs(worker) and worker.resources.can_hold(demand) for worker in workers)

    def is_avoided(self, machine: str, stage: str, demand: Resources) -> bool:
        """A suspect machine still gets the jobs that no healthy machine can run."""
        return self.get_health(machine, stage).is_suspect and bool(self.find_machines(stage, demand).healthy)

    def has_fitting_worker(self, demand: Resources) -> bool:
        """Also count a worker that asks for no job at the moment."""
        return any(size.can_hold(demand) for size, names in self._leases.machines_by_size.items() if names)

    def add_duration(self, demand: Resources, duration_s: float) -> Resources:
        """Return a demand that omits the workers whose time limits are under `duration_s`, unless all are."""
        limits = [
            size.time_limit_s + 1 for size in self._leases.machines_by_size if size.time_limit_s < duration_s
        ]
        timed_demand = replace(demand, time_limit_s=max([demand.time_limit_s, *limits]))
        return timed_demand if self.has_fitting_worker(timed_demand) else demand

    def describe_suspects(self) -> Iterator[tuple[str, str]]:
        """Yield machines that are avoided or broken, each with the reason."""
        for stage, config in self._campaign.ledger.pipeline.stages.items():
            demand = get_stage_resources(config)
            names = filter(self._leases.machines.__contains__, self._suspects[stage])
            for name in itertools.islice(names, MAX_DESCRIBED_SUSPECTS):
                if (health := self._health[name][stage]).is_broken or self.is_avoided(name, stage, demand):
                    yield name, f"its machine fails every {stage} job: {normalize_cause(health.cause)}"

    def record_success(self, machine: str, stage: str, lease_id: int) -> dict[BlockEpoch, BitMap]:
        self._suspects[stage].pop(machine, None)
        self._broken[stage].pop(machine, None)
        return self.get_health(machine, stage).record_success(lease_id)

    def update_indexes(self, machine: str, stage: str) -> None:
        """Call after each failure of the machine."""
        if (health := self.get_health(machine, stage)).is_suspect:
            self._suspects[stage][machine] = None
        if health.is_broken:
            self._broken[stage][machine] = None

    def record_departure(self, worker: WorkerState, now: float) -> None:
        self._departure_times.pop(key := (worker.machine, worker.resources), None)
        self._departure_times[key] = now

    def reset_health(self) -> None:
        self._health.clear()
        self._suspects.clear()
        self._broken.clear()

    def handle_tick(self, now: float) -> None:
        self.find_machines.cache_clear()
        if self._first_tick_at is None:
            self._first_tick_at = now
        self._may_lack_machines &= now - self._first_tick_at < ABSENCE_TIMEOUT_S
        times = self._departure_times
        for key in list(itertools.takewhile(lambda key: now - times[key] >= ABSENCE_TIMEOUT_S, times)):
            del times[key]
            if key[0] not in self._leases.machines:
                self._health.pop(key[0], None)
                for index in (*self._suspects.values(), *self._broken.values()):
                    index.pop(key[0], None)

    def _find_machines(self, stage: str, demand: Resources) -> FittingMachines:
        groups = [names for size, names in self._leases.machines_by_size.items() if size.can_hold(demand)]

        def list_usable_machines(omitted: Container[str]) -> list[str]:
            names = itertools.filterfalse(omitted.__contains__, itertools.chain(*groups))
            return _list_first_machines(name for name in names if self.is_usable(name, demand))

        names = _list_first_machines(itertools.chain(*groups))
        departed = (name for name, size in self._departure_times if size.can_hold(demand))
        is_alone = len(names) == 1 and not self._may_lack_machines and all(name in names for name in departed)
        return FittingMachines(
            list_usable_machines(self._suspects[stage]),
            list_usable_machines(self._broken[stage]),
            has_broken_machine=not all(self._broken[stage].keys().isdisjoint(item.keys()) for item in groups),
            only_machine=names[0] if is_alone else None,
        )


def _list_first_machines(names: Iterable[str]) -> list[str]:
    """A machine with workers of several sizes is repeated in `names`."""
    distinct_names: dict[str, None] = {}
    for name in names:
        distinct_names[name] = None
        if len(distinct_names) == MAX_LISTED_MACHINES:
            break
    return list(distinct_names)
