"""R20: a failed attempt does not count if its machine has failed a probe of the same stage."""

from collections import defaultdict
from typing import NamedTuple

from tests.history.checker.history import Call, History
from tests.history.checker.release import Release


class MachineStage(NamedTuple):
    site: str  # All sites of a testbed may share one host name.
    rebuild_count: int  # A rebuilt site's registry knows no earlier probe, and repeats lease ids.
    machine: str | None
    stage: str


class ProbeTable:
    def __init__(self, history: History, release: Release) -> None:
        self._history = history
        requests = [call.request for call in history.calls["work.poll"]]
        self._machines = {event.process: event.data.get("machine") for event in requests}
        self._stages = {index: block.stage for index, block in release.blocks.items()}
        # Each maps a lease id to the poll that received the probe, or that reported the success.
        self._probes: defaultdict[MachineStage, dict[int, Call]] = defaultdict(dict)
        self._successes: defaultdict[MachineStage, dict[int, Call]] = defaultdict(dict)
        grants = history.list_job_leases()
        blocks = {self._identify_lease(call, lease.get("lease_id")): lease["block"] for call, lease in grants}
        for call, lease in grants:
            if lease.get("is_probe"):
                self._probes[self._build_key(call, lease["block"])][lease["lease_id"]] = call
            # Only a reply with leases certainly comes from the leader, which has then received the request.
            for lease_id in call.request.data.get("succeeded_lease_ids", ()):
                if (block := blocks.get(self._identify_lease(call, lease_id))) is not None:
                    self._successes[self._build_key(call, block)].setdefault(lease_id, call)

    def may_refund(self, report: Call, block: int, call: Call) -> bool:
        """Return whether a failure in `block` that `report` sent may be refunded by the end of `call`.

        The success of a later lease ends a failed probe's effect on the failures that follow.
        """
        key = self._build_key(report, block)
        successes = self._successes[key]
        earlier_ids = (
            lease_id for lease_id, poll in successes.items() if poll.reply.precedes(report.request)
        )
        latest_success_id = max(earlier_ids, default=-1)
        return any(
            lease_id > latest_success_id
            and lease_id not in successes
            and poll is not call
            and not call.reply.precedes(poll.request)
            for lease_id, poll in self._probes[key].items()
        )

    def _build_key(self, call: Call, block: int) -> MachineStage:
        request, stage = call.request, self._stages.get(block, "")
        machine = self._machines.get(request.process)
        return MachineStage(request.site, self._history.count_rebuilds(request), machine, stage)

    def _identify_lease(self, call: Call, lease_id: int | None) -> tuple[str, int, int | None]:
        return call.request.site, self._history.count_rebuilds(call.request), lease_id
