from pathlib import Path

import pytest

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig, WorkerGroup
from skyledger.deploy.assignment import list_commands


@pytest.mark.parametrize(
    ("worker_hosts", "host", "expected"),
    [
        (("a", "b"), "b", ["lyra-store-1"]),
        (("a", "b"), "r", []),
        (("a",), "a", [None]),
        (("a", "b", "c"), "a", [None]),
    ],
)
def test_worker_has_a_home_store_only_if_stores_and_workers_share_all_hosts(worker_hosts, host, expected):
    site = SiteConfig(("r:1",), ("a:1", "b:1"), workers=(WorkerGroup(worker_hosts, processes=1),))
    commands = list_commands(ClusterConfig({"lyra": site}), Path("cluster.toml"), [host], Path("data"))
    assert [command.home_store for command in commands if command.role == Role.WORKER] == expected
