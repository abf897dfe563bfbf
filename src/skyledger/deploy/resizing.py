"""Grows a site's registry from three nodes to five, in the cluster file (R25)."""

from collections.abc import Sequence
from pathlib import Path

from skyledger.config.cluster import REGISTRY_NODE_COUNTS, load_cluster
from skyledger.config.hosts import expand_ranges, split_address
from skyledger.deploy.replacement import edit_cluster_file, validate_new_address
from skyledger.system.errors import InputError


def add_registry_nodes(cluster_path: Path, site: str, patterns: Sequence[str]) -> bool:
    """Return False if the file has these nodes already."""
    cluster, (old_count, new_count) = load_cluster(cluster_path), REGISTRY_NODE_COUNTS
    cluster.check_site(site)
    try:
        addresses = expand_ranges("--add", patterns)
    except ValueError as error:
        raise InputError(str(error)) from error
    config = cluster.sites[site]
    if config.initial_registry_count and sorted(config.registry[old_count:]) == sorted(addresses):
        return False
    if cluster.voting_sites == (site,):
        raise InputError(
            f"{site} is the ledger's only voting site, whose members are fixed, so more nodes would tolerate "
            "no more lost disks. Form such a cluster with five"
        )
    if len(config.registry) != old_count:
        raise InputError(
            f"{site} has {len(config.registry)} registry nodes, the maximum; "
            "move one with `skyledger cluster replace-node`"
        )
    for address in addresses:
        validate_new_address(cluster, "--add", address)
    if not len(addresses) == len(set(map(split_address, addresses))) == new_count - old_count:
        raise InputError(
            f"--add: expected {new_count - old_count} different addresses, got {list(addresses)}"
        )
    with edit_cluster_file(cluster_path) as document:
        document["sites"][site]["registry"].extend(addresses)
        document["sites"][site]["initial_registry_count"] = old_count
    return True
