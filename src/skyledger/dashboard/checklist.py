"""The conditions of a release (R10), as far as a status shows them."""

import msgspec

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.replicas import REQUIRED_SITES, Reports, find_underreplicated_blocks
from skyledger.protocol.operator import Status
from skyledger.protocol.problems import Severity


class Check(msgspec.Struct):
    title: str
    is_met: bool | None  # None: unknown.
    detail: str = ""


def build_checklist(status: Status, campaign: Campaign, reports: Reports) -> list[Check]:
    """Not every check is met until the release is published, because only publication rereads the files."""
    if status.release:
        return [Check("The release is published", True, status.release)]
    if campaign.is_abandoned:
        return [Check("The campaign is open", False, status.state)]

    def check_count(title: str, count: int, unit: str) -> Check:
        return Check(title, count == 0, f"{count:,} {unit}" if count else "")

    sites = [name for name, site in status.sites.items() if site.store_count and not site.stale]
    short_blocks = find_underreplicated_blocks(campaign, status.sites.keys() - sites, reports)
    critical_count = sum(problem.severity == Severity.CRITICAL for problem in status.problem_details)
    return [
        check_count("Every job is done", status.total_job_count - status.done_job_count, "left"),
        check_count("Every job is accepted", status.total_job_count - status.accepted_job_count, "left"),
        check_count("No critical problems", critical_count, "problem(s)"),
        Check("The ledger has a quorum", not status.stale),
        Check("Two sites have reachable stores", len(sites) >= REQUIRED_SITES, ", ".join(sites)),
        check_count("Every accepted block is at two of them", len(short_blocks), "are not"),
        Check("Every file is intact", None, "run `skyledger release check`"),
    ]
