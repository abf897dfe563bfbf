"""Failures that end `RaftGroup.run`."""

from skyledger.system.errors import NodeRefusedError, SkyledgerError


class CorruptionError(SkyledgerError):
    """R22: bytes were read and do not match their checksum, or their absence is confirmed."""


class RestartRequiredError(SkyledgerError):
    """The node must recover its log again, with a new group and state machine."""


class SyncFailedError(SkyledgerError):
    """An fsync failed. The kernel may have dropped the dirty pages, so a retry would prove nothing."""


class InvariantError(NodeRefusedError):
    """Peers contradict a committed entry: a disk is foreign, or more lost data than the budget allows."""

    def __init__(self, node: str, conflict: str) -> None:
        super().__init__(
            f"the log of {node} has diverged: {conflict}. Either its data directory is from a copy of the "
            "cluster that ran separately, such as a rehearsal, or its peers were restored from a backup. Do "
            "not delete the directory, which may hold the only copy of its data. If the peers have the "
            "correct directories, move it away, and restore their backup or start with an empty one"
        )
