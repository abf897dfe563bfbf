"""Commits a new cluster version (R14)."""

import asyncio
import logging
import time

from skyledger.config.cluster import ClusterConfig
from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.net.rpc import Identity, Network, RpcError
from skyledger.protocol.ledger import Decision, Proposal, UpgradeCluster
from skyledger.protocol.upgrade import GET_MAX_VERSION, UPGRADE_CLUSTER, UpgradeResult
from skyledger.raft.group import RaftGroup

logger = logging.getLogger(__name__)

NODE_TIMEOUT_S = 10.0


class ClusterUpgrader:
    def __init__(
        self, cluster: ClusterConfig, network: Network, group: RaftGroup[Decision], machine: LedgerMachine
    ) -> None:
        self._cluster = cluster
        self._network = network
        self._group = group
        self._machine = machine

    def register_handlers(self) -> None:
        self._network.register_handler(UPGRADE_CLUSTER, self._upgrade_cluster)

    async def _upgrade_cluster(self, caller: Identity, version: int) -> UpgradeResult:
        await self._group.confirm_leadership()
        if version <= self._machine.cluster_version:
            return UpgradeResult(self._machine.cluster_version)
        modes = self._machine.ledger.site_modes
        sites = [site for site in self._cluster.all_sites if site not in modes.fenced + modes.silent]
        nodes = self._cluster.list_registry_nodes(sites)
        results = await asyncio.gather(*(self._find_blocker(node, version) for node in nodes))
        if blockers := list(filter(None, results)):
            return UpgradeResult(self._machine.cluster_version, blockers)
        # A fenced leader may lack the version. It exits on applying this entry, and the next leader answers.
        proposal = Proposal(caller.site, time.time(), UpgradeCluster(), leader_token=self._group.leader_token)
        await self._group.propose(PROPOSAL_CODEC.encode(proposal, version))
        logger.info("an operator of %s committed cluster version %d", caller.site, version)
        return UpgradeResult(self._machine.cluster_version)

    async def _find_blocker(self, node: str, version: int) -> str | None:
        try:
            max_version = await self._network.call(node, GET_MAX_VERSION, None, timeout_s=NODE_TIMEOUT_S)
        except RpcError:
            return f"{node} does not answer"
        return f"{node} supports versions up to {max_version}" if max_version < version else None
