"""The ledger's order of operators' actions, and which prefix of it a site had during a call."""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass, field, replace
from typing import Any

from tests.history.checker.events import Event
from tests.history.checker.history import Call, History

REASON_PREFIX = "command "  # Each command has a unique reason, which serves as its id.
PUBLICATION = "publish"


@dataclass(frozen=True)
class ControlState:
    """The result of a prefix of the audit log."""

    is_paused: bool = False
    fenced_sites: frozenset[str] = frozenset()
    pipeline_version: str | None = None  # None: the plan's.
    exclusions: dict[tuple[int, int], str] = field(default_factory=dict)  # Reasons by block and job.

    def apply_command(self, command: dict[str, Any]) -> "ControlState":
        match command.get("action"):
            case "pause" | "resume" as action:
                return replace(self, is_paused=action == "pause")
            case "fence_site":
                return replace(self, fenced_sites=self.fenced_sites | {command["target_site"]})
            case "resume_site" | "rebuild_site":
                return replace(self, fenced_sites=self.fenced_sites - {command["target_site"]})
            case "update_pipeline":
                return replace(self, pipeline_version=command["pipeline_version"])
            case "exclude":
                added = {(block, job): command["reason"] for block, jobs in command["jobs"] for job in jobs}
                return replace(self, exclusions=added | self.exclusions)
        return self


class ActionLog:
    def __init__(self, history: History) -> None:
        self.attempts: defaultdict[str, list[Call]] = defaultdict(list)  # By reason.
        for call in history.calls["campaign.commit_action"]:
            self.attempts[call.request.data["reason"]].append(call)
        reads = history.list_replies("campaign.records")
        # The longest observed log. An entry is a command's reason, or the name of a ledger event.
        self.entries: list[str] = max((reply["actions"] for _, reply in reads), key=len, default=[])
        # The testbed sends these unrecorded and without a reason, for the one site that it may destroy.
        self.rebuild_commands = {
            action: {"action": action, "target_site": fault.site}
            for fault in history.faults
            if fault.action == "destroy_site"
            for action in ("fence_site", "rebuild_site")
        }
        self.states = [ControlState()]  # By prefix length.
        for entry in self.entries:
            self.states.append(self.states[-1].apply_command(self.get_command(entry)))
        self._reads: defaultdict[tuple[str, str | None], list[Call]] = defaultdict(list)
        for call, _ in reads:
            self._reads[call.request.machine, call.request.site].append(call)

    def get_command(self, entry: str) -> dict[str, Any]:
        return (
            self.attempts[entry][0].request.data
            if entry in self.attempts
            else self.rebuild_commands.get(entry, {})
        )

    def list_possible_states(self, start: Event, end: Event, delay_s: float = 0.0) -> list[ControlState]:
        """Return each state that the site of `start` may have had from `delay_s` before it until `end`."""
        return [self.states[length] for length in self.list_possible_lengths(start, end, delay_s)]

    def list_possible_lengths(self, start: Event, end: Event, delay_s: float = 0.0) -> range:
        reads = self._reads[start.machine, start.site]
        later_index = bisect.bisect(reads, end.tick, key=lambda call: call.request.tick)
        earlier_lengths = (
            len(call.reply.data["actions"])
            for call in reversed(reads[:later_index])
            if call.reply.precedes(start) and call.reply.time_s <= start.time_s - delay_s
        )
        length = min_length = next(earlier_lengths, 0)
        max_length = len(reads[later_index].reply.data["actions"]) if later_index < len(reads) else math.inf
        while length < min(max_length, len(self.entries)) and not self._is_sent_after(length, end):
            length += 1
        return range(min_length, length + 1)

    def _is_sent_after(self, index: int, event: Event) -> bool:
        attempts = self.attempts.get(self.entries[index])
        return bool(attempts) and event.precedes(attempts[0].request)
