"""R12.9: nodes whose committed entries differ neither elect nor follow each other."""

from unittest import mock

import pytest

from skyledger.deploy.backup.restoration import mark_as_restored
from skyledger.raft.errors import InvariantError
from tests.raft.cluster import GROUP, SafetyChecker, ScriptedCluster


class UncheckedCluster(ScriptedCluster):
    """Has two histories, which `SafetyChecker` would reject. Records the nodes that exit."""

    def __init__(self, topology):
        self.refusals = {}
        super().__init__(topology)
        self.checker = SafetyChecker()
        self.checker.check_node = lambda _node: None

    def deliver_message(self, message):
        node = self.nodes[int(message.target)]
        if node.is_running:
            try:
                node.core.handle_message(message)
            except InvariantError as error:
                node.is_running, self.refusals[node.number] = False, error
            else:
                self.process_output(node)

    def run_ticks(self, tick_count):
        for _ in range(tick_count):
            for node in self.nodes:
                if node.is_running:
                    node.core.handle_tick()
            self.exchange_messages(self.numbers)

    def read_committed_entries(self, number):
        node = self.nodes[number]
        entries = map(node.state.log.get_entry, range(1, node.state.commit_index + 1))
        return [(entry.term, entry.nonces, node.load_payload(entry.payload)) for entry in entries]


@pytest.mark.parametrize("restored_term_count", [1, 2, 5])
@pytest.mark.parametrize("newer_term_count", [1, 2, 5])
def test_site_that_was_not_restored_exits_and_changes_no_committed_entry(
    newer_term_count, restored_term_count
):
    cluster, restored, newer = UncheckedCluster("3x3"), range(6), range(6, 9)
    for _ in range(newer_term_count):
        cluster.run_term(6, cluster.numbers)
    for number in restored:
        cluster.roll_back_node(number)
    for _ in range(restored_term_count):
        cluster.run_term(0, restored)
    expected = list(map(cluster.read_committed_entries, cluster.numbers))
    cluster.run_ticks(100)
    assert sorted(cluster.refusals) == list(newer)
    assert all(error.exit_code == 4 and "has diverged" in str(error) for error in cluster.refusals.values())
    for number, entries in enumerate(expected):
        assert cluster.read_committed_entries(number)[: len(entries)] == entries
    assert any(cluster.nodes[number].core.leader for number in restored)


def test_directory_of_a_copy_cannot_win_an_election_and_rejoins_once_it_is_emptied():
    cluster, rehearsal = UncheckedCluster("3"), UncheckedCluster("3")
    cluster.run_replication(0, cluster.numbers)
    for number in rehearsal.numbers:
        rehearsal.reboot_node(number)
    for _ in range(5):
        rehearsal.run_term(2, rehearsal.numbers)
    cluster.nodes[2].disk = rehearsal.nodes[2].disk
    cluster.reboot_node(2)
    cluster.nodes[0].core.step_down()
    expected = cluster.read_committed_entries(0)
    cluster.run_election(2, cluster.numbers)
    cluster.run_ticks(100)
    assert list(cluster.refusals) == [2]
    cluster.wipe_node(2)
    cluster.run_ticks(100)
    assert all(node.is_voter for node in cluster.nodes)
    assert cluster.read_committed_entries(2)[: len(expected)] == expected


def restore_site_beside_lagging_site(*, is_marked):
    """Return a cluster whose nodes 3 to 5 are down, and the entries that only they still have."""
    cluster = UncheckedCluster("3x3")
    cluster.run_term(0, range(6))
    expected = cluster.read_committed_entries(0)
    for number in range(3):
        cluster.roll_back_node(number)
        if is_marked:
            with mock.patch("skyledger.deploy.backup.restoration.LEDGER_GROUP", GROUP):
                mark_as_restored(cluster.nodes[number].disk, 0, rolls_back_ledger=False)
            cluster.nodes[number].start_process()  # It fsyncs the removal.
    for number in cluster.numbers:
        cluster.reboot_node(number)
    for number in range(3, 6):
        cluster.nodes[number].is_running = False
    cluster.run_ticks(100)
    return cluster, expected


def test_site_that_is_marked_as_restored_waits_for_both_other_sites():
    cluster, expected = restore_site_beside_lagging_site(is_marked=True)
    assert not any(node.core.leader for node in cluster.nodes)
    for number in range(3, 6):
        cluster.reboot_node(number)
    cluster.run_ticks(100)
    assert all(node.is_voter for node in cluster.nodes)
    assert cluster.read_committed_entries(0)[: len(expected)] == expected


def test_diverged_nodes_are_listed_until_they_rejoin():
    def list_diverged_nodes():
        return {peer for node in cluster.nodes if node.is_running for peer in node.core.list_diverged_nodes()}

    cluster, _ = restore_site_beside_lagging_site(is_marked=False)
    for number in range(3, 6):
        cluster.reboot_node(number)
    cluster.run_ticks(100)
    assert list_diverged_nodes() == {"3", "4", "5"}
    leader = next(node for node in cluster.nodes if node.core.leader)
    for number in range(3, 6):
        cluster.wipe_node(number)
    for _ in range(3):  # The followers hear only the leader.
        cluster.run_replication(leader.number, cluster.numbers)
    assert not list_diverged_nodes()
