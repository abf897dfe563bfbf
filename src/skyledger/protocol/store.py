"""Calls that a store serves."""

import enum
from types import NoneType

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method, TrafficClass
from skyledger.protocol.files import FileKind, FileRef, Message, Seal
from skyledger.protocol.storage import Availability, BlockFiles, FetchOptions, SealRequest

CHUNK_BYTES = 32 << 10  # The unit of checksums, and of resuming a transfer.
MAX_READ_BYTES = 16 << 20
MAX_REQUEST_FILES = 1024
MAX_REQUEST_LOCATIONS = 250_000
SHARED_PART_BYTES = 256 << 10
FIRST_BULK_LANE = 1
PACK_KINDS = (FileKind.PUBLISHED, FileKind.INPUT, FileKind.INTERMEDIATE)


class FileState(enum.IntEnum):
    """One store's answer about one file."""

    HELD = 0  # Complete and fsynced.
    ABSENT = 1
    IN_FLIGHT = 2  # Not held, but the store is receiving or sending a copy.
    REFUSED = 3  # Revoked or dropped (R8).
    UNREADABLE = 4  # An I/O error. It neither counts as a copy nor proves a loss.
    NOT_VISIBLE = 5  # Site storage does not show it, but a cache may be the cause (R16.2).


class Piece(Message, frozen=True):
    """Whole chunks of a file. The store holds the file once it has every chunk and the digest matches."""

    file: FileRef
    offset: int
    data: bytes
    is_colocated: bool = False  # The writer had to put two copies on one host, although the site has more.


class FileRanges(Message, frozen=True):
    file: FileRef
    offsets: list[int]
    sizes: list[int]
    needs_relay: bool = False  # In a fetch: the caller may be unable to reach every store with a copy.
    follows_failure: bool = False  # In a fetch: a recent one from the same store got no reply.


class SharedPart(Message, frozen=True):
    """The `SHARED_PART_BYTES` of `file` from `index * SHARED_PART_BYTES` on, or fewer at its end."""

    file: FileRef
    index: int


class FetchReply(Message, frozen=True):
    results: list[bytes | FileState]
    was_delayed: bool  # By the sender's link cap, which also applies to a detour.


class CheckReply(Message, frozen=True):
    states: list[FileState]
    # None until the store has its first `RetentionUpdate`: it cannot tell ABSENT from REFUSED before.
    contents_token: int | None
    is_site_wide: bool = False  # The states are those on the site's storage, not on one store's disk.
    store_count: int = 0  # As in `StoreHeartbeat`. A caller with a shorter list cannot search the whole site.
    is_admitted: bool = True  # Otherwise its copies can be read, but do not count.


class ReplicaRequest(Message, frozen=True):
    files: list[FileRef]
    options: FetchOptions


class LocationsRequest(Message, frozen=True):
    """Where the outputs `names` of some of a manifest's jobs are."""

    manifest: FileRef
    names: tuple[str, ...]
    jobs: bytes  # Little-endian uint32, in the order of the reply.
    # With these, `jobs` are indexes into `exposure_ids`, and the manifest's key columns give the jobs.
    exposure_ids: list[int | str] = []
    detectors: bytes = b""  # Little-endian int16, parallel to `jobs`.


class LocationsReply(Message, frozen=True):
    """The arrays of a `formats.manifest.OutputLocations`."""

    packs: list[FileRef]
    is_excluded: bytes
    outputs: dict[str, list[bytes]]


_ALL_ROLES = tuple(Role)
_REMOTE_READERS = (Role.STORE, Role.REGISTRY, Role.OPERATOR)

PING_STORE: Method[None, None] = Method(
    "store.ping", NoneType, NoneType, _ALL_ROLES, _REMOTE_READERS, allows_readers=True
)
ECHO_BYTES = Method("store.echo", bytes, bytes, (Role.STORE,), (Role.STORE,))
PUT_PIECES = Method(
    "store.put",
    list[Piece],
    list[FileState],
    _ALL_ROLES,
    traffic_class=TrafficClass.UPLOAD,
)
REPAIR_PIECES = Method(
    "store.repair", list[Piece], list[FileState], (Role.STORE,), traffic_class=TrafficClass.REPAIR
)
# For each `FileRanges`: its ranges concatenated, or the reason why the store cannot read them.
READ_RANGES = Method(
    "store.read",
    list[FileRanges],
    list[bytes | FileState],
    _ALL_ROLES,
    _REMOTE_READERS,
    TrafficClass.READ,
    allows_readers=True,
)
FETCH_RANGES = Method("store.fetch", list[FileRanges], FetchReply, (), (Role.STORE,), TrafficClass.FINISHING)
CHECK_FILES = Method(
    "store.check",
    list[FileRef],
    CheckReply,
    _ALL_ROLES,
    _REMOTE_READERS,
    TrafficClass.READ,
    allows_readers=True,
)
# Like CHECK_FILES, but the store asks its disk even about the files that its index lacks (R22).
LOOK_UP_FILES = Method(
    "store.look_up", list[FileRef], CheckReply, (Role.STORE,), (Role.STORE,), TrafficClass.READ
)
READ_LOCATIONS = Method(
    "store.read_locations", LocationsRequest, LocationsReply, _ALL_ROLES, is_cancellable=True
)
# Its handler calls other stores, so it must hold no permit that those calls need.
READ_SHARED_PART = Method(
    "store.read_shared_part", SharedPart, bytes, (Role.WORKER, Role.STORE), is_cancellable=True
)
CACHE_DOCUMENT = Method("store.cache_document", FileRef, type(None), _ALL_ROLES, is_cancellable=True)
# None: the file must be fetched, and this store's disk is full.
# Its handler is not cancellable, because a file must stay IN_FLIGHT until its download ends.
ENSURE_REPLICAS = Method(
    "store.ensure_replicas", ReplicaRequest, list[Availability | None], (Role.REGISTRY, Role.STORE)
)
ENSURE_BLOCK_REPLICAS = Method(
    "store.ensure_block_replicas", list[BlockFiles], list[Availability], (Role.REGISTRY,), is_cancellable=True
)
SEAL_BLOCK = Method("store.seal", SealRequest, Seal, (Role.REGISTRY,), is_cancellable=True)
