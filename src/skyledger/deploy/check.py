"""Checks a running deployment: each node, each site's leader, and a sample of the links between stores."""

import asyncio
import functools
import itertools
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from random import Random

import msgspec

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.deploy.health import check_members, check_sites
from skyledger.net.certificates import find_certificate_problem
from skyledger.net.rpc import Network, RpcError
from skyledger.net.tls import get_site_directory
from skyledger.protocol.deployment import DESCRIBE_NODE, MEASURE_LINK, LinkMeasurement, NodeDescription
from skyledger.protocol.store import PING_STORE
from skyledger.system.clock import get_time
from skyledger.system.version import compute_build_id

MAX_CONCURRENT_NODES = 256
NODE_TIMEOUT_S = 5.0
LINK_TIMEOUT_S = 60.0
TIMED_CALL_INTERVAL_S = 0.002  # Spaces the calls, so that a round trip includes no queueing in this process.
WAIT_INTERVAL_S = 1.0
MIN_FREE_BYTES = 10**9
MAX_CLOCK_OFFSET_S = 5.0


class NodeReport(msgspec.Struct):
    name: str
    site: str
    address: str
    is_reachable: bool = False
    build_id: str | None = None
    round_trip_ms: float = 0.0  # From the checking machine.
    clock_offset_s: float = 0.0
    free_bytes: int = 0


class LinkReport(msgspec.Struct):
    source: str
    target: str
    measurement: LinkMeasurement


class Problem(msgspec.Struct):
    message: str
    subjects: list[str]  # Nodes, sites, links or files.


class CheckReport(msgspec.Struct):
    build_id: str
    problems: list[Problem]
    nodes: list[NodeReport]
    links: list[LinkReport]


class ClusterChecker:
    def __init__(self, cluster: ClusterConfig, directory: Path, network: Network, random: Random) -> None:
        self._cluster = cluster
        self._directory = directory
        self._network = network
        self._random = random
        self._build_id = compute_build_id()
        self._cluster_digest = cluster.compute_digest()
        self._limit = asyncio.Semaphore(MAX_CONCURRENT_NODES)
        self._subjects: defaultdict[str, list[str]] = defaultdict(list)  # By problem.
        self._find_certificate_problem = functools.cache(find_certificate_problem)

    async def check_cluster(self, sample_count: int, wait_s: float = 0.0) -> CheckReport:
        """Measure `sample_count` links inside each site, and in each direction between two sites.

        Before that, wait for at most `wait_s` until the nodes and sites have no problem.
        """
        deadline = get_time() + wait_s
        nodes = await self._check_state()
        while self._subjects and get_time() < deadline:
            await asyncio.sleep(WAIT_INTERVAL_S)
            nodes = await self._check_state()
        self._check_local_files()
        await asyncio.gather(
            *(
                self._time_node(node, index * TIMED_CALL_INTERVAL_S)
                for index, node in enumerate(nodes)
                if node.is_reachable
            )
        )
        reachable_names = {node.name for node in nodes if node.is_reachable}
        stores = [
            [name for name in self._cluster.list_nodes(site, Role.STORE) if name in reachable_names]
            for site in self._cluster.sites
        ]
        links = []
        for batch in schedule_links(sample_links(stores, sample_count, self._random)):
            reports = await asyncio.gather(*itertools.starmap(self._check_link, batch))
            links += [report for report in reports if report]
        problems = [Problem(message, sorted(subjects)) for message, subjects in self._subjects.items()]
        links.sort(key=lambda link: (link.source, link.target))
        return CheckReport(self._build_id, problems, nodes, links)

    async def _check_state(self) -> list[NodeReport]:
        """Each step skips what an earlier one has failed, whose problem it would only repeat."""
        self._subjects.clear()
        nodes = await asyncio.gather(*map(self._check_node, self._cluster.nodes.values()))
        failed_names = set(itertools.chain(*self._subjects.values()))
        names = [node.name for node in nodes if node.name not in failed_names]
        findings = await check_members(self._cluster, self._network, names)
        if not (failed_names or findings):
            findings = await check_sites(self._cluster, self._network)
        for subject, problem in dict.fromkeys(findings):
            self._subjects[problem].append(subject)
        return nodes

    def _check_local_files(self) -> None:
        for site in self._cluster.all_sites:
            site_directory = get_site_directory(self._directory, site)
            for path in site_directory.glob("*.crt"):
                if problem := self._find_certificate_problem(path.read_bytes()):
                    self._subjects[problem].append(str(path))
            for path in site_directory.glob("*.key"):
                if path.stat().st_mode & 0o004:
                    self._subjects["all users can read the private key"].append(str(path))

    async def _check_node(self, node: Node) -> NodeReport:
        report = NodeReport(node.name, node.site, node.address)
        async with self._limit:
            if description := await self._describe_node(report):
                report.build_id, report.free_bytes = description.build_id, description.free_bytes or 0
                for problem in self._find_problems(report, description):
                    self._subjects[problem].append(node.name)
                if node.role == Role.STORE and not description.problem:
                    await self._ping_store(node.name)
        return report

    async def _ping_store(self, name: str) -> None:
        """A store describes itself while it is still reading its disk."""
        try:
            await self._network.call(name, PING_STORE, None, timeout_s=NODE_TIMEOUT_S)
        except RpcError:
            self._subjects["the store does not serve its files yet"].append(name)

    async def _time_node(self, report: NodeReport, delay_s: float) -> None:
        await asyncio.sleep(delay_s)
        sent_at = time.time()
        if description := await self._describe_node(report):
            round_trip_s = time.time() - sent_at
            report.round_trip_ms = round_trip_s * 1e3
            report.clock_offset_s = description.time - sent_at - round_trip_s / 2
            if abs(report.clock_offset_s) - round_trip_s / 2 > MAX_CLOCK_OFFSET_S:
                problem = f"the clock differs from this machine's by more than {MAX_CLOCK_OFFSET_S:g} s"
                self._subjects[problem].append(report.name)

    async def _describe_node(self, report: NodeReport) -> NodeDescription | None:
        description = None
        try:
            description = await self._network.call(report.name, DESCRIBE_NODE, None, timeout_s=NODE_TIMEOUT_S)
        except RpcError as error:
            # Without the name and address, the nodes that fail for one cause share one message.
            self._subjects[str(error).removeprefix(f"{report.name} ({report.address}) is ")].append(
                report.name
            )
        report.is_reachable = description is not None
        return description

    def _find_problems(self, report: NodeReport, description: NodeDescription) -> Iterator[str]:
        if description.name != report.name:
            yield f"{description.name} answers at {report.address}"
        if description.build_id != self._build_id:
            yield f"the version is {description.build_id}, but this machine has {self._build_id}"
        if description.cluster_digest != self._cluster_digest:
            yield "the cluster file differs from this machine's in nodes, addresses, pack_copies or storage"
        if description.free_bytes is not None and description.free_bytes < MIN_FREE_BYTES:
            yield f"the disk has less than {MIN_FREE_BYTES / 1e9:g} GB free"
        yield from filter(
            None, (self._find_certificate_problem(description.certificate), description.problem)
        )

    async def _check_link(self, source: str, target: str) -> LinkReport | None:
        subject = f"{source}>{target}"
        try:
            measurement = await self._network.call(target, MEASURE_LINK, source, timeout_s=LINK_TIMEOUT_S)
        except RpcError as error:
            self._subjects[f"the link cannot be measured: {error}"].append(subject)
            return None
        if not measurement.is_direct:
            self._subjects["the direct link is down, so the third site relays its traffic"].append(subject)
        return LinkReport(source, target, measurement)


def sample_links(stores: list[list[str]], sample_count: int, random: Random) -> list[tuple[str, str]]:
    """Return distinct (source, target) pairs. `stores` has one list per site."""
    links = []
    for sources, targets, _ in itertools.product(stores, stores, range(sample_count)):
        if sources:
            source = random.choice(sources)
            if other_stores := [target for target in targets if target != source]:
                links.append((source, random.choice(other_stores)))
    return list(dict.fromkeys(links))


def schedule_links(links: list[tuple[str, str]]) -> list[list[tuple[str, str]]]:
    """Return batches to measure concurrently, whose links share neither a store nor a pair of sites."""
    batches: list[tuple[list[tuple[str, str]], set[object]]] = []
    for link in links:
        resources = {*link, frozenset(name.partition("-")[0] for name in link)}
        batch = next((batch for batch in batches if batch[1].isdisjoint(resources)), None)
        if batch is None:
            batches.append(batch := ([], set()))
        batch[0].append(link)
        batch[1].update(resources)
    return [batch_links for batch_links, _ in batches]
