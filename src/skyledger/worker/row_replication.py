"""Writes large completions' rows to a majority of the registry nodes, so that reports only name them."""

import asyncio
import math
from collections.abc import Awaitable, Callable, Sequence

from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.protocol.spool import SPOOL_LANE, SPOOL_ROWS, SpoolReceipt
from skyledger.protocol.work import REPORT_TIMEOUT_S, Completion, ReportReply, ReportRequest, SpooledRows
from skyledger.system.clock import get_time

MAX_LOGGED_ROW_BYTES = 64 << 10  # Smaller rows go through the log, where many share one fsync.
HEDGE_DELAY_S = 0.5  # A spare node gets the rows if no further receipt follows the last one in this time.
AVOIDANCE_S = 2.0  # How long a slow or failed node is the last choice.

Receipts = dict[str, SpoolReceipt]  # By node.


class RowReplicator:
    def __init__(self, network: Network, nodes: Sequence[str]) -> None:
        self._network = network
        self._avoided_until = dict.fromkeys(nodes, -math.inf)
        self._majority = len(nodes) // 2 + 1
        self._leader: str | None = None

    async def send_report(
        self,
        request: ReportRequest,
        receipts: Receipts,
        call_leader: Callable[[ReportRequest], Awaitable[ReportReply]],
    ) -> ReportReply:
        """Make one attempt. The attempts of one `request` share `receipts`, so that no rows are resent."""
        if request.row_bytes <= MAX_LOGGED_ROW_BYTES:
            return await call_leader(request)
        (completion,) = request.completions
        await self._collect_receipts(completion, receipts)
        nonces = {node: receipt.nonce for node, receipt in receipts.items()}
        spooled = SpooledRows(next(iter(receipts.values())).digest, nonces)
        completion = replace(completion, rows=memoryview(b""), spooled=spooled)
        reply = await call_leader(replace(request, completions=[completion]))
        for node in reply.stale_holders:
            self._avoid_node(node)
            del receipts[node]
        if reply.stale_holders:
            message = f"the registry leader does not count the rows at {', '.join(reply.stale_holders)}"
            raise RpcError(ErrorCode.UNAVAILABLE, message)
        return reply

    async def _collect_receipts(self, completion: Completion, receipts: Receipts) -> None:
        """Prefer followers, because the leader's event loop is the site's bottleneck."""
        spare_nodes = sorted(
            (node for node in self._avoided_until if node not in receipts),
            key=lambda node: (self._avoided_until[node] > get_time(), node == self._leader),
        )
        calls: dict[str, asyncio.Task[SpoolReceipt | RpcError]] = {}
        errors: list[RpcError] = []
        target_count = self._majority
        try:
            while len(receipts) < self._majority:
                while spare_nodes and len(receipts) + len(calls) < target_count:
                    node = spare_nodes.pop(0)
                    calls[node] = asyncio.create_task(self._write_rows(node, completion))
                if not calls:  # Failing earlier would cancel calls, whose unused credit then refuses others.
                    raise errors[-1]
                timeout_s = HEDGE_DELAY_S if receipts and spare_nodes else None
                await asyncio.wait(calls.values(), timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
                finished_nodes = [node for node, call in calls.items() if call.done()]
                target_count += not finished_nodes
                for node in finished_nodes:
                    if isinstance(result := calls.pop(node).result(), SpoolReceipt):
                        receipts[node], self._leader = result, result.leader
                    else:
                        errors.append(result)
        finally:
            for node, call in calls.items():
                self._avoid_node(node)
                call.cancel()

    async def _write_rows(self, node: str, completion: Completion) -> SpoolReceipt | RpcError:
        try:
            return await self._network.call(
                node, SPOOL_ROWS, completion, timeout_s=REPORT_TIMEOUT_S, lane=SPOOL_LANE
            )
        except RpcError as error:
            self._avoid_node(node)
            return error

    def _avoid_node(self, node: str) -> None:
        self._avoided_until[node] = get_time() + AVOIDANCE_S
