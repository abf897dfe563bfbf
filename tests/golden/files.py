"""The files that each release wrote. They are never edited or regenerated."""

import tarfile
from pathlib import Path

RELEASE_DIRECTORIES = sorted(Path(__file__).parent.glob("version-*"))
CLUSTER_ARCHIVES = [path for directory in RELEASE_DIRECTORIES for path in sorted(directory.glob("*.tar.xz"))]


def format_test_id(path):
    return str(path.relative_to(Path(__file__).parent))


def extract_cluster(archive_path, directory):
    """Extract a stopped cluster without certificates: `data/`, `cluster.toml`, and dr1's `export/`.

    dr1 is published. dr2 is running, and each site has paused itself; `done-jobs.json` has its done jobs.
    """
    with tarfile.open(archive_path) as archive:
        archive.extractall(directory, filter="data")
    return directory
