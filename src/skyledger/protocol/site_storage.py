"""Calls with which a site's hosts check that they use the same storage (R16.4)."""

import enum
from typing import cast

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import FileRef, Message


class StorageAddress(Message, frozen=True):
    url: str
    prefix: str  # CLUSTER_ID/SITE (R16.1)


class Probe(Message, frozen=True):
    """A value that `store` has written to the storage."""

    store: str
    nonce: int  # Drawn at each start of `store`.
    sequence: int


class MountReport(Message, frozen=True):
    probe: Probe
    is_verified: bool  # The store has shared its copy with another host, and has found its own probe since.
    is_rejected: bool  # The store has lost a comparison, and has not returned to service.


class GenerationVote(enum.IntEnum):
    """The least of the witnesses' votes applies."""

    OBJECT = 0  # The store reads `previous` but not `following`.
    ABSTAIN = 1  # The store has been outvoted.
    APPROVE = 2


class GenerationChange(Message, frozen=True):
    """R16.5: `following` is written to the copy of the storage that has `previous`."""

    previous: int
    following: int


def format_adoption(generation: int) -> str:
    """Return the marker's text that adopts a copy without `generation`."""
    return f"adopt {generation}"


LOCATE_STORAGE = Method("store.locate_storage", type(None), StorageAddress, (Role.WORKER,))
# A store that is out of service answers too, or stores that all reject each other would never recover.
DESCRIBE_MOUNT = Method(
    "store.describe_mount", StorageAddress, MountReport, (Role.STORE,), is_diagnostic=True
)
# The reply is whether the store sees the files. One that is out of service may have the right copy.
FIND_FILES = Method("store.find_files", list[FileRef], bool, (Role.STORE,), is_diagnostic=True)
REVIEW_GENERATION = Method(
    "store.review_generation", GenerationChange, GenerationVote, (Role.STORE,), is_diagnostic=True
)
# Grants or renews the permit to write the files. The caller writes only if it reads the reply on the storage.
# The reply is None while the write is queued, and the next call keeps its position.
BEGIN_WRITE: Method[list[FileRef], Probe | None] = Method(
    "store.begin_write", list[FileRef], cast(type[Probe | None], Probe | None), (Role.WORKER,)
)
# Ends any such permit. The reply is whether two hosts see all of the files that R8 does not refuse.
CONFIRM_WRITE = Method("store.confirm_write", list[FileRef], bool, (Role.WORKER,))

PERMIT_RENEWAL_INTERVAL_S = 5.0
MIN_WRITE_BYTES_PER_S = 2e6
