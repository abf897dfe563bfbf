"""Which failures a group survives, which make it wait, and which exceed the fault budget."""

import pytest

from tests.raft import counterexamples as scripts
from tests.raft.cluster import ScriptedCluster

# Topology, stopped nodes, and batches of nodes that reboot together. Node 0 leads at first.
RESUMING_CASES = {
    "rolling reboot of 3": ("3", (), [[0], [1], [2]]),
    "rolling reboot of 5": ("5", (), [[number] for number in range(5)]),
    "rolling reboot, one site down": ("3x3", (6, 7, 8), [[number] for number in range(6)]),
    "rolling reboot, one node down": ("5", (4,), [[0], [1], [2], [3]]),
    "both followers reboot": ("3", (), [[1, 2]]),
    "all 3 reboot": ("3", (), [range(3)]),
    "all 5 reboot": ("5", (), [range(5)]),
    "all sites reboot": ("3x3", (), [range(9)]),
    "all sites reboot, one node down": ("3x3", (8,), [range(8)]),
    "one site reboots, one site down": ("3x3", (6, 7, 8), [[3, 4, 5]]),
    "one site down, one node down at each other": ("3x3", (2, 5, 6, 7, 8), [[]]),
}

# Topology, stopped nodes, and nodes that reboot.
WAITING_CASES = {
    "follower down, follower reboots": ("3", (2,), [1]),
    "leader down, follower reboots": ("3", (0,), [1]),
    "two down, one reboots": ("5", (3, 4), [1]),
    "one of 3 down, the others reboot": ("3", (2,), [0, 1]),
    "one of 5 down, the others reboot": ("5", (4,), range(4)),
    "one site and one node down, its peer reboots": ("3x3", (5, 6, 7, 8), [4]),
}

for_waiting_cases = pytest.mark.parametrize(
    ("topology", "stopped", "restarted"), WAITING_CASES.values(), ids=WAITING_CASES
)


def create_cluster(topology, stopped):
    cluster = ScriptedCluster(topology)
    for number in stopped:
        cluster.nodes[number].is_running = False
    return cluster


@pytest.mark.parametrize(("topology", "stopped", "batches"), RESUMING_CASES.values(), ids=RESUMING_CASES)
def test_group_resumes_unaided(topology, stopped, batches):
    cluster = create_cluster(topology, stopped)
    for batch in batches:
        for number in batch:
            cluster.reboot_node(number)
        assert cluster.run_until_recovered()


@for_waiting_cases
@pytest.mark.parametrize("start_node", [ScriptedCluster.reboot_node, ScriptedCluster.wipe_node])
def test_group_waits_until_a_node_returns_or_is_replaced(topology, stopped, restarted, start_node):
    cluster = create_cluster(topology, stopped)
    for number in restarted:
        cluster.reboot_node(number)
    commit_index = cluster.checker.commit_index
    assert not cluster.run_until_recovered()
    assert cluster.checker.commit_index == commit_index
    assert cluster.nodes[restarted[0]].core.list_awaited_nodes() == list(map(str, stopped))

    for number in stopped if len(cluster.sites) == 1 else stopped[:1]:
        start_node(cluster, number)
    assert cluster.run_until_recovered()


@for_waiting_cases
def test_warm_restart_does_not_wait(topology, stopped, restarted):
    cluster = create_cluster(topology, stopped)
    for number in restarted:
        cluster.nodes[number].start_process()
    assert cluster.run_until_recovered()


@pytest.mark.parametrize(
    ("topology", "script", "expected_outcome"),
    [
        ("3", scripts.wipe_majority, "stalled"),
        ("3", scripts.roll_back_and_wipe, "violation"),
        ("3x3", scripts.roll_back_site, "violation"),
    ],
)
def test_outcome_beyond_the_fault_budget(topology, script, expected_outcome):
    assert scripts.run_script(ScriptedCluster(topology), script) == expected_outcome
