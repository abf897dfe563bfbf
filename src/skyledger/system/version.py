"""Identifies the installed code."""

import hashlib
from pathlib import Path

from skyledger.system.errors import NodeRefusedError

VERSION = "0.1.0"
# A cluster has this version until its ledger commits a later one. Earlier versions are only read.
INITIAL_CLUSTER_VERSION = 6


def get_max_cluster_version() -> int:
    """Return the latest version of the entries and snapshots that this build can apply (R14)."""
    return 6


def check_cluster_version(subject: str, version: int) -> None:
    if version > (max_version := get_max_cluster_version()):
        raise NodeRefusedError(describe_old_build(subject, version, "this build", max_version))


def describe_old_build(subject: str, version: int, build: str, max_version: int) -> str:
    return (
        f"{subject} has version {version}, but {build} supports versions up to {max_version}; "
        "install a later skyledger"
    )


def compute_build_id() -> str:
    """Return the version and a digest of the source files, which distinguishes installations from git."""
    digest = hashlib.sha256()
    for path in sorted(Path(__file__).parent.parent.rglob("*.py")):
        digest.update(path.read_bytes())
    return f"{VERSION}+{digest.hexdigest()[:8]}"
