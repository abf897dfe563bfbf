"""Schedules that break Raft when one rule is missing. Random search rarely finds the longer ones."""

from collections.abc import Callable

from skyledger.raft.directory import SEGMENT
from skyledger.raft.messages import VoteReply, VoteRequest
from tests.raft.cluster import Node, SafetyError, ScriptedCluster

Script = Callable[[ScriptedCluster], None]


def run_script(cluster: ScriptedCluster, script: Script) -> str:
    try:
        script(cluster)
        return "recovered" if cluster.run_until_recovered() else "stalled"
    except SafetyError:
        return "violation"


def list_segments(node: Node) -> list[str]:
    return sorted(path for path in node.disk.inodes if path.endswith(SEGMENT))


def forget_entry(cluster: ScriptedCluster) -> None:
    """Node 1 forgets a committed entry, then votes for node 2, which never had it."""
    cluster.run_replication(0, {0, 1})
    cluster.roll_back_node(1)
    cluster.run_term(2, {1, 2})


def forget_term(cluster: ScriptedCluster) -> None:
    """Node 1 forgets term 2, then acknowledges an entry of the deposed leader."""
    cluster.run_term(2, {1, 2})
    cluster.roll_back_node(1)
    cluster.run_replication(0, {0, 1})


def repeat_candidacy(cluster: ScriptedCluster) -> None:
    """Node 1 forgets that it led term 2, and asks for the same votes again."""
    cluster.run_election(1, {1, 2}, is_connected=False)
    for body_type, sender, target in ((VoteRequest, 1, 0), (VoteRequest, 1, 2), (VoteReply, 2, 1)):
        cluster.deliver_message(cluster.find_messages(body_type, sender, target)[-1])
        cluster.exchange_messages(())
    cluster.roll_back_node(1)
    cluster.run_election(1, {0, 1, 2})


def replay_votes(cluster: ScriptedCluster) -> None:
    """Node 1 forgets that it led term 2, campaigns for it again, and receives its old votes."""
    cluster.run_term(1, {0, 1, 2})
    votes = cluster.find_messages(VoteReply, 0, 1) + cluster.find_messages(VoteReply, 2, 1)
    cluster.roll_back_node(1)
    cluster.run_election(1, {0, 1, 2})
    cluster.replay_messages(votes)


def accumulate_acks(cluster: ScriptedCluster) -> None:
    """One node at a time rolls back, acknowledges the deposed leader, and is repaired by the new one."""
    cluster.run_term(1, {1, 2, 3, 4})
    _roll_back_in_turn(cluster)


def accumulate_read_acks(cluster: ScriptedCluster) -> None:
    """As `accumulate_acks`, while the deposed leader waits to confirm a read."""
    cluster.run_term(1, {1, 2, 3, 4})
    cluster.start_read(cluster.nodes[0])
    _roll_back_in_turn(cluster)


def _roll_back_in_turn(cluster: ScriptedCluster) -> None:
    for number in (2, 3, 4, 1):
        assert all(node.is_voter for node in cluster.nodes)
        cluster.roll_back_node(number)
        cluster.run_replication(0, {0, number})
        cluster.run_replication(1, {1, 2, 3, 4})


def accumulate_votes(cluster: ScriptedCluster) -> None:
    """One node at a time rolls back, votes for the loser of term 2, and is repaired by the winner."""
    cluster.run_election(4, {3, 4})
    cluster.run_term(0, {0, 1, 2, 3})
    for number in (1, 2, 0):
        assert all(node.is_voter for node in cluster.nodes)
        cluster.roll_back_node(number)
        cluster.replay_messages(cluster.find_messages(VoteRequest, 4, number))
        cluster.run_replication(0, {0, 1, 2, 3})


def compact_nonce_entry(cluster: ScriptedCluster) -> None:
    """The entry with the nonce of node 2 is compacted before node 2 receives it."""
    leader, follower = cluster.nodes[0], cluster.nodes[2]
    cluster.wipe_node(2)
    cluster.deliver_message(follower.state.build_message("0", VoteRequest(True, 0, 0)))
    cluster.run_replication(0, {0, 1})
    leader.compact_log(leader.applied_index, leader.digest)


def wipe_site(cluster: ScriptedCluster) -> None:
    _damage_site(cluster, cluster.wipe_node)


def roll_back_site(cluster: ScriptedCluster) -> None:
    _damage_site(cluster, cluster.roll_back_node)


def corrupt_site(cluster: ScriptedCluster) -> None:
    """The site's logs are corrupt from the last frame that the third site also has."""
    paths = [list_segments(node)[-1] for node in cluster.nodes]
    sizes = [len(node.disk.inodes[path].data) for node, path in zip(cluster.nodes, paths, strict=True)]

    def corrupt_node(number: int) -> None:
        cluster.nodes[number].disk.flip_bit(paths[number], sizes[number] - 1)
        cluster.reboot_node(number)

    _damage_site(cluster, corrupt_node)


def _damage_site(cluster: ScriptedCluster, damage_node: Callable[[int], None]) -> None:
    """The second site loses an entry that only the first also has, then votes with the third."""
    cluster.run_replication(0, range(6))
    for number in (3, 4, 5):
        damage_node(number)
    cluster.run_term(6, range(3, 9))


def resume_replaced_machine(cluster: ScriptedCluster) -> None:
    """Node 0 commits with the replacement of node 2, then the old machine votes for node 1."""
    cluster.nodes[2] = _replace_machine(cluster)
    cluster.run_term(1, {1, 2})


def forget_replacement(cluster: ScriptedCluster) -> None:
    """As `resume_replaced_machine`, after node 1 has compacted its log and restarted."""
    cluster.nodes[2], node = _replace_machine(cluster), cluster.nodes[1]
    node.compact_log(node.applied_index, node.digest)
    cluster.exchange_messages(())
    node.start_process()
    cluster.run_term(1, {1, 2})


def reboot_replaced_machine(cluster: ScriptedCluster) -> None:
    """The old machine of node 2 boots with the new cluster file, and node 1 makes it a second voter."""
    old_machine = _replace_machine(cluster)
    replacement, cluster.nodes[2] = cluster.nodes[2], old_machine
    old_machine.incarnation = replacement.incarnation
    cluster.reboot_node(2)
    cluster.run_replication(0, {0, 1})
    cluster.run_term(1, {0, 1, 2})
    cluster.run_replication(1, {1, 2})
    cluster.nodes[2] = replacement
    cluster.run_term(0, {0, 2})


def _replace_machine(cluster: ScriptedCluster) -> Node:
    """Return the old machine of node 2. Its replacement becomes a voter, and never reaches node 1."""
    old_machine = cluster.nodes[2]
    cluster.nodes[2] = old_machine.create_replacement()
    for group in ({0, 2}, {0, 1}, {0, 2}, {0, 2}):
        cluster.run_replication(0, group)
    assert cluster.nodes[2].is_voter
    return old_machine


def tear_all_logs(cluster: ScriptedCluster) -> None:
    for node in cluster.nodes:
        inode = node.disk.inodes[list_segments(node)[-1]]
        inode.data = inode.synced_data = inode.data + b"torn frame"
        cluster.reboot_node(node.number)


def wipe_majority(cluster: ScriptedCluster) -> None:
    cluster.wipe_node(1)
    cluster.wipe_node(2)


def roll_back_and_wipe(cluster: ScriptedCluster) -> None:
    cluster.run_replication(0, {0, 1})
    cluster.wipe_node(0)
    cluster.roll_back_node(1)
