"""A release that is short of copies has a problem in the status of every running site."""

from collections.abc import Iterator

from tests.history.checker.history import History
from tests.history.checker.isolation import STALE_DELAY_S
from tests.history.checker.release import Release


def check_reported_shortages(history: History, _release: Release) -> Iterator[str]:
    """Holders are only added, so a release that needs a site at a later reply needed it before as well."""
    last_records = {call.request.process: call for call, _ in history.list_replies("campaign.records")}
    outages = [fault for fault in history.faults if fault.action in ("kill_site", "destroy_site")]
    for call, status in history.list_replies("campaign.status"):
        records = last_records.get(call.request.process)
        if status["release"] and records and call.reply.precedes(records.request):
            for fault in outages:
                is_required = fault.site in records.reply.data["required_holders"]
                if is_required and fault.covers_call(call, STALE_DELAY_S) and not status["shows_shortage"]:
                    yield f"{call}: no problem says that the release lacks the copies of {fault.site}"
