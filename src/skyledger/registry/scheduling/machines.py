"""A site's machines: the health of each, and which of them can run a job."""

import functools
import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator
from typing import NamedTuple

from skyledger.protocol.resources import Resources, get_stage_resources
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import normalize_cause
from skyledger.registry.scheduling.health import MachineHealth
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState

# A machine still counts for this long after its workers have left, so that a restart excludes no job.
ABSENCE_TIMEOUT_S = 60.0
MAX_LISTED_MACHINES = 8


class FittingMachines(NamedTuple):
    """The machines that are large enough for a job. Each list has at most MAX_LISTED_MACHINES."""

    healthy: list[str]  # They can run the job now, and are not suspect.
    working: list[str]  # They can run the job now, and are not broken.
    has_broken_machine: bool
    only_machine: str | None  # Set if the site has had no second one for ABSENCE_TIMEOUT_S.


class MachineTable:
    def __init__(self, campaign: SiteCampaign, leases: LeaseTable) -> None:
        self._campaign = campaign
        self._leases = leases
        self._health: dict[str, defaultdict[str, MachineHealth]] = {}  # By machine, then by stage.
        self._suspects: dict[tuple[str, str], None] = {}  # Machines and stages; each listing prunes it.
        self._departure_times: dict[tuple[str, Resources], float] = {}  # Oldest first.
        self.find_machines = functools.cache(self._find_machines)  # Each tick clears the cache.
        # An earlier leader of a started campaign may have known a machine that is now restarting.
        self._may_lack_machines = any(campaign.state.job_seconds)
        self._first_tick_at: float | None = None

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
        return any(
            size.can_hold(demand) for size, worker_count in self._leases.size_counts.items() if worker_count
        )

    def describe_suspects(self) -> Iterator[tuple[str, str]]:
        """Yield each machine that is avoided or broken, with the reason."""
        self._suspects = {
            (name, stage): None
            for name, stage in self._suspects
            if name in self._health and self._health[name][stage].is_suspect
        }
        for name, stage in self._suspects:
            health = self._health[name][stage]
            demand = get_stage_resources(self._campaign.ledger.pipeline.stages[stage])
            if name in self._leases.machines and (health.is_broken or self.is_avoided(name, stage, demand)):
                yield name, f"its machine fails every {stage} job: {normalize_cause(health.cause)}"

    def track_suspect(self, machine: str, stage: str) -> None:
        """Call after an event that may have made the machine suspect."""
        if self.get_health(machine, stage).is_suspect:
            self._suspects[machine, stage] = None

    def record_departure(self, worker: WorkerState, now: float) -> None:
        self._departure_times.pop(key := (worker.machine, worker.resources), None)
        self._departure_times[key] = now

    def reset_health(self) -> None:
        self._health.clear()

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

    def _find_machines(self, stage: str, demand: Resources) -> FittingMachines:
        def is_fitting(name: str) -> bool:
            return any(worker.resources.can_hold(demand) for worker in self._leases.machines[name].values())

        get_health = functools.partial(self.get_health, stage=stage)
        names = self._list_machines(is_fitting)
        departed = (name for name, size in self._departure_times if size.can_hold(demand))
        is_alone = len(names) == 1 and not self._may_lack_machines and all(name in names for name in departed)
        return FittingMachines(
            self._list_machines(
                lambda name: not get_health(name).is_suspect and self.is_usable(name, demand)
            ),
            self._list_machines(lambda name: not get_health(name).is_broken and self.is_usable(name, demand)),
            has_broken_machine=any(get_health(name).is_broken for name in names),
            only_machine=names[0] if is_alone else None,
        )

    def _list_machines(self, is_selected: Callable[[str], bool]) -> list[str]:
        return list(itertools.islice(filter(is_selected, self._leases.machines), MAX_LISTED_MACHINES))
