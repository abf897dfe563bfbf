"""Correct clusters whose logs resemble a rehearsal's. A rule against rehearsals must not block them."""

import pytest

from tests.raft.cluster import ScriptedCluster
from tests.raft.disk import CrashingDisk


def run_term_after_reboot(cluster, leader):
    for number in cluster.numbers:
        cluster.reboot_node(number)
    cluster.run_term(leader, cluster.numbers)
    for _ in range(3):
        cluster.run_replication(leader, cluster.numbers)


@pytest.mark.parametrize(
    ("topology", "restored", "stopped"),
    [("3", [0, 1], []), ("3x3", [3, 4, 5], [6, 7, 8]), ("3x3", [0, 1, 3, 4, 5], [6, 7, 8])],
    ids=["backups of different times", "one site, third site lost", "two sites, third site lost"],
)
def test_group_resumes_from_backups_that_precede_a_reboot(topology, restored, stopped):
    cluster = ScriptedCluster(topology)
    backups = {number: cluster.nodes[number].disk.copy_contents() for number in restored}
    run_term_after_reboot(cluster, leader=2)
    for number, contents in backups.items():
        cluster.nodes[number].disk = CrashingDisk(contents)
    for number in cluster.numbers:
        cluster.reboot_node(number)
    for number in stopped:
        cluster.nodes[number].is_running = False
    assert cluster.run_until_recovered()


def test_repaired_node_votes_for_a_log_with_a_nonce_of_its_lost_disk():
    cluster = ScriptedCluster("3")
    cluster.reboot_node(2)
    cluster.run_term(1, cluster.numbers)
    lost_nonce = cluster.nodes[2].state.nonce
    cluster.run_term(0, cluster.numbers)
    cluster.wipe_node(2)
    assert cluster.run_until_recovered()
    cluster.run_term(1, {0, 1})
    state = cluster.nodes[1].state
    assert state.log.collect_nonces(state.commit_index)["2"] == lost_nonce
    cluster.nodes[0].is_running = False
    cluster.nodes[1].core.step_down()
    assert cluster.run_until_recovered()
