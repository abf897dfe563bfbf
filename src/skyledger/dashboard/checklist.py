"""The conditions of a release (R10), as far as a status shows them."""

import msgspec

from skyledger.ledger.campaign import Campaign
from skyledger.ledger.replicas import Reports, find_unavailable_blocks
from skyledger.protocol.operator import Status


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

    sites = status.list_release_sites()
    # Publication copies a block that only one site has.
    unreadable_sites = [name for name, site in status.sites.items() if site.stale or not site.store_count]
    unavailable_blocks = find_unavailable_blocks(campaign, unreadable_sites, reports)
    blocking_count = sum(problem.is_blocking for problem in status.problem_details)
    return [
        check_count("Every job is done", status.total_job_count - status.done_job_count, "left"),
        check_count("Every job is accepted", status.total_job_count - status.accepted_job_count, "left"),
        check_count("No problem blocks the release", blocking_count, "problem(s)"),
        Check("The ledger has a quorum", not status.stale),
        Check("This site and another have enough stores", status.can_store_release(), ", ".join(sites)),
        check_count("Every accepted block is at a reachable site", len(unavailable_blocks), "are not"),
        Check("The files and the software versions pass the checks", None, "run `skyledger release check`"),
    ]
