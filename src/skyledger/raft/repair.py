"""R22: replaces a log that cannot be read by a copy from the peers, and erases none of it.

The node writes the copy to a second directory, as a learner. No quorum counts a learner, so the node can
return to its own log at any time before its promotion, which creates the copy's marker.
"""

import itertools
import logging
from contextlib import suppress

from skyledger.raft.directory import GroupDirectory, convert_sync_error
from skyledger.raft.recovery import scan_log

logger = logging.getLogger(__name__)

REPAIR_SUFFIX = ".repair"


def get_repair_directory(directory: GroupDirectory) -> GroupDirectory:
    return GroupDirectory(directory.disk, directory.name + REPAIR_SUFFIX)


def create_repair_directory(directory: GroupDirectory) -> GroupDirectory:
    finish_repair(directory)
    repair_directory = get_repair_directory(directory)
    if repair_directory.exists():
        directory.disk.remove_directory(repair_directory.name)
    repair_directory.create_directory()
    return repair_directory


def finish_repair(directory: GroupDirectory) -> None:
    """Install a copy on which the node was promoted, or remove any other. A crash may interrupt it."""
    disk, repair_directory = directory.disk, get_repair_directory(directory)
    if not repair_directory.exists():
        return
    if repair_directory.is_blank():
        with suppress(OSError):  # The node's own log does not depend on it.
            disk.remove_directory(repair_directory.name)
        return
    repair_directory.sync_directory()  # The process may have been killed before the marker's fsync.
    if directory.exists():
        existing_names = disk.list_directory("")
        names = (f"{directory.name}.unreadable.{number}" for number in itertools.count())
        name = next(each for each in names if each not in existing_names)
        _rename_directory(directory, name)
        logger.warning(
            "%s: the peers have repaired the log; the unreadable one is in %s", directory.name, name
        )
    _rename_directory(repair_directory, directory.name)


def can_recover_log(directory: GroupDirectory) -> bool:
    """Return whether a start would get past its reads, if only by finding that the log is gone."""
    try:
        if directory.exists():
            scan_log(directory)
    except OSError:
        return False
    return True


def _rename_directory(directory: GroupDirectory, name: str) -> None:
    directory.disk.rename_file(directory.name, name)
    with convert_sync_error(name):
        directory.disk.sync_directory("")
