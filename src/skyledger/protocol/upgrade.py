"""Calls that raise the cluster version (R14)."""

from types import NoneType

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method
from skyledger.protocol.files import Message


class UpgradeResult(Message, frozen=True):
    cluster_version: int
    blockers: list[str] = []  # Why the requested version was not committed.


_OPERATORS, _REGISTRIES = (Role.OPERATOR,), (Role.REGISTRY,)

# To the ledger's leader. The request is the version to commit.
UPGRADE_CLUSTER = Method("ledger.upgrade", int, UpgradeResult, _OPERATORS, _OPERATORS)
GET_MAX_VERSION: Method[None, int] = Method("get_max_version", NoneType, int, _REGISTRIES, _REGISTRIES)
