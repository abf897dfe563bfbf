"""Open bugs of restores from a backup."""

import pytest
from tests.raft.test_divergence import restore_site_beside_lagging_site

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(raises=AssertionError, reason="an unmarked restore looks like a reboot of the site")
def test_site_that_is_restored_without_the_runbook_elects_no_leader_with_a_lagging_site():
    cluster, _ = restore_site_beside_lagging_site(is_marked=False)
    assert not any(node.core.leader for node in cluster.nodes)
