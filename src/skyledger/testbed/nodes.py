"""One node of the testbed: its process, its directories and the effects of the faults that hit it."""

import asyncio
import contextlib
import enum
import logging
import os
import resource
import signal
import time
from pathlib import Path
from random import Random

from skyledger.config.cluster import ClusterConfig, Role
from skyledger.deploy.processes import Process
from skyledger.system.disk import LocalDisk
from skyledger.system.procfs import list_descendants
from skyledger.testbed.disk_hang import get_flag_path
from skyledger.testbed.disks import corrupt_files, mirror_directory, remove_path
from skyledger.testbed.foreign import write_foreign_directory
from skyledger.testbed.tasks import run_uninterrupted

logger = logging.getLogger(__name__)

MAX_CRASHES_WITHOUT_PROGRESS = 50  # Ends a run in which a worker keeps exiting and no job succeeds.


class Effect(enum.Enum):
    DOWN = enum.auto()
    PAUSED = enum.auto()
    DISK_FULL = enum.auto()
    DISK_HUNG = enum.auto()
    ISOLATED = enum.auto()  # The link emulators enforce the isolation.


class LocalNode:
    """Effects are counted, so a node that two faults hit recovers only when both have ended."""

    def __init__(
        self, site: str, role: Role, process: Process, data_directory: Path, runtime_directory: Path
    ) -> None:
        self.name = process.name
        self.site = site
        self.role = role
        self.process = process
        self.data_directory = data_directory
        self.effects: list[Effect] = []
        self._runtime_directory = runtime_directory
        self._disk_lock = asyncio.Lock()
        self._is_copying_disk = False
        self._is_corrupted = False
        self._has_foreign_disk = False
        self._crash_count = 0
        self._progress_at_crash = 0.0

    @property
    def is_responsive(self) -> bool:
        return all(effect == Effect.DISK_FULL for effect in self.effects)

    def add_effect(self, effect: Effect) -> None:
        self.effects.append(effect)
        self._apply_effect(effect)

    def remove_effect(self, effect: Effect) -> None:
        """Undo `add_effect`. For DOWN, `process.kill` must have returned."""
        self.effects.remove(effect)
        self._apply_effect(effect)
        if self.process.pid is None and Effect.DOWN not in self.effects:
            self._restart_process()

    def supervise_process(self) -> None:
        """Raise an error if the node has exited, unless it had a disk fault, on which R12 lets it stop."""
        if not self.process.has_crashed() or Effect.DISK_FULL in self.effects or Effect.DOWN in self.effects:
            return
        if not self._is_corrupted:
            self.process.check_exit()
        logger.info("restarting %s, which stopped on its corrupt disk", self.name)
        self._is_corrupted = False
        self._restart_process()

    def supervise_worker(self, progress: float) -> None:
        """Restart a worker that a job may have crashed. `progress` is the share of jobs done."""
        if not self.process.has_crashed() or Effect.DOWN in self.effects:
            return
        self._crash_count = self._crash_count + 1 if progress == self._progress_at_crash else 1
        self._progress_at_crash = progress
        if self._crash_count >= MAX_CRASHES_WITHOUT_PROGRESS:
            self.process.check_exit()
        exit_code, log_path = self.process.poll_exit_code(), self.process.log_path
        logger.warning("restarting %s, which exited with code %s; see %s", self.name, exit_code, log_path)
        self._restart_process()

    def delete_runtime_directory(self) -> None:
        remove_path(self._runtime_directory)

    async def corrupt_disk(self, random: Random) -> None:
        async with self._disk_lock:
            self._is_corrupted = True
            await run_uninterrupted(corrupt_files, self.data_directory, random)

    async def copy_disk(self, copy_directory: Path) -> None:
        """Take a consistent copy. The node is stopped only for the files that change during a first pass."""
        async with self._disk_lock:
            if self._has_foreign_disk:
                copy_directory.mkdir(parents=True)  # The node's own data is lost, so the copy is empty.
                return
            started_at = time.time()
            await run_uninterrupted(mirror_directory, self.data_directory, copy_directory)
            self._is_copying_disk = True
            try:
                self._apply_effect(Effect.PAUSED)
                await self.process.wait_until_stopped()
                await run_uninterrupted(mirror_directory, self.data_directory, copy_directory, started_at)
            finally:
                self._is_copying_disk = False
                self._apply_effect(Effect.PAUSED)

    async def replace_disk(self, copy_directory: Path | None, old_directory: Path) -> None:
        """Move the disk of a node that is down to `old_directory`, and install `copy_directory` if given."""
        async with self._disk_lock:
            if self.data_directory.exists():
                old_directory.parent.mkdir(parents=True, exist_ok=True)
                self.data_directory.rename(old_directory)
            if copy_directory is not None:
                copy_directory.rename(self.data_directory)

    async def start_on_foreign_disk(self, cluster: ClusterConfig) -> None:
        """Start a wiped node once. It still counts as DOWN, so it may exit, and is not restarted."""
        async with self._disk_lock:
            self._has_foreign_disk = True
            await run_uninterrupted(
                write_foreign_directory, LocalDisk(self.data_directory), cluster, self.name
            )
        self.process.start()

    async def remove_foreign_disk(self) -> None:
        await self.process.kill()
        self.delete_runtime_directory()
        async with self._disk_lock:
            await run_uninterrupted(remove_path, self.data_directory)
            self._has_foreign_disk = False

    def _restart_process(self) -> None:
        self.process.start()
        for effect in (*self.effects, Effect.PAUSED):
            self._apply_effect(effect)

    def _apply_effect(self, effect: Effect) -> None:
        """Set the process's state according to whether `effect` is active."""
        is_active = effect in self.effects
        if effect == Effect.DOWN and is_active:
            self.process.send_signal(signal.SIGKILL)
        elif effect == Effect.PAUSED:
            self.process.send_signal(signal.SIGSTOP if is_active or self._is_copying_disk else signal.SIGCONT)
            # A store's front end is a child process.
            if self.role == Role.STORE and self.process.pid is not None:
                for pid in list_descendants(self.process.pid):
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGSTOP if is_active else signal.SIGCONT)
        elif effect == Effect.DISK_HUNG and is_active:
            get_flag_path(self.data_directory).touch()
        elif effect == Effect.DISK_HUNG:
            get_flag_path(self.data_directory).unlink()
        elif effect == Effect.DISK_FULL and self.process.pid is not None:
            soft_limit, hard_limit = resource.getrlimit(resource.RLIMIT_FSIZE)
            resource.prlimit(
                self.process.pid, resource.RLIMIT_FSIZE, (0 if is_active else soft_limit, hard_limit)
            )
