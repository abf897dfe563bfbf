"""The audit log is one linearizable order of exactly the commands that took effect."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from tests.history.checker.actions import PUBLICATION, ActionLog
from tests.history.checker.history import History
from tests.history.checker.release import Release

LEDGER_EVENTS = ("submit", "rejoin", PUBLICATION)


def check_command_outcomes(history: History, _release: Release) -> Iterator[str]:
    """However often it was sent, a command is logged at most once, and never if it was refused."""
    log = ActionLog(history)
    attempts = defaultdict(list, log.attempts)
    for call in history.calls["site.pause"]:
        attempts[call.request.data.get("reason")].append(call)
    for entry, count in Counter(log.entries).items():
        if count > 1 and entry not in ("rejoin", "fence_site"):
            yield f"the audit log has {entry!r} {count} times"
        if entry not in attempts and entry not in (*LEDGER_EVENTS, *log.rebuild_commands):
            yield f"the audit log has {entry!r}, which no operator sent"
        for call in attempts.get(entry, ()):
            if call.error and call.error.data["code"] == "invalid":
                yield f"{call} was refused, but is in the audit log"


def check_audit_order(history: History, _release: Release) -> Iterator[str]:
    """Every site has a prefix of one log, which includes the commands that the site has acknowledged."""
    log, acknowledged = ActionLog(history), history.list_replies("campaign.commit_action")
    for read, reply in history.list_replies("campaign.records"):
        if reply["actions"] != log.entries[: len(reply["actions"])]:
            yield f"{read}: the audit log is not a prefix of the longest one"
        for call, _ in acknowledged:
            is_known = call.request.site == read.request.site and call.reply.precedes(read.request)
            if is_known and call.request.data["reason"] not in reply["actions"]:
                yield f"{read}: the audit log lacks the acknowledged {call}"


def check_released_audit_log(history: History, release: Release) -> Iterator[str]:
    """The release has every entry that preceded the last acceptance, with the contents that were sent."""
    log = ActionLog(history)
    entries = [entry["reason"] or entry["action"] for entry in release.audit_log]
    reads = [reply for _, reply in history.list_replies("campaign.records")]
    min_length = max((len(reply["actions"]) for reply in reads if reply["unaccepted_block_count"]), default=0)
    if len(entries) < min_length or any(map(str.__ne__, entries, log.entries)):
        yield f"the release's audit log is {entries}; expected at least {min_length} of {log.entries}"
    for entry in release.audit_log:
        if attempts := log.attempts.get(entry["reason"]):
            expected = attempts[0].request.data | {"site": attempts[0].request.site}
            for key in ("site", "action", "target_site", "pipeline_version"):
                if entry.get(key) != expected.get(key):
                    yield f"{attempts[0]} has {key} {expected.get(key)}; the release has {entry.get(key)}"
            jobs = sorted(_list_jobs(entry, "jobs") + _list_jobs(entry, "unaffected_jobs"))
            if jobs != _list_jobs(expected, "jobs"):
                yield f"{attempts[0]} has jobs {expected.get('jobs')}; the release has {jobs}"


def check_exclusion_effects(_history: History, release: Release) -> Iterator[str]:
    """An exclusion's entry claims exactly the jobs that have its reason in the manifests."""
    for entry in release.audit_log:
        if entry["action"] == "exclude":
            expected = sorted(
                job for job, reason in release.exclusion_reasons.items() if reason == entry["reason"]
            )
            if (jobs := _list_jobs(entry, "jobs")) != expected:
                yield f"{entry['reason']!r} claims the jobs {jobs}; the manifests have {expected}"


def _list_jobs(entry: dict[str, Any], key: str) -> list[tuple[int, int]]:
    return sorted((block, job) for block, jobs in entry.get(key, ()) for job in jobs)
