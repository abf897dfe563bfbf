import socket
from unittest import mock

import pytest

from skyledger.cli import cluster_replace
from skyledger.config.cluster import ClusterConfig, SiteConfig, load_cluster, write_cluster
from skyledger.protocol.deployment import GET_INCARNATION
from skyledger.system.errors import SkyledgerError


@pytest.mark.parametrize("listens_at_old_address", [False, True])
def test_relayed_answer_of_a_running_replacement_is_not_the_old_machine(tmp_path, listens_at_old_address):
    async def answer_call(_node, method, *_, **__):
        return 1 if method is GET_INCARNATION else mock.Mock()

    with socket.create_server(("127.0.0.1", 0)) as replacement, socket.socket() as old_machine:
        old_machine.bind(("127.0.0.1", 0))
        if listens_at_old_address:
            old_machine.listen()
        old_address, address = (f"127.0.0.1:{each.getsockname()[1]}" for each in (old_machine, replacement))
        sites = {
            site: SiteConfig(
                tuple(f"{site}:{port}" for port in (1, 2, 3)),
                (old_address if site == "a" else f"{site}:4", f"{site}:5"),
            )
            for site in "abc"
        }
        write_cluster(ClusterConfig(sites), path := tmp_path / "cluster.toml")
        network = mock.MagicMock()
        network.__aenter__.return_value = mock.Mock(call=answer_call, **{"identity.site": "b"})
        with mock.patch.object(cluster_replace, "open_operator_network", return_value=network):
            network.__aexit__.return_value = False
            if listens_at_old_address:
                with pytest.raises(SkyledgerError, match="still answers"):
                    cluster_replace.replace_node("a-store-0", address, path)
                return
            cluster_replace.replace_node("a-store-0", address, path)
    cluster = load_cluster(path)
    assert (cluster.nodes["a-store-0"].address, cluster.get_incarnation("a-store-0")) == (address, 1)
