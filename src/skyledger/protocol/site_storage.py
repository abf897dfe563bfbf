"""Calls with which a site's hosts check that they use the same storage (R16.4)."""

import enum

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


class MountState(enum.IntEnum):
    """The result of a store's comparisons of probes. One vote outweighs all votes of lower states."""

    REJECTED = 0
    UNVERIFIED = 1  # The store has started, or its own probe has disappeared, since the last comparison.
    VERIFIED = 2


class MountReport(Message, frozen=True):
    probe: Probe
    state: MountState


LOCATE_STORAGE = Method("store.locate_storage", type(None), StorageAddress, (Role.WORKER,))
# A store that is out of service answers too, or stores that all reject each other would never recover.
DESCRIBE_MOUNT = Method(
    "store.describe_mount", StorageAddress, MountReport, (Role.STORE,), is_diagnostic=True
)
# Grants or renews the permit to write the files. The caller writes only if it reads the reply on the storage.
BEGIN_WRITE = Method("store.begin_write", list[FileRef], Probe, (Role.WORKER,))
# Ends any such permit. The reply is whether the store sees all of the files that R8 does not refuse.
CONFIRM_WRITE = Method("store.confirm_write", list[FileRef], bool, (Role.WORKER, Role.STORE))

PERMIT_RENEWAL_INTERVAL_S = 5.0
MIN_WRITE_BYTES_PER_S = 2e6
