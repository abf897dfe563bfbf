"""`skyledger node`: the long-running processes. Each imports only what its role needs."""

import asyncio
import contextlib
import faulthandler
import gc
import logging
import os
import signal
import socket
import sys
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    MAX_COUNT,
    ClusterOption,
    JsonOption,
    create_directory,
    create_duration_option,
    create_memory_option,
    print_json,
    reject_nan,
    run_coroutine,
)
from skyledger.config.cluster import ClusterConfig, Node, Role, load_cluster
from skyledger.net.keepalive import Keepalives
from skyledger.net.keepalive_process import KeepaliveProcess, repeat_parent_keepalives
from skyledger.net.rpc import Identity, Network
from skyledger.net.tls import Credentials
from skyledger.net.transport import open_network
from skyledger.net.validation import Hello
from skyledger.node.diagnostics import Diagnostics
from skyledger.node.directory import DataDisk, lock_data_directory
from skyledger.node.discovery import follow_running_cluster
from skyledger.node.formation import SEED_DIRECTORY, USED_SEED_FILE, Formation, mark_seed_used, read_seed
from skyledger.node.reloading import ClusterFileWatcher
from skyledger.node.runtime import open_runtime_disk
from skyledger.node.stamp import check_directory
from skyledger.protocol.resources import (
    Resources,
    convert_to_mib,
)
from skyledger.system.clock import get_time
from skyledger.system.concurrency import open_background_tasks
from skyledger.system.directories import RUNTIME_MARKER_NAME
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import InputError
from skyledger.system.garbage import collect_garbage_on_growth
from skyledger.system.limits import detect_core_count, detect_memory_mib, detect_time_limit
from skyledger.system.logs import configure_logging
from skyledger.system.process import pin_process, tune_process

# Other machines wait for a store or registry node, so one on the worker's machine gets the CPU first.
WORKER_NICENESS = 5
# A collection delays every commit, so young ones must be short, and full ones rare.
REGISTRY_GC_THRESHOLDS = (2000, 5, 500)
_LIMIT_DEFAULT = "Default: what the machine, its cgroup and any Slurm allocation allow."


NameOption = Annotated[str, typer.Option(help="The node's name in the cluster file: SITE-ROLE-INDEX.")]
DataOption = Annotated[Path | None, typer.Option(help="Default: data/NAME beside the cluster file.")]


def serve_registry(
    name: NameOption,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    data_directory: DataOption = None,
    runtime_directory: Annotated[
        Path | None,
        typer.Option(help="Must be memory-backed, so that a reboot empties it. Default: in /dev/shm."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run a member of a site's registry and of the ledger."""
    tune_process()
    gc.set_threshold(*REGISTRY_GC_THRESHOLDS)
    cluster = load_cluster(cluster_path)
    watcher = ClusterFileWatcher(cluster, cluster_path)
    node = _find_node(cluster, name, Role.REGISTRY)

    def repeat_keepalives(channel: socket.socket) -> None:
        configure_logging(name, node.site)
        logging.disable(logging.WARNING)  # The node logs the same about its peers and the cluster file.
        repeat = partial(repeat_parent_keepalives, name, cluster, cluster_path.parent, channel)
        run_coroutine(_run_with_maintenance(watcher, repeat))

    keepalives = KeepaliveProcess(repeat_keepalives)
    from skyledger.deploy.upgrade import derive_cluster_id
    from skyledger.node.registry import run_registry  # After the fork, because pyarrow starts threads.

    disk = _open_disk(cluster, cluster_path, name, data_directory)
    if runtime_directory is None:
        runtime_disk = open_runtime_disk(node)
    else:
        runtime_disk = LocalDisk(create_directory("--runtime-directory", runtime_directory))
        with contextlib.suppress(OSError):  # The registry itself handles a directory that it cannot write.
            (runtime_directory / RUNTIME_MARKER_NAME).touch()
    seed = read_seed(seed_directory := cluster_path.parent / SEED_DIRECTORY / name)
    is_seed_used = bool(seed) and (seed_directory / USED_SEED_FILE).exists()

    async def run_node(network: Network) -> None:
        derived_id = derive_cluster_id(cluster, cluster_path)
        formation = Formation(
            name,
            cluster,
            network,
            disk,
            seed,
            Random(),
            derived_id,
            is_seed_used=is_seed_used,
            runtime_disk=runtime_disk,
        )
        diagnostics = Diagnostics(
            name,
            cluster,
            cluster_path.parent,
            network,
            disk,
            lambda: formation.wait_reason or watcher.problem,
        )
        diagnostics.register_handlers()
        async with formation.join_cluster():
            await asyncio.to_thread(mark_seed_used, seed_directory)
            await run_registry(
                name, cluster, network, disk, runtime_disk, Random(), diagnostics.set_disk_failure
            )

    with lock_data_directory(disk.root):
        identity = Identity(node.site, node.role)
        _serve_node(watcher, identity, name, as_json, run_node, copy_keepalives=keepalives.update_keepalives)


def serve_store(
    name: NameOption,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    data_directory: DataOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run a store, and its front end in a child process."""
    tune_process()
    from skyledger.frontend.process import FrontEndProcess, serve_passed_connections

    cluster = load_cluster(cluster_path)
    watcher = ClusterFileWatcher(cluster, cluster_path)
    node = _find_node(cluster, name, Role.STORE)

    def run_front_end(channel: socket.socket) -> None:
        configure_logging(name, node.site)
        serve = partial(serve_passed_connections, name, cluster, cluster_path.parent, channel)
        run_coroutine(_run_with_maintenance(watcher, serve))

    front_end = FrontEndProcess(run_front_end)
    from skyledger.deploy.upgrade import derive_cluster_id
    from skyledger.node.store import run_store  # After the fork, because pyarrow starts threads.

    disk = _open_disk(cluster, cluster_path, name, data_directory)

    async def run_node(network: Network) -> None:
        derived_id = derive_cluster_id(cluster, cluster_path)
        formation = Formation(name, cluster, network, disk, {}, Random(), derived_id)
        diagnostics = Diagnostics(
            name,
            cluster,
            cluster_path.parent,
            network,
            disk,
            lambda: formation.wait_reason or watcher.problem,
        )
        diagnostics.register_handlers()
        async with formation.join_cluster(), open_background_tasks() as start_task:
            start_task(front_end.watch_child())
            await run_store(name, cluster, network, disk, Random(), diagnostics.set_disk_failure)

    with lock_data_directory(disk.root):
        identity = Identity(node.site, node.role)
        _serve_node(watcher, identity, name, as_json, run_node, front_end.pass_connection)


def serve_worker(
    site: Annotated[str, typer.Option(help="The site to work for.")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    name: Annotated[
        str | None, typer.Option(help="Recorded in provenance. Default: SITE-worker-HOSTNAME.")
    ] = None,
    slot_count: Annotated[
        int | None,
        typer.Option("--slots", min=1, max=MAX_COUNT, help="The most concurrent jobs. Default: --cores."),
    ] = None,
    core_count: Annotated[
        int | None, typer.Option("--cores", min=1, max=MAX_COUNT, help=f"Cores for jobs. {_LIMIT_DEFAULT}")
    ] = None,
    memory_gb: Annotated[float | None, create_memory_option(f"Memory for jobs. {_LIMIT_DEFAULT}")] = None,
    reserved_memory_gb: Annotated[
        float,
        typer.Option(
            min=0,
            max=1e6,
            callback=reject_nan,
            help="Leave this much of that memory, and at most a quarter, to the worker itself.",
        ),
    ] = 0,
    time_limit_s: Annotated[
        float | None,
        create_duration_option(
            "--time-limit-s",
            "Exit after this time, and take only jobs that can finish. Default: any Slurm allocation's.",
            min_s=1,
        ),
    ] = None,
    machine: Annotated[
        str | None,
        typer.Option(help="Workers with the same value share their health. Default: the host name."),
    ] = None,
    core: Annotated[int | None, typer.Option(help="Run on this CPU core only. Default: on any.")] = None,
    pipeline_path: Annotated[
        Path | None, typer.Option(exists=True, file_okay=False, help="A directory of pipeline modules.")
    ] = None,
    stages: Annotated[
        str,
        typer.Option(help="Run only these stages, separated by commas. Default: all.", show_default=False),
    ] = "",
    home_store: Annotated[
        str | None, typer.Option(help="Write packs to this store and its partners. Default: any store.")
    ] = None,
    worker_count: Annotated[
        int | None,
        typer.Option("--count", min=1, max=MAX_COUNT, help="For load tests: run this many separate workers."),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Run jobs. Workers may start and stop at any time. On SIGTERM, running jobs finish first."""
    tune_process()
    if core is not None:
        pin_process(core)
    faulthandler.enable()  # The log then shows where a pipeline function crashed.
    from skyledger.worker.loading import LoaderPool
    from skyledger.worker.packing import WorkerGroupRunner
    from skyledger.worker.processes.runner import AttemptRunner, open_shared_runner
    from skyledger.worker.service import run_worker

    cluster_path = cluster_path.absolute()  # A stage with `in_worker` changes the working directory.
    cluster = load_cluster(cluster_path)
    cluster.check_site(site)
    if len(cluster.list_hosts()) > 1:
        os.nice(WORKER_NICENESS)
    if home_store is not None and home_store not in cluster.list_nodes(site, Role.STORE):
        raise InputError(f"--home-store: site {site} has no store {home_store!r}")
    worker_name = name or f"{site}-worker-{os.uname().nodename}"
    if pipeline_path is None and (site_path := cluster.sites[site].pipeline_path) is not None:
        pipeline_path = cluster_path.parent / site_path
    if pipeline_path is not None:
        pipeline_path = pipeline_path.resolve()
        sys.path.append(str(pipeline_path))

    # In a cluster on one host, such as a testbed, each worker process stands for a machine.
    machine = machine or (os.uname().nodename if len(cluster.list_hosts()) > 1 else worker_name)
    memory_mib = convert_to_mib(memory_gb) or detect_memory_mib(os.environ)
    resources = Resources(
        core_count or detect_core_count(os.environ),
        memory_mib - min(convert_to_mib(reserved_memory_gb), memory_mib // 4),
        detect_time_limit(os.environ, time_limit_s),
    )
    slot_count = slot_count or (1 if worker_count else resources.cores)
    identity, drain, loader = Identity(site, Role.WORKER), asyncio.Event(), LoaderPool()

    async def run_named_worker(
        worker_name: str, network: Network, runner: AttemptRunner | None = None
    ) -> None:
        work = partial(
            run_worker,
            worker_name,
            cluster,
            network,
            Random(),
            slot_count,
            resources=resources,
            machine=machine,
            started_at=get_time(),
            drain=drain,
            loader=loader,
            pipeline_path=pipeline_path,
            home_store=home_store,
            shared_runner=runner,
            stage_names=tuple(stages.replace(",", " ").split()),
        )
        await follow_running_cluster(cluster, network, work)

    async def run_packed_worker(credentials: Credentials, runner: AttemptRunner, index: int) -> None:
        name = f"{worker_name}-{index}"
        async with open_network(cluster, cluster_path.parent, identity, name, credentials) as network:
            await run_named_worker(name, network, runner)

    async def run_node(network: Network) -> None:
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, drain.set)
        if worker_count is None:
            await run_named_worker(worker_name, network)
        else:
            credentials = Credentials(cluster, cluster_path.parent, identity)
            async with open_shared_runner(
                worker_count * slot_count,
                resources.memory_mib,
                allows_in_worker=not cluster.sites[site].uses_s3,
            ) as runner:
                pack = WorkerGroupRunner(partial(run_packed_worker, credentials, runner))
                loop.add_signal_handler(signal.SIGRTMIN, pack.replace_oldest_worker)
                await pack.run(worker_count)

    _serve_node(ClusterFileWatcher(cluster, cluster_path), identity, worker_name, as_json, run_node)


def _find_node(cluster: ClusterConfig, name: str, role: Role) -> Node:
    names = [node.name for node in cluster.nodes.values() if node.role == role]
    if name not in names:
        raise InputError(f"--name: the cluster file has no {role} node {name!r}; its first is {names[0]!r}")
    return cluster.nodes[name]


def _open_disk(
    cluster: ClusterConfig, cluster_path: Path, name: str, data_directory: Path | None
) -> LocalDisk:
    directory = create_directory("--data-directory", data_directory or cluster_path.parent / "data" / name)
    disk = DataDisk(directory)
    check_directory(disk, cluster, name)  # Before the lock, which adds a file.
    return disk


def _serve_node(
    watcher: ClusterFileWatcher,
    identity: Identity,
    name: str,
    as_json: bool,
    run_node: Callable[[Network], Awaitable[None]],
    pass_to_front_end: Callable[[socket.socket, Hello], None] | None = None,
    copy_keepalives: Callable[[Keepalives, Hello], None] | None = None,
) -> None:
    """Run until killed. A node needs no orderly shutdown, because it must survive a crash anyway."""

    async def serve_forever() -> None:
        async with open_network(
            watcher.cluster,
            watcher.cluster_path.parent,
            identity,
            name,
            None,
            pass_to_front_end,
            copy_keepalives,
        ) as network:
            if as_json:
                print_json({"name": name, "site": identity.site, "role": identity.role, "pid": os.getpid()})
            logging.getLogger(__name__).info("%s started", name)
            await _run_with_maintenance(watcher, partial(run_node, network))

    configure_logging(name, identity.site)
    gc.freeze()  # A collection stops every thread, so it should not also visit the imported modules.
    with contextlib.suppress(KeyboardInterrupt):
        run_coroutine(serve_forever())


async def _run_with_maintenance(watcher: ClusterFileWatcher, run: Callable[[], Awaitable[None]]) -> None:
    async with open_background_tasks() as start_task:
        start_task(watcher.run())
        start_task(collect_garbage_on_growth())
        await run()
