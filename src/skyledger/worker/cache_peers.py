"""Lets the workers of one site that share a TMPDIR fetch a large input once.

Each worker owns its cache, and names its files by their digests in one subdirectory. A peer makes a hard link
and verifies it. So there is no shared index or lock, and a worker that dies or pauses cannot harm another.
"""

import asyncio
import contextlib
import hashlib
import os
import stat
from pathlib import Path

from skyledger.software.evaluation import JOB_DIRECTORY_PREFIX
from skyledger.system.clock import get_time

POLL_INTERVAL_S = 0.02
STALL_TIMEOUT_S = 5.0  # A peer whose download does not grow for this long is not waited for.


class CachePeers:
    def __init__(self, directory: Path, site: str) -> None:
        """Blocks. `directory` is this worker's cache."""
        self._own_directory = directory / f"shared-{site}"
        self._own_directory.mkdir()
        self._directories: list[Path] = []

    def discover_peers(self) -> None:
        """Blocks."""
        own = self._own_directory
        with contextlib.suppress(OSError):  # Directories come and go with jobs.
            paths = own.parents[1].glob(f"{JOB_DIRECTORY_PREFIX}*/{own.name}")
            self._directories = [path for path in paths if path != own]

    def get_offered_path(self, digest: bytes) -> Path:
        return self._own_directory / digest.hex()

    def offer_file(self, digest: bytes, path: Path) -> None:
        """Let peers find `path`, which may still be written."""
        with contextlib.suppress(OSError):  # Some filesystems have no hard links.
            self.get_offered_path(digest).unlink(missing_ok=True)
            os.link(path, self.get_offered_path(digest))

    async def link_file(self, digest: bytes, size: int, path: Path) -> bool:
        """Create `path` from a peer's file with these contents. Return False if no peer has one."""
        for directory in self._directories:
            with contextlib.suppress(OSError):
                if await _wait_for_size(source := directory / digest.hex(), size):
                    os.link(source, path, follow_symlinks=False)
                    is_valid = False
                    try:
                        is_valid = await asyncio.to_thread(_is_own_file_with_digest, path, digest)
                    finally:
                        if not is_valid:
                            path.unlink()
                    if is_valid:
                        return True
        return False


async def _wait_for_size(path: Path, size: int) -> bool:
    """Raises `OSError` if the file is absent, as after a failed download."""
    previous_size, deadline = -1, 0.0
    while (current_size := path.lstat().st_size) < size:
        if current_size > previous_size:
            previous_size, deadline = current_size, get_time() + STALL_TIMEOUT_S
        elif get_time() > deadline:
            return False
        await asyncio.sleep(POLL_INTERVAL_S)
    return current_size == size


def _is_own_file_with_digest(path: Path, digest: bytes) -> bool:
    """Another user could change a file after its verification."""
    status = path.lstat()
    if not stat.S_ISREG(status.st_mode) or status.st_uid != os.getuid():
        return False
    with path.open("rb", buffering=0) as file:
        return hashlib.file_digest(file, "sha256").digest() == digest
