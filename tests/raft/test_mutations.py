"""Each counterexample is harmless under R11 and R12, and fails once its rule is disabled."""

from dataclasses import dataclass

import msgspec
import pytest

from skyledger.raft import recovery, storage
from skyledger.raft.core import RaftCore
from skyledger.raft.directory import GroupDirectory
from skyledger.raft.election import Election
from skyledger.raft.leader import Leader, Peer
from skyledger.raft.log import Log
from skyledger.raft.quorum import Membership, Status
from skyledger.raft.state import NodeState
from skyledger.raft.storage import LogStorage, initialize_group
from tests.raft import counterexamples as scripts
from tests.raft.cluster import GROUP, SafetyError, ScriptedCluster
from tests.raft.simulator import run_seed

recover_state = LogStorage.recover_state
set_snapshot = Log.set_snapshot
is_replicated = Leader._is_replicated


def count_any_majority(self, nodes, replies):
    return sum(node in replies for node in nodes) > len(nodes) // 2


def count_blank_nodes(self, nodes, replies):
    statuses = [replies.get(node) for node in nodes]
    return statuses.count(Status.VOTER) > len(nodes) // 2 or None not in statuses


def commit_by_voters_only(self, index):
    return is_replicated(self, index) and any(peer.status is Status.VOTER for peer in self._peers.values())


def start_as_voter(self, new_nonce):
    return msgspec.structs.replace(recover_state(self, new_nonce), status=Status.VOTER)


def vote_by_name(self, message):
    voted_for = self._state.hard_state.voted_for
    return voted_for is None or voted_for[0] == message.sender


def ignore_join_index(self, index):
    return index <= self.stream.match_index


def ignore_join_read_sequence(self, sequence):
    return self.join_index <= self.stream.match_index and sequence <= self.read_sequence


def keep_match_index(self, name, nonce):
    self._append_nonces({name: nonce})


def drop_snapshot_nonces(self, snapshot):
    set_snapshot(self, msgspec.structs.replace(snapshot, nonces={}))


def promote_without_nonce(self):
    if self.state.status is Status.VOTER or self.follower is None:
        return False
    return self.state.log.durable_index >= self.follower.leader_commit_index


def promote_before_commit(self):
    state = self.state
    has_nonce = state.nonce in state.log.collect_nonces(state.log.durable_index).values()
    return state.status is not Status.VOTER and has_nonce


def initialize_implicitly(self, new_nonce):
    if not self._directory.disk.inodes:
        initialize_group(self._directory.disk, GROUP)
    return recover_state(self, new_nonce)


def keep_configured_incarnation(incarnation, new_nonce):
    return new_nonce


def return_true(*arguments):
    return True


def return_false(*arguments):
    return False


@dataclass
class Mutation:
    rule: str
    owner: object
    attribute: str
    replacement: object
    topology: str
    script: scripts.Script
    expected_outcome: str = "violation"


MUTATIONS = [
    Mutation("R11", Membership, "has_site_quorum", count_any_majority, "3", scripts.forget_entry),
    Mutation("R11", Membership, "has_site_quorum", count_any_majority, "3", scripts.forget_term),
    Mutation("R11", Membership, "has_site_quorum", count_blank_nodes, "3x3", scripts.wipe_site),
    Mutation("R11", Leader, "_is_replicated", commit_by_voters_only, "3", scripts.tear_all_logs, "stalled"),
    Mutation("R12", LogStorage, "recover_state", start_as_voter, "3", scripts.forget_entry),
    Mutation("R12.1", RaftCore, "_has_valid_echo", return_true, "3", scripts.replay_votes),
    Mutation("R12.2", Election, "_can_vote_for", vote_by_name, "3", scripts.repeat_candidacy),
    Mutation("R12.2", Election, "_is_in_electorate", return_true, "5", scripts.accumulate_votes),
    Mutation("R12.3", Peer, "has_acknowledged_index", ignore_join_index, "5", scripts.accumulate_acks),
    Mutation(
        "R12.3", Peer, "has_acknowledged_read", ignore_join_read_sequence, "5", scripts.accumulate_read_acks
    ),
    Mutation("R12.3", Leader, "handle_new_nonce", keep_match_index, "5", scripts.accumulate_acks),
    Mutation("R12.3", Log, "set_snapshot", drop_snapshot_nonces, "3", scripts.compact_nonce_entry, "stalled"),
    Mutation("R12.4", RaftCore, "_can_promote", promote_without_nonce, "3", scripts.forget_term),
    Mutation("R12.4", RaftCore, "_can_promote", promote_before_commit, "3", scripts.forget_term),
    Mutation("R12.5", recovery, "is_final_frame", return_false, "3", scripts.tear_all_logs, "stalled"),
    Mutation("R12.5", GroupDirectory, "set_blank", return_false, "3x3", scripts.corrupt_site),
    Mutation("R12.6", LogStorage, "recover_state", initialize_implicitly, "3x3", scripts.wipe_site),
    Mutation("R12.6", RaftCore, "_is_sender_replaced", return_false, "3", scripts.resume_replaced_machine),
    Mutation("R12.6", NodeState, "record_replacements", return_false, "3", scripts.forget_replacement),
    Mutation(
        "R12.6", storage, "build_nonce", keep_configured_incarnation, "3", scripts.reboot_replaced_machine
    ),
    Mutation("R12.7", LogStorage, "_is_disk_current", return_true, "3", scripts.forget_entry),
]


@pytest.mark.parametrize("mutation", MUTATIONS, ids=lambda case: f"{case.rule}-{case.script.__name__}")
def test_counterexample_fails_only_without_its_rule(mutation, monkeypatch):
    assert scripts.run_script(ScriptedCluster(mutation.topology), mutation.script) == "recovered"
    cluster = ScriptedCluster(mutation.topology)
    monkeypatch.setattr(mutation.owner, mutation.attribute, mutation.replacement)
    assert scripts.run_script(cluster, mutation.script) == mutation.expected_outcome


@pytest.mark.slow
@pytest.mark.parametrize(
    ("owner", "attribute", "replacement"),
    [
        (Membership, "has_site_quorum", count_any_majority),
        (Leader, "is_read_confirmed", return_true),
        (Election, "_can_vote_for", return_true),
    ],
)
def test_random_simulation_detects_mutation(owner, attribute, replacement, monkeypatch):
    monkeypatch.setattr(owner, attribute, replacement)
    with pytest.raises(SafetyError):
        for seed in range(500):
            run_seed("3", seed)
