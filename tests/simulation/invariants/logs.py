"""R22 for Raft logs: a node destroys nothing on a disk that no fault has damaged."""

import posixpath

from skyledger.node.registry import LEDGER_GROUP, REGISTRY_GROUP
from tests.simulation.disk import SimulatedDisk
from tests.simulation.invariants.violations import check_rule
from tests.simulation.loop import get_current_process

GROUPS = (REGISTRY_GROUP, LEDGER_GROUP)


class LogDisk(SimulatedDisk):
    def __init__(self) -> None:
        super().__init__()
        self._is_damaged = False  # Read errors and power losses are no damage.

    def flip_bytes(self, path: str, offset: int, size: int = 1) -> None:
        super().flip_bytes(path, offset, size)
        self._is_damaged = True

    def restore(self, snapshot: SimulatedDisk) -> None:
        super().restore(snapshot)
        self._is_damaged = bool(snapshot.list_files())

    def remove_file(self, path: str) -> None:
        directory, name = posixpath.split(path)
        if directory in GROUPS and self.read_file(path) is not None:
            self._check_destruction(path, "removed", is_allowed=self._is_compacted(directory, name))
        self._check_set_aside(path)
        super().remove_file(path)

    def remove_directory(self, path: str) -> None:
        if path in GROUPS or self.is_durable(f"{path}/initialized"):
            self._check_destruction(path, "removed")
        self._check_set_aside(path)
        super().remove_directory(path)

    def observe_overwrite(self, path: str) -> None:
        if posixpath.dirname(path) in GROUPS and path.endswith(".segment"):
            self._check_destruction(path, "truncated or overwrote fsynced bytes of")
        self._check_set_aside(path)

    def _is_compacted(self, directory: str, name: str) -> bool:
        """A snapshot that no frame names may be removed too, but the first segment then still exists."""
        names = [posixpath.basename(path) for path in self.list_files() if path.startswith(f"{directory}/")]
        has_other_snapshot = any(each.endswith(".snapshot") and each != name for each in names)
        if name.endswith(".segment"):
            return has_other_snapshot and any(each.endswith(".segment") and each > name for each in names)
        return name.endswith(".snapshot") and (has_other_snapshot or f"{0:016d}.segment" in names)

    def _check_destruction(self, path: str, action: str, *, is_allowed: bool = False) -> None:
        if (process := get_current_process()) is None:  # A test's script damages the disk.
            self._is_damaged = True
        else:
            check_rule("R22", is_allowed or self._is_damaged, "%s %s %s", process.name, action, path)

    def _check_set_aside(self, path: str) -> None:
        is_allowed = ".unreadable." not in path or get_current_process() is None
        check_rule("R22", is_allowed, "%s was changed after it was set aside", path)
