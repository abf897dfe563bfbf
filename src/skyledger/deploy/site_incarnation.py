"""Records in the cluster file which incarnation of a site its machines are to form (R25)."""

from pathlib import Path

from skyledger.config.cluster import load_cluster
from skyledger.deploy.replacement import edit_cluster_file


def write_site_incarnation(cluster_path: Path, site: str, incarnation: int) -> None:
    if load_cluster(cluster_path).all_sites[site].incarnation != incarnation:
        with edit_cluster_file(cluster_path) as document:
            document["sites"][site]["incarnation"] = incarnation
