from unittest import mock

import pytest

from skyledger.cli import cluster_replace
from skyledger.config.cluster import ClusterConfig, SiteConfig, load_cluster, write_cluster
from skyledger.protocol.deployment import GET_INCARNATION
from skyledger.system.errors import SkyledgerError


def replace_store(path, answering_address):
    async def answer_call(_node, method, *_, **__):
        return 1 if method is GET_INCARNATION else mock.Mock(address=answering_address)

    sites = {
        site: SiteConfig((f"{site}:1", f"{site}:2", f"{site}:3"), (f"{site}:4", f"{site}:5"))
        for site in "abc"
    }
    write_cluster(ClusterConfig(sites), path)
    network = mock.MagicMock()
    network.__aenter__.return_value, network.__aexit__.return_value = mock.Mock(call=answer_call), False
    with mock.patch.object(cluster_replace, "open_operator_network", return_value=network):
        cluster_replace.replace_node("a-store-0", "spare:4", path)


def test_relayed_answer_of_a_running_replacement_is_not_the_old_machine(tmp_path):
    replace_store(path := tmp_path / "cluster.toml", "spare:4")
    cluster = load_cluster(path)
    assert (cluster.nodes["a-store-0"].address, cluster.get_incarnation("a-store-0")) == ("spare:4", 1)


def test_node_that_answers_at_its_old_address_is_not_replaced(tmp_path):
    with pytest.raises(SkyledgerError, match="still answers at a:4"):
        replace_store(tmp_path / "cluster.toml", "a:4")
