"""R12.9: nodes whose committed entries differ neither elect nor follow each other."""

import contextlib
import itertools
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.deploy.backup.restoration import mark_as_restored
from skyledger.raft.errors import InvariantError
from skyledger.raft.log import Log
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


def fork_history(newer_term_count, restored_term_count, first_run=contextlib.nullcontext):
    """Return a cluster whose nodes 0 to 5 were rolled back, and have run without nodes 6 to 8."""
    with first_run():
        cluster = UncheckedCluster("3x3")
        for _ in range(newer_term_count):
            cluster.run_term(6, cluster.numbers)
        for number in range(6, 9):
            cluster.nodes[number].core.step_down()
    for number in range(6):
        cluster.roll_back_node(number)
    for _ in range(restored_term_count):
        cluster.run_term(0, range(6))
    return cluster


def compact_logs(cluster, numbers, index):
    """The nodes then restart, so that only their disks have the history."""
    for number in numbers:
        cluster.nodes[number].compact_log(min(index, cluster.nodes[number].state.commit_index), b"state")
    cluster.exchange_messages(())
    for number in numbers:
        cluster.nodes[number].start_process()


def check_newer_site_is_refused(cluster):
    expected = [node.state.log.compute_fingerprint(node.state.commit_index) for node in cluster.nodes]
    cluster.run_election(6, cluster.numbers)
    cluster.run_ticks(40)
    assert sorted(cluster.refusals) == [6, 7, 8]
    assert [
        node.state.log.compute_fingerprint(each.index)
        for node, each in zip(cluster.nodes, expected, strict=True)
    ] == expected
    assert any(node.core.leader for node in cluster.nodes[:6])


@pytest.mark.slow
@pytest.mark.parametrize(("newer_term_count", "restored_term_count"), [(1, 1), (1, 3), (3, 1), (3, 3)])
def test_fork_is_refused_wherever_either_side_has_compacted(newer_term_count, restored_term_count):
    nodes = fork_history(newer_term_count, restored_term_count).nodes
    for restored_index, newer_index in itertools.product(
        *(range(nodes[number].state.commit_index + 1) for number in (0, 6))
    ):
        cluster = fork_history(newer_term_count, restored_term_count)
        compact_logs(cluster, range(6), restored_index)
        compact_logs(cluster, range(6, 9), newer_index)
        check_newer_site_is_refused(cluster)


@contextlib.contextmanager
def run_earlier_build():
    """b6e99315 marked no entry, and kept no history in a snapshot."""
    build_snapshot = Log.build_snapshot
    with (
        mock.patch("skyledger.raft.leader.HISTORY_MARK", b""),
        mock.patch.object(Log, "build_snapshot", lambda *each: replace(build_snapshot(*each), history=[])),
    ):
        yield


def test_fork_after_an_upgrade_is_refused_by_the_snapshot_of_an_earlier_build():
    cluster = fork_history(5, 1, run_earlier_build)
    with run_earlier_build():
        compact_logs(cluster, range(6, 9), 100)
    check_newer_site_is_refused(cluster)


@pytest.mark.parametrize("first_run", [contextlib.nullcontext, run_earlier_build])
def test_node_that_lags_behind_a_snapshot_catches_up(first_run):
    with first_run():
        cluster = UncheckedCluster("3")
        for number in (0, 1, 0):
            cluster.reboot_node(2)
            cluster.run_term(number, (0, 1))
        compact_logs(cluster, (0, 1), 100)
    cluster.run_ticks(40)
    assert not cluster.refusals and all(node.is_voter for node in cluster.nodes)
    assert cluster.nodes[2].state.log.history == cluster.nodes[0].state.log.history


def test_snapshot_of_another_history_is_not_installed_although_the_leader_hears_no_reply():
    cluster = fork_history(1, 3)
    leader, node = cluster.nodes[0], cluster.nodes[6]
    leader.compact_log(leader.state.commit_index, b"")
    cluster.exchange_messages(())
    expected = cluster.read_committed_entries(6)
    leader.core.leader.handle_tick()
    for message in leader.take_messages():
        if message.target == "6":
            node.core.handle_message(message)
    assert node.core.list_diverged_nodes() == ["0"] and cluster.read_committed_entries(6) == expected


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
