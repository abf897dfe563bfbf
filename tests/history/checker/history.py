"""Groups events into calls, completions and faults."""

import math
from collections import defaultdict
from dataclasses import dataclass, field, replace
from typing import Any, NamedTuple

from tests.history.checker.events import Event

CONCURRENT_CAMPAIGN = "concurrent"
OUTPUT_KINDS = ("export", "permanent_refusal", "attempt")  # Of the events that belong to one campaign.


class Assignment(NamedTuple):
    site: str
    block: int
    epoch: int

    def __str__(self) -> str:
        return f"block {self.block}, epoch {self.epoch} at {self.site}"


@dataclass
class Call:
    request: Event
    reply: Event | None = None  # None: the result is unknown.
    error: Event | None = None

    @property
    def campaign(self) -> str | None:
        """None if neither the request nor the reply names one."""
        return self.request.data.get("campaign") or (self.reply and self.reply.data.get("campaign"))

    def __str__(self) -> str:
        return f"{self.request.data['method']} of {self.request.process} at tick {self.request.tick}"


@dataclass
class Completion:
    """One transmission of a completion. A retry is another."""

    call: Call
    assignment: Assignment
    inputs_digest: str
    fingerprints: dict[int, str]  # By job.
    verdict: dict[str, Any] | None
    schema_ids: list[int]  # Of its catalog leaves.

    @property
    def is_acknowledged(self) -> bool:
        return self.verdict is not None and not self.verdict["is_revoked"]

    def select_possible_winners(self) -> dict[int, str]:
        """Return the results that were acknowledged as their job's first, or whose verdict is unknown."""
        if self.verdict is None:
            return self.fingerprints
        refused_jobs = (
            self.fingerprints if self.verdict["is_revoked"] else set(self.verdict["duplicate_jobs"])
        )
        return {job: value for job, value in self.fingerprints.items() if job not in refused_jobs}


@dataclass
class Fault:
    """`marks` is keyed by machine and phase: "begin" precedes the injection, "active" follows it, and
    "end" precedes the undoing. A missing mark only widens the interval in which the fault may have acted."""

    action: str
    site: str
    peer: str | None = None
    role: str | None = None
    count: int = 1
    marks: dict[tuple[str, str], Event] = field(default_factory=dict)

    def get_interval(self, machine: str) -> tuple[float, float]:
        begin, end = self.marks.get((machine, "begin")), self.marks.get((machine, "end"))
        return begin.time_s if begin else -math.inf, end.time_s if end else math.inf

    def may_affect(self, event: Event, recovery_s: float) -> bool:
        begin = self.marks.get((event.machine, "begin"))
        is_earlier = begin is not None and event.precedes(begin)
        return not is_earlier and event.time_s <= self.get_interval(event.machine)[1] + recovery_s

    def covers_call(self, call: Call, delay_s: float) -> bool:
        """Return whether the fault was in effect from `delay_s` before the request until the answer."""
        machine, answer = call.request.machine, call.reply or call.error
        active, end = self.marks.get((machine, "active")), self.marks.get((machine, "end"))
        if active is None or answer is None or (end is not None and end.precedes(answer)):
            return False
        return active.precedes(call.request) and call.request.time_s >= active.time_s + delay_s


class History:
    """`calls` are those of the released campaign. Others are `cancelled_calls` or `superseded_calls`."""

    def __init__(self, events: list[Event], concurrent_campaign: str | None = None) -> None:
        """`events` are ordered by tick within each machine, and so are all lists here.

        R26: `concurrent_campaign`, or else the main one, is judged as if the other did not exist.
        """

        def is_judged(campaign: str | None) -> bool:
            return (campaign if campaign == CONCURRENT_CAMPAIGN else None) == concurrent_campaign

        events = [
            item for item in events if item.kind not in OUTPUT_KINDS or is_judged(item.data.get("campaign"))
        ]
        self.calls: defaultdict[str, list[Call]] = defaultdict(list)  # By method.
        self.exports = [event for event in events if event.kind == "export"]
        self.permanent_refusals = [event for event in events if event.kind == "permanent_refusal"]
        self.site_sizes = {event.site: event.data for event in events if event.kind == "header"}
        self.faults = _collect_faults(events)
        self.inventories = [event for event in events if event.kind == "inventory"]
        self.attempts = [event.data for event in events if event.kind == "attempt"]
        settings = next((event.data for event in events if event.kind == "settings"), {})
        self.readable_sites: dict[str, list[str]] = settings.get("readable_sites", {})  # By exposure id.
        self.link_caps = {frozenset(sites): mbit_s for *sites, mbit_s in settings.get("link_caps", ())}
        calls = [call for call in _collect_calls(events) if not call.campaign or is_judged(call.campaign)]
        self.cancellations = [call for call in calls if call.request.data.get("action") == "cancel"]
        cancelled_campaigns = {call.campaign for call in self.cancellations}
        self.cancelled_calls: list[Call] = []
        self.supersessions = [call for call in calls if call.request.data.get("supersedes")]
        superseded_campaigns = {call.request.data["supersedes"] for call in self.supersessions}
        self.superseded_calls: list[Call] = []
        self.process_calls: defaultdict[str, list[Call]] = defaultdict(list)
        for call in calls:
            self.process_calls[call.request.process].append(call)
            if call.campaign in cancelled_campaigns:
                self.cancelled_calls.append(call)
            elif call.campaign in superseded_campaigns:
                self.superseded_calls.append(call)
            else:
                self.calls[call.request.data["method"]].append(call)
        self.completions = [item for call in self.calls["work.report"] for item in list_completions(call)]

    def count_rebuilds(self, event: Event) -> int:
        """Return how often the site of `event` was rebuilt before it. A rebuild restarts every process."""
        faults = (
            fault for fault in self.faults if (fault.action, fault.site) == ("destroy_site", event.site)
        )
        ends = (fault.marks.get((event.machine, "end")) for fault in faults)
        return sum(end.precedes(event) for end in ends if end)

    def list_replies(self, method: str) -> list[tuple[Call, dict[str, Any]]]:
        return [(call, call.reply.data) for call in self.calls[method] if call.reply]

    def list_job_leases(self) -> list[tuple[Call, dict[str, Any]]]:
        """Return the leases whose jobs are to be run, not excluded."""
        leases = (
            (call, lease) for call, reply in self.list_replies("work.poll") for lease in reply["leases"]
        )
        return [(call, lease) for call, lease in leases if lease["exclusion_reason"] is None]


def _collect_calls(events: list[Event]) -> list[Call]:
    calls: dict[tuple[str, int], Call] = {}
    for event in events:
        if event.kind == "request":
            calls[event.machine, event.tick] = Call(event)
        elif event.kind in ("reply", "error"):
            setattr(calls[event.machine, event.data["request"]], event.kind, event)
    grants: dict[tuple[str, str, int], list[Event]] = {}  # A rebuilt site's registry repeats lease ids.
    for event in events:
        if event.kind == "grant":
            for lease_id in event.data["lease_ids"]:
                grants.setdefault((event.machine, event.data["site"], lease_id), []).append(event)
    # An open poll may be much older than its leases, so it counts as sent when they were granted.
    parts = [part for call in calls.values() for part in _split_poll(call)]
    for call in parts:
        request = call.request
        for lease in call.reply.data.get("leases", ()) if call.reply else ():
            for grant in grants.get((request.machine, request.site, lease.get("lease_id")), ()):
                if request.precedes(grant) and grant.precedes(call.reply):
                    call.request = replace(request, tick=grant.tick, time_s=grant.time_s)
    return sorted(parts, key=lambda call: (call.request.machine, call.request.tick))


def _split_poll(call: Call) -> list[Call]:
    """A poll and its reply have one part for each running campaign. Return one call for each."""
    request, reply = call.request.data, call.reply.data if call.reply else {}
    if "others" not in request and "others" not in reply:
        return [call]
    requests = {part["campaign"]: part for part in (request, *request.get("others", ()))}
    replies = {part["subject"]: part for part in (reply, *reply.get("others", ())) if part.get("subject")}
    return [
        Call(
            replace(
                call.request, data=request | requests.get(name, {"campaign": name, "succeeded_lease_ids": []})
            ),
            call.reply and replace(call.reply, data=replies.get(name, {"leases": []})),
            call.error,
        )
        for name in requests | replies
    ]


def list_completions(call: Call) -> list[Completion]:
    items = call.request.data["completions"]
    verdicts = call.reply.data["verdicts"] if call.reply else [None] * len(items)
    return [
        Completion(
            call,
            Assignment(call.request.site, item["block"], item["epoch"]),
            item["inputs_digest"],
            dict(zip(item["jobs"], item["fingerprints"], strict=True)),
            verdict,
            item.get("catalog_schema_ids", []),
        )
        for item, verdict in zip(items, verdicts, strict=True)
    ]


def _collect_faults(events: list[Event]) -> list[Fault]:
    marks = [event for event in events if event.kind == "fault"]
    faults = {mark.data["id"]: Fault(**mark.data["fault"]) for mark in marks if mark.data["phase"] == "begin"}
    for mark in marks:
        if mark.data["id"] not in faults:
            raise ValueError(f"fault {mark.data['id']!r} has no mark of phase 'begin'")
        faults[mark.data["id"]].marks[mark.machine, mark.data["phase"]] = mark
    return list(faults.values())
