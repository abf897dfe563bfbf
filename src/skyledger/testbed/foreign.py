"""Builds the data directory of another cluster, for the `foreign_disk` fault."""

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.node.registry import LEDGER_GROUP, REGISTRY_GROUP
from skyledger.node.stamp import build_stamp, write_stamp
from skyledger.raft.directory import LogRecord
from skyledger.raft.group import initialize_group
from skyledger.raft.state import HardState
from skyledger.system.disk import Disk

FOREIGN_CLUSTER_ID = "foreign"
FOREIGN_TERM = 1_000_000


def write_foreign_directory(disk: Disk, cluster: ClusterConfig, name: str) -> None:
    """Fill the empty `disk`. Without R13, its logs would win any election and replace those of all peers."""
    write_stamp(disk, build_stamp(cluster, name, FOREIGN_CLUSTER_ID))
    if cluster.nodes[name].role == Role.REGISTRY:
        record = LogRecord(
            previous_checksum=0,
            nonce=0,
            hard_state=HardState(FOREIGN_TERM),
            commit_index=1,
            snapshot_index=0,
            previous_index=0,
            previous_term=0,
            entries=[(FOREIGN_TERM, {})],
        )
        for group in (REGISTRY_GROUP, LEDGER_GROUP):
            initialize_group(disk, group, record)
