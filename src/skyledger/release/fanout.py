"""Runs read-only tasks on the stores of all sites."""

import asyncio
import contextlib
import logging
import math
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from typing import Generic

from skyledger.config.cluster import Role
from skyledger.net.rpc import Method, ReplyT, RequestT, RpcError
from skyledger.protocol.release import AcceptedBlock
from skyledger.release.accepted import BATCH_BYTES, group_by_holders
from skyledger.release.task_queue import Attempt, TaskQueue
from skyledger.store.client import StoreClient
from skyledger.store.concurrency import split_batches
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

SCHEDULING_INTERVAL_S = 0.25
PREFERRED_STORE_COUNT = 2  # At each holding site, which keeps at least this many copies.


@dataclass(frozen=True)
class StoreTask(Generic[RequestT]):
    request: RequestT
    block: AcceptedBlock  # The task runs at one of its holders, if possible on a store with its manifest.
    cost: int  # Positive, and proportional to the expected duration.


def split_blocks(
    stores: StoreClient, blocks: Sequence[AcceptedBlock], min_count: int, max_count: int
) -> Iterator[list[AcceptedBlock]]:
    """Yield runs of `blocks` with equal holders and up to `BATCH_BYTES` of manifests.

    A task mostly waits for round trips, so runs grow from `min_count` blocks until each store has one.
    """
    store_count = sum(len(site.stores) for site in stores.cluster.sites.values())
    min_weight = BATCH_BYTES // min(max_count, max(min_count, math.ceil(len(blocks) / store_count)))
    for group in group_by_holders(blocks):
        yield from split_batches(group, BATCH_BYTES, lambda item: max(item.seal.manifest.size, min_weight))


async def run_store_tasks(
    stores: StoreClient,
    method: Method[RequestT, ReplyT],
    tasks: Iterable[StoreTask[RequestT]],
    handle_reply: Callable[[str, ReplyT], object],
    *,
    stale_sites: list[str],
    timeout_s: float,
    prepare_request: Callable[[RequestT, StoreClient], RequestT] = lambda request, _: request,
    attempts_per_store: int = 1,
) -> None:
    """Call `handle_reply(store, reply)` once per task. Raises the `RpcError` of one that keeps failing."""
    ordered = sorted(tasks, key=lambda task: -task.cost)
    queue = _build_queue(stores, ordered, stale_sites, attempts_per_store)
    calls: dict[asyncio.Task[ReplyT | RpcError], Attempt] = {}
    finished: asyncio.Queue[asyncio.Task[ReplyT | RpcError]] = asyncio.Queue()

    def settle_call(call: asyncio.Task[ReplyT | RpcError]) -> None:
        attempt, reply = calls.pop(call), call.result()
        if isinstance(reply, RpcError):
            logger.info("%s failed on %s: %s", method.name, attempt.store, reply)
            if queue.record_failure(attempt, get_time()):
                raise reply
        elif queue.record_success(attempt, get_time()):
            handle_reply(attempt.store, reply)

    try:
        while queue.remaining_count:
            for attempt in queue.start_attempts(get_time()):
                request = prepare_request(ordered[attempt.task_index].request, stores)
                call = asyncio.create_task(stores.run_task(attempt.store, method, request, timeout_s))
                call.add_done_callback(finished.put_nowait)
                calls[call] = attempt
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(SCHEDULING_INTERVAL_S):
                    settle_call(await finished.get())
            while not finished.empty():
                settle_call(finished.get_nowait())
    finally:
        for call in calls:
            call.cancel()
        await asyncio.gather(*calls, return_exceptions=True)


def _build_queue(
    stores: StoreClient, tasks: list[StoreTask[RequestT]], stale_sites: list[str], attempts_per_store: int
) -> TaskQueue:
    queue = TaskQueue(
        {site: stores.cluster.list_nodes(site, Role.STORE) for site in (stores.site, *stores.cluster.sites)},
        stale_sites=stale_sites,
        attempts_per_store=attempts_per_store,
    )
    for task in tasks:
        # A rebuild can leave a block without holders. Any store can then report its files as lost.
        manifest, sites = task.block.seal.manifest, task.block.holders or stores.cluster.sites
        holders = {site: stores.list_nearest_stores(manifest, site, PREFERRED_STORE_COUNT) for site in sites}
        queue.add_task(task.cost, holders)
    return queue
