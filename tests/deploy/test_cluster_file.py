import re

import pytest

from skyledger.config.cluster import load_cluster
from skyledger.deploy.assignment import list_commands, select_hosts
from skyledger.deploy.replacement import write_replacement
from skyledger.system.errors import InputError

SITE = """
[sites.{site}]
registry = ["r[0-2].{site}:7400"]  # A comment.
stores = [
    "big.{site}:7500",
    "{site}[08-11,20]:7500",
]
workers = [{{ hosts = "{site}[08-11]" }}, {{ hosts = ["gpu.{site}"], processes = 2, slots = 8 }}]
"""


@pytest.fixture
def cluster_path(tmp_path):
    path = tmp_path / "cluster.toml"
    path.write_text("".join(SITE.format(site=site) for site in "abc"))
    return path


def list_names(cluster_path, *hosts):
    cluster = load_cluster(cluster_path)
    commands = list_commands(cluster, cluster_path, select_hosts(cluster, hosts), cluster_path.parent)
    return [command.name for command in commands]


def test_ranges_keep_their_order_and_leading_zeros(cluster_path):
    expected = tuple(f"{host}:7500" for host in ("big.a", "a08", "a09", "a10", "a11", "a20"))
    assert load_cluster(cluster_path).sites["a"].stores == expected


def test_only_workers_that_share_a_machine_are_given_resources(cluster_path, monkeypatch):
    monkeypatch.setattr("skyledger.deploy.assignment.detect_core_count", lambda _: 16)
    monkeypatch.setattr("skyledger.deploy.assignment.detect_memory_mib", lambda _: 65536)
    _, alone, _, sharing = list_commands(
        load_cluster(cluster_path), cluster_path, ["b09", "gpu.c"], cluster_path.parent
    )
    assert {"--slots", "--cores", "--memory-gb"}.isdisjoint(alone.format_arguments())
    assert "--slots 8 --cores 8 --memory-gb 32.0" in " ".join(sharing.format_arguments())


def test_host_gets_its_nodes_and_one_worker(cluster_path):
    assert list_names(cluster_path, "b09") == ["b-store-2", "b-worker-b09-0"]
    assert list_names(cluster_path, "gpu.c") == ["c-worker-gpu.c-0", "c-worker-gpu.c-1"]


def test_dashboard_runs_on_its_host_and_keeps_the_default_listen_address(cluster_path):
    cluster_path.write_text(cluster_path.read_text() + 'dashboard = { host = "login.c", port = 9000 }')
    cluster = load_cluster(cluster_path)
    (command,) = list_commands(cluster, cluster_path, select_hosts(cluster, ["login.c"]), cluster_path.parent)
    expected = ["dashboard", "--cluster", str(cluster_path), "--site", "c", "--port", "9000"]
    assert command.format_arguments() == expected


@pytest.mark.parametrize(("hostname", "expected"), [("A20.example", "a-store-5"), ("r1.b", "b-registry-1")])
def test_machine_is_found_by_its_host_name(cluster_path, monkeypatch, hostname, expected):
    monkeypatch.setattr("socket.gethostname", lambda: hostname)
    assert list_names(cluster_path) == [expected]


@pytest.mark.parametrize("hostname", ["r1", "unlisted"])
def test_ambiguous_or_unknown_host_name_is_bad_input(cluster_path, monkeypatch, hostname):
    monkeypatch.setattr("socket.gethostname", lambda: hostname)
    with pytest.raises(InputError, match="pass --host"):
        list_names(cluster_path)


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        ("[0-2]", "[2-0]", "sites.a.registry: the range 2-0"),
        ("[08-11,20]", "[0-999999999]", "exceeds the limit"),
        ("[08-11,20]", "[a-f]", "sites.a.stores[1]: expected"),
        ("gpu.a", "gpu.a:80", "sites.a.workers[1].hosts: expected a host name"),
        ("slots = 8", "slots = 0", "sites.a.workers[1].slots"),
        ("[sites.a]", "incarnations.a-store-6 = 1\n[sites.a]", "incarnations: unknown node 'a-store-6'"),
        ("[sites.a]", "incarnations.a-store-0 = 32768\n[sites.a]", "32767"),
    ],
)
def test_invalid_entry_is_named(cluster_path, old, new, expected):
    cluster_path.write_text(cluster_path.read_text().replace(old, new, 1))
    with pytest.raises(InputError, match=re.escape(expected)):
        load_cluster(cluster_path)


@pytest.mark.parametrize("index", range(6))
def test_replacement_changes_one_address_and_keeps_comments(cluster_path, index):
    cluster, name = load_cluster(cluster_path), f"b-store-{index}"
    for incarnation in (1, 2):
        write_replacement(cluster_path, load_cluster(cluster_path).nodes[name], "spare:1", incarnation)
        assert load_cluster(cluster_path).incarnations == {name: incarnation}
    expected = {node.name: node.address for node in cluster.nodes.values()} | {name: "spare:1"}
    assert {node.name: node.address for node in load_cluster(cluster_path).nodes.values()} == expected
    assert cluster_path.read_text().count("# A comment.") == 3


def test_site_with_storage_keeps_one_copy(cluster_path):
    text = cluster_path.read_text()
    cluster_path.write_text(text + 'storage = "s3://bucket/prefix/"')
    cluster = load_cluster(cluster_path)
    assert (cluster.sites["c"].storage, cluster.get_pack_copies("c")) == ("s3://bucket/prefix", 1)
    for keys, message in (
        ('storage = "/lustre"', "sites.c.storage: expected"),
        ('storage = "s3://bucket"\npack_copies = 2', "sites.c.pack_copies: remove it"),
    ):
        cluster_path.write_text(text + keys)
        with pytest.raises(InputError, match=message):
            load_cluster(cluster_path)
