"""Blocking operations on the data directory of a node that may be running."""

import contextlib
import os
import shutil
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from skyledger.blobs.backends import open_blob_store

MAX_CORRUPTED_FILES = 100
TIMESTAMP_RESOLUTION_S = 1.0


def list_files(directory: Path) -> list[Path]:
    """Return sorted paths relative to `directory`, which may be absent."""
    return sorted(
        Path(parent, name).relative_to(directory) for parent, _, names in os.walk(directory) for name in names
    )


def remove_path(path: Path) -> None:
    """Remove a file or a directory tree, if it exists."""
    if path.is_dir() and not path.is_symlink():
        shutil.rmtree(path)
    else:
        path.unlink(missing_ok=True)


def remove_subdirectories(directory: Path) -> None:
    """Use parallel threads: a run leaves many small files, and each removal waits for the file system."""
    with ThreadPoolExecutor() as executor:
        list(executor.map(remove_path, directory.glob("*")))


def corrupt_files(directory: Path, random: Random) -> None:
    """Invert one byte in each of up to `MAX_CORRUPTED_FILES` random files."""
    paths = list_files(directory)
    for path in random.sample(paths, min(len(paths), MAX_CORRUPTED_FILES)):
        with contextlib.suppress(FileNotFoundError), (directory / path).open("r+b", buffering=0) as file:
            offset = int(random.random() * file.seek(0, os.SEEK_END))
            if original := os.pread(file.fileno(), 1, offset):
                os.pwrite(file.fileno(), bytes([original[0] ^ 0xFF]), offset)


def mirror_directory(source: Path, target: Path, mirrored_at: float = 0.0) -> None:
    """Make `target` equal to `source`. `mirrored_at` is the Unix time at which the previous call started."""
    try:
        entries = {entry.name: entry for entry in os.scandir(source)}
    except FileNotFoundError:
        entries = {}
    target.mkdir(parents=True, exist_ok=True)
    for path in list(target.iterdir()):
        if path.name not in entries:
            remove_path(path)
    for name, entry in entries.items():
        if entry.is_dir():
            mirror_directory(source / name, target / name, mirrored_at)
            continue
        with contextlib.suppress(FileNotFoundError):
            if entry.stat().st_ctime >= mirrored_at - TIMESTAMP_RESOLUTION_S or not (target / name).exists():
                shutil.copyfile(entry, target / name)


def measure_disk_usage(directory: Path) -> dict[Path, int]:
    """Return the allocated bytes of `directory` and of each subdirectory.

    `du` tolerates files that vanish, and does not hold the interpreter lock.
    """
    output = subprocess.run(["du", "-k", "-d1", directory], capture_output=True, check=False).stdout
    rows = (line.split(b"\t", 1) for line in output.splitlines())
    return {Path(os.fsdecode(path)): int(size) * 1024 for size, path in rows}


def count_files(directories: Sequence[Path]) -> int:
    """Return the number of regular files below `directories`. `find` is used for the same reasons as `du`."""
    command: list[str | Path] = ["find", *directories, "-type", "f", "-printf", "."]
    return len(subprocess.run(command, capture_output=True, check=False).stdout)


def count_s3_objects(url: str, prefix: str) -> int:
    from skyledger.blobs.s3 import S3BlobStore  # Deferred, because boto3 is optional.

    blobs = open_blob_store(url, 1)
    return blobs.count_blobs(prefix) if isinstance(blobs, S3BlobStore) else 0
