"""Calls with which the leader of a Raft group finds a fitter peer, and hands over to it."""

from types import NoneType
from typing import cast

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import Message

_REGISTRY = (Role.REGISTRY,)


class ConnectivityReport(Message, frozen=True):
    """One node's measurement of what a leader needs. A target that was only busy is in neither list."""

    fault: str | None  # Of the node's own disk or data.
    reachable_nodes: list[str]
    unreachable_nodes: list[str]
    ledger_leader: str | None  # The node that its replica of the ledger follows. None if the replica lags.
    probe_durations_s: dict[str, float]  # By target.
    loop_delay_s: float  # The part of a duration that the node's own load can have caused.
    connection_failures: list[str] = []  # The `unreachable_nodes` that only PROBE_CONNECTION has found.


class ConnectivityQuery(Message, frozen=True):
    group: str
    probes_connections: bool  # Whether to call PROBE_CONNECTION too.


class ConnectionProbe(Message, frozen=True):
    source: str
    padding: bytes


class StoreProbe(Message, frozen=True):
    source: str  # The store that receives this request.
    targets: list[str]  # Stores of other sites.
    needs_direct_route: bool = False  # The reply is then False only if every working route is relayed.


class Handover(Message, frozen=True):
    group: str
    term: int


# The target calls the node that the request names, and replies whether it is reachable, if that is known.
PROBE_ROUTE = Method(
    "leadership.probe_route",
    str,
    cast(type[bool | None], bool | None),
    (Role.REGISTRY, Role.STORE),
    (Role.REGISTRY, Role.STORE),
    is_cancellable=True,
)
# A store probes its routes to other sites' stores, and replies whether one works, if that is known.
PROBE_STORES = Method(
    "leadership.probe_stores",
    StoreProbe,
    cast(type[bool | None], bool | None),
    _REGISTRY,
    is_cancellable=True,
)
PING_STORE: Method[None, None] = Method(
    "leadership.ping_store", NoneType, NoneType, (Role.STORE,), (Role.STORE,)
)
PING_REGISTRY: Method[None, None] = Method(
    "leadership.ping", NoneType, NoneType, (Role.REGISTRY, Role.STORE), _REGISTRY
)
# Like PROBE_ROUTE and PING_REGISTRY, but each on a new connection and with a full-sized segment.
PROBE_CONNECTION = Method(
    "leadership.probe_connection",
    ConnectionProbe,
    cast(type[bool | None], bool | None),
    _REGISTRY,
    _REGISTRY,
    is_cancellable=True,
)
PING_PADDED: Method[bytes, None] = Method(
    "leadership.ping_padded", bytes, NoneType, (Role.REGISTRY, Role.STORE), _REGISTRY
)
MEASURE_CONNECTIVITY = Method(
    "leadership.measure", ConnectivityQuery, ConnectivityReport, _REGISTRY, _REGISTRY, is_cancellable=True
)
# The target replies whether its site's registry lacks a leader, and has a connected majority without faults.
CHECK_ELECTION: Method[None, bool] = Method(
    "leadership.check_election", NoneType, bool, remote_roles=_REGISTRY, is_cancellable=True
)
TAKE_LEADERSHIP: Method[Handover, None] = Method("leadership.take", Handover, NoneType, _REGISTRY, _REGISTRY)
