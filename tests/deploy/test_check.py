"""`cluster check` against the nodes' real handlers, on the simulated network."""

import datetime
import time
from random import Random
from unittest import mock

import msgspec
import pytest

from skyledger.config.cluster import ClusterConfig, Role, SiteConfig
from skyledger.deploy.check import ClusterChecker
from skyledger.net import certificates
from skyledger.net.caps import RESERVE_LINK, LinkArbiter
from skyledger.net.rpc import Identity
from skyledger.node.diagnostics import Diagnostics
from skyledger.protocol.deployment import DESCRIBE_NODE
from skyledger.protocol.store import PING_STORE
from skyledger.system.clock import get_time
from tests.simulation.disk import SimulatedDisk
from tests.simulation.loop import run_simulation
from tests.simulation.network import SimulatedFabric

CLUSTER = ClusterConfig({site: SiteConfig((), (f"{site}:1",)) for site in "abc"})


@pytest.fixture(autouse=True)
def skip_health_checks(monkeypatch):
    """CLUSTER has no registry. tests/simulation/test_cluster_check.py covers these."""
    for name in ("check_members", "check_sites"):
        monkeypatch.setattr(f"skyledger.deploy.check.{name}", mock.AsyncMock(return_value=[]))


def start_cluster(directory, starting_store=None):
    certificates.create_certificates(CLUSTER, directory)
    fabric = SimulatedFabric(CLUSTER, Random(0))
    for name, node in CLUSTER.nodes.items():
        network = fabric.connect(name, Identity(node.site, node.role))
        Diagnostics(name, CLUSTER, directory, network, SimulatedDisk()).register_handlers()
        network.register_handler(RESERVE_LINK, LinkArbiter(CLUSTER).reserve_link)
        if name != starting_store:
            network.register_handler(PING_STORE, mock.AsyncMock(return_value=None))
    network = fabric.connect("operator", Identity("a", Role.OPERATOR))
    return fabric, ClusterChecker(CLUSTER, directory, network, Random(0))


@pytest.mark.parametrize(
    ("change", "expected"),
    [
        ({"name": "c-store-0"}, "c-store-0 answers at b:1"),
        ({"build_id": "0.0.1"}, "the version is 0.0.1"),
        ({"cluster_digest": ""}, "the cluster file differs"),
        ({"free_bytes": 1}, "less than 1 GB free"),
        ({"time": 0.0}, "the clock differs"),
        ({"problem": "waiting"}, "waiting"),
    ],
)
def test_node_that_differs_is_named(tmp_path, change, expected):
    async def run():
        fabric, checker = start_cluster(tmp_path)
        description = await fabric.endpoints["operator"].call("b-store-0", DESCRIBE_NODE, None, timeout_s=5)

        async def describe_node(*_):
            return msgspec.structs.replace(description, **change)

        fabric.endpoints["b-store-0"].register_handler(DESCRIBE_NODE, describe_node)
        return await checker.check_cluster(0)

    [problem] = run_simulation(run()).problems
    assert problem.subjects == ["b-store-0"]
    assert expected in problem.message


@pytest.mark.parametrize(("timeout_s", "expected"), [(5, ["starting"]), (60, [])])
def test_check_waits_for_a_starting_node_until_the_timeout(tmp_path, timeout_s, expected):
    async def run():
        fabric, checker = start_cluster(tmp_path)
        description = await fabric.endpoints["operator"].call("b-store-0", DESCRIBE_NODE, None, timeout_s=5)
        ready_at = get_time() + 10

        async def describe_node(*_):
            problem = "starting" if get_time() < ready_at else None
            return msgspec.structs.replace(description, problem=problem, time=time.time())

        fabric.endpoints["b-store-0"].register_handler(DESCRIBE_NODE, describe_node)
        report = await checker.check_cluster(0, timeout_s)
        assert get_time() < ready_at + 2
        return report

    assert [problem.message for problem in run_simulation(run()).problems] == expected


def test_certificate_that_expires_soon_is_named(tmp_path, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "LIFETIME", datetime.timedelta(days=3))
        certificates.create_certificates(CLUSTER, tmp_path, ["c"])

    async def run():
        return await start_cluster(tmp_path)[1].check_cluster(0)

    [problem] = run_simulation(run()).problems
    assert {"c-store-0", str(tmp_path / "certificates/c/ca.crt")} <= set(problem.subjects)


def test_measured_bandwidth_is_near_the_cap(tmp_path, monkeypatch):
    async def can_connect_directly(_self, source):  # The simulated network has no TCP.
        return source != "c-store-0"

    monkeypatch.setattr(Diagnostics, "_can_connect_directly", can_connect_directly)
    monkeypatch.setitem(CLUSTER.sites, "a", SiteConfig((), ("a:1",), link_mbit_s={"b": 10}))

    async def run():
        fabric, checker = start_cluster(tmp_path)
        for sites in ("ab", "ac", "bc"):
            fabric.set_bandwidth(*sites, 40e6 / 8)
        return await checker.check_cluster(1)

    report = run_simulation(run())
    rates = sorted(link.measurement.mbit_s for link in report.links)
    assert rates == pytest.approx([10, 10, 40, 40, 40, 40], rel=0.15)
    assert [link.measurement.round_trip_ms for link in report.links] == [pytest.approx(150, rel=0.15)] * 6
    assert [problem.subjects for problem in report.problems] == [
        ["c-store-0>a-store-0", "c-store-0>b-store-0"]
    ]


def test_disk_that_does_not_answer_is_named(tmp_path, monkeypatch):
    monkeypatch.setattr(SimulatedDisk, "get_free_bytes", mock.Mock(side_effect=TimeoutError))

    async def run():
        return await start_cluster(tmp_path)[1].check_cluster(0)

    [problem] = run_simulation(run()).problems
    assert problem.message == "the disk does not report its free space: timeout"


def test_store_that_is_still_reading_its_disk_is_named(tmp_path):
    async def run():
        return await start_cluster(tmp_path, "b-store-0")[1].check_cluster(0)

    [problem] = run_simulation(run()).problems
    assert (problem.subjects, problem.message) == (["b-store-0"], "the store does not serve its files yet")
