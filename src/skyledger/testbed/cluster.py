"""A cluster on one machine, started with the same commands as a deployment."""

import asyncio
import contextlib
import itertools
import os
import random
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from skyledger.blobs.backends import open_blob_store
from skyledger.client.operator import OperatorClient
from skyledger.config.cluster import ClusterConfig, ProxyConfig, Role, SiteConfig, write_cluster
from skyledger.config.pipeline import resolve_pipeline
from skyledger.config.scenario import Action, Scenario
from skyledger.config.storage import format_site_prefix
from skyledger.deploy.assignment import NodeCommand
from skyledger.deploy.processes import (
    PYTHON_MODULE_COMMAND,
    SKYLEDGER_COMMAND,
    ProcessGroup,
    open_process_group,
)
from skyledger.net.rpc import Identity, Network
from skyledger.net.transport import open_network
from skyledger.node.formation import SEED_DIRECTORY, draw_cluster_id
from skyledger.node.setup import initialize_cluster
from skyledger.node.stamp import build_stamp, write_stamp
from skyledger.protocol.software import NO_WAIVERS, Waivers
from skyledger.system.clock import get_time
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import InputError
from skyledger.testbed import disk_hang
from skyledger.testbed.disks import (
    count_files,
    count_s3_objects,
    measure_disk_usage,
    remove_path,
    remove_subdirectories,
)
from skyledger.testbed.links import Link, open_link
from skyledger.testbed.nodes import Effect, LocalNode
from skyledger.testbed.output import OutputPaths, lock_output_directory
from skyledger.testbed.ports import reserve_address

SUPERVISION_INTERVAL_S = 0.2
DISK_SAMPLE_INTERVAL_S = 2.0
MAX_DISK_SAMPLE_DUTY_CYCLE = 0.05
LOCAL_LINK_MBIT_S = 100_000


@dataclass(frozen=True)
class TestbedOptions:
    keep_data: bool = False
    serve_dashboards: bool = False
    restart_workers: bool = False  # Otherwise a worker that exits by itself fails the run.
    worker_command: Sequence[str] = SKYLEDGER_COMMAND  # "node worker --cluster ..." is appended.
    registry_launcher: Sequence[str] = PYTHON_MODULE_COMMAND  # A module and its arguments are appended.
    wrap_network: Callable[[Network], Network] | None = None  # Lets a caller observe each operator's calls.
    waivers: Waivers = NO_WAIVERS  # For each release.


DEFAULT_OPTIONS = TestbedOptions()


class Testbed:
    def __init__(
        self,
        scenario: Scenario,
        paths: OutputPaths,
        cluster: ClusterConfig,
        restart_workers: bool = False,
        cluster_id: str = "",
        waivers: Waivers = NO_WAIVERS,
    ) -> None:
        self.scenario = scenario
        self.paths = paths
        self.cluster = cluster
        self.cluster_id = cluster_id
        self.waivers = waivers
        self.nodes: list[LocalNode] = []
        self.links: list[Link] = []
        self.operators: dict[str, OperatorClient] = {}  # By site.
        self.peak_disk_bytes = 0
        self.file_count = self.peak_file_count = 0  # On all stores and storage.
        self.peak_store_bytes: dict[str, int] = {}
        self._restart_workers = restart_workers

    def list_nodes(self, site: str, role: Role | None = None) -> list[LocalNode]:
        return [node for node in self.nodes if node.site == site and role in (None, node.role)]

    async def supervise_processes(self, get_progress: Callable[[], float | None]) -> None:
        """Run until a process exits unexpectedly, then raise an error with the end of its log.

        `get_progress` returns the share of jobs done, or None before the submission.
        """
        while True:
            progress = get_progress()
            for node in self.nodes:
                if node.role == Role.WORKER and self._restart_workers and progress is not None:
                    node.supervise_worker(progress)
                else:
                    node.supervise_process()
            for link in self.links:
                link.process.check_exit()
            await asyncio.sleep(SUPERVISION_INTERVAL_S)

    async def track_disk_usage(self) -> None:
        while True:
            started_at = get_time()
            await self.sample_disk_usage()
            await asyncio.sleep(
                max(DISK_SAMPLE_INTERVAL_S, (get_time() - started_at) / MAX_DISK_SAMPLE_DUTY_CYCLE)
            )

    async def sample_disk_usage(self) -> None:
        used_bytes = await asyncio.to_thread(measure_disk_usage, self.paths.data)
        self.peak_disk_bytes = max(self.peak_disk_bytes, used_bytes.get(self.paths.data, 0))
        for site in self.scenario.sites:
            stores = (node for node in self.nodes if (node.site, node.role) == (site, Role.STORE))
            site_bytes = sum(used_bytes.get(self.paths.data / node.name, 0) for node in stores)
            self.peak_store_bytes[site] = max(self.peak_store_bytes.get(site, 0), site_bytes)
        self.file_count = await asyncio.to_thread(self._count_stored_files)
        self.peak_file_count = max(self.peak_file_count, self.file_count)

    def _count_stored_files(self) -> int:
        directories = [node.data_directory for node in self.nodes if node.role == Role.STORE]
        file_count = count_files([*directories, *map(self.paths.get_shared_storage, self.scenario.sites)])
        for site, config in self.cluster.sites.items():
            if config.storage and config.uses_s3:
                with contextlib.suppress(OSError):  # The site's `status` reports its storage's errors.
                    file_count += count_s3_objects(
                        config.storage, f"{format_site_prefix(self.cluster_id, site, config.incarnation)}/"
                    )
        return file_count


@contextlib.asynccontextmanager
async def open_testbed(
    scenario: Scenario, output_directory: Path, options: TestbedOptions = DEFAULT_OPTIONS
) -> AsyncIterator[Testbed]:
    """Yield a testbed whose processes are started, but may not answer yet. All are killed on exit."""
    async with contextlib.AsyncExitStack() as stack:
        paths = stack.enter_context(lock_output_directory(output_directory))
        stack.callback(remove_path, paths.disk_copies)
        if not options.keep_data:
            stack.callback(paths.remove_cluster_directory)
            stack.callback(remove_subdirectories, paths.data)
        cluster = _build_cluster(scenario, paths, lambda: stack.enter_context(reserve_address()))
        paths.create_cluster_directory()
        write_cluster(cluster, paths.cluster_file)
        initialize_cluster(paths.cluster_file)
        _form_cluster(cluster, paths, cluster_id := draw_cluster_id(random.Random()))
        await asyncio.to_thread(_prepare_storage, scenario, paths)

        testbed = Testbed(scenario, paths, cluster, options.restart_workers, cluster_id, options.waivers)
        group = await stack.enter_async_context(open_process_group(paths.logs))
        for proxy in cluster.proxies:
            is_local = proxy.sites[0] == proxy.sites[1]
            round_trip_ms = 0 if is_local else scenario.testbed.compute_round_trip_ms(proxy.sites)
            mbit_s = LOCAL_LINK_MBIT_S if is_local else scenario.testbed.link_mbit_s
            link = open_link(group, cluster, proxy, round_trip_ms=round_trip_ms, mbit_s=mbit_s)
            testbed.links.append(await stack.enter_async_context(link))
        cores = _iterate_worker_cores(scenario)
        for role, site in itertools.product((Role.REGISTRY, Role.STORE, Role.WORKER), scenario.sites):
            for index in range(scenario.testbed.count_processes(site, role)):
                testbed.nodes.append(_start_node(testbed, group, options, Identity(site, role), index, cores))
        for site in scenario.sites:
            operator = open_site_operator(cluster, paths.cluster, site, options.wrap_network)
            testbed.operators[site] = await stack.enter_async_context(operator)
        yield testbed


@contextlib.asynccontextmanager
async def open_site_operator(
    cluster: ClusterConfig,
    directory: Path,
    site: str,
    wrap_network: Callable[[Network], Network] | None = None,
) -> AsyncIterator[OperatorClient]:
    async with open_network(cluster, directory, Identity(site, Role.OPERATOR), f"{site}-operator") as network:
        yield OperatorClient(wrap_network(network) if wrap_network else network, cluster)


def _form_cluster(cluster: ClusterConfig, paths: OutputPaths, cluster_id: str) -> None:
    """Install the seeds and the stamps, because a fault may hit before all nodes have started."""
    (paths.cluster / SEED_DIRECTORY).rename(paths.data)
    for name, node in cluster.nodes.items():
        if cluster.sites[node.site].incarnation:
            remove_path(paths.data / name)
        else:
            write_stamp(LocalDisk(paths.data / name), build_stamp(cluster, name, cluster_id))


def _get_storage_url(scenario: Scenario, paths: OutputPaths, site: str) -> str | None:
    storage = scenario.testbed.storage.get(site, "local")
    return {"local": None, "shared": paths.get_shared_storage(site).resolve().as_uri()}.get(storage, storage)


def _prepare_storage(scenario: Scenario, paths: OutputPaths) -> None:
    """Report a wrong bucket or wrong credentials now, instead of at the run's timeout."""
    for site, storage in scenario.testbed.storage.items():
        if storage == "shared":
            paths.get_shared_storage(site).mkdir()
        elif storage != "local":
            try:
                open_blob_store(storage, 1).list_names(site)
            except OSError as error:
                raise InputError(f"testbed.storage.{site}: cannot use {storage}: {error.strerror}") from error


def _build_cluster(
    scenario: Scenario, paths: OutputPaths, allocate_address: Callable[[], str]
) -> ClusterConfig:
    sites = {
        site: SiteConfig(
            registry=tuple(allocate_address() for _ in range(scenario.testbed.registry_nodes)),
            stores=tuple(allocate_address() for _ in range(scenario.testbed.store_nodes)),
            allowed_pipelines=tuple(
                dict.fromkeys(
                    item
                    for config in scenario.configs
                    for item in resolve_pipeline(config.pipeline).list_permissions()
                )
            ),
            storage=_get_storage_url(scenario, paths, site),
            incarnation=int(site not in scenario.initial_sites),
        )
        for site in scenario.sites
    }
    # A proxy inside a site costs CPU time and latency, so only `isolate_node` gets one.
    local_pairs = {
        (site, site)
        for fault in scenario.faults
        if fault.action == Action.ISOLATE_NODE
        for site in scenario.list_target_sites(fault)
    }
    pairs = [*itertools.combinations(scenario.sites, 2), *sorted(local_pairs)]
    return ClusterConfig(
        sites=sites,
        proxies=tuple(ProxyConfig(pair, allocate_address()) for pair in pairs),
        ledger_sites=scenario.voting_sites,
    )


def _iterate_worker_cores(scenario: Scenario) -> Iterator[int]:
    """Yield a core for each worker, unless cores are too few or a user's pipeline might use several."""
    cores = sorted(os.sched_getaffinity(0))
    worker_count = sum(scenario.testbed.count_processes(site, Role.WORKER) for site in scenario.sites)
    if not scenario.has_user_code and worker_count < len(cores):
        yield from random.sample(cores, worker_count)  # Random, because other testbeds may be running.


def _start_node(
    testbed: Testbed,
    group: ProcessGroup,
    options: TestbedOptions,
    identity: Identity,
    index: int,
    cores: Iterator[int],
) -> LocalNode:
    site, role, scenario = identity.site, identity.role, testbed.scenario
    name = f"{site}-{role}-{index}"
    data_directory, runtime_directory = testbed.paths.data / name, group.runtime_directory / name
    settings: dict[str, Any] = {"data_directory": data_directory}
    if role == Role.WORKER:
        settings = {"slots": scenario.testbed.slots_per_worker, "core": next(cores, None)}
        if (pack_size := scenario.testbed.workers_per_process) > 1:
            settings["worker_count"] = min(
                pack_size, scenario.testbed.count_nodes(site, role) - index * pack_size
            )
        if scenario.has_user_code:
            settings["pipeline_path"] = Path(scenario.directory)
    elif role == Role.REGISTRY:
        settings["runtime_directory"] = runtime_directory
    arguments = NodeCommand(name, site, role, testbed.paths.cluster_file, **settings).format_arguments()
    launcher = options.registry_launcher if role == Role.REGISTRY else PYTHON_MODULE_COMMAND
    program = options.worker_command if role == Role.WORKER else (*launcher, "skyledger")
    if role != Role.WORKER and any(fault.action == Action.HANG_DISK for fault in scenario.faults):
        program = (*launcher, disk_hang.__name__, str(data_directory))
    process = group.add_process(name, [*program, *arguments])
    node = LocalNode(site, role, process, data_directory, runtime_directory)
    if site in scenario.initial_sites:
        process.start()
    else:
        node.add_effect(Effect.DOWN)
    return node
