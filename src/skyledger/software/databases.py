"""The files that SQLite keeps beside a database in WAL mode. Its readers create, share and remove them."""

import os

from skyledger.system.file_versions import read_file_version

LOG_SUFFIX, INDEX_SUFFIX = "-wal", "-shm"
_MAGIC = b"SQLite format 3\0"


def is_companion_file(path: str) -> bool:
    if not (
        path.endswith((LOG_SUFFIX, INDEX_SUFFIX)) and os.path.isfile(database := path.rpartition("-")[0])
    ):
        return False
    try:
        with open(database, "rb", buffering=0) as file:
            return file.read(len(_MAGIC)) == _MAGIC
    except OSError:
        return False


def is_empty_log(path: str) -> bool:
    """Such a log adds no rows, so its `content` is that of an absent one."""
    if not (path.endswith(LOG_SUFFIX) and is_companion_file(path)):
        return False
    return (version := read_file_version(path)) is None or version[0] == 0
