"""Admits one machine at a time under a store's name, and never a replaced one again (R12.6)."""

from collections.abc import Iterator

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.storage import StoreHeartbeat
from skyledger.registry.entries import StoreReplaced
from skyledger.registry.leader.context import LeaderContext
from skyledger.system.clock import get_time


class StoreIncarnations:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._uncommitted: dict[str, int] = {}  # By store.
        context.problem_sources.append(self._describe_pending_replacements)

    def get_latest(self, store: str) -> int:
        return max(self._uncommitted.get(store, 0), self._get_committed(store))

    def _get_committed(self, store: str) -> int:
        return self._context.machine.store_incarnations.get(store, 0)

    async def admit_replacement(self, heartbeat: StoreHeartbeat, admitted_until: float) -> None:
        """The old machine may confirm copies until `admitted_until`, which an earlier audit would miss."""
        store, incarnation = heartbeat.store, heartbeat.incarnation
        if incarnation < self.get_latest(store) or incarnation == self._get_committed(store):
            return
        self._uncommitted[store] = incarnation
        if heartbeat.storage is None and get_time() < admitted_until:
            raise RpcError(ErrorCode.UNAVAILABLE, f"the previous machine of {store} may still be admitted")
        await self._context.commit_entry(StoreReplaced(store, incarnation))

    def _describe_pending_replacements(self) -> Iterator[Problem]:
        for store, incarnation in self._uncommitted.items():
            if incarnation > self._get_committed(store):
                yield Problem(
                    ProblemKind.DISK,
                    f"the replacement of {store} is not admitted yet",
                    "keep it running until the old machine's admission has expired",
                )
