"""`python -m tests.history.mark`: adds a manually injected fault to one machine's history."""

import contextlib
import enum
from pathlib import Path

import typer

from skyledger.config.cluster import Role
from skyledger.config.scenario import Action
from tests.history.recorder import Recorder


class Phase(enum.StrEnum):
    BEGIN = "begin"
    ACTIVE = "active"
    END = "end"


def mark_fault(
    history_directory: Path,
    fault_id: str,
    phase: Phase,
    action: Action | None = None,
    site: str | None = None,
    peer: str | None = None,
    role: Role | None = None,
    count: int = 1,
) -> None:
    """Mark `begin` before injecting a fault, `active` once it is in effect, and `end` before undoing it."""
    if phase == Phase.BEGIN and not (action and site):
        raise typer.BadParameter("phase begin requires --action and --site")
    fault = {"action": action, "site": site, "peer": peer, "role": role, "count": count}
    with contextlib.closing(Recorder(history_directory, "fault")) as recorder:
        recorder.append_event("fault", id=fault_id, phase=phase, fault=fault)


if __name__ == "__main__":
    typer.run(mark_fault)
