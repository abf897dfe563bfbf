"""P4: everyone sees no release or the one complete release."""

from collections.abc import Iterator

from tests.history.checker.attempts import AttemptTable
from tests.history.checker.cancellation import may_precede_cancellation
from tests.history.checker.events import Event
from tests.history.checker.history import Assignment, Call, History
from tests.history.checker.release import Release


def check_release_contents(history: History, release: Release) -> Iterator[str]:
    yield from release.file_errors
    job_counts = {index: len(block.fingerprints) for index, block in release.blocks.items()}
    if sum(job_counts.values()) != release.job_count:
        yield f"the manifests have {sum(job_counts.values())} jobs; expected {release.job_count}"
    for call, _ in history.list_replies("campaign.submit"):
        if (job_count := call.request.data["job_count"]) != release.job_count:
            yield f"{call}: {job_count} jobs were submitted; the release has {release.job_count}"


def check_root_digests(history: History, release: Release) -> Iterator[str]:
    for event, root_digest in _list_release_observations(history):
        if root_digest != release.root_digest:
            yield f"{event.process} saw {root_digest} at tick {event.tick}; expected {release.root_digest}"


def check_publication_order(history: History, release: Release) -> Iterator[str]:
    """Nobody sees a release, or passes the release check, before all of its results exist."""
    for call, reply in history.list_replies("campaign.records"):
        if reply["release"] and reply["unaccepted_block_count"]:
            yield f"{call}: a release exists with {reply['unaccepted_block_count']} unaccepted blocks"
    accepted = {Assignment(block.site, index, block.epoch) for index, block in release.blocks.items()}
    last_reports = {
        item.call.request.machine: item.call
        for item in history.completions
        if item.is_acknowledged and item.assignment in accepted and item.select_possible_winners()
    }
    events = [event for event, _ in _list_release_observations(history)]
    events += [call.reply for call, reply in history.list_replies("release.publish") if not reply["reasons"]]
    for event in events:
        if (report := last_reports.get(event.machine)) and event.precedes(report.request):
            yield f"{event.process} saw a complete campaign at tick {event.tick}, before {report}"


def check_exports(history: History, release: Release) -> Iterator[str]:
    """A successful export has exactly the release's files, and a failed one leaves no directory."""
    for event in history.exports:
        expected_digest = release.tree_digest if event.data["release"] else None
        if (digest := event.data["tree_digest"]) != expected_digest:
            yield f"{event.process} exported files {digest} at tick {event.tick}; expected {expected_digest}"


def check_refusals(history: History, release: Release) -> Iterator[str]:
    """The campaign was published, so only exhausted jobs can have justified a permanent refusal."""
    blocked_calls = list_blocked_publications(history, release)
    for event in history.permanent_refusals:
        calls = [
            call
            for call, _ in history.list_replies("release.publish")
            if call.reply.process == event.process and call.reply.precedes(event)
        ]
        if not (calls and calls[-1] in blocked_calls):
            yield f"{event.process} was refused permanently at tick {event.tick}: {event.data['reasons']}"
    for call, reply in history.list_replies("release.publish"):
        if reply["is_permanent"] and call not in blocked_calls:
            yield f"{call} was refused permanently: {reply['reasons']}"
    for call in history.calls["campaign.submit"]:
        if call.error and call.error.data["code"] == "invalid" and not _awaits_cancellation(history, call):
            yield f"{call} was refused: {call.error.data['message']}"


def list_blocked_publications(history: History, release: Release) -> list[Call]:
    """Return the permanent refusals that name no lost file, but jobs that may have been exhausted."""
    table = AttemptTable(history, release)
    jobs = [job for job, _ in table.list_failing_jobs()]
    return [
        call
        for call, reply in history.list_replies("release.publish")
        if reply["is_permanent"]
        and not _follows_last_acceptance(history, call)
        and not any("is gone from every site" in reason for reason in reply["reasons"])
        and any(
            f"at {job.site} failed" in reason and table.may_be_exhausted(job, call)
            for job in jobs
            for reason in reply["reasons"]
        )
    ]


def _follows_last_acceptance(history: History, call: Call) -> bool:
    return any(
        read.request.site == call.request.site and read.reply.precedes(call.request)
        for read, reply in history.list_replies("campaign.records")
        if not reply["unaccepted_block_count"]
    )


def _awaits_cancellation(history: History, submission: Call) -> bool:
    return may_precede_cancellation(history, submission.request) and any(
        f"{call.campaign!r} also descends from" in submission.error.data["message"]
        for call in history.cancellations
    )


def _list_release_observations(history: History) -> list[tuple[Event, str]]:
    events = [
        call.reply
        for method in ("campaign.status", "campaign.records")
        for call, _ in history.list_replies(method)
    ]
    observations = [(event, event.data["release"]) for event in (*events, *history.exports)]
    observations += [
        (call.reply, reply["release"])
        for call, reply in history.list_replies("release.publish")
        if not reply["reasons"]
    ]
    return [(event, root_digest) for event, root_digest in observations if root_digest]
