"""R25: what a registry node asks the ledger about its site's incarnation."""

import asyncio
import contextlib
import time
from typing import Any

from skyledger.config.cluster import ClusterConfig
from skyledger.ledger.machine import LedgerMachine
from skyledger.net.leader import LeaderClient
from skyledger.net.rpc import Network, RpcError
from skyledger.protocol.deployment import Stamp
from skyledger.protocol.ledger import PROPOSE_COMMAND, READ_SITE_MODES, FormSite, Proposal, SiteModes
from skyledger.raft.group import RaftGroup
from skyledger.system.errors import NodeRefusedError

LEDGER_TIMEOUT_S = 10.0
POLL_INTERVAL_S = 5.0
LEADERLESS_POLL_INTERVAL_S = 30.0


async def claim_formation(cluster: ClusterConfig, network: Network, stamp: Stamp) -> str | None:
    """Return what to wait for, unless the ledger lets the nodes with this `formation_token` form the site."""
    site, incarnation = network.identity.site, stamp.site_incarnation
    ledger = LeaderClient(network, cluster.list_ledger_nodes(site))  # A peer that has formed may lead it.
    try:
        record = (await ledger.call(READ_SITE_MODES, None, timeout_s=LEDGER_TIMEOUT_S)).get_record(site)
        if record.admits_incarnation(incarnation) and record.formation_token in ("", stamp.formation_token):
            proposal = Proposal(
                site, time.time(), FormSite(stamp.formation_token), site_incarnation=incarnation
            )
            decision = await ledger.call(PROPOSE_COMMAND, proposal, timeout_s=LEDGER_TIMEOUT_S)
            return decision.refusal and f"the operator: {decision.refusal}"
    except RpcError:
        return "a ledger quorum of the other sites"
    if incarnation > record.incarnation:
        return (
            f"`skyledger site add {site}` to commit incarnation {incarnation}. If the ledger was restored "
            f"since that, run `skyledger site rebuild {site}` and restart with the file that it writes"
        )
    return (
        f"the operator: incarnation {incarnation} of {site} has formed on other directories, or has ended. "
        f"Mount or restore them, or stop these nodes, empty their data and run `skyledger site rebuild`"
    )


async def confirm_formation(cluster: ClusterConfig, network: Network, stamp: Stamp) -> None:
    """Raise `NodeRefusedError` if a restore has removed this node's formation from the ledger."""
    site, incarnation = network.identity.site, stamp.site_incarnation
    ledger = LeaderClient(network, cluster.list_ledger_nodes(site))
    while True:
        with contextlib.suppress(RpcError):
            record = (await ledger.call(READ_SITE_MODES, None, timeout_s=LEDGER_TIMEOUT_S)).get_record(site)
            break
        await asyncio.sleep(POLL_INTERVAL_S)
    # A node that an earlier build started on an empty directory has no token.
    is_recorded = record.formation_token and stamp.formation_token in ("", record.formation_token)
    if not (record.has_ended_incarnation(incarnation) or (record.incarnation == incarnation and is_recorded)):
        raise NodeRefusedError(
            f"the ledger does not know this registry of incarnation {incarnation} of {site}, so it was "
            "restored to an earlier state. Restore the voting sites from later backups; or stop this site, "
            f"run `skyledger site rebuild {site}` and move its data directories away"
        )


async def watch_replica(network: Network, group: RaftGroup[Any], replica: LedgerMachine) -> None:
    """Raise `NodeRefusedError` once the ledger has ended this node's incarnation of its site."""
    while True:
        _check_incarnation(network, replica.ledger.site_modes)
        await group.wait_until_applied(group.applied_index + 1)


async def watch_remote_ledger(cluster: ClusterConfig, network: Network, group: RaftGroup[Any] | None) -> None:
    """Like `watch_replica`, for a node without a replica, or one whose name has moved to another address."""
    ledger = LeaderClient(network, cluster.list_ledger_nodes(network.identity.site))
    while True:
        while group:
            await asyncio.sleep(LEADERLESS_POLL_INTERVAL_S)
            if group.leader is None:
                break
        with contextlib.suppress(RpcError):
            _check_incarnation(network, await ledger.call(READ_SITE_MODES, None, timeout_s=LEDGER_TIMEOUT_S))
        await asyncio.sleep(POLL_INTERVAL_S)


def _check_incarnation(network: Network, modes: SiteModes) -> None:
    site, incarnation = network.identity.site, network.validator.hello.site_incarnation
    if (record := modes.get_record(site)).has_ended_incarnation(incarnation):
        fate = "retired" if record.is_retired else f"replaced by incarnation {record.incarnation}"
        raise NodeRefusedError(
            f"incarnation {incarnation} of {site} was {fate}; stop this machine's nodes. To use it again, "
            "move its data directories away and install the current cluster file"
        )
