"""Decides by its permissions whether a file may hold a password, so that its digest must be keyed."""

import os
import stat

MAX_NARROWLY_CONCEALED_BYTES = 4 << 10


def is_private_file(status: os.stat_result, path: str) -> bool:
    """Blocks. Whether other users cannot read the file, because of its own mode or a directory's."""
    return status.st_size > 0 and not (status.st_mode & stat.S_IROTH and _is_reachable_by_others(path))


def is_owner_only_file(status: os.stat_result) -> bool:
    """The narrow rule of earlier releases. Only it keeps their pipeline versions' records comparable."""
    is_owner_only = not status.st_mode & (stat.S_IRGRP | stat.S_IROTH)
    return 0 < status.st_size <= MAX_NARROWLY_CONCEALED_BYTES and is_owner_only


def _is_reachable_by_others(path: str) -> bool:
    """`..` visits the real parents in less time than `realpath` takes."""
    directory = os.path.dirname(os.path.realpath(path) if os.path.islink(path) else path) or "."
    previous_status = None
    try:
        while (status := os.stat(directory)).st_mode & stat.S_IXOTH:
            if previous_status and os.path.samestat(status, previous_status):  # The root is its own parent.
                return True
            directory, previous_status = f"{directory}/..", status
    except OSError:
        return False
    return False
