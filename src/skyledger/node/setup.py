"""Initializes a new cluster: the seeds of its registry directories, and certificates."""

import shutil
from dataclasses import dataclass
from pathlib import Path

from skyledger.config.cluster import ClusterConfig, Role, load_cluster
from skyledger.net.certificates import create_certificates
from skyledger.net.tls import get_site_directory
from skyledger.node.formation import SEED_DIRECTORY
from skyledger.node.registry import initialize_registry
from skyledger.system.disk import LocalDisk
from skyledger.system.errors import SkyledgerError

MARKER_DIRECTORY = "initialized"


@dataclass(frozen=True)
class SetupReport:
    """The paths that one call created."""

    seed_directories: list[Path]
    certificates: list[Path]


def initialize_cluster(cluster_path: Path, site: str | None = None) -> SetupReport:
    """Initialize `site`, or all sites. Existing keys and seeds are never changed."""
    cluster, directory = load_cluster(cluster_path), cluster_path.parent
    if site is not None:
        cluster.check_site(site, may_only_vote=True)
    sites = list(cluster.all_sites) if site is None else [site]
    try:
        seed_directories = [path for each in sites for path in _initialize_site(cluster, directory, each)]
        return SetupReport(seed_directories, create_certificates(cluster, directory, sites))
    except OSError as error:
        raise SkyledgerError(f"cannot initialize the cluster in {directory}: {error}") from error


def _initialize_site(cluster: ClusterConfig, directory: Path, site: str) -> list[Path]:
    """Create the site's seeds, unless one of its nodes may ever have run.

    R12.6: a wiped node must start blank, so an empty data directory does not prove that a node is new.
    Missing certificates do, because no node runs without them. The marker outlasts their replacement.
    """
    marker_path = directory / MARKER_DIRECTORY / site
    if marker_path.exists() or get_site_directory(directory, site).exists():
        return []
    created_paths = []
    for name in cluster.list_nodes(site, Role.REGISTRY):
        seed_directory = directory / SEED_DIRECTORY / name
        if not any(seed_directory.glob("*")):
            # The rename makes an interrupted call leave no partial seed.
            if (temporary_directory := seed_directory.with_name(f"{name}.new")).exists():
                shutil.rmtree(temporary_directory)
            initialize_registry(LocalDisk(temporary_directory), has_ledger=cluster.is_ledger_member(name))
            temporary_directory.rename(seed_directory)
            created_paths.append(seed_directory)
    LocalDisk(directory).sync_directory(SEED_DIRECTORY)
    marker_path.parent.mkdir(exist_ok=True)
    marker_path.touch()
    for path in (MARKER_DIRECTORY, ""):
        LocalDisk(directory).sync_directory(path)
    return created_paths
