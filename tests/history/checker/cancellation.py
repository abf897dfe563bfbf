"""A cancellation is final, deletes the campaign's files and precedes the next campaign."""

from collections.abc import Iterator

from tests.history.checker.events import Event
from tests.history.checker.history import Call, History
from tests.history.checker.release import Release


def check_cancelled_work(history: History, _release: Release) -> Iterator[str]:
    """Once a site has confirmed a cancellation, it leases and acknowledges nothing, and shows that state."""
    confirmations = list_confirmations(history)
    for call in history.cancelled_calls:
        is_known = any(
            item.site == call.request.site and item.precedes(call.request) for item in confirmations
        )
        if not (call.reply and is_known):
            continue
        reply = call.reply.data
        if reply.get("leases"):
            yield f"{call} was granted a lease of the cancelled campaign"
        if not all(verdict["is_revoked"] for verdict in reply.get("verdicts", ())):
            yield f"{call}: a result of the cancelled campaign was acknowledged"
        if reply.get("state", "cancelled") != "cancelled":
            yield f"{call}: the cancelled campaign has state {reply['state']!r}"


def check_cancelled_releases(history: History, _release: Release) -> Iterator[str]:
    for call in history.cancelled_calls:
        if call.reply and (call.reply.data.get("release") or _is_publication(call)):
            yield f"{call}: the cancelled campaign has a release"


def check_campaign_order(history: History, _release: Release) -> Iterator[str]:
    """R18.5: only a second descendant is submitted before a cancellation is sent, and it must be refused."""
    for call, _ in history.list_replies("campaign.submit"):
        if history.cancellations and all(call.reply.precedes(item.request) for item in history.cancellations):
            yield f"{call} succeeded while another campaign was running"


def check_cancelled_files(history: History, _release: Release) -> Iterator[str]:
    for event in history.inventories:
        for campaign in sorted({call.campaign for call in history.cancellations}):
            if file_count := event.data["file_counts"].get(campaign):
                yield f"{event.data['store']} still has {file_count} files of the cancelled {campaign!r}"


def list_confirmations(history: History) -> list[Event]:
    """Return the first reply that implies the cancellation, for each machine and site."""
    calls = [call for call in history.cancellations if call.reply]
    calls += [
        call for call in history.cancelled_calls if call.reply and call.reply.data.get("state") == "cancelled"
    ]
    calls += [call for call, _ in history.list_replies("campaign.status") if call.campaign]
    replies = sorted((call.reply for call in calls), key=lambda reply: -reply.tick)
    return list({(reply.machine, reply.site): reply for reply in replies}.values())


def may_precede_cancellation(history: History, event: Event) -> bool:
    return bool(history.cancellations) and not any(
        item.precedes(event) for item in list_confirmations(history)
    )


def _is_publication(call: Call) -> bool:
    return call.request.data["method"] == "release.publish" and not call.reply.data["reasons"]
