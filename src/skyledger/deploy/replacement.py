"""Moves a node's name to a replacement machine (R12.6)."""

from pathlib import Path
from typing import Any

import tomlkit

from skyledger.config.cluster import ClusterConfig, Node, Role
from skyledger.config.hosts import expand_ranges, replace_in_range, split_address, validate_address
from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.protocol.deployment import DESCRIBE_NODE
from skyledger.system.errors import InputError, SkyledgerError

PROBE_TIMEOUT_S = 5.0


def validate_replacement(cluster: ClusterConfig, name: str, address: str) -> None:
    if name not in cluster.nodes:
        raise InputError(f"the cluster file has no node {name!r}; its first is {next(iter(cluster.nodes))!r}")
    try:
        validate_address("--address", address)
    except ValueError as error:
        raise InputError(str(error)) from error
    for node in cluster.nodes.values():
        if node.name != name and (node.host, node.port) == split_address(address):
            raise InputError(f"--address: {address!r} is already used by {node.name}")


async def check_node_is_down(network: Network, node: Node) -> None:
    """This catches a wrong name. It cannot prove that the machine stays down."""
    try:
        await network.call(node.name, DESCRIBE_NODE, None, timeout_s=PROBE_TIMEOUT_S)
    except RpcError as error:
        if error.code == ErrorCode.UNREACHABLE:
            return
    raise SkyledgerError(f"{node.name} still answers at {node.address}; stop that machine permanently first")


def write_address(cluster_path: Path, node: Node, address: str) -> None:
    """Edit the cluster file atomically, and keep its comments and the other nodes' indexes."""
    path = cluster_path.resolve()
    document: Any = tomlkit.parse(path.read_text(encoding="utf-8-sig"))
    key = "registry" if node.role == Role.REGISTRY else "stores"
    patterns = document["sites"][node.site][key]
    offset = int(node.name.rpartition("-")[2])
    index = 0
    while offset >= (address_count := len(expand_ranges(key, [patterns[index]]))):
        index, offset = index + 1, offset - address_count
    patterns[index], *following_patterns = replace_in_range(str(patterns[index]), offset, address)
    for pattern in reversed(following_patterns):
        patterns.insert(index + 1, pattern)
    temporary_path = path.with_name(f"{path.name}.new")
    try:
        temporary_path.write_text(tomlkit.dumps(document), encoding="utf-8")
        temporary_path.chmod(path.stat().st_mode)
        temporary_path.replace(path)
    except OSError as error:
        raise SkyledgerError(f"cannot write {cluster_path}: {error.strerror}") from error
