import datetime
import json
import shutil
from unittest import mock

import pytest
from cryptography import x509

from skyledger.config.cluster import ClusterConfig, Role, load_cluster
from skyledger.net.rpc import Identity
from skyledger.net.tls import Credentials, find_local_site
from skyledger.node.formation import read_seed
from skyledger.system.errors import InputError


@pytest.fixture
def run_init(run_command, cluster_path):
    return lambda *options: json.loads(
        run_command("cluster", "init", "--cluster", cluster_path, "--json", *options).stdout
    )


def read_files(directory, pattern="*"):
    return {path: path.read_bytes() for path in directory.rglob(pattern) if path.is_file()}


def test_init_creates_private_keys_and_backdated_certificates(run_init, tmp_path):
    report = run_init()
    assert (len(report["seed_directories"]), len(report["certificates"])) == (9, 18)
    assert [path.stat().st_mode & 0o777 for path in tmp_path.rglob("*.key")] == [0o600] * 18
    skewed_time = datetime.datetime.now(datetime.UTC) - datetime.timedelta(days=365)
    for data in read_files(tmp_path, "*.crt").values():
        assert x509.load_pem_x509_certificate(data).not_valid_before_utc < skewed_time


def test_repeated_init_changes_nothing(run_init, tmp_path):
    run_init()
    files = read_files(tmp_path)
    assert run_init() == {"seed_directories": [], "certificates": []}
    assert read_files(tmp_path) == files


@pytest.mark.parametrize(
    "removed_paths", [["seeds/lyra-registry-1"], ["seeds", "certificates"], ["seeds", "initialized"]]
)
def test_repeated_init_leaves_a_wiped_node_blank(run_init, tmp_path, removed_paths):
    run_init()
    for path in removed_paths:
        shutil.rmtree(tmp_path / path)
    assert run_init()["seed_directories"] == []
    assert not (tmp_path / "seeds/lyra-registry-1").exists()


def test_missing_certificate_is_reissued_for_the_existing_key(run_init, tmp_path):
    run_init()
    keys, path = read_files(tmp_path, "*.key"), tmp_path / "certificates/lyra/worker.crt"
    path.unlink()
    assert run_init()["certificates"] == [str(path)]
    assert read_files(tmp_path, "*.key") == keys


def test_upgrade_issues_a_missing_certificate_on_a_machine_without_nodes(
    run_init, run_command, cluster_path, tmp_path
):
    run_init()
    (path := tmp_path / "certificates/lyra/reader.crt").unlink()
    with (
        mock.patch("skyledger.cli.cluster_upgrade.list_local_hosts", return_value=[]),
        mock.patch("skyledger.cli.cluster_upgrade._commit_version", return_value=4),
    ):
        run_command("cluster", "upgrade", "--cluster", cluster_path)
    assert path.exists()


def test_renewal_reports_a_key_that_it_had_to_create(run_init, tmp_path):
    run_init()
    paths = [tmp_path / f"certificates/lyra/store.{suffix}" for suffix in ("crt", "key")]
    for path in paths:
        path.unlink()
    assert run_init()["certificates"] == list(map(str, paths))


def test_repeated_init_completes_an_interrupted_seed(run_init, tmp_path):
    def fail_midway(disk, **_options):
        disk.make_directory("registry")
        raise OSError("no space")

    with mock.patch("skyledger.node.setup.initialize_registry", fail_midway):
        assert run_init()["exit_code"] == 1
    assert len(run_init()["seed_directories"]) == 9
    seeds = [read_seed(path).keys() for path in (tmp_path / "seeds").iterdir()]
    assert seeds[0] and seeds == [seeds[0]] * 9


def test_digest_ignores_the_order_of_sites(cluster_path):
    cluster = load_cluster(cluster_path)
    reordered = ClusterConfig(dict(reversed(cluster.sites.items())))
    assert reordered.compute_digest() == cluster.compute_digest()


def test_sites_exchange_only_authority_certificates(run_init, run_command, cluster_path, tmp_path_factory):
    directory, remote_directory = cluster_path.parent, tmp_path_factory.mktemp("remote")
    cluster, identity = load_cluster(cluster_path), Identity("westhaven", Role.STORE)
    assert len(run_init("--site", "westhaven")["seed_directories"]) == 3
    with pytest.raises(InputError, match=r"lyra/ca\.crt"):
        Credentials(cluster, directory, identity)

    run_command("cluster", "init", "--cluster", shutil.copy(cluster_path, remote_directory))
    for path in ("certificates/lyra", "certificates/northmoor"):
        (directory / path).mkdir()
        shutil.copy(remote_directory / path / "ca.crt", directory / path)
    assert len(Credentials(cluster, directory, identity).server_context.get_ca_certs()) == 3
    assert find_local_site(cluster, directory, Role.OPERATOR) == "westhaven"
    assert run_init() == {"seed_directories": [], "certificates": []}


def test_unknown_site_is_bad_input(run_init):
    assert run_init("--site", "vega")["exit_code"] == 2


def test_ipv6_address_is_parsed(cluster_path):
    cluster_path.write_text(cluster_path.read_text().replace("127.0.0.1", "[::1]"))
    node = load_cluster(cluster_path).nodes["lyra-registry-0"]
    assert (node.host, node.port, node.address) == ("::1", 7000, "[::1]:7000")


@pytest.mark.parametrize(
    ("old", "new", "expected"),
    [
        (
            "[sites.lyra]",
            "[sites.vega]\nregistry = []\nstores = []\n[sites.lyra]",
            "sites.vega.registry: expected 3 or 5",
        ),
        ("northmoor", "north-moor", "sites.north-moor: a site name"),
        ("northmoor", "Lyra", "letter case"),
        ('"127.0.0.1:7000",', "", "sites.lyra.registry: expected 3 or 5"),
        ('"127.0.0.1:7003",', "", "sites.lyra.stores: expected 2 or more"),
        (":7001", "", "sites.lyra.registry[1]: expected"),
        (":7001", ":70001", "sites.lyra.registry[1]: expected"),
        (":7005", ":7000", "already used by sites.lyra.registry[0]"),
        ("[sites.lyra]", "[sites.lyra]\npack_copies = 3", "sites.lyra.pack_copies"),
        ("[sites.lyra]", "[sites.lyra]\ncopies = 2", "unknown key sites.lyra.copies"),
        ('"westhaven"', '"vega"', "proxies[0].sites: unknown site 'vega'"),
    ],
)
def test_invalid_cluster_file_names_the_key(run_init, cluster_path, old, new, expected):
    cluster_path.write_text(cluster_path.read_text().replace(old, new))
    result = run_init()
    assert result["exit_code"] == 2
    assert expected in result["error"]
    assert list(cluster_path.parent.iterdir()) == [cluster_path]
