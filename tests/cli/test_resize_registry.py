import json

import pytest

from skyledger.config.cluster import load_cluster
from skyledger.node.stamp import build_stamp, check_membership
from skyledger.system.errors import NodeRefusedError


def test_resize_is_repeatable_and_keeps_the_ledger_and_the_stamps(run_command, cluster_path):
    def resize_registry(*addresses):
        options = [f"--add={address}" for address in addresses]
        return run_command(
            "cluster", "resize-registry", "lyra", "--json", f"--cluster={cluster_path}", *options
        )

    old_cluster = load_cluster(cluster_path)
    assert json.loads(resize_registry("127.0.0.1:7100", "127.0.0.1:7101").stdout)["is_changed"]
    assert not json.loads(resize_registry("127.0.0.1:[7100-7101]").stdout)["is_changed"]
    assert "has 5 registry nodes, the maximum" in resize_registry("a:1", "b:1").stderr
    cluster = load_cluster(cluster_path)
    assert cluster.nodes["lyra-registry-4"].port == 7101
    assert cluster.ledger_members == old_cluster.ledger_members
    assert cluster.compute_digest() != old_cluster.compute_digest()
    check_membership(stamp := build_stamp(old_cluster, "lyra-registry-0", "id"), cluster)
    assert build_stamp(cluster, "lyra-registry-3", "id").follows_ledger

    cluster_path.write_text(cluster_path.read_text().replace("initial_registry_count = 3", ""))
    with pytest.raises(NodeRefusedError, match="cluster resize-registry"):
        check_membership(stamp, load_cluster(cluster_path))


@pytest.mark.parametrize(
    ("addresses", "message"),
    [
        (["a:1"], "expected 2 different addresses"),
        (["a:1", "a:1"], "expected 2 different addresses"),
        (["a:1", "127.0.0.1:7005"], "already used by westhaven-registry-0"),
        (["a:1", "b"], "--add"),
    ],
)
def test_wrong_addresses_change_nothing(run_command, cluster_path, addresses, message):
    text, options = cluster_path.read_text(), [f"--add={address}" for address in addresses]
    result = run_command("cluster", "resize-registry", "lyra", f"--cluster={cluster_path}", *options)
    assert (result.exit_code, message in result.stderr, cluster_path.read_text()) == (2, True, text)


def test_only_voting_site_cannot_grow(run_command, cluster_path):
    cluster_path.write_text(text := f'ledger_sites = ["lyra"]\n{cluster_path.read_text()}')
    result = run_command("cluster", "resize-registry", "lyra", f"--cluster={cluster_path}", "--add=a:[1-2]")
    assert (result.exit_code, "only voting site" in result.stderr, cluster_path.read_text()) == (
        2,
        True,
        text,
    )
