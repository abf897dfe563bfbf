"""`python -m tests.history.registry HISTORY_DIRECTORY skyledger node registry ...`: records each grant.

A poll stays open until there is work, so its request does not show that a lease was granted after a command.
"""

import runpy
import sys
from pathlib import Path

from skyledger.protocol.work import Lease
from skyledger.registry.scheduling.dispatch import DispatchMachine
from tests.history.recorder import Recorder


def install_grant_recorder(recorder: Recorder) -> None:
    answer_poll = DispatchMachine._answer_poll

    def answer_recorded_poll(machine: DispatchMachine, *arguments: object) -> list[Lease]:
        if leases := answer_poll(machine, *arguments):
            lease_ids = [lease.lease_id for lease in leases]
            recorder.append_event("grant", site=machine._registry.site, lease_ids=lease_ids)
        return leases

    DispatchMachine._answer_poll = answer_recorded_poll


if __name__ == "__main__":
    install_grant_recorder(Recorder(Path(sys.argv.pop(1)), "registry"))
    runpy.run_module(sys.argv.pop(1), run_name="__main__")
