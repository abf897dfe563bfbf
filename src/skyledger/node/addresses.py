"""Applies changed addresses from the cluster file to a running process."""

import asyncio
import logging
from pathlib import Path

from skyledger.config.cluster import ClusterConfig, load_cluster
from skyledger.system.errors import InputError

logger = logging.getLogger(__name__)

RELOAD_INTERVAL_S = 5.0


async def watch_addresses(cluster: ClusterConfig, cluster_path: Path) -> None:
    """Run until cancelled. Other changes to the file take effect at the next start."""
    applied_contents = None
    while True:
        await asyncio.sleep(RELOAD_INTERVAL_S)
        try:
            if (contents := await asyncio.to_thread(cluster_path.read_bytes)) != applied_contents:
                applied_contents = contents
                _update_addresses(cluster, await asyncio.to_thread(load_cluster, cluster_path))
        except (OSError, InputError) as error:
            logger.warning("keeping the current addresses: %s", error)


def _update_addresses(cluster: ClusterConfig, new_cluster: ClusterConfig) -> None:
    if new_cluster.nodes.keys() != cluster.nodes.keys():
        raise InputError("the cluster file adds or removes nodes, which needs a restart")
    for name, node in new_cluster.nodes.items():
        if node != cluster.nodes[name]:
            logger.info("%s has moved from %s to %s", name, cluster.nodes[name].address, node.address)
            cluster.nodes[name] = node
