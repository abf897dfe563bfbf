"""Times a three-process Raft group over TLS with fsync, then kills its leader under that load."""

import argparse
import asyncio
import contextlib
import ctypes
import json
import multiprocessing
import os
import resource
import tempfile
import time
from pathlib import Path
from random import Random

import uvloop

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.net.certificates import create_certificates
from skyledger.net.rpc import Identity, RpcError
from skyledger.net.transport import open_network
from skyledger.raft.group import Limits, RaftGroup, Timing, initialize_group
from skyledger.system.disk import LocalDisk
from skyledger.testbed.ports import reserve_address

SITE, GROUP = "lyra", "registry"
LEADER_TIMEOUT_S = 60


class Counters(ctypes.Structure):
    """Shared memory that one node writes and the parent reads."""

    _fields_ = [(name, ctypes.c_int64) for name in ("commit_count", "term", "max_rss_kib")]


class NullMachine:
    def apply(self, index: int, data: bytes) -> None:
        pass

    def restore(self, snapshot: bytes) -> None:
        pass


async def run_proposals(group: RaftGroup[None], data: bytes, counters: Counters) -> None:
    while True:
        counters.term = await group.wait_for_leadership()
        try:
            await group.propose(data)
            counters.commit_count += 1
        except RpcError:
            await asyncio.sleep(0.005)


async def run_compaction(group: RaftGroup[None], counters: Counters) -> None:
    while True:
        index = group.applied_index
        await asyncio.sleep(2)
        await group.compact(index, b"")
        counters.max_rss_kib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss


async def run_node(
    name: str, cluster: ClusterConfig, directory: Path, options: argparse.Namespace, counters: Counters
) -> None:
    disk = LocalDisk(directory / name)
    initialize_group(disk, GROUP)
    identity = Identity(SITE, Role.REGISTRY)
    async with open_network(cluster, directory, identity, name) as network, asyncio.TaskGroup() as tasks:
        group = RaftGroup(
            name=GROUP,
            node=name,
            sites={SITE: list(cluster.nodes)},
            state_machine=NullMachine(),
            timing=Timing(heartbeat_s=0.05, election_timeout_s=0.5),
            network=network,
            disk=disk,
            runtime_disk=LocalDisk(directory / "runtime" / name),
            random=Random(),
            limits=Limits(window_bytes=options.window_bytes),
        )
        tasks.create_task(group.run())
        tasks.create_task(run_compaction(group, counters))
        data = os.urandom(options.entry_bytes)
        for _ in range(options.concurrency):
            tasks.create_task(run_proposals(group, data, counters))


def wait_for_commit(counters: dict[str, Counters]) -> str:
    """Return the next node to complete a proposal."""
    commit_counts = {name: node.commit_count for name, node in counters.items()}
    deadline = time.monotonic() + LEADER_TIMEOUT_S
    while time.monotonic() < deadline:
        for name, node in counters.items():
            if node.commit_count > commit_counts[name]:
                return name
        time.sleep(0.002)
    raise TimeoutError(f"no commit within {LEADER_TIMEOUT_S} s")


def measure_group(
    processes: dict[str, multiprocessing.Process], counters: dict[str, Counters], options: argparse.Namespace
) -> dict[str, float]:
    first_term = counters[wait_for_commit(counters)].term
    first_count = sum(node.commit_count for node in counters.values())
    time.sleep(options.duration_s)
    rate = (sum(node.commit_count for node in counters.values()) - first_count) / options.duration_s
    leader = wait_for_commit(counters)
    killed_at = time.monotonic()
    processes[leader].kill()
    wait_for_commit({name: node for name, node in counters.items() if name != leader})
    return {
        "entries_per_s": round(rate),
        "mb_per_s": round(rate * options.entry_bytes / 1e6),
        "term_changes": counters[leader].term - first_term,
        "max_rss_mib": max(node.max_rss_kib for node in counters.values()) >> 10,
        "failover_s": round(time.monotonic() - killed_at, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--entry-bytes", type=int, default=1_000_000)
    parser.add_argument("--concurrency", type=int, default=32)
    parser.add_argument("--window-bytes", type=int, default=Limits().window_bytes)
    parser.add_argument("--duration-s", type=float, default=8)
    options = parser.parse_args()
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="skyledger-raft-")))
        addresses = tuple(stack.enter_context(reserve_address()) for _ in range(3))
        cluster = ClusterConfig({SITE: SiteConfig(addresses, stores=())})
        create_certificates(cluster, directory)
        counters = {name: multiprocessing.RawValue(Counters) for name in cluster.nodes}

        def run_process(name: str) -> None:
            uvloop.run(run_node(name, cluster, directory, options, counters[name]))

        context = multiprocessing.get_context("fork")
        processes = {name: context.Process(target=run_process, args=(name,)) for name in cluster.nodes}
        for process in processes.values():
            process.start()
            stack.callback(process.join)
            stack.callback(process.kill)
        print(json.dumps(measure_group(processes, counters, options)))


if __name__ == "__main__":
    main()
