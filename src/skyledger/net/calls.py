"""Callers, methods and errors. `net.rpc` exports them together with the `Network` that carries them."""

import enum
from dataclasses import dataclass
from typing import Generic, TypeVar

from skyledger.config.cluster import Role
from skyledger.system.errors import SkyledgerError

RequestT = TypeVar("RequestT")
ReplyT = TypeVar("ReplyT")


@dataclass(frozen=True, slots=True)
class Identity:
    """What a certificate proves about its holder."""

    site: str
    role: Role


class TrafficClass(enum.StrEnum):
    """The queue in which a call waits at an overloaded server."""

    # CONTROL calls never wait. Handlers that call other nodes belong here, or two could wait for each other.
    CONTROL = "control"
    REPORT = "report"  # Reports never wait either, but their backlog must not refuse heartbeats.
    FINISHING = "finishing"  # Seals, handoffs and checkpoints, without which no done job is accepted.
    UPLOAD = "upload"
    READ = "read"
    REPAIR = "repair"


@dataclass(frozen=True)
class Method(Generic[RequestT, ReplyT]):
    """A named call with msgspec-encodable request and reply types.

    `local_roles` may call it from the server's own site, and `remote_roles` from another site.
    """

    name: str
    request_type: type[RequestT]
    reply_type: type[ReplyT]
    local_roles: tuple[Role, ...] = ()
    remote_roles: tuple[Role, ...] = ()
    traffic_class: TrafficClass = TrafficClass.CONTROL
    # If true, a running handler is cancelled when its caller leaves, so it must be safe at every `await`.
    is_cancellable: bool = False
    # The server delays the reply by design. The call is cancellable, and needs no keepalives meanwhile.
    is_long_poll: bool = False
    is_diagnostic: bool = False  # A node answers diagnostic calls even from another cluster.
    allows_readers: bool = False  # Readers may call it wherever operators may. It must change nothing.

    def is_allowed(self, caller: Identity, server_site: str) -> bool:
        roles = self.local_roles if caller.site == server_site else self.remote_roles
        if caller.role is Role.READER:
            return self.allows_readers and Role.OPERATOR in roles
        return caller.role in roles

    def classify_call(self, caller: Identity) -> TrafficClass:
        """Nodes upload and read only to finish work that workers have done."""
        is_transfer = self.traffic_class in (TrafficClass.UPLOAD, TrafficClass.READ)
        is_node = caller.role in (Role.STORE, Role.REGISTRY)
        return TrafficClass.FINISHING if is_transfer and is_node else self.traffic_class


class ErrorCode(enum.StrEnum):
    UNREACHABLE = "unreachable"  # The target is silent or disconnected. The call may or may not have run.
    OVERLOADED = "overloaded"  # The target, or a node that it called, asks for a retry after `retry_after_s`.
    EXPIRED = "expired"  # The deadline passed although the target is alive. The call may or may not have run.
    NOT_LEADER = "not_leader"
    UNAVAILABLE = "unavailable"  # A transient condition, such as a full disk.
    THROTTLED = "throttled"  # A link cap delayed the call for too long. The caller may retry at once.
    FORBIDDEN = "forbidden"
    INVALID = "invalid"
    NOT_FOUND = "not_found"
    DATA_LOSS = "data_loss"  # Every node that should have the data has answered, and none has it.
    REVOKED = "revoked"
    INTERNAL = "internal"


class RpcError(SkyledgerError):
    """A failed call. One that a handler raises reaches the caller unchanged."""

    def __init__(
        self, code: ErrorCode, message: str, *, leader: str | None = None, retry_after_s: float = 0.0
    ) -> None:
        super().__init__(message)
        self.code = code
        self.leader = leader
        self.retry_after_s = retry_after_s

    @property
    def is_overload(self) -> bool:
        """Whether the target is only busy. That never justifies a failover, a search or a repair (R15)."""
        return self.code in (ErrorCode.OVERLOADED, ErrorCode.EXPIRED)

    def __reduce__(self) -> tuple[object, ...]:
        return RpcError, (self.code, str(self)), vars(self)
