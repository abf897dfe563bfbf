"""Moves a node's name to a replacement machine (R12.6)."""

import asyncio
import os
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import tomlkit

from skyledger.config.cluster import MAX_INCARNATION, ClusterConfig, Node, Role
from skyledger.config.hosts import expand_ranges, replace_in_range, split_address, validate_address
from skyledger.net.rpc import ErrorCode, Network, RpcError
from skyledger.node.stamp import write_file
from skyledger.protocol.deployment import DESCRIBE_NODE, GET_INCARNATION
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import InputError, SkyledgerError

PROBE_TIMEOUT_S = 5.0


def validate_replacement(cluster: ClusterConfig, name: str, address: str | None) -> None:
    if name not in cluster.nodes:
        raise InputError(f"the cluster file has no node {name!r}; its first is {next(iter(cluster.nodes))!r}")
    if address is not None:
        validate_new_address(cluster, "--address", address, name)


def validate_new_address(cluster: ClusterConfig, option: str, address: str, name: str | None = None) -> None:
    """Require that no node but `name` has `address`."""
    try:
        validate_address(option, address)
    except ValueError as error:
        raise InputError(str(error)) from error
    for node in cluster.nodes.values():
        if node.name != name and (node.host, node.port) == split_address(address):
            raise InputError(f"{option}: {address!r} is already used by {node.name}")


async def find_running_replacement(
    network: Network, cluster: ClusterConfig, name: str, address: str
) -> int | None:
    """Return the incarnation of a replacement at `address` that `cluster` lacks, or None if `name` is down.

    Refusing any other answer catches a wrong name; safety does not depend on it. A site that already has
    the new `address` may relay the call there.
    """
    try:
        description = await network.call(name, DESCRIBE_NODE, None, timeout_s=PROBE_TIMEOUT_S)
    except RpcError as error:
        if error.code == ErrorCode.UNREACHABLE:
            return None
    else:
        if description.incarnation > cluster.get_incarnation(name):
            if split_address(description.address) == split_address(address):
                return description.incarnation
            raise SkyledgerError(
                f"{name} already runs as incarnation {description.incarnation}; "
                f"stop it first, or record it with --address {description.address}"
            )
    raise SkyledgerError(f"{name} still answers at {cluster.nodes[name].address}; stop it first")


async def choose_incarnation(network: Network, cluster: ClusterConfig, name: str) -> int:
    """Ask the registry nodes too, because this copy of the file may lack an earlier replacement."""

    async def fetch_incarnation(peer: str) -> int:
        try:
            return await network.call(peer, GET_INCARNATION, name, timeout_s=PROBE_TIMEOUT_S)
        except RpcError:
            return 0

    peers = cluster.list_registry_nodes(cluster.all_sites)
    incarnations = await asyncio.gather(*(fetch_incarnation(peer) for peer in peers if peer != name))
    incarnation = max(cluster.get_incarnation(name), *incarnations) + 1
    if incarnation > MAX_INCARNATION:
        raise InputError(f"incarnations.{name}: {incarnation} exceeds the limit of {MAX_INCARNATION}")
    return incarnation


def write_replacement(cluster_path: Path, node: Node, address: str, incarnation: int) -> None:
    """Keep the other nodes' indexes."""
    with edit_cluster_file(cluster_path) as document:
        if address != node.address:
            _set_address(document, node, address)
        document.setdefault("incarnations", {})[node.name] = incarnation


@contextmanager
def edit_cluster_file(cluster_path: Path) -> Iterator[Any]:
    """Yield the TOML document, and write it back atomically, with its owner and its comments."""
    path = cluster_path.resolve()
    yield (document := tomlkit.parse(path.read_text(encoding="utf-8-sig")))
    try:
        # A random name cannot be that of a user's file, such as cluster.toml.new.
        with tempfile.TemporaryDirectory(dir=path.parent) as directory:
            write_file(LocalDisk(Path(directory)), path.name, tomlkit.dumps(document).encode())
            _copy_permissions(path, temporary_path := Path(directory, path.name))
            temporary_path.replace(path)
        LocalDisk(path.parent).sync_directory("")
    except OSError as error:
        raise SkyledgerError(f"cannot write {cluster_path}: {error.strerror}") from error


def _copy_permissions(source: Path, target: Path) -> None:
    """Only root may give a file to another user, but any member of a group may give it to that group."""
    status = source.stat()
    for user_id, group_id in ((-1, status.st_gid), (status.st_uid, -1)):
        with suppress(PermissionError):
            os.chown(target, user_id, group_id)
    target.chmod(status.st_mode)


def _set_address(document: Any, node: Node, address: str) -> None:
    key = "registry" if node.role == Role.REGISTRY else "stores"
    patterns = document["sites"][node.site][key]
    offset = int(node.name.rpartition("-")[2])
    index = 0
    while offset >= (address_count := len(expand_ranges(key, [patterns[index]]))):
        index, offset = index + 1, offset - address_count
    patterns[index], *following_patterns = replace_in_range(str(patterns[index]), offset, address)
    for pattern in reversed(following_patterns):
        patterns.insert(index + 1, pattern)
