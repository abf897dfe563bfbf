"""No silent stall: a running campaign's counts change, a job or a transfer runs, or a problem explains why.

Where the simulation knows a cause, the status must have a problem of that kind.
"""

from collections import Counter
from collections.abc import Callable, Iterable, Iterator

from skyledger.config.cluster import Role
from skyledger.protocol.operator import Status
from skyledger.protocol.problems import ProblemKind
from skyledger.system.clock import get_time
from tests.simulation import pipeline
from tests.simulation.invariants.violations import check_rule
from tests.simulation.network import SimulatedFabric

MAX_SILENT_STALL_S = 16.0  # The first lease restarts STALL_TIMEOUT_S, which is 7 s in a simulation.
MAX_UNREPORTED_CAUSE_S = 10.0  # The worker timeout and OUTAGE_TIMEOUT_S are 7 s together.
MAX_POLL_GAP_S = 2.0  # After a longer gap, a cause may have ended and returned.
# None of these explains a stall.
INCIDENTAL_KINDS = {
    ProblemKind.CERTIFICATE,
    ProblemKind.DROPPED_ROWS,
    ProblemKind.LINK,
    ProblemKind.MISSING_COPIES,
    ProblemKind.REPAIR,
    ProblemKind.SILENT_NODE,
}


class StallChecker:
    def __init__(self, fabric: SimulatedFabric, list_hosts: Callable[[str, Role], Iterable]) -> None:
        self._fabric = fabric
        self._list_hosts = list_hosts
        # Both are by observer and campaign.
        self._idle_periods: dict[tuple, tuple[object, float]] = {}  # The counts, and the start time.
        self._causes: dict[tuple, tuple[float, dict]] = {}  # The last poll, and each cause's start.
        self._recovery_counts: Counter[tuple[str, ProblemKind]] = Counter()

    def record_start(self, site: str) -> None:
        """A process has started, which may end a cause for less than the time between two polls."""
        self._recovery_counts[site, ProblemKind.NO_WORKERS] += bool(self._count_processes(site, Role.WORKER))
        self._recovery_counts[site, ProblemKind.TOO_FEW_STORES] += self._has_stores(site)

    def check_status(self, status: Status, term: int) -> None:
        """`term` is that of the serving leader, whose timeouts start with its election."""
        kinds = {problem.kind for problem in status.problem_details}
        self._check_known_causes(status, term, kinds)
        links = [site.inbound_links for site in status.sites.values()]
        counts = term, status.done_job_count, status.accepted_job_count, links
        previous_counts, start = self._idle_periods.pop((status.observer, status.campaign), (None, 0.0))
        if status.state != "running" or kinds - INCIDENTAL_KINDS:
            return
        if counts != previous_counts or pipeline.behavior.running_job_count:
            start = get_time()
        self._idle_periods[status.observer, status.campaign] = counts, start
        check_rule(
            "stall", get_time() - start <= MAX_SILENT_STALL_S, "no problem since %.1f s: %s", start, status
        )

    def _check_known_causes(self, status: Status, term: int, kinds: set[ProblemKind]) -> None:
        now, starts = get_time(), {}
        polled_at, previous_starts = self._causes.get((status.observer, status.campaign), (now, {}))
        self._causes[status.observer, status.campaign] = now, starts
        for site, kind in self._find_causes(status) if status.state == "running" else ():
            key = term, site, kind, self._recovery_counts[site, kind]
            start = starts[key] = previous_starts.get(key, now) if now - polled_at <= MAX_POLL_GAP_S else now
            is_reported = kind in kinds or now - start <= MAX_UNREPORTED_CAUSE_S
            check_rule(
                "stall", is_reported, "no %s problem for %s since %.1f s: %s", kind, site, start, status
            )

    def _count_processes(self, site: str, role: Role) -> int:
        return sum(host.process is not None for host in self._list_hosts(site, role))

    def _has_stores(self, site: str) -> bool:
        return self._count_processes(site, Role.STORE) >= self._fabric.cluster.get_pack_copies(site)

    def _find_causes(self, status: Status) -> Iterator[tuple[str, ProblemKind]]:
        isolated_sites = self._fabric.topology.isolated_sites
        if status.observer in isolated_sites and self._fabric.cluster.voting_sites != (status.observer,):
            yield status.observer, ProblemKind.NO_QUORUM
        for name, site in status.sites.items():
            if site.fenced or site.paused or site.done_job_count == site.owned_job_count:
                continue
            if site.stale and name in isolated_sites and not status.stale:
                yield name, ProblemKind.SILENT_SITE
            if not (site.stale or self._count_processes(name, Role.WORKER)):
                yield name, ProblemKind.NO_WORKERS
            if not (site.stale or site.drain or self._has_stores(name)):
                yield name, ProblemKind.TOO_FEW_STORES
