"""A site's machines: the health of each, and which of them can run a job."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

from skyledger.protocol.resources import Resources, get_stage_resources
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.failures import normalize_cause
from skyledger.registry.scheduling.health import MachineHealth
from skyledger.registry.scheduling.leases import LeaseTable, WorkerState

# A machine still counts for this long after its workers have left, so that a restart excludes no job.
ABSENCE_TIMEOUT_S = 60.0
MAX_LISTED_MACHINES = 8


class MachineTable:
    def __init__(self, campaign: SiteCampaign, leases: LeaseTable) -> None:
        self._campaign = campaign
        self._leases = leases
        self._health: dict[str, defaultdict[str, MachineHealth]] = {}  # By machine, then by stage.
        self._suspects: dict[tuple[str, str], None] = {}  # Machines and stages; each listing prunes it.
        self._departure_times: dict[tuple[str, Resources], float] = {}  # Oldest first.
        self._healthy_machines: dict[tuple[str, Resources], list[str]] = {}  # A cache, until the next tick.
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
        return self.get_health(machine, stage).is_suspect and bool(self.list_healthy_machines(stage, demand))

    def list_healthy_machines(self, stage: str, demand: Resources) -> list[str]:
        """Return up to MAX_LISTED_MACHINES that can run such a job now, and are not suspect."""
        if (stage, demand) not in self._healthy_machines:
            self._healthy_machines[stage, demand] = self._list_machines(
                lambda name: not self.get_health(name, stage).is_suspect and self.is_usable(name, demand)
            )
        return self._healthy_machines[stage, demand]

    def list_fitting_machines(self, demand: Resources) -> list[str]:
        """Return up to MAX_LISTED_MACHINES that are large enough for `demand`, whatever their health."""
        machines = self._leases.machines
        return self._list_machines(
            lambda name: any(worker.resources.can_hold(demand) for worker in machines[name].values())
        )

    def has_fitting_worker(self, demand: Resources) -> bool:
        """Also count a worker that asks for no job at the moment."""
        return bool(self._leases.count_concurrent_jobs(demand)) or any(
            self.is_usable(name, demand) for name in self.list_fitting_machines(demand)
        )

    def has_one_machine(self, demand: Resources) -> bool:
        """Return whether only one machine has been large enough for the last ABSENCE_TIMEOUT_S."""
        names = self.list_fitting_machines(demand)
        departed = (name for name, size in self._departure_times if size.can_hold(demand))
        return len(names) == 1 and not self._may_lack_machines and all(name in names for name in departed)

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
        self._healthy_machines.clear()
        if self._first_tick_at is None:
            self._first_tick_at = now
        self._may_lack_machines &= now - self._first_tick_at < ABSENCE_TIMEOUT_S
        times = self._departure_times
        for key in list(itertools.takewhile(lambda key: now - times[key] >= ABSENCE_TIMEOUT_S, times)):
            del times[key]
            if key[0] not in self._leases.machines:
                self._health.pop(key[0], None)

    def _list_machines(self, is_selected: Callable[[str], bool]) -> list[str]:
        return list(itertools.islice(filter(is_selected, self._leases.machines), MAX_LISTED_MACHINES))
