"""R13: the record that binds a data directory to one cluster and one node name. Every call blocks."""

import re
import zlib
from contextlib import closing

import msgspec
from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.validation import are_tokens_conflicting
from skyledger.protocol.deployment import Stamp
from skyledger.system.disk import Disk, open_existing_file, read_range
from skyledger.system.errors import NodeRefusedError

STAMP_FILE = "stamp"
PREPARED_FILE = "stamp.prepared"  # The stamp of a cluster that has not formed yet.
UNCONFIRMED_FILE = "stamp.unconfirmed"  # Marks the stamp as a guess of `cluster upgrade`.
NONCES_FILE = "stamp.nonces"  # Those of the ledger before the stamp had tokens, to recognize backups by.
TEMPORARY_FILE = "stamp.new"
LOCK_FILE = "lock"
RESTORE_FILES = ("restore.moving", "restore.installing")  # One exists while a restore is incomplete.
FORMAT_VERSION = 1
COPY_COUNT = 4  # Peers cannot repair a stamp, since only it shows that they are the right peers.
MAX_FILE_BYTES = 64 << 10
EMPTY_DIRECTORY_REMEDY = "to join the running cluster, move the directory away and start with an empty one"
FOREIGN_DIRECTORY_REMEDY = (
    "check first that the running registry nodes have the correct directories. Do not delete this directory, "
    f"which may hold the only copy of its data. If it is another cluster's, {EMPTY_DIRECTORY_REMEDY}"
)

_LINE = re.compile(rb"skyledger-stamp ([0-9a-f]{8}) ((\d+) ([ -~]+))")
_ENTRIES_WITHOUT_DATA = (LOCK_FILE, TEMPORARY_FILE, "lost+found")


def build_stamp(cluster: ClusterConfig, name: str, cluster_id: str, site_incarnation: int = 0) -> Stamp:
    node = cluster.nodes[name]
    if node.role != Role.REGISTRY:
        return Stamp(cluster_id, site_incarnation, name, None)
    sites = sorted({node.site, *cluster.voting_sites})
    membership = {site: cluster.list_initial_registry_nodes(site) for site in sites}
    follows_ledger = not cluster.is_ledger_member(name)
    return Stamp(cluster_id, site_incarnation, name, membership, follows_ledger=follows_ledger)


def encode_stamp(stamp: Stamp) -> bytes:
    record = b"%d %s" % (FORMAT_VERSION, msgspec.json.encode(stamp))
    return b"skyledger-stamp %08x %s\n" % (zlib.crc32(record), record) * COPY_COUNT


def decode_stamp(data: bytes) -> Stamp | None:
    """Return the first intact copy, if there is one."""
    for checksum, record, version, document in _LINE.findall(data):
        if int(checksum, 16) == zlib.crc32(record):
            if int(version) != FORMAT_VERSION:
                raise NodeRefusedError(
                    f"the stamp has format version {int(version)}, expected {FORMAT_VERSION}; "
                    "install the build that wrote it"
                )
            return msgspec.json.decode(document, type=Stamp)
    return None


def read_stamp(disk: Disk, name: str, path: str = STAMP_FILE) -> Stamp | None:
    """Return None if `path` is absent. `name` is the node that starts on `disk`."""
    if (data := read_file(disk, path)) is None:
        return None
    if (stamp := decode_stamp(data)) is None:
        raise NodeRefusedError(f"the data directory of {name} has a corrupt {path}; {EMPTY_DIRECTORY_REMEDY}")
    if stamp.node != name:
        raise NodeRefusedError(
            f"the data directory of {name} belongs to {stamp.node} of cluster {stamp.cluster_id}; "
            "check --data-directory, and the order of the addresses in the cluster file"
        )
    return stamp


def check_directory(disk: Disk, cluster: ClusterConfig, name: str) -> None:
    """Refuse, without changing it, a directory on which the node `name` must not start."""
    if not set(RESTORE_FILES).isdisjoint(disk.list_directory("")):
        raise NodeRefusedError(
            f"the restore of {name} was interrupted; repeat `skyledger cluster restore` with the same options"
        )
    if stamp := read_stamp(disk, name) or read_stamp(disk, name, PREPARED_FILE):
        check_membership(stamp, cluster)
        site = cluster.nodes[name].site
        if stamp.site_incarnation < (incarnation := cluster.all_sites[site].incarnation):
            raise NodeRefusedError(
                f"the data directory of {name} belongs to incarnation {stamp.site_incarnation} of {site}, "
                f"but sites.{site}.incarnation is {incarnation}; {EMPTY_DIRECTORY_REMEDY}"
            )
    elif has_data(disk):
        raise NodeRefusedError(
            f"the data directory of {name} has data but no stamp, so it could be another cluster's backup. "
            "If this node ran on it until the upgrade from a5ad806, run `skyledger cluster upgrade`. "
            "Open a backup with `skyledger cluster restore`. "
            f"Otherwise, {EMPTY_DIRECTORY_REMEDY}"
        )


def check_membership(stamp: Stamp, cluster: ClusterConfig) -> None:
    """Nodes that disagree on the membership could complete two disjoint quorums."""
    if stamp.membership and stamp.membership != build_stamp(cluster, stamp.node, "").membership:
        counts = ", ".join(f"{len(nodes)} at {site}" for site, nodes in stamp.membership.items())
        raise NodeRefusedError(
            f"the Raft membership cannot change: cluster {stamp.cluster_id} was formed with other registry "
            f"nodes ({counts}) than the cluster file has; restore its ledger_sites and registry lists. "
            "Only `skyledger cluster resize-registry` adds nodes"
        )


def has_data(disk: Disk) -> bool:
    """Hidden entries, such as .snapshot, belong to the file system."""
    return any(name not in _ENTRIES_WITHOUT_DATA and name[0] != "." for name in disk.list_directory(""))


def write_stamp(disk: Disk, stamp: Stamp, path: str = STAMP_FILE) -> None:
    disk.remove_file(TEMPORARY_FILE)
    write_file(disk, TEMPORARY_FILE, encode_stamp(stamp))
    disk.rename_file(TEMPORARY_FILE, path)
    disk.sync_directory("")


def repair_stamp(disk: Disk, stamp: Stamp) -> None:
    """Restore the `stamp` of a running node, whose file may have been corrupted or deleted."""
    data = read_file(disk, STAMP_FILE) or b""
    if data != encode_stamp(stamp):
        if (stored := decode_stamp(data)) and not _has_same_identity(stored, stamp):
            raise NodeRefusedError(f"the data directory of {stamp.node} was replaced by a foreign one")
        write_stamp(disk, stamp)


def _has_same_identity(stored: Stamp, stamp: Stamp) -> bool:
    """A write that added tokens may have taken effect although it failed."""
    if are_tokens_conflicting(stored.cluster_tokens, stamp.cluster_tokens):
        return False
    return replace(stored, node_token=stamp.node_token, cluster_tokens=stamp.cluster_tokens) == stamp


def write_file(disk: Disk, path: str, data: bytes) -> None:
    with closing(disk.open_file(path, create=True)) as file:
        file.write(0, data)
        file.sync()
    disk.sync_directory(path.rpartition("/")[0])


def read_file(disk: Disk, path: str) -> bytes | None:
    if (file := open_existing_file(disk, path)) is None:
        return None
    with closing(file):
        return read_range(file, 0, MAX_FILE_BYTES)
