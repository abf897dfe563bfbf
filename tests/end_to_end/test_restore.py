"""Backups, restores and rehearsals through the commands, on real processes."""

import contextlib
import itertools
import json
import shutil
import time

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import ClusterConfig, SiteConfig, WorkerGroup, load_cluster, write_cluster
from skyledger.net.certificates import create_certificates
from skyledger.testbed.ports import reserve_address
from tests.blobs.conftest import s3_address, seaweedfs_address  # noqa: F401
from tests.blobs.seaweedfs import BUCKET
from tests.cli.conftest import run_command  # noqa: F401
from tests.cli.test_backup import read_files
from tests.deploy.polling import wait_until
from tests.end_to_end.commands import runs_cluster
from tests.golden.files import RELEASE_DIRECTORIES, extract_cluster, format_test_id

pytestmark = [pytest.mark.slow, runs_cluster]

LYRA_HOSTS = ["127.0.0.1", "127.0.0.2"]
WESTHAVEN_HOST, NORTHMOOR_HOST = "127.0.0.3", "127.0.0.4"
HOSTS = [*LYRA_HOSTS, WESTHAVEN_HOST, NORTHMOOR_HOST]
CAMPAIGN = """
name = "{name}"
exposures.synthetic = {{ count = 1, seed = 1, ra = [0, 1], dec = [0, 1] }}
[pipeline.synthetic]
image_seconds = 0
patch_seconds = 0
"""
ELECTION_WAIT_S = 8
UNMOUNT_DURATION_S = 12  # Two passes of the scrubber.


class Deployment:
    """Each host has its own cluster file and data directory."""

    def __init__(self, directory, cluster, run_main, stack):
        self.directory = directory
        self.cluster = cluster
        self._run_command = run_main
        self._stack = stack
        directory.mkdir(exist_ok=True)
        for host in cluster.list_hosts():
            write_cluster(cluster, directory / f"{host}.toml")
            stack.callback(self.stop_hosts, [host])

    def run(self, *arguments, host=HOSTS[0], expected_exit_code=0):
        result = self._run_command(*arguments, "--json", f"--cluster={self.directory}/{host}.toml")
        assert expected_exit_code in (None, result.exit_code), result
        return json.loads(result.stdout)

    def run_on_hosts(self, hosts, *arguments):
        return [
            self.run(
                "cluster",
                *arguments,
                f"--host={host}",
                f"--data-directory={self.directory / host}",
                host=host,
            )
            for host in hosts
        ]

    def stop_hosts(self, hosts):
        for host in hosts:
            self.run("cluster", "down", "--timeout=0", host=host)

    def start_hosts(self, hosts):
        self.run_on_hosts(hosts, "up")
        self.run("cluster", "check", "--wait-seconds=120", "--samples=0")

    def publish_campaign(self, name, site="lyra"):
        (path := self.directory / f"{name}.toml").write_text(CAMPAIGN.format(name=name))
        self.run("submit", path, f"--site={site}")
        return self.run("release", "publish", "--wait", "--timeout=120", f"--site={site}")["root_digest"]

    def list_releases(self, site="lyra"):
        return {
            each["name"]: each["release"]
            for each in self.run("campaign", "list", f"--site={site}")["campaigns"]
        }

    def copy_configuration(self, directory, storage):
        """Return a deployment with other ports, and no certificates."""
        cluster = change_ports(self.cluster, self._stack)
        cluster.sites["lyra"] = replace(cluster.sites["lyra"], storage=storage)
        return Deployment(directory, cluster, self._run_command, self._stack)


def change_ports(cluster, stack):
    def reserve_addresses(addresses):
        hosts = (address.partition(":")[0] for address in addresses)
        return tuple(stack.enter_context(reserve_address()).replace("127.0.0.1", host) for host in hosts)

    sites = {
        name: replace(site, registry=reserve_addresses(site.registry), stores=reserve_addresses(site.stores))
        for name, site in cluster.sites.items()
    }
    return replace(cluster, sites=sites)


@pytest.fixture
def storage_url(request, tmp_path):
    if getattr(request, "param", "file") == "s3":
        request.getfixturevalue("s3_address")
        return f"s3://{BUCKET}/skyledger"
    (tmp_path / "storage").mkdir()
    return f"file://{tmp_path}/storage"


@pytest.fixture
def deployment(tmp_path, run_command, storage_url):  # noqa: F811
    """Lyra has two hosts and site storage. dr1 is published."""

    def build_site(hosts, storage=None):
        registry, stores = (tuple(itertools.islice(itertools.cycle(hosts), count)) for count in (3, 2))
        return SiteConfig(registry, stores, storage=storage, workers=(WorkerGroup(hosts[0], slots=16),))

    sites = {
        "lyra": build_site(LYRA_HOSTS, storage_url),
        "westhaven": build_site([WESTHAVEN_HOST]),
        "northmoor": build_site([NORTHMOOR_HOST]),
    }
    with contextlib.ExitStack() as stack:
        deployment = Deployment(
            tmp_path / "real", change_ports(ClusterConfig(sites), stack), run_command, stack
        )
        deployment.run("cluster", "init")
        deployment.start_hosts(HOSTS)
        deployment.publish_campaign("dr1")
        yield deployment


def test_restored_site_elects_no_leader_with_a_lagging_site_and_loses_no_release(deployment, tmp_path):
    deployment.stop_hosts(LYRA_HOSTS)
    deployment.run_on_hosts(LYRA_HOSTS, "backup", tmp_path / "backup")
    deployment.start_hosts(LYRA_HOSTS)
    deployment.run("site", "drain", "northmoor", "--site=northmoor")
    deployment.stop_hosts([NORTHMOOR_HOST])
    deployment.publish_campaign("dr2")
    expected = deployment.list_releases()

    deployment.stop_hosts(LYRA_HOSTS)
    for path in (*(deployment.directory / host for host in LYRA_HOSTS), *(tmp_path / "storage").iterdir()):
        shutil.rmtree(path)
    deployment.run_on_hosts([*LYRA_HOSTS, NORTHMOOR_HOST], "up")
    problems = deployment.run("cluster", "check", "--wait-seconds=15", "--samples=0", expected_exit_code=1)
    assert any("registry has no leader" in problem["message"] for problem in problems["problems"]), problems
    deployment.stop_hosts(HOSTS)

    deployment.run_on_hosts(LYRA_HOSTS, "restore", tmp_path / "backup", "--replace")
    deployment.run_on_hosts([*LYRA_HOSTS, NORTHMOOR_HOST], "up")
    wait_until(lambda: "lyra was restored" in str(deployment.run("status", expected_exit_code=None)))
    time.sleep(ELECTION_WAIT_S)
    assert all(deployment.run("status", f"--site={site}")["stale"] for site in ("lyra", "northmoor"))
    assert "lyra was restored" in deployment.run("campaign", "list", expected_exit_code=1)["error"]
    deployment.start_hosts([WESTHAVEN_HOST])
    assert deployment.list_releases() == expected
    for name in expected:
        deployment.run("release", "verify", f"--campaign={name}")


@pytest.mark.parametrize("storage_url", ["file", "s3"], indirect=True)
def test_rehearsal_touches_nothing_of_the_cluster_and_is_refused_by_it(deployment, storage_url, tmp_path):
    expected = deployment.list_releases()
    deployment.stop_hosts(HOSTS)
    deployment.run_on_hosts(HOSTS, "backup", tmp_path / "backup")
    stored_files = read_files(tmp_path / "storage")

    (tmp_path / "other").mkdir()
    url = storage_url if storage_url.startswith("s3") else f"file://{tmp_path}/other"
    rehearsal = deployment.copy_configuration(tmp_path / "rehearsal", url)
    rehearsal.run("cluster", "init")
    rehearsal.run_on_hosts(HOSTS, "restore", tmp_path / "backup", "--new-identity")
    rehearsal.start_hosts(HOSTS)
    rehearsal.publish_campaign("dr2")
    rehearsal.run("release", "verify", "--campaign=dr1")
    rehearsal.run("campaign", "prune", "dr1")
    rehearsal.stop_hosts(HOSTS)
    assert read_files(tmp_path / "storage") == stored_files

    # The rehearsal's log extends that of the cluster, which has not run since the backup.
    name, data_directory = "westhaven-registry-2", deployment.directory / WESTHAVEN_HOST
    shutil.rmtree(data_directory / name)
    shutil.copytree(rehearsal.directory / WESTHAVEN_HOST / name, data_directory / name)
    deployment.run_on_hosts(HOSTS, "up")
    wait_until(lambda: "has a foreign data directory" in (data_directory / f"logs/{name}.log").read_text())
    wait_until(lambda: deployment.run("status", expected_exit_code=None).get("stale") is False)
    assert deployment.list_releases() == expected
    deployment.run("release", "verify")


def test_rehearsal_continues_from_the_newest_backup_even_if_its_site_starts_last(deployment, tmp_path):
    for hosts in ([WESTHAVEN_HOST], [NORTHMOOR_HOST], LYRA_HOSTS):
        if hosts is LYRA_HOSTS:
            deployment.run("site", "drain", "northmoor", "--site=northmoor", "--no-wait", "--reason=latest")
            deployment.run("site", "resume", "northmoor", "--site=northmoor")
            wait_until(lambda: "resume" in str(deployment.run("audit")))
        deployment.stop_hosts(hosts)
        deployment.run_on_hosts(hosts, "backup", tmp_path / "backup")
        deployment.start_hosts(hosts)
    expected = deployment.run("audit")["entries"]
    deployment.stop_hosts(HOSTS)

    rehearsal = deployment.copy_configuration(tmp_path / "rehearsal", f"file://{tmp_path}/storage")
    rehearsal.run("cluster", "init")
    rehearsal.run_on_hosts(HOSTS, "restore", tmp_path / "backup", "--new-identity")
    rehearsal.run_on_hosts([WESTHAVEN_HOST, NORTHMOOR_HOST], "up")
    report = rehearsal.run("cluster", "check", "--wait-seconds=15", "--samples=0", expected_exit_code=1)
    assert "the ledger has no quorum, and waits for lyra-registry-0" in str(report["problems"])
    rehearsal.start_hosts(LYRA_HOSTS)
    assert rehearsal.run("audit", "--site=westhaven")["entries"][: len(expected)] == expected


def test_site_resumes_after_its_directories_were_unmounted_and_mounted_again(deployment):
    """A rename stands in for a lazy unmount."""
    expected = deployment.list_releases("westhaven")
    directories = sorted((deployment.directory / WESTHAVEN_HOST).glob("westhaven-*-?"))
    for directory in directories:
        directory.rename(directory.with_suffix(".unmounted"))
        directory.mkdir(exist_ok=True)
    time.sleep(UNMOUNT_DURATION_S)
    assert [list(directory.iterdir()) for directory in directories] == [[]] * 5
    report = deployment.run("cluster", "check", "--samples=0", expected_exit_code=1)
    assert "the data directory was unmounted" in str(report["problems"])
    for directory in directories:
        directory.with_suffix(".unmounted").replace(directory)
    deployment.run("cluster", "check", "--wait-seconds=60", "--samples=0")
    assert deployment.list_releases("westhaven") == expected
    deployment.run("release", "verify", "--site=westhaven")


@pytest.mark.parametrize(
    "archive_path", [each / "synthetic.tar.xz" for each in RELEASE_DIRECTORIES], ids=format_test_id
)
def test_plain_copies_of_each_release_are_restored(archive_path, tmp_path, run_command):  # noqa: F811
    backup = extract_cluster(archive_path, tmp_path) / "data"
    root_digest = json.loads((tmp_path / "export/release.json").read_text())["root_digest"]
    with contextlib.ExitStack() as stack:
        cluster = change_ports(load_cluster(tmp_path / "cluster.toml"), stack)
        create_certificates(cluster, tmp_path)
        deployment, hosts = Deployment(tmp_path, cluster, run_command, stack), cluster.list_hosts()
        for options in (["--roll-back-ledger"], [f"--site={next(iter(cluster.sites))}", "--replace"]):
            deployment.run_on_hosts(hosts, "restore", backup, *options)
            deployment.start_hosts(hosts)
            deployment.run("release", "verify", "--campaign=dr1", f"--root-digest={root_digest}")
            deployment.stop_hosts(hosts)
