"""Decides which cluster a data directory belongs to (R13), and whether an empty one is new or wiped (R12.6).

`cluster init` creates a *seed*, a non-blank directory, for each registry node. Seeds are distributed with the
cluster file, so a replacement machine has one too. A node therefore installs its seed only if every registry
node of every site says that it has never started: no earlier incarnation can then have promised anything to a
peer. No node starts before all have made that observation and stored the same random cluster id.

All registry nodes may start before their volumes are mounted, so a store with data prevents a new cluster.

A site with an `incarnation` forms later, in the same two steps among its own registry nodes, and only with
the ledger's consent (R25.3). Its replicas of the ledger start blank.
"""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator, Callable
from functools import partial
from pathlib import Path
from random import Random

from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.net.rpc import Identity, Network
from skyledger.net.validation import are_tokens_conflicting
from skyledger.node import stamp as stamps
from skyledger.node.confirmation import (
    DirectoryConfirmation,
    is_confirmed,
    record_confirmation,
    record_node_token,
)
from skyledger.node.discovery import (
    Discovery,
    ForeignClusterError,
    TokenConflictError,
    check_cluster_id,
    fetch_quorum_tokens,
    watch_cluster_id,
)
from skyledger.node.incarnation import claim_formation, confirm_formation
from skyledger.node.registry import REGISTRY_GROUP, initialize_registry
from skyledger.node.routes import register_probe_handler
from skyledger.protocol.deployment import GET_FORMATION_REPORT, FormationReport, FormationState, Stamp
from skyledger.system.concurrency import open_background_tasks
from skyledger.system.disk import Disk, LocalDisk, is_disk_full
from skyledger.system.disk_retry import DiskRetrier
from skyledger.system.errors import NodeRefusedError

logger = logging.getLogger(__name__)

SEED_DIRECTORY = "seeds"  # Beside the cluster file.
USED_SEED_FILE = "used"  # In a seed's directory, once its node has started.
MAX_POLLED_STORES = 9
POLL_INTERVAL_S = 0.2
MAX_POLLS_PER_S = 200  # All empty stores of a site share this rate.
STAMP_CHECK_INTERVAL_S = 5.0
PENDING_POLL_INTERVAL_S = 1.0  # Peers that already have tokens refuse the node meanwhile.


def read_seed(directory: Path) -> dict[str, bytes]:
    """Return the contents of the seed's files by relative path, or nothing if `directory` is absent."""
    return {str(path.relative_to(directory)): path.read_bytes() for path in sorted(directory.glob("*/*"))}


def mark_seed_used(directory: Path) -> None:
    with contextlib.suppress(OSError):  # The seed may be deleted or read-only.
        if not (directory / USED_SEED_FILE).exists():
            (directory / USED_SEED_FILE).touch()
            LocalDisk(directory).sync_directory("")


def draw_cluster_id(random: Random) -> str:
    return random.randbytes(8).hex()


class Formation:
    """The start of one registry node or store. A store has no `seed`."""

    def __init__(
        self,
        name: str,
        cluster: ClusterConfig,
        network: Network,
        disk: Disk,
        seed: dict[str, bytes],
        random: Random,
        derived_id: str | None = None,
        *,
        is_seed_used: bool = False,
        runtime_disk: Disk | None = None,
    ) -> None:
        """`derived_id` is the cluster id that `cluster upgrade` computes from this cluster's CAs."""
        self._derived_id = derived_id
        self._confirmation: DirectoryConfirmation | None = None  # Of a stamped registry node.
        self._node = cluster.nodes[name]
        self._cluster = cluster
        self._network = network
        self._disk = disk
        self._runtime_disk = runtime_disk
        self._seed = seed
        self._is_seed_used = is_seed_used
        self._random = random
        self._site_incarnation = cluster.all_sites[self._node.site].incarnation
        founders = [
            site
            for site, each in cluster.all_sites.items()
            if not each.incarnation or site in cluster.voting_sites
        ]
        # The nodes that form together with this one.
        self._registries = sorted(
            cluster.list_registry_nodes([self._node.site] if self._site_incarnation else founders)
        )
        self._state = FormationState.EMPTY
        # Only a proposal so far.
        self._stamp = stamps.build_stamp(cluster, name, draw_cluster_id(random), self._site_incarnation)
        self._retrier = DiskRetrier("the data directory")
        self._wait_reason: str | None = None

    @property
    def wait_reason(self) -> str | None:
        return self._retrier.failure or self._wait_reason

    @contextlib.asynccontextmanager
    async def join_cluster(self) -> AsyncIterator[None]:
        """Run the body on a stamped disk. Raise `NodeRefusedError` if that turns out to be foreign."""
        try:
            await self._prepare_disk()
            register_probe_handler(self._cluster, self._network)
            async with (
                watch_cluster_id(self._cluster, self._network),
                open_background_tasks() as start_task,
            ):
                start_task(self._maintain_stamp())
                if self._stamp.site_incarnation and self._node.role == Role.REGISTRY:
                    start_task(confirm_formation(self._cluster, self._network, self._stamp))
                yield
        except ForeignClusterError as error:
            name, remedy = self._node.name, stamps.FOREIGN_DIRECTORY_REMEDY
            if isinstance(error, TokenConflictError) and self._node.role == Role.STORE:
                remedy += (
                    ". If the registry nodes were restored from this cluster's own backup, keep the files: "
                    f"stop this machine's nodes, remove only {name}/{stamps.STAMP_FILE} and "
                    f"{name}.upgraded, and run `skyledger cluster upgrade`"
                )
            elif isinstance(error, TokenConflictError):
                remedy += (
                    ". If two sites were restored from this cluster's own backup, their ledger has diverged "
                    "from this one: keep a copy of the directory, and restore it from the same backup"
                )
            raise NodeRefusedError(f"{name} has a foreign data directory: {error}; {remedy}") from error

    async def _prepare_disk(self) -> None:
        """Return when the disk has a stamp, and its earlier state, the seed or nothing else."""
        name, site = self._node.name, self._node.site
        await self._retrier.run_call(partial(stamps.check_directory, self._disk, self._cluster, name))
        read_stamp = partial(stamps.read_stamp, self._disk, name)
        if stamp := await self._retrier.run_call(read_stamp):
            self._enter_state(FormationState.STARTED, stamp)
        elif stamp := await self._retrier.run_call(partial(read_stamp, stamps.PREPARED_FILE)):
            self._enter_state(FormationState.PREPARED, stamp)
        self._network.register_handler(GET_FORMATION_REPORT, self._get_report)
        if self._state == FormationState.STARTED:
            # Peers refuse a foreign node anyway. This stops it before it writes to its own directory.
            discovery = Discovery(self._cluster, self._network)
            majority_stamps = await discovery.poll_sites([site], 1)
            own_id, own_tokens = self._stamp.cluster_id, self._stamp.cluster_tokens
            own_identity = own_id, self._stamp.site_incarnation
            if any(
                (stamp.cluster_id, stamp.site_incarnation) != own_identity for stamp in majority_stamps
            ) or any(
                are_tokens_conflicting(own_tokens, report.stamp.cluster_tokens)
                for report in discovery.reports.values()
            ):
                await check_cluster_id(self._cluster, self._network)
        while self._state != FormationState.STARTED:
            await (self._advance_site_formation() if self._site_incarnation else self._advance_formation())
        await self._confirm_directory()
        self._wait_reason = None
        logger.info("%s belongs to cluster %s", name, self._stamp.cluster_id)

    @property
    def _lacks_tokens(self) -> bool:
        return self._stamp.cluster_id == self._derived_id and not self._stamp.cluster_tokens

    async def _confirm_directory(self) -> None:
        if self._node.role == Role.REGISTRY:
            if self._lacks_tokens and self._stamp.node_token and self._runtime_disk:
                await asyncio.to_thread(record_node_token, self._runtime_disk, self._stamp.node_token)
            self._confirmation = DirectoryConfirmation(
                self._cluster, self._network, self._disk, self._runtime_disk, lambda: self._stamp
            )
        if not await self._retrier.run_call(partial(is_confirmed, self._disk)):
            tokens = await self._wait_for_confirmation()
            stamp = replace(self._stamp, cluster_tokens=self._stamp.cluster_tokens or tokens)
            while self._stamp != stamp:
                await self._store_stamp(self._state, stamp, stamps.STAMP_FILE)
            await asyncio.to_thread(record_confirmation, self._disk)
        if self._confirmation and self._lacks_tokens:
            self._network.validator.update_hello(ledger_nonces=await self._confirmation.read_nonces())

    async def _wait_for_confirmation(self) -> tuple[str, ...]:
        """Return the `cluster_tokens`. Without them, a store would obey two foreign registry nodes."""
        if self._confirmation:
            return await self._confirmation.confirm_directory(self._wait_for)
        while not (tokens := self._stamp.cluster_tokens or await self._fetch_tokens()):
            await self._wait_for("a majority of two sites' registry nodes to confirm the upgrade")
        return tokens

    async def _fetch_tokens(self) -> tuple[str, ...]:
        if self._confirmation:
            return await self._confirmation.fetch_tokens()
        return await fetch_quorum_tokens(self._cluster, self._network)

    async def _advance_formation(self) -> None:
        discovery, site = Discovery(self._cluster, self._network), self._node.site
        local_stamps = await discovery.poll_sites([site], 1)
        other_sites = (other for other in self._cluster.all_sites if other != site)
        majority_stamps = local_stamps or await discovery.poll_sites(other_sites, 1)
        reports = {node: discovery.reports[node] for node in self._registries if node in discovery.reports}
        if majority_stamps and self._state == FormationState.EMPTY:
            await self._start_blank(
                majority_stamps[0], local_stamps[0].site_incarnation if local_stamps else 0
            )
        elif self._state == FormationState.PREPARED:
            await self._start_from_seed(reports)
        elif started := _select_nodes(discovery.reports, lambda each: each.state == FormationState.STARTED):
            await self._wait_for(
                "a majority of one site's registry nodes with one cluster id, because the data directory is "
                f"empty; only {', '.join(started)} answered with data"
            )
        elif self._seed:
            await self._prepare_formation(reports)
        elif self._node.role == Role.REGISTRY:
            await self._wait_for("a running cluster, because seeds/ has no directory for this node")
        else:
            await self._wait_for("the registry nodes, from which an empty store learns the cluster id")

    async def _advance_site_formation(self) -> None:
        discovery, site = Discovery(self._cluster, self._network), self._node.site
        local_stamps = await discovery.poll_sites([site], 1)
        reports = {
            node: report
            for node, report in discovery.reports.items()
            if report.stamp.site_incarnation == self._site_incarnation and self._has_same_membership(report)
        }
        started = _select_nodes(reports, lambda report: report.state == FormationState.STARTED)
        if self._state == FormationState.PREPARED:
            await self._start_site(reports, started)
        elif local_stamps and local_stamps[0].site_incarnation == self._site_incarnation:
            await self._start_blank(local_stamps[0], self._site_incarnation)
        elif started or self._node.role == Role.STORE:
            await self._wait_for(
                f"a majority of the registry of incarnation {self._site_incarnation} of {site}"
            )
        else:
            await self._prepare_site(reports)

    async def _prepare_site(self, reports: dict[str, FormationReport]) -> None:
        """Adopt the token of a prepared node. While there is none, only the first node may draw one."""
        prepared = _select_nodes(reports, lambda report: report.state == FormationState.PREPARED)
        other_sites = [site for site in self._cluster.voting_sites if site != self._node.site]
        if sorted(reports) != self._registries:
            await self._wait_for_registries(list(reports))
        elif prepared:
            await self._adopt_site_proposal(reports[prepared[0]].stamp)
        elif self._node.name != self._registries[0]:
            await self._wait_for_registries(self._registries[1:])
        elif running := await Discovery(self._cluster, self._network).poll_sites(other_sites, 1):
            await self._adopt_site_proposal(
                replace(running[0], formation_token=draw_cluster_id(self._random))
            )
        else:
            await self._wait_for(
                f"a running cluster; to form a new one, remove sites.{self._node.site}.incarnation"
            )

    async def _adopt_site_proposal(self, proposal: Stamp) -> None:
        stamps.check_membership(proposal, self._cluster)
        stamp = replace(self._stamp, cluster_id=proposal.cluster_id, formation_token=proposal.formation_token)
        await self._store_stamp(FormationState.PREPARED, stamp, stamps.PREPARED_FILE)

    async def _start_site(self, reports: dict[str, FormationReport], started: list[str]) -> None:
        """Start once the ledger has this token. All nodes were then prepared with it."""
        token, first = self._stamp.formation_token, reports.get(self._registries[0])
        ready = _select_nodes(reports, lambda report: report.stamp.formation_token == token)
        if ready == self._registries or not set(ready).isdisjoint(started):
            if condition := await claim_formation(self._cluster, self._network, self._stamp):
                await self._wait_for(condition)
            else:
                await asyncio.to_thread(self._install_registry)
                self._enter_state(FormationState.STARTED, self._stamp)
                logger.info("forming incarnation %d of %s", self._site_incarnation, self._node.site)
        elif not started and first and first.stamp.formation_token not in ("", token):
            await self._adopt_site_proposal(first.stamp)  # The first node was wiped meanwhile.
        else:
            await self._wait_for_registries(ready)

    async def _start_blank(self, peer_stamp: Stamp, site_incarnation: int) -> None:
        if self._node.role == Role.REGISTRY:
            stamps.check_membership(peer_stamp, self._cluster)
            logger.warning("the data directory is empty in an existing cluster; starting blank")
        stamp = stamps.build_stamp(self._cluster, self._node.name, peer_stamp.cluster_id, site_incarnation)
        if self._node.role == Role.REGISTRY and site_incarnation:
            stamp = replace(stamp, formation_token=peer_stamp.formation_token)
        await self._store_stamp(FormationState.STARTED, stamp, stamps.STAMP_FILE)

    async def _prepare_formation(self, reports: dict[str, FormationReport]) -> None:
        """Adopt the id of a prepared node. While there is none, only the first node may store its own."""
        ready = _select_nodes(reports, self._has_same_membership)
        prepared = _select_nodes(reports, lambda report: report.state == FormationState.PREPARED)
        if ready != self._registries:
            await self._wait_for_registries(ready)
        elif condition := await self._check_stores():
            await self._wait_for(condition)
        elif prepared or self._node.name == self._registries[0]:
            cluster_id = (reports[prepared[0]].stamp if prepared else self._stamp).cluster_id
            await self._store_proposal(cluster_id)
        else:
            await self._wait_for_registries(self._registries[1:])

    def _has_same_membership(self, report: FormationReport) -> bool:
        expected = stamps.build_stamp(self._cluster, report.stamp.node, "")
        return report.stamp.membership == expected.membership

    async def _check_stores(self) -> str | None:
        """Return what to wait for, if the site's stores may belong to an earlier cluster."""
        stores = self._cluster.list_nodes(self._node.site, Role.STORE)[:MAX_POLLED_STORES]
        await (discovery := Discovery(self._cluster, self._network)).poll_nodes(stores)
        if started := _select_nodes(discovery.reports, lambda each: each.state == FormationState.STARTED):
            cluster_id = discovery.reports[started[0]].stamp.cluster_id
            return (
                f"the operator: this data directory is empty, but cluster {cluster_id} has data on "
                f"{', '.join(started)}. Mount or restore the registry nodes' directories and restart them, "
                "or move the stores' directories away to form a new cluster"
            )
        if self._is_seed_used and 2 * len(discovery.reports) <= len(stores):
            silent_stores = ", ".join(store for store in stores if store not in discovery.reports)
            return f"{silent_stores} to answer, because this node's seed has been used in an earlier cluster"
        return None

    async def _start_from_seed(self, reports: dict[str, FormationReport]) -> None:
        """Start once all nodes are prepared with this id, which a node that has started with it proves."""
        own_id, first = self._stamp.cluster_id, reports.get(self._registries[0])
        ready = _select_nodes(
            reports, lambda report: report.state != FormationState.EMPTY and report.stamp.cluster_id == own_id
        )
        started = _select_nodes(reports, lambda report: report.state == FormationState.STARTED)
        is_unformed = not started and len(reports) == len(self._registries)
        if ready == self._registries or not set(ready).isdisjoint(started):
            await asyncio.to_thread(self._install_seed)
            self._enter_state(FormationState.STARTED, self._stamp)
            logger.info("forming a new cluster")
        elif is_unformed and first and first.state == self._state and first.stamp.cluster_id != own_id:
            await self._store_proposal(first.stamp.cluster_id)  # The first node was wiped meanwhile.
        else:
            await self._wait_for_registries(ready)

    async def _store_proposal(self, cluster_id: str) -> None:
        stamp = stamps.build_stamp(self._cluster, self._node.name, cluster_id)
        await self._store_stamp(FormationState.PREPARED, stamp, stamps.PREPARED_FILE)

    async def _store_stamp(self, state: FormationState, stamp: Stamp, path: str) -> None:
        try:
            await asyncio.to_thread(stamps.write_stamp, self._disk, stamp, path)
        except OSError as error:
            await self._wait_for("free disk space" if is_disk_full(error) else f"the disk to work: {error}")
        else:
            self._enter_state(state, stamp)

    def _enter_state(self, state: FormationState, stamp: Stamp) -> None:
        self._state, self._stamp = state, stamp
        if state == FormationState.STARTED:
            validator = self._network.validator
            validator.update_hello(cluster_id=stamp.cluster_id, site_incarnation=stamp.site_incarnation)
            if stamp.cluster_tokens:
                validator.update_hello(
                    cluster_tokens=stamp.cluster_tokens,
                    ledger_nonces=frozenset(),
                    is_store=self._node.role == Role.STORE,
                )

    async def _wait_for_registries(self, ready_nodes: list[str]) -> None:
        awaited_nodes = (node for node in self._registries if node not in ready_nodes)
        subject = f"the registry of {self._node.site}" if self._site_incarnation else "a new cluster"
        await self._wait_for(f"{', '.join(awaited_nodes)} to form {subject}")

    async def _wait_for(self, condition: str) -> None:
        if (reason := f"waiting for {condition}") != self._wait_reason:
            logger.info("%s", reason)
        self._wait_reason = reason
        peer_count = len(self._cluster.list_nodes(self._node.site, self._node.role))
        await asyncio.sleep(max(POLL_INTERVAL_S, peer_count / MAX_POLLS_PER_S))

    async def _get_report(self, _caller: Identity, _request: None) -> FormationReport:
        return FormationReport(self._state, self._stamp, self._network.validator.hello.cluster_version)

    async def _maintain_stamp(self) -> None:
        while True:
            with contextlib.suppress(OSError):  # The node's other users of the disk report its faults.
                await asyncio.to_thread(stamps.repair_stamp, self._disk, self._stamp)
                if self._lacks_tokens:
                    await self._add_tokens()
            is_pending = bool(self._network.validator.hello.ledger_nonces)
            await asyncio.sleep(PENDING_POLL_INTERVAL_S if is_pending else STAMP_CHECK_INTERVAL_S)

    async def _add_tokens(self) -> None:
        """For a directory that started empty, or that an earlier build has upgraded."""
        if self._confirmation and not self._stamp.node_token:
            await self._confirmation.save_nonces()
            await self._replace_stamp(replace(self._stamp, node_token=draw_cluster_id(self._random)))
        if tokens := await self._fetch_tokens():
            await self._replace_stamp(replace(self._stamp, cluster_tokens=tokens))

    async def _replace_stamp(self, stamp: Stamp) -> None:
        await asyncio.to_thread(stamps.write_stamp, self._disk, stamp)
        self._enter_state(self._state, stamp)

    def _install_seed(self) -> None:
        """The stamp is renamed last, so a crash repeats the copy."""
        for group in dict.fromkeys(path.partition("/")[0] for path in self._seed):
            if group in self._disk.list_directory(""):
                self._disk.remove_directory(group)
            self._disk.make_directory(group)
        for path, data in self._seed.items():
            stamps.write_file(self._disk, path, data)
        self._install_stamp()

    def _install_registry(self) -> None:
        if REGISTRY_GROUP in self._disk.list_directory(""):
            self._disk.remove_directory(REGISTRY_GROUP)
        initialize_registry(self._disk, has_ledger=False)
        self._install_stamp()

    def _install_stamp(self) -> None:
        self._disk.sync_directory("")
        self._disk.rename_file(stamps.PREPARED_FILE, stamps.STAMP_FILE)
        self._disk.sync_directory("")


def _select_nodes(
    reports: dict[str, FormationReport], predicate: Callable[[FormationReport], bool]
) -> list[str]:
    return sorted(node for node, report in reports.items() if predicate(report))
