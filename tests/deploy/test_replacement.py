import contextlib
import os
from unittest import mock

import pytest

from skyledger.cli import cluster_replace
from skyledger.config.cluster import ClusterConfig, SiteConfig, WorkerGroup, load_cluster, write_cluster
from skyledger.deploy.replacement import write_replacement
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.deployment import GET_INCARNATION
from skyledger.system.errors import SkyledgerError

STORE = "a-store-0"


def write_cluster_file(path):
    sites = {
        site: SiteConfig(
            (f"{site}:1", f"{site}:2", f"{site}:3"), (f"{site}:4", f"{site}:5"), workers=(WorkerGroup(site),)
        )
        for site in "abc"
    }
    write_cluster(ClusterConfig(sites), path)


def replace_store(path, answering_address, *, incarnation, address="spare:4", is_relayed=True):
    """Return the address and incarnation in the file. The registry nodes have seen incarnation 1."""

    def open_network(cluster, *_):
        async def answer_call(node, method, *_, **__):
            if method is GET_INCARNATION:
                return 1
            if not is_relayed and cluster.nodes[node].address != answering_address:
                raise RpcError(ErrorCode.UNREACHABLE, "connection refused")
            return mock.Mock(address=answering_address, incarnation=incarnation)

        return contextlib.nullcontext(mock.Mock(call=answer_call))

    write_cluster_file(path)
    with mock.patch.object(cluster_replace, "open_operator_network", open_network):
        cluster_replace.replace_node(STORE, address, path)
    cluster = load_cluster(path)
    return cluster.nodes[STORE].address, cluster.get_incarnation(STORE)


@pytest.mark.parametrize("is_relayed", [True, False])
def test_running_replacement_at_a_new_address_keeps_its_incarnation(tmp_path, is_relayed):
    result = replace_store(tmp_path / "cluster.toml", "spare:4", incarnation=1, is_relayed=is_relayed)
    assert result == ("spare:4", 1)


def test_running_replacement_at_the_old_address_keeps_its_incarnation(tmp_path):
    assert replace_store(tmp_path / "cluster.toml", "a:4", incarnation=1, address=None) == ("a:4", 1)


def test_running_replacement_at_another_address_is_named(tmp_path):
    with pytest.raises(SkyledgerError, match="record it with --address other:4"):
        replace_store(tmp_path / "cluster.toml", "other:4", incarnation=1)


@pytest.mark.parametrize("answering_address", ["a:4", "spare:4"])  # The old machine may reload a new file.
def test_node_that_answers_at_its_old_address_is_not_replaced(tmp_path, answering_address):
    with pytest.raises(SkyledgerError, match="still answers at a:4"):
        replace_store(tmp_path / "cluster.toml", answering_address, incarnation=0)


def test_first_step_names_the_workers_of_the_old_host(tmp_path, capsys):
    assert replace_store(tmp_path / "cluster.toml", None, incarnation=0, is_relayed=False) == ("spare:4", 2)
    assert "1. If spare also takes over the workers of a" in capsys.readouterr().out


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can change a file's owner")
def test_cluster_file_keeps_its_owner_group_and_mode(tmp_path):
    write_cluster_file(path := tmp_path / "cluster.toml")
    os.chown(path, 1234, 5678)
    path.chmod(0o640)
    write_replacement(path, load_cluster(path).nodes[STORE], "spare:4", 1)
    status = path.stat()
    assert (status.st_uid, status.st_gid, status.st_mode & 0o777) == (1234, 5678, 0o640)
