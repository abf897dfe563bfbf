"""Open bugs of rehearsals that ran on a copy of the cluster's data."""

import pytest
from tests.raft.test_divergence import UncheckedCluster

pytestmark = pytest.mark.known_bug


@pytest.mark.xfail(
    raises=AssertionError, reason="1.2: a copy's log that extends the cluster's has not diverged"
)
def test_directory_of_a_copy_loses_the_election_of_a_cluster_that_has_not_run_since():
    cluster, rehearsal = UncheckedCluster("3"), UncheckedCluster("3")
    for number in cluster.numbers:
        cluster.reboot_node(number)
        rehearsal.reboot_node(number)
    rehearsal.run_term(2, rehearsal.numbers)
    cluster.nodes[2].disk = rehearsal.nodes[2].disk
    for number in cluster.numbers:
        cluster.reboot_node(number)
    cluster.run_ticks(100)
    assert not cluster.nodes[2].core.leader
