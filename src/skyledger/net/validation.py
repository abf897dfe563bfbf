"""R13, R14: a process serves only callers of its own cluster and version. This module does no I/O."""

import asyncio
from typing import Any

import msgspec

from skyledger.config.cluster import Role
from skyledger.net.calls import Method
from skyledger.system.version import INITIAL_CLUSTER_VERSION, describe_old_build, get_max_cluster_version


class Hello(msgspec.Struct, frozen=True, omit_defaults=True):
    """What a process states about itself. It precedes a connection's first frame, and each after a change."""

    cluster_id: str | None = None  # None until the process has read or learned it.
    site_incarnation: int = 0
    cluster_version: int = INITIAL_CLUSTER_VERSION  # A registry node sends its ledger replica's version.
    max_cluster_version: int = INITIAL_CLUSTER_VERSION  # The highest that the process's build supports.
    node: str | None = None  # A certificate proves only a site and a role.
    cluster_tokens: tuple[str, ...] = ()  # See `Stamp`.
    ledger_nonces: frozenset[int] = frozenset()  # Sent instead by a registry node that still needs tokens.
    is_store: bool = False  # Sent with `cluster_tokens`.


INITIAL_HELLO = Hello()
NONCE_TOKEN_PREFIX = "nonce-"
REHEARSAL_ID_PREFIX = "rehearsal-"  # Starts the `cluster_id` that `cluster restore --new-identity` gives.


def are_tokens_conflicting(
    first: tuple[str, ...], second: tuple[str, ...], *, has_store: bool = False
) -> bool:
    """Return whether two `cluster_tokens` are of different clusters. Empty ones match any.

    A common nonce suffices only if one side is a store. The logs of two registry nodes may have diverged.
    """
    common_tokens = set(first).intersection(second)
    has_match = any(has_store or not token.startswith(NONCE_TOKEN_PREFIX) for token in common_tokens)
    return bool(first and second) and not has_match


def _are_ledgers_conflicting(first: Hello, second: Hello) -> bool:
    """A node with `ledger_nonces` may be foreign, so it matches only those that share one of them."""
    if first.ledger_nonces and second.ledger_nonces:
        return first.ledger_nonces.isdisjoint(second.ledger_nonces)
    if first.ledger_nonces or second.ledger_nonces:
        return bool(first.cluster_tokens or second.cluster_tokens)
    return are_tokens_conflicting(
        first.cluster_tokens, second.cluster_tokens, has_store=first.is_store or second.is_store
    )


class PeerValidator:
    """The `hello` of one process, and the rules that compare it with a peer's."""

    def __init__(self, site: str, role: Role) -> None:
        self.hello = Hello(max_cluster_version=get_max_cluster_version())
        self.mismatch_seen = asyncio.Event()  # Either this process or a peer is in the wrong cluster.
        self._site = site
        self._role = role
        self._has_directory = role in (Role.REGISTRY, Role.STORE)

    def update_hello(self, **changes: Any) -> None:
        self.hello = msgspec.structs.replace(self.hello, **changes)

    def find_mismatch(self, peer_site: str, peer: Hello) -> str | None:
        """Return why this process and the peer must not work together, in words for the peer."""
        own = self.hello
        version = max(own.cluster_version, peer.cluster_version)
        if version > peer.max_cluster_version:
            return describe_old_build("the cluster", version, "the caller's build", peer.max_cluster_version)
        if version > own.max_cluster_version:
            return describe_old_build("the cluster", version, "its own build", own.max_cluster_version)
        if own.cluster_id is None or peer.cluster_id is None:
            return None
        if own.cluster_id != peer.cluster_id:
            return f"it belongs to cluster {own.cluster_id}, and the caller to cluster {peer.cluster_id}"
        if _are_ledgers_conflicting(own, peer):
            return f"it and the caller may belong to different clusters that derived the id {own.cluster_id}"
        if peer_site == self._site and own.site_incarnation != peer.site_incarnation:
            return (
                f"it belongs to incarnation {own.site_incarnation} of {peer_site}, "
                f"and the caller to incarnation {peer.site_incarnation}"
            )
        return None

    def check_request(self, method: Method[Any, Any], caller_site: str, caller: Hello) -> str | None:
        """Return the reason to refuse a request or a one-way message, if there is one."""
        if method.is_diagnostic or (mismatch := self.find_mismatch(caller_site, caller)) is None:
            return None
        self.mismatch_seen.set()
        return mismatch

    def record_error(self, server_site: str, server: Hello) -> None:
        if self.find_mismatch(server_site, server):
            self.mismatch_seen.set()

    def record_reply(
        self, method: Method[Any, Any], server_site: str, server_role: Role, server: Hello
    ) -> None:
        """A process without a directory joins the cluster of the first leader of its site that serves it.

        Of the methods that it may call on a registry node, all but the diagnostic ones need the leader.
        A front end answers a worker's held poll only once that leader has served it.
        """
        if (
            self._role == Role.STORE
            and server.cluster_version > self.hello.cluster_version
            and not method.is_diagnostic
        ):
            self.update_hello(cluster_version=server.cluster_version)  # Workers meet only stores (R14).
        if self.hello.cluster_id is not None or self._has_directory or method.is_diagnostic:
            return
        needs_leader = server_role == Role.REGISTRY or method.is_long_poll
        if server_site == self._site and needs_leader and server.cluster_id is not None:
            self.update_hello(cluster_id=server.cluster_id, site_incarnation=server.site_incarnation)
