"""Records how many stores may have files, so that a search of a shorter list never proves a loss.

A store's name has its index, so the length of the `stores` list identifies its members.
"""

from collections.abc import Iterator

from cachetools import TTLCache

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.problems import Problem, ProblemKind
from skyledger.protocol.storage import StoreHeartbeat
from skyledger.registry.entries import StoreReplaced, StoresAdmitted
from skyledger.registry.leader.context import LeaderContext
from skyledger.system.clock import get_time

MAX_UNLISTED_STORES = 1024
UNLISTED_STORE_LIFETIME_S = 10.0


class StoreList:
    def __init__(self, context: LeaderContext) -> None:
        self._context = context
        self._stores = frozenset(context.cluster.list_nodes(context.site, Role.STORE))
        self._matching_stores: set[str] = set()
        # By store: the length of its list, which differs from this node's.
        self._other_counts: dict[str, int] = {}
        self._unlisted_counts: TTLCache[str, int] = TTLCache(
            MAX_UNLISTED_STORES, UNLISTED_STORE_LIFETIME_S, get_time
        )
        context.problem_sources.append(self._describe_mismatch)

    async def admit_store(self, heartbeat: StoreHeartbeat) -> None:
        """Raises INVALID if this node does not list the store, which then accepts no upload."""
        store, store_count = heartbeat.store, len(self._stores)
        if store not in self._stores:
            self._unlisted_counts[store] = heartbeat.store_count
            raise RpcError(ErrorCode.INVALID, f"{store} is not a store of site {self._context.site}")
        if heartbeat.store_count == store_count:
            self._matching_stores.add(store)
            self._other_counts.pop(store, None)
            await self._reset_removed_incarnations()
        else:
            self._matching_stores.discard(store)
            self._other_counts[store] = heartbeat.store_count
        if self._context.machine.store_count < store_count:
            await self._context.commit_entry(StoresAdmitted(store_count))

    async def _reset_removed_incarnations(self) -> None:
        """The cluster file has no incarnation for a removed store, so the next one of that name has 0."""
        incarnations = self._context.machine.store_incarnations
        for store in sorted(incarnations.keys() - self._stores):
            if incarnations.get(store):
                await self._context.commit_entry(StoreReplaced(store, 0))

    def can_prove_loss(self) -> bool:
        """Return whether a search by any store covers every store that may have a file."""
        machine = self._context.machine
        return bool(machine.storage.url) or len(self._matching_stores) == machine.store_count == len(
            self._stores
        )

    async def forget_removed_stores(self) -> None:
        """Call only while every file of the site is confirmed."""
        store_count = len(self._stores)
        if len(self._matching_stores) == store_count < self._context.machine.store_count:
            await self._context.commit_entry(StoresAdmitted(store_count))

    def _describe_mismatch(self) -> Iterator[Problem]:
        context, key = self._context, f"sites.{self._context.site}.stores"
        prefix = f"{context.node} was started with {len(self._stores)} addresses in {key}"
        with self._unlisted_counts.timer:  # No item expires during the iteration.
            counts = {**self._other_counts, **self._unlisted_counts}
        if counts:
            yield Problem(
                ProblemKind.DISK,
                f"{prefix}, and {min(counts)} with {counts[min(counts)]}",
                "give every machine the same cluster file, and restart each process that has the old list",
            )
        elif context.machine.store_count > len(self._stores):
            yield Problem(
                ProblemKind.MISSING_COPIES,
                f"{prefix}, but {context.machine.store_count} stores may have files",
                "wait for the repair; if it fails, list the removed stores again and start them",
            )
