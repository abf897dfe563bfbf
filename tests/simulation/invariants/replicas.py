"""A release that is short of copies has a problem in the status of every site."""

from collections.abc import Callable

from skyledger.protocol.files import FileRef
from skyledger.protocol.operator import Status
from skyledger.system.clock import get_time
from tests.simulation.invariants.files import StoreDisk, get_site
from tests.simulation.invariants.ledger import CampaignFacts, LedgerChecker
from tests.simulation.invariants.violations import check_rule

# A scrub pass finds a deleted file within 6 s, and an audit is reported after 5 s.
MAX_UNREPORTED_S = 15.0
MAX_SAMPLE_INTERVAL_S = 3.0  # After a longer one, the shortage may be another.


class ReplicaChecker:
    def __init__(self, ledger: LedgerChecker, list_serving_disks: Callable[[], list[StoreDisk]]) -> None:
        self._ledger = ledger
        self._list_serving_disks = list_serving_disks
        # By observer and campaign: the first and the last time of a shortage without a problem.
        self._unreported: dict[tuple[str, str], tuple[float, float]] = {}

    def check_status(self, status: Status) -> None:
        now = get_time()
        for name, campaign in self._ledger.facts.items():
            started_at, sampled_at = self._unreported.pop((status.observer, name), (now, now))
            is_reported = any(name in problem and "short of copies" in problem for problem in status.problems)
            if campaign.release and not is_reported and (file := self._find_underreplicated_file(campaign)):
                started_at = started_at if now - sampled_at < MAX_SAMPLE_INTERVAL_S else now
                self._unreported[status.observer, name] = started_at, now
                # A site that was cut off before the publication cannot know the release.
                is_exempt = now - started_at < MAX_UNREPORTED_S or status.stale
                check_rule("replicas", is_exempt, "%s shows no shortage of %s", status.observer, file)

    def _find_underreplicated_file(self, campaign: CampaignFacts) -> FileRef | None:
        disks = self._list_serving_disks()
        for file in self._ledger.list_release_files(campaign):
            holders = (disk for disk in disks if file in disk.paths and disk.read_file(disk.paths[file]))
            if len({get_site(disk.name) for disk in holders}) < campaign.spec.required_site_count:
                return file
        return None
