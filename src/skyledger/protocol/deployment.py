"""Calls that form and check a deployment."""

import enum
from types import NoneType
from typing import Annotated

import msgspec

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.raft.messages import LogSummary
from skyledger.specs.stored import AddedIn, StoredMap


class FormationState(enum.StrEnum):
    EMPTY = "empty"  # The data directory is new or wiped.
    PREPARED = "prepared"  # The node has seen that no registry node has started.
    STARTED = "started"  # The node may have taken part in Raft.


class Stamp(StoredMap, frozen=True, omit_defaults=True):
    """The identity of a data directory (R13). An incompatible change raises `node.stamp.FORMAT_VERSION`."""

    cluster_id: str
    site_incarnation: int
    node: str
    membership: (
        dict[str, list[str]] | None
    )  # The registry nodes of its own and the voting sites, if it is one.
    # These two distinguish clusters that have derived the same `cluster_id`. See `node.confirmation`.
    node_token: Annotated[str, AddedIn(4)] = ""
    cluster_tokens: Annotated[tuple[str, ...], AddedIn(4)] = ()
    follows_ledger: Annotated[bool, AddedIn(5)] = False  # A registry node of a site that does not vote (R25).
    formation_token: Annotated[str, AddedIn(5)] = (
        ""  # Of the `FormSite` with which this node formed its site.
    )


class FormationReport(msgspec.Struct, frozen=True):
    state: FormationState
    stamp: Stamp  # `stamp.cluster_id` is a proposal until the node has started.
    cluster_version: int


class LedgerNonces(msgspec.Struct, frozen=True):
    log: LogSummary  # Its `nonces` include those that the node saved before it had tokens.
    is_confirmed: bool  # The node's directory is known to belong to this cluster.
    stamp: Stamp


class NodeDescription(msgspec.Struct, frozen=True):
    name: str
    build_id: str
    cluster_digest: str
    certificate: bytes  # PEM
    free_bytes: int | None  # None if the disk does not answer.
    time: float  # Unix seconds
    problem: str | None
    address: str  # As its own cluster file has it.
    incarnation: int = 0  # As that file had it at the node's start.


class LinkMeasurement(msgspec.Struct, frozen=True):
    round_trip_ms: float
    mbit_s: float
    is_direct: bool


_OPERATORS, _STORES = (Role.OPERATOR,), (Role.STORE,)

DESCRIBE_NODE: Method[None, NodeDescription] = Method(
    "describe_node",
    NoneType,
    NodeDescription,
    _OPERATORS,
    _OPERATORS,
    is_diagnostic=True,
    allows_readers=True,
)
# The request names the store from which the called store reads padding.
MEASURE_LINK = Method("measure_link", str, LinkMeasurement, _OPERATORS, _OPERATORS)
READ_PADDING = Method("read_padding", int, bytes, _STORES, _STORES)
# The highest incarnation of the named registry node that the called one has seen.
GET_INCARNATION = Method("get_incarnation", str, int, _OPERATORS, _OPERATORS, is_diagnostic=True)
GET_FORMATION_REPORT: Method[None, FormationReport] = Method(
    "get_formation_report",
    NoneType,
    FormationReport,
    tuple(Role),
    tuple(Role),
    is_diagnostic=True,
    allows_readers=True,
)
# The request is the caller's own log.
GET_LEDGER_NONCES: Method[LogSummary, LedgerNonces] = Method(
    "get_ledger_nonces", LogSummary, LedgerNonces, (Role.REGISTRY,), (Role.REGISTRY,), is_diagnostic=True
)
