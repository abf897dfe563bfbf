"""Calls to the spools of a site's registry nodes, which hold the rows of large completions."""

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method, TrafficClass
from skyledger.protocol.files import Message
from skyledger.protocol.work import Completion

SPOOL_LANE = 2  # Between registry nodes, lane 1 carries log entries.


class SpoolFile(Message, frozen=True):
    campaign: str
    block: int
    epoch: int
    digest: str


class SpoolReceipt(Message, frozen=True):
    """The node has validated and fsynced the rows."""

    digest: str
    nonce: int  # The receipt is void once the node has another nonce (R12).
    leader: str | None


SPOOL_ROWS = Method("spool.write", Completion, SpoolReceipt, (Role.WORKER,), (), TrafficClass.REPORT)
READ_SPOOL = Method("spool.read", SpoolFile, memoryview, (Role.REGISTRY,))
