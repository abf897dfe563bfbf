"""Entries, batches and callbacks have bounds that depend on neither the plan nor the cluster's age."""

from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.frontend.workers import WorkerTable
from skyledger.protocol.control import Cancel, PrepareSupersession
from skyledger.protocol.frontend import MAX_BATCH_BYTES, RelayedReply, ReplyBatch
from skyledger.protocol.ledger import Checkpoint, LedgerDelta
from skyledger.protocol.work import HeldLease, PollReply, PollRequest
from skyledger.registry import checkpoints, entries
from skyledger.registry.leader import receiving
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.scheduling.sessions import Session
from tests.ledger.fixtures import CAMPAIGN, NORTHMOOR, PIPELINE, WESTHAVEN, LedgerHarness, build_seal
from tests.registry.fixtures import SiteHarness, build_strip_graph
from tests.registry.test_checkpoints import PEERS, build_planner, finish_handoffs
from tests.registry.test_known_faults_cost import count_executed_lines


def build_ledger(shard_count, shard_owner=NORTHMOOR):
    graph = build_strip_graph(shard_count, interior_jobs=10)
    return LedgerHarness([shard_owner] * shard_count + [NORTHMOOR] * (2 * shard_count - 1), graph)


def accept_images(ledger):
    graph = ledger.campaign.graph
    seals = [build_seal(block) for block in range(graph.shard_count, graph.block_count)]
    assert ledger.accept_blocks(NORTHMOOR, *seals).refusal is None
    return seals


def test_delta_in_parts_is_atomic_across_a_failover_and_a_snapshot(monkeypatch):
    def split_delta():
        return list(entries.split_delta(ledger.machine.ledger.build_delta(base_sequence), 4))

    monkeypatch.setattr(entries, "MAX_DELTA_PART_BYTES", 500)
    site = SiteHarness(ledger := build_ledger(20))
    base_sequence, observed = site.machine.ledger.sequence, []
    accept_images(ledger)
    for entry in split_delta()[:2]:  # The leader then fails.
        site.apply_entry(entry)
    ledger.commit_action(PrepareSupersession())
    *parts, last_part = split_delta()
    for entry in parts:
        assert len(entries.ENTRY_CODEC.encode(entry)) < 550
        site.apply_entry(entry)
    assert site.machine.ledger.sequence == base_sequence
    assert not site.campaign.ledger.accepted_blocks
    snapshot, site.machine = site.machine.take_snapshot(), RegistryMachine(NORTHMOOR)
    site.machine.restore(snapshot)
    site.machine.observers.append(observed.append)
    site.apply_entry(last_part)
    assert site.campaign.ledger.records == ledger.campaign.records
    assert site.campaign.ledger.is_paused
    assert list(map(type, observed)) == [LedgerDelta]


@pytest.mark.parametrize("awaits_supersession", [False, True])
def test_backlog_is_accepted_in_bounded_checkpoints(monkeypatch, awaits_supersession):
    monkeypatch.setattr(checkpoints, "MAX_TARGET_BLOCKS", 10)
    ledger = build_ledger(40)
    site, planner = build_planner([*range(40, 119), *range(40)], ledger)
    if awaits_supersession:
        ledger.commit_action(PrepareSupersession())
    for now in range(0, 3000, 30):
        site.copy_ledger()
        while handoffs := planner.start_handoffs(PEERS, now):
            finish_handoffs(planner, handoffs)
        blocks = planner.select_checkpoint()
        assert len(blocks) <= 23
        assert ledger.apply_command(NORTHMOOR, Checkpoint(CAMPAIGN, blocks)).refusal is None
    assert ledger.campaign.is_complete


def build_receiver(site):
    repairer = Mock(find_blocks_to_copy=lambda _: BitMap())
    return receiving.Receiver(Mock(machine=site.machine), repairer, Mock(), Mock())


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_first_scan_of_a_term_has_a_bounded_cost(monkeypatch, is_cancelled):
    def measure_cost(shard_count):
        seals = accept_images(ledger := build_ledger(shard_count, WESTHAVEN))
        if is_cancelled:
            ledger.commit_action(Cancel())
        receiver = build_receiver(SiteHarness(ledger, WESTHAVEN))
        line_count = count_executed_lines(lambda: receiver.list_missing_inputs(CAMPAIGN))
        while (manifests := receiver.list_missing_inputs(CAMPAIGN)) is None:
            pass
        assert manifests == ([] if is_cancelled else [seal.manifest for seal in seals])
        return line_count

    monkeypatch.setattr(receiving, "BLOCKS_PER_SCAN_STEP", 16)
    assert measure_cost(500) < 1.5 * measure_cost(50)


def test_batch_of_replies_has_one_copy_of_the_pipeline():
    first = replace(PIPELINE, parameters={"crosstalk": "0" * 1_000_000})
    pipelines = [first] * 100 + [None, replace(first, version="2")]
    expected = [RelayedReply("w", 1, PollReply(1, None, [], [], pipeline)) for pipeline in pipelines]
    expected.insert(1, RelayedReply("lost", 1, "a refusal"))
    session, batches = Session("store", 1, replies=list(expected)), []
    while session.replies:
        replies, pipeline = session.take_replies()
        batches.append(msgspec.msgpack.encode(ReplyBatch(replies, 0.0, True, pipeline)))
    assert sum(map(len, batches)) < 2_100_000
    decoded = [msgspec.msgpack.decode(data, type=ReplyBatch) for data in batches]
    assert [item for batch in decoded for item in batch.iterate_replies()] == expected


def test_batch_of_polls_is_bounded_in_bytes():
    table, names = WorkerTable(), [f"w{index}" for index in range(20)]
    lease = HeldLease(1, 0, 1, bytes(MAX_BATCH_BYTES // 4), b"", 0.0)
    for name in names:
        table.record_poll(PollRequest(name, 1, 1, CAMPAIGN, [lease], [], []), 0.0)
    batches = list(iter(lambda: table.take_changes(0.0), []))
    assert max(map(len, batches)) == 4
    assert [poll.request.worker for batch in batches for poll in batch] == names
