"""The files that each release wrote. They are never edited or regenerated."""

import contextlib
import fcntl
import tarfile
from pathlib import Path

RELEASE_DIRECTORIES = sorted(Path(__file__).parent.glob("version-*"))
CLUSTER_ARCHIVES = [path for directory in RELEASE_DIRECTORIES for path in sorted(directory.glob("*.tar.xz"))]
CLUSTER_LINK = Path("/tmp/skyledger-golden")  # Logs record the absolute paths of storage and external inputs.


def format_test_id(path):
    return str(path.relative_to(Path(__file__).parent))


def extract_cluster(archive_path, directory):
    """Extract a stopped cluster without certificates: `data/`, `cluster.toml`, and dr1's `export/`.

    dr1 is published. dr2 is running, and each site has paused itself; `done-jobs.json` has its done jobs.
    From version 2, the cluster `function` has site storage, external inputs and failed and excluded jobs.
    Its dr1 supersedes dr0, and its dr2 reuses dr1.
    """
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory, filter="data")
    return directory


@contextlib.contextmanager
def link_cluster(directory):
    """Make `CLUSTER_LINK` point to `directory`. Concurrent tests wait for each other."""
    with CLUSTER_LINK.with_suffix(".lock").open("w") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        CLUSTER_LINK.unlink(missing_ok=True)
        CLUSTER_LINK.symlink_to(directory)
        try:
            yield
        finally:
            CLUSTER_LINK.unlink()
