"""Asks the ledger's leader to commit this build's cluster version (R14)."""

from skyledger.config.cluster import ClusterConfig
from skyledger.net.leader import RETRYABLE_CODES, LeaderClient
from skyledger.net.rpc import Network, RpcError
from skyledger.protocol.upgrade import UPGRADE_CLUSTER
from skyledger.system.errors import SkyledgerError
from skyledger.system.version import get_max_cluster_version

UPGRADE_TIMEOUT_S = 30.0


async def commit_cluster_version(network: Network, cluster: ClusterConfig) -> int:
    """Return the cluster's version. Safe to repeat."""
    version = get_max_cluster_version()
    ledger = LeaderClient(network, cluster.list_ledger_nodes(network.identity.site))
    try:
        result = await ledger.call(
            UPGRADE_CLUSTER, version, timeout_s=UPGRADE_TIMEOUT_S, call_timeout_s=UPGRADE_TIMEOUT_S
        )
    except RpcError as error:
        if error.code not in RETRYABLE_CODES:
            raise
        message = f"no ledger leader answers ({error}). Start this build at two sites; see `cluster check`"
        raise RpcError(error.code, message) from error
    if result.blockers:
        raise SkyledgerError(
            f"the cluster keeps version {result.cluster_version} instead of {version}: "
            f"{'; '.join(result.blockers)}. Start this build on those nodes, or fence their site"
        )
    return result.cluster_version
