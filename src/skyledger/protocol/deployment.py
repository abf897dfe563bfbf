"""Calls that form and check a deployment."""

import enum
from types import NoneType

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method


class FormationState(enum.StrEnum):
    EMPTY = "empty"  # The data directory is new or wiped.
    PREPARED = "prepared"  # The node has seen that no registry node has started.
    STARTED = "started"  # The node may have taken part in Raft.


GET_FORMATION_STATE: Method[None, FormationState] = Method(
    "get_formation_state", NoneType, FormationState, (Role.REGISTRY,), (Role.REGISTRY,)
)
