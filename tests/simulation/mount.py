"""A site's shared filesystem, and each process's view of it."""

import errno
import os
from collections import Counter
from functools import partial
from random import Random

from skyledger.system.clock import get_time
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import get_current_process

LOOKUP_CACHE_S = 1.0


class SharedFilesystem:
    def __init__(self, disk: SimulatedDisk, random: Random) -> None:
        self.disk = disk
        self.random = random
        self.failure_probabilities: list[float] = []  # One for each active fault.
        self.unmount_counts: Counter[str] = Counter()  # By host.
        self.old_copies: dict[str, SimulatedDisk] = {}  # By the host that mounts one instead of `disk`.
        self.misread_counts: Counter[str] = Counter()  # By host. While positive, it reads wrong stored files.


class Mount:
    """A `Disk` that behaves like an NFS client which never revalidates a failed lookup early."""

    def __init__(self, filesystem: SharedFilesystem) -> None:
        self._filesystem = filesystem
        self._host = process.name if (process := get_current_process()) else "client"
        self._mount_point = SimulatedDisk()  # Writable, so that a missed check loses data.
        self._absent_until: dict[str, float] = {}

    def open_file(self, path: str, *, create: bool = False):
        if create:
            self._absent_until.pop(path, None)
        elif get_time() < self._absent_until.get(path, 0.0):
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), path)
        try:
            file = self._run_call("open_file", path, create=create)
        except FileNotFoundError:
            self._absent_until[path] = get_time() + self._filesystem.random.uniform(0, LOOKUP_CACHE_S)
            raise
        if self._filesystem.misread_counts[self._host] and "/files/" in path:
            read = file.read
            file.read = lambda offset, size: bytes(byte ^ 1 for byte in read(offset, size))
        return file

    def rename_file(self, source: str, target: str) -> None:
        self._absent_until.pop(target, None)
        self._run_call("rename_file", source, target)

    def __getattr__(self, method: str):
        return partial(self._run_call, method)

    def _run_call(self, method: str, *arguments, **options):
        filesystem = self._filesystem
        disk = filesystem.old_copies.get(self._host, filesystem.disk)
        if filesystem.unmount_counts[self._host]:
            disk = self._mount_point
        self._inject_error()
        result = getattr(disk, method)(*arguments, **options)
        self._inject_error()  # rename(2): on NFS, a call that fails may have taken effect.
        return result

    def _inject_error(self) -> None:
        filesystem = self._filesystem
        if any(filesystem.random.random() < probability for probability in filesystem.failure_probabilities):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
