"""`cluster restore --roll-back-ledger` compares the sites' backups, here those of a released cluster."""

import json
import shutil

import pytest

from skyledger.config.cluster import ClusterConfig
from skyledger.node.registry import initialize_registry
from skyledger.node.rejoin import ALL_SITES_MARKER
from skyledger.raft.quorum import Membership, Status
from skyledger.system.disk import LocalDisk
from tests.golden.files import RELEASE_DIRECTORIES, extract_cluster


@pytest.fixture
def restore_node(run_command, tmp_path, monkeypatch):
    """Back up `data/`, restore one node, and return the error, or whether it waits for all sites."""
    monkeypatch.chdir(extract_cluster(RELEASE_DIRECTORIES[-1] / "synthetic.tar.xz", tmp_path))
    monkeypatch.setattr(LocalDisk, "sync_filesystem", lambda _: None)  # It waits for other tests' files.

    def run_restore(*options, omitted_pattern="none"):
        assert run_command("cluster", "backup", "backup").exit_code == 0
        for path in tmp_path.glob(f"backup/{omitted_pattern}"):
            path.unlink()
        arguments = "--node=lyra-registry-0", "--data-directory=restored", "--roll-back-ledger", "--json"
        result = run_command("cluster", "restore", "backup", *arguments, *options)
        if result.exit_code:
            assert result.exit_code == 2 and not (tmp_path / "restored").exists(), result
            return json.loads(result.stdout)["error"]
        return (tmp_path / "restored/lyra-registry-0" / ALL_SITES_MARKER).exists()

    return run_restore


def replace_with_initial_ledgers(directory, site):
    for node_directory in directory.glob(f"data/{site}-registry-*"):
        for group in ("registry", "ledger"):
            shutil.rmtree(node_directory / group)
        initialize_registry(LocalDisk(node_directory))


@pytest.mark.parametrize(
    ("older_sites", "needs_all_sites"), [(["lyra"], False), (["lyra", "westhaven"], True)]
)
def test_election_needs_the_only_site_with_the_newest_ledger(
    restore_node, tmp_path, older_sites, needs_all_sites
):
    for site in older_sites:
        replace_with_initial_ledgers(tmp_path, site)
    assert restore_node() is needs_all_sites


def test_site_whose_backup_is_elsewhere_is_awaited_unless_it_is_stated_as_lost(restore_node):
    assert restore_node(omitted_pattern="northmoor-*") is True
    assert restore_node("--replace", "--without-third-site", omitted_pattern="northmoor-*") is False


def test_accepted_block_that_no_backup_has_is_refused(restore_node, tmp_path):
    for path in tmp_path.glob("data/*-store-*/files/dr1+0+*+manifest+*"):
        path.unlink()
    for pattern in ("none", "westhaven-registry-2*"):
        assert "accepted blocks that no backup there has (1 of dr1)" in restore_node(omitted_pattern=pattern)
    assert restore_node("--allow-lost-results") is False


def test_node_without_a_replica_that_is_ahead_of_all_voters_is_refused(restore_node, tmp_path, monkeypatch):
    is_member = ClusterConfig.is_ledger_member
    monkeypatch.setattr(
        ClusterConfig,
        "is_ledger_member",
        lambda self, name: is_member(self, name) and "northmoor" not in name,
    )
    assert restore_node() is False
    for name in ("backup", "restored"):
        shutil.rmtree(name)
    for site in ("lyra", "westhaven"):
        replace_with_initial_ledgers(tmp_path, site)
    assert "northmoor-registry-2 know ledger entries that no voter's backup has" in restore_node()


def test_site_with_a_blank_ledger_ends_the_wait_but_gives_no_quorum():
    membership = Membership({site: [f"{site}{index}" for index in range(3)] for site in "abc"})

    def has_quorum(**statuses):
        replies = {f"{site}{index}": status for site, status in statuses.items() for index in range(3)}
        return membership.has_quorum(replies, needs_all_sites=True)

    assert has_quorum(a=Status.RECOVERING, b=Status.RECOVERING, c=Status.BLANK)
    assert not has_quorum(a=Status.RECOVERING, b=Status.RECOVERING)
    assert not has_quorum(a=Status.RECOVERING, b=Status.BLANK, c=Status.BLANK)
