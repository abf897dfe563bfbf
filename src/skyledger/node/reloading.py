"""Applies changed addresses, link caps and `allowed_pipelines` from the cluster file to a running process."""

import asyncio
import logging
from pathlib import Path

import msgspec

from skyledger.config.cluster import ClusterConfig, load_cluster
from skyledger.system.errors import InputError

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 5.0


class ClusterFileWatcher:
    """Other changes to the file take effect at the next start."""

    def __init__(self, cluster: ClusterConfig, cluster_path: Path) -> None:
        self.cluster = cluster
        self.cluster_path = cluster_path
        self.problem: str | None = None

    async def run(self) -> None:
        applied_contents = None
        while True:
            await asyncio.sleep(RELOAD_INTERVAL_S)
            try:
                if (contents := await asyncio.to_thread(self.cluster_path.read_bytes)) != applied_contents:
                    new_cluster = await asyncio.to_thread(load_cluster, self.cluster_path)
                    _update_addresses(self.cluster, new_cluster)
                    _update_site_settings(self.cluster, new_cluster)
                applied_contents, self.problem = contents, None
            except (OSError, InputError) as error:
                problem = f"keeping the current settings: {error}"
                if problem != self.problem:
                    logger.warning("%s", problem)
                self.problem = problem


def _update_addresses(cluster: ClusterConfig, new_cluster: ClusterConfig) -> None:
    if new_cluster.nodes.keys() != cluster.nodes.keys():
        raise InputError("the cluster file adds or removes nodes, which needs a restart")
    for name, node in new_cluster.nodes.items():
        if node != cluster.nodes[name]:
            logger.info("%s has moved from %s to %s", name, cluster.nodes[name].address, node.address)
            cluster.move_node(node)


def _update_site_settings(cluster: ClusterConfig, new_cluster: ClusterConfig) -> None:
    for site, config in new_cluster.sites.items():
        for key in ("link_mbit_s", "allowed_pipelines"):
            if (value := getattr(config, key)) != getattr(cluster.sites[site], key):
                logger.info("sites.%s.%s is now %s", site, key, value or "unset")
                cluster.sites[site] = msgspec.structs.replace(cluster.sites[site], **{key: value})
