from pathlib import Path
from unittest import mock

import pytest

from skyledger.cli import cluster_up
from skyledger.config.cluster import ClusterConfig, Role, SiteConfig, WorkerGroup
from skyledger.deploy.assignment import list_commands
from skyledger.deploy.control import ProcessStatus, SupervisorStatus
from skyledger.system.errors import SkyledgerError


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


def test_repeated_cluster_up_accepts_another_home_store_but_no_other_option(tmp_path, monkeypatch):
    def build_cluster(second_store, slot_count):
        workers = (WorkerGroup(("a", "b"), processes=1, slots=slot_count),)
        return ClusterConfig({"lyra": SiteConfig(("r:1",), ("a:1", second_store), workers=workers)})

    def repeat_cluster_up(cluster):
        monkeypatch.setattr(cluster_up, "load_cluster", lambda _: cluster)
        cluster_up.start_machine(path, ["a"])

    path = tmp_path / "cluster.toml"
    commands = list_commands(build_cluster("b:1", 2), path, ["a"], tmp_path / "data")
    processes = [ProcessStatus(each.name, 2, 0, "log", each.format_arguments()) for each in commands]
    monkeypatch.setattr(cluster_up, "find_supervisor", lambda *_: SupervisorStatus(1, processes))
    monkeypatch.setattr(cluster_up, "Credentials", mock.Mock())
    repeat_cluster_up(build_cluster("spare:1", 2))
    with pytest.raises(SkyledgerError, match="with other processes or options"):
        repeat_cluster_up(build_cluster("spare:1", 3))
