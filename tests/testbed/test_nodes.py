"""Fault effects on a stand-in node that keeps writing a counter to its disk."""

import asyncio
import contextlib
import signal
import sys
from collections.abc import AsyncIterator, Callable
from pathlib import Path
from random import Random

import pytest

from skyledger.config.cluster import Role
from skyledger.deploy.processes import open_process_group
from skyledger.system.errors import SkyledgerError
from skyledger.testbed.disks import corrupt_files, list_files, mirror_directory
from skyledger.testbed.nodes import Effect, LocalNode

# In every consistent state, "first" is as long as "second" or one byte longer.
NODE_SCRIPT = """
import os, sys, time
os.makedirs(sys.argv[1], exist_ok=True)
files = [open(f"{sys.argv[1]}/{name}", "ab", buffering=0) for name in ("first", "second")]
while True:
    try:
        for file in files:
            file.write(b"x")
    except OSError as error:
        print("write failed:", error)
        time.sleep(0.05)
    time.sleep(0.0001)
"""

LOCAL_DISK_SCRIPT = """
import itertools, pathlib, sys, time
from skyledger.system.disk import LocalDisk
from skyledger.testbed.disk_hang import install_disk_hang
install_disk_hang(pathlib.Path(sys.argv[1]))
file = LocalDisk(pathlib.Path(sys.argv[1])).open_file("second", create=True)
for offset in itertools.count():
    file.write(offset, b"x")
    time.sleep(0.001)
"""


@contextlib.asynccontextmanager
async def open_node(directory: Path, script: str = NODE_SCRIPT) -> AsyncIterator[LocalNode]:
    async with asyncio.timeout(60), open_process_group(directory / "logs") as group:
        process = group.add_process("lyra-store-0", [sys.executable, "-c", script, f"{directory}/data"])
        node = LocalNode("lyra", Role.STORE, process, directory / "data", directory / "runtime")
        process.start()
        await wait_for_write(node)
        yield node


def get_file_size(path: Path) -> int:
    return path.stat().st_size if path.exists() else 0


async def wait_until(condition: Callable[[], bool]) -> None:
    while not condition():
        await asyncio.sleep(0.01)


async def wait_for_write(node: LocalNode) -> None:
    size = get_file_size(node.data_directory / "second")
    await wait_until(lambda: get_file_size(node.data_directory / "second") > size)


async def assert_no_write(node: LocalNode) -> None:
    size = get_file_size(node.data_directory / "second")
    await asyncio.sleep(0.3)
    assert get_file_size(node.data_directory / "second") == size


@pytest.mark.parametrize("first", [Effect.DOWN, Effect.PAUSED])
@pytest.mark.parametrize("second", [Effect.DOWN, Effect.PAUSED])
def test_node_recovers_only_after_both_faults_end(tmp_path, first, second):
    async def run_test():
        async with open_node(tmp_path) as node:
            node.add_effect(first)
            node.add_effect(second)
            if Effect.DOWN in node.effects:
                await node.process.kill()
            node.remove_effect(first)
            await node.process.wait_until_stopped()
            await assert_no_write(node)
            node.supervise_process()
            node.remove_effect(second)
            await wait_for_write(node)

    asyncio.run(run_test())


@pytest.mark.skipif(sys.platform != "linux", reason="fill_disk needs prlimit")
def test_full_disk_fails_writes_but_not_the_log(tmp_path):
    async def run_test():
        async with open_node(tmp_path) as node:
            node.add_effect(Effect.DISK_FULL)
            await wait_until(lambda: "write failed" in node.process.log_path.read_text())
            await assert_no_write(node)
            node.remove_effect(Effect.DISK_FULL)
            await wait_for_write(node)

    asyncio.run(run_test())


def test_hung_disk_blocks_calls_until_the_fault_ends(tmp_path):
    async def run_test():
        async with open_node(tmp_path, LOCAL_DISK_SCRIPT) as node:
            node.add_effect(Effect.DISK_HUNG)
            await asyncio.sleep(0.1)  # A write that has already started completes.
            await assert_no_write(node)
            node.remove_effect(Effect.DISK_HUNG)
            await wait_for_write(node)

    asyncio.run(run_test())


def test_rollback_restores_a_consistent_earlier_disk(tmp_path):
    async def run_test():
        async with open_node(tmp_path) as node:
            await node.copy_disk(tmp_path / "copy")
            await wait_for_write(node)
            await node.process.kill()
            latest_size = get_file_size(node.data_directory / "second")
            await node.replace_disk(tmp_path / "copy", tmp_path / "old")
            restored_size = get_file_size(node.data_directory / "second")
            assert 0 < restored_size < latest_size
            assert get_file_size(node.data_directory / "first") - restored_size in (0, 1)

    asyncio.run(run_test())


def test_corruption_permits_one_restart(tmp_path):
    async def crash_node(node: LocalNode) -> None:
        node.process.send_signal(signal.SIGTERM)
        await wait_until(node.process.has_crashed)

    async def run_test():
        async with open_node(tmp_path) as node:
            await node.corrupt_disk(Random(0))
            await crash_node(node)
            node.supervise_process()
            await wait_for_write(node)
            await crash_node(node)
            with pytest.raises(SkyledgerError, match="lyra-store-0 exited with code -15"):
                node.supervise_process()

    asyncio.run(run_test())


def test_worker_is_restarted_until_it_keeps_crashing_without_progress(tmp_path, monkeypatch):
    async def crash_worker(node: LocalNode, progress: float) -> None:
        node.process.send_signal(signal.SIGTERM)
        await wait_until(node.process.has_crashed)
        node.supervise_worker(progress)

    async def run_test():
        async with open_node(tmp_path) as node:
            for progress in (0.1, 0.2):
                await crash_worker(node, progress)
                await wait_for_write(node)
            with pytest.raises(SkyledgerError, match="exited with code -15"):
                await crash_worker(node, 0.2)

    monkeypatch.setattr("skyledger.testbed.nodes.MAX_CRASHES_WITHOUT_PROGRESS", 2)
    asyncio.run(run_test())


def test_corruption_inverts_one_byte_of_each_file(tmp_path):
    (tmp_path / "packs").mkdir()
    (tmp_path / "packs/pack").write_bytes(bytes(100))
    (tmp_path / "empty").touch()
    corrupt_files(tmp_path, Random(0))
    assert sorted((tmp_path / "packs/pack").read_bytes()) == [0] * 99 + [255]
    assert (tmp_path / "empty").read_bytes() == b""


def test_second_mirror_pass_follows_renames(tmp_path):
    source, target = tmp_path / "source", tmp_path / "target"
    (source / "old").mkdir(parents=True)
    (source / "old/file").write_text("contents")
    mirror_directory(source, target)
    (source / "old").rename(source / "new")
    mirror_directory(source, target, mirrored_at=float("inf"))
    assert list_files(target) == [Path("new/file")]
