"""Failures that end `RaftGroup.run`."""

from skyledger.system.errors import SkyledgerError


class CorruptionError(SkyledgerError):
    """Stored bytes are missing, unreadable or do not match their checksum."""


class RestartRequiredError(SkyledgerError):
    """The node found corruption and is now blank. A new group and state machine repair it from peers."""


class SyncFailedError(SkyledgerError):
    """An fsync failed. The kernel may have dropped the dirty pages, so a retry would prove nothing."""


class InvariantError(SkyledgerError):
    """A leader contradicts a committed entry: more disks lost data than the fault budget allows."""
