"""Connects to a cluster with an operator's or a reader's certificate, for one blocking operation."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypeVar

from skyledger.config.cluster import ClusterConfig, Role, load_cluster
from skyledger.net.rpc import Identity, Network

if TYPE_CHECKING:
    from skyledger.client.operator import OperatorClient

ResultT = TypeVar("ResultT")


def run_coroutine(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    import uvloop  # Deferred, like the imports below, because offline commands do not need it.

    return uvloop.run(coroutine)


def run_blocking(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """Like `run_coroutine`, also on a thread that already runs an event loop, as a notebook's does."""
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        pass
    else:
        return _run_on_thread(coroutine)
    return run_coroutine(coroutine)


def _run_on_thread(coroutine: Coroutine[Any, Any, ResultT]) -> ResultT:
    """An interrupt cancels `coroutine`, and waits until it has undone its partial work."""
    interruption: Future[None] = Future()

    async def run_until_interrupted() -> ResultT:
        task = asyncio.create_task(coroutine)
        asyncio.wrap_future(interruption).add_done_callback(lambda _: task.cancel())
        return await task

    with ThreadPoolExecutor(1) as executor:
        try:
            return executor.submit(run_coroutine, run_until_interrupted()).result()
        finally:
            interruption.cancel()


def open_operator_network(
    cluster: ClusterConfig, directory: Path, site: str | None, role: Role = Role.OPERATOR
) -> contextlib.AbstractAsyncContextManager[Network]:
    from skyledger.net.tls import find_local_site
    from skyledger.net.transport import open_network

    site = site or find_local_site(cluster, directory, role)
    return open_network(cluster, directory, Identity(site, role), f"{site}-{role}")


@contextlib.asynccontextmanager
async def open_operator(
    cluster_path: Path, site: str | None, role: Role = Role.OPERATOR
) -> AsyncIterator["OperatorClient"]:
    from skyledger.client.operator import OperatorClient
    from skyledger.node.discovery import watch_cluster_id
    from skyledger.node.reloading import ClusterFileWatcher
    from skyledger.system.concurrency import open_background_tasks

    cluster = load_cluster(cluster_path)
    async with open_operator_network(cluster, cluster_path.parent, site, role) as network:
        client = OperatorClient(network, cluster)
        async with (
            client.report_partial_effect(),
            client.explain_outage(),
            watch_cluster_id(cluster, network),
            open_background_tasks() as start_task,
        ):
            start_task(ClusterFileWatcher(cluster, cluster_path).run())
            yield client


def run_as_operator(
    cluster_path: Path,
    site: str | None,
    operation: Callable[["OperatorClient"], Awaitable[ResultT]],
    role: Role = Role.OPERATOR,
) -> ResultT:
    async def run_operation() -> ResultT:
        async with open_operator(cluster_path, site, role) as client:
            return await operation(client)

    return run_blocking(run_operation())
