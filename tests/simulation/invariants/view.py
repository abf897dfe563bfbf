"""R9 and P3, checked on every status that a registry serves."""

from collections import defaultdict
from collections.abc import Callable

from msgspec.structs import replace

from skyledger.protocol.operator import Status
from skyledger.protocol.problems import ProblemKind
from skyledger.system.clock import get_time
from tests.simulation.invariants.ledger import LedgerChecker
from tests.simulation.invariants.registry import RegistryChecker
from tests.simulation.invariants.violations import check_rule

MAX_UNMARKED_SILENCE_S = 2.5


class ViewChecker:
    def __init__(
        self, ledger: LedgerChecker, registry: RegistryChecker, voting_sites: tuple[str, ...]
    ) -> None:
        self.silent_since: dict[str, float] = {}  # Sites that are isolated or destroyed.
        self.states: set[str] = set()
        self.may_be_blocked: Callable[[Status], bool] = lambda _status: True
        self.measure_clock_advance: Callable[[str, float, float], float] = lambda _, start, end: end - start
        self._ledger = ledger
        self._registry = registry
        self._voting_sites = voting_sites
        # By observer and campaign, then by node and accepted count: the time of the first such reply.
        self._reply_times: defaultdict[tuple[str, str], dict[tuple[str, int], float]] = defaultdict(dict)

    def forget_observer(self, site: str) -> None:
        """A rebuilt site starts with an empty copy of the ledger."""
        for key in [key for key in self._reply_times if key[0] == site]:
            del self._reply_times[key]

    def check_status(
        self, status: Status, node: str, first_sequence: int, sequence: int, started_at: float
    ) -> None:
        """`node` had the ledger's prefix up to `first_sequence` at `started_at`, and now has `sequence`."""
        blocking_kinds = {problem.kind for problem in status.problem_details if problem.is_blocking}
        awaits_approval = any(stage.approval == "required" for stage in status.stages.values()) and (
            status.stale or ProblemKind.APPROVAL in blocking_kinds
        )
        if awaits_approval and status.state == "blocked" and blocking_kinds - {ProblemKind.APPROVAL}:
            details = [item for item in status.problem_details if item.kind != ProblemKind.APPROVAL]
            status, awaits_approval = replace(status, problem_details=details), False
        self.states.add(state := "awaiting approval" if awaits_approval else status.state)
        if state == "blocked":
            check_rule("P4", self.may_be_blocked(status), "blocked by %s", status.problems)
        for site, start in self.silent_since.items():
            if self._voting_sites == (site,) == (status.observer,):  # It is the ledger's quorum by itself.
                continue
            # A node cannot measure the time for which its clock was stopped.
            if self.measure_clock_advance(node, start, started_at) > MAX_UNMARKED_SILENCE_S:
                is_stale = status.stale if site == status.observer else status.sites[site].stale
                check_rule("R9", is_stale, "%s does not show silent %s as stale", status.observer, site)
        self._check_open_campaigns(status, 0 if status.stale else first_sequence, sequence)
        if (name := status.campaign) is None:
            return
        accepted, reply_times = status.accepted_job_count, self._reply_times[status.observer, name]
        # Only overlapping calls to different nodes are unordered.
        counts = (
            count for (other, count), time in reply_times.items() if other == node or time <= started_at
        )
        previous = max(counts, default=0)
        check_rule("R9", accepted >= previous, "accepted_job_count fell from %d to %d", previous, accepted)
        reply_times.setdefault((node, accepted), get_time())
        # A cancelled or pruned campaign shows the counts from just before that.
        is_frozen = (
            status.stale or status.state == "cancelled" or self._ledger.history[sequence][name].is_discarded
        )
        is_justified = any(
            accepted == facts[name].count_accepted_jobs()
            and status.done_job_count <= self._registry.count_done_jobs(facts[name])
            and (status.release is None) == (facts[name].release is None)
            for index, facts in reversed(self._ledger.history.items())
            if name in facts and (0 if is_frozen else first_sequence) <= index <= sequence
        )
        check_rule("R9", is_justified, "no ledger prefix up to %d justifies %s", sequence, status)

    def _check_open_campaigns(self, status: Status, first_sequence: int, sequence: int) -> None:
        """R26: each open campaign is listed with its own counts, which are those of the latest sample."""
        names = [item.name for item in status.open_campaigns]
        prefixes = {index: facts for index, facts in self._ledger.history.items() if index <= sequence}
        is_listed = any(
            index >= first_sequence and names == [name for name in facts if not facts[name].is_closed]
            for index, facts in reversed(prefixes.items())
        )
        check_rule("R26", is_listed, "no ledger prefix up to %d has the open campaigns %s", sequence, names)
        for item in status.open_campaigns:
            is_justified = any(
                item.accepted_job_count == facts[item.name].count_accepted_jobs()
                and item.done_job_count <= self._registry.count_done_jobs(facts[item.name])
                for facts in reversed(prefixes.values())
                if item.name in facts
            )
            check_rule("R9", is_justified, "no ledger prefix up to %d justifies %s", sequence, item)
