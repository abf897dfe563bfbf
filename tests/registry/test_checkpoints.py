from random import Random

import pytest
from msgspec.structs import replace

from skyledger.ledger.rules import select_acceptable_blocks
from skyledger.protocol.ledger import Checkpoint, CheckpointBlock, Reassign, Receipt
from skyledger.protocol.records import MoveReason
from skyledger.registry.checkpoints import MAX_TARGET_AGE_S, CheckpointPlanner
from skyledger.registry.frontier import select_closed_receipts
from skyledger.registry.outbound import IDLE_TIMEOUT_S, MIN_OVERDUE_AGE_S, Handoff, OutboundLink
from tests.ledger.fixtures import BORDER, CAMPAIGN, I0, I1, LYRA, NORTHMOOR, P0, P1, WESTHAVEN, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph
from tests.registry.test_known_faults_cost import count_executed_lines

PEERS = [LYRA, WESTHAVEN]


def build_planner(blocks, ledger=None):
    site = SiteHarness(ledger)
    for block in blocks:
        site.seal_block(block)
    return site, CheckpointPlanner(site.campaign, dict.fromkeys(PEERS, 3))


def finish_handoffs(planner, handoffs):
    for handoff in handoffs:
        planner.finish_handoff(
            handoff, Receipt(handoff.offer.seal, handoff.site, handoff.offer.with_inputs), 0.0
        )


def run_with_idle_links(planner):
    handoffs = []
    for now in range(int(IDLE_TIMEOUT_S) + 5):
        for peer in PEERS:
            planner.record_traffic(peer, 1, now)
        handoffs += planner.start_handoffs(PEERS, now)
    return handoffs


def describe_handoffs(handoffs):
    return {handoff.offer.seal.manifest.block: handoff.offer.with_inputs for handoff in handoffs}


def test_only_frontier_images_cross_a_link():
    site, planner = build_planner([I0, I1, BORDER, P0])
    handoffs = planner.start_handoffs(PEERS, 0.0)
    assert describe_handoffs(handoffs) == {I0: False, P0: False, BORDER: True}
    assert planner.select_checkpoint() == []
    finish_handoffs(planner, handoffs)
    site.ledger.apply_command(NORTHMOOR, Checkpoint(CAMPAIGN, planner.select_checkpoint()))
    assert site.ledger.list_accepted_blocks() == [P0, I0, BORDER]


@pytest.mark.parametrize("is_receipt_late", [False, True])
def test_blocks_with_the_receipt_of_a_fenced_site_are_offered_again(is_receipt_late):
    _, planner = build_planner([I0, I1, BORDER, P0, P1])
    handoffs = planner.start_handoffs([LYRA], 0.0)
    finish_handoffs(planner, [] if is_receipt_late else handoffs)
    planner.set_fenced_sites(frozenset([LYRA]))
    planner.start_handoffs([], 1.0)
    finish_handoffs(planner, handoffs if is_receipt_late else [])
    assert planner.select_checkpoint() == []
    finish_handoffs(planner, planner.start_handoffs(PEERS, 2.0))
    assert [item.receipt.site for item in planner.select_checkpoint()] == [WESTHAVEN] * 5


def test_slow_frontier_does_not_delay_the_last_checkpoint():
    site, planner = build_planner([I0, I1, BORDER, P0])
    handoffs = planner.start_handoffs(PEERS, 0.0)
    site.seal_block(P1)
    handoffs += planner.start_handoffs(PEERS, 1.0)
    finish_handoffs(planner, [handoff for handoff in handoffs if not handoff.offer.with_inputs])
    assert len(planner.select_checkpoint()) == 5


def test_border_goes_to_its_reader():
    _, planner = build_planner(
        [BORDER], LedgerHarness([NORTHMOOR, WESTHAVEN, NORTHMOOR, WESTHAVEN, NORTHMOOR])
    )
    (handoff,) = planner.start_handoffs(PEERS, 0.0)
    assert (handoff.site, handoff.offer.with_inputs) == (WESTHAVEN, True)


def test_failed_handoff_moves_to_the_other_site():
    _, planner = build_planner([I0, BORDER, P0])
    failed = planner.start_handoffs(PEERS, 0.0)[0]
    planner.fail_handoff(failed, "timeout", 0.1)
    (retry,) = planner.start_handoffs(PEERS, 0.2)
    assert retry.offer == failed.offer and retry.site != failed.site
    planner.fail_handoff(retry, "disk full", 5.0)
    expected = f"has waited 9 s for a receipt; the offer to {retry.site} failed: disk full"
    assert planner.describe_handoff(failed.offer.seal, 9.0) == expected


def test_border_goes_to_the_third_site_once_its_reader_has_long_failed():
    _, planner = build_planner(
        [BORDER], LedgerHarness([NORTHMOOR, WESTHAVEN, NORTHMOOR, WESTHAVEN, NORTHMOOR])
    )
    sites = []
    for now in range(0, 20, 4):
        (handoff,) = planner.start_handoffs(PEERS, now)
        planner.fail_handoff(handoff, "its files are unreachable", now + 2.5)
        sites.append(handoff.site)
    assert sites == [WESTHAVEN, WESTHAVEN, WESTHAVEN, LYRA, WESTHAVEN]


def test_sealed_images_are_checkpointed_alone_above_the_unaccepted_limit():
    _, planner = build_planner([I0], LedgerHarness(max_unaccepted_jobs=50))
    assert describe_handoffs(planner.start_handoffs(PEERS, 0.0)) == {I0: True}


@pytest.mark.parametrize(("now", "expected_count"), [(1.0, 1), (60.0, 0)])
def test_recent_deliveries_widen_the_frontier_window(now, expected_count):
    graph = build_strip_graph(3)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph))
    for block in (*graph.inputs[1], 1):
        site.seal_block(block, input_bytes=10 << 20)
    progress = site.campaign.progress[1]
    site.campaign.seals[1] = progress.seal = replace(progress.seal, published_bytes=40 << 20)
    planner = CheckpointPlanner(site.campaign, {LYRA: 3})
    handoffs = planner.start_handoffs([LYRA], 0.0)
    assert sum(handoff.is_windowed for handoff in handoffs) == 1
    finish_handoffs(planner, [handoff for handoff in handoffs if not handoff.is_windowed])
    assert len(planner.start_handoffs([LYRA], now)) == expected_count


def test_overdue_handoff_is_hedged_once_and_either_receipt_counts():
    site, planner = build_planner([I0, I1, BORDER, P0])
    stuck, *others = planner.start_handoffs(PEERS, 0.0)
    finish_handoffs(planner, others)
    (hedge,) = run_with_idle_links(planner)
    assert hedge.offer == stuck.offer and hedge.site != stuck.site and hedge.started_at >= IDLE_TIMEOUT_S
    assert planner.describe_handoff(stuck.offer.seal, 60.0).count("is fetching") == 2
    assert [item.seal.manifest.block for item in planner.select_checkpoint()] == [BORDER]
    for handoff in (hedge, stuck):
        finish_handoffs(planner, [handoff])
        assert len(planner.select_checkpoint()) == 3
    site.ledger.apply_command(NORTHMOOR, Checkpoint(CAMPAIGN, planner.select_checkpoint()))
    assert site.ledger.list_accepted_blocks() == [P0, I0, BORDER]


def test_handoffs_that_are_queued_on_a_busy_link_are_not_hedged():
    _, planner = build_planner([I0, I1, BORDER, P0])
    planner.start_handoffs(PEERS, 0.0)
    for now in range(600):
        for peer in PEERS:
            planner.record_traffic(peer, 1 + now // 20, now - now % 20)  # One report arrives every 20 s.
        assert planner.start_handoffs(PEERS, now) == []


@pytest.mark.parametrize(("delivery_count", "is_overdue"), [(2, False), (3, True)])
def test_handoff_on_a_busy_link_is_overdue_after_many_later_deliveries(delivery_count, is_overdue):
    offer = build_planner([I0, BORDER, P0])[1].start_handoffs(PEERS, 0.0)[0].offer
    link, handoff = OutboundLink(3), Handoff(offer, LYRA, False, 0.0)
    link.add_handoff(handoff)
    for _ in range(delivery_count):
        link.record_delivery(Handoff(offer, LYRA, False, 1.0), 2.0)
    link.record_traffic(1, MIN_OVERDUE_AGE_S)
    link.mark_if_overdue(handoff, MIN_OVERDUE_AGE_S)
    assert handoff.is_overdue == is_overdue


def test_frontier_behind_a_stuck_sites_full_window_goes_to_the_third_site():
    graph = build_strip_graph(3)
    site = SiteHarness(LedgerHarness([NORTHMOOR] * graph.block_count, graph))
    for block in (*graph.inputs[1], 1):
        site.seal_block(block, input_bytes=10 << 20)
    planner = CheckpointPlanner(site.campaign, {LYRA: 3, WESTHAVEN: 30})
    planner._links[WESTHAVEN].offered_bytes = 100 << 20  # Keeps the stuck site the least loaded.
    handoffs = run_with_idle_links(planner)
    assert [each.site for each in handoffs if each.offer.with_inputs] == [LYRA, WESTHAVEN, WESTHAVEN]


def build_strip(shard_count):
    graph = build_strip_graph(shard_count)
    return build_planner([], LedgerHarness([NORTHMOOR] * graph.block_count, graph))


def seal_shards(site, shards, **arguments):
    for shard in shards:
        for block in (*site.campaign.graph.inputs[shard], shard):
            if block not in site.campaign.seals:
                site.seal_block(block, **arguments)


def test_last_handoff_on_a_fast_link_is_hedged_before_the_idle_timeout():
    site, planner = build_strip(20)
    seal_shards(site, range(20))
    stuck, *others = planner.start_handoffs(PEERS, 0.0)
    finish_handoffs(planner, others)
    (hedge,) = run_with_idle_links(planner)
    assert (hedge.offer, hedge.started_at) == (stuck.offer, MIN_OVERDUE_AGE_S)


def test_slow_transfer_does_not_delay_later_shards():
    site, planner = build_strip(4)
    seal_shards(site, [0], input_bytes=100)
    handoffs = planner.start_handoffs([LYRA], 0.0)
    finish_handoffs(planner, [each for each in handoffs if each.offer.seal.manifest.block != 0])
    seal_shards(site, [1, 2], input_bytes=100)
    finish_handoffs(planner, planner.start_handoffs([LYRA], MAX_TARGET_AGE_S))
    assert {item.seal.manifest.block for item in planner.select_checkpoint()} & {0, 1, 2, 3} == {1, 2}


def test_redone_block_needs_a_new_receipt():
    site, planner = build_planner([I0, BORDER, P0])
    finish_handoffs(planner, handoffs := planner.start_handoffs(PEERS, 0.0)[:2])
    assert I0 in describe_handoffs(handoffs)
    move = site.campaign.describe_move(I0, NORTHMOOR)
    site.ledger.apply_command(NORTHMOOR, Reassign(CAMPAIGN, MoveReason.LOSS, NORTHMOOR, [move]))
    site.copy_ledger()
    for block in (I0, P0):
        site.complete_jobs(block, range(site.campaign.graph.job_counts[block]), epoch=2)
        site.seal_block(block, epoch=2)
    assert describe_handoffs(planner.start_handoffs(PEERS, 1.0)) == {I0: False, P0: False}


def test_closed_receipts_agree_with_the_rules():
    site, random = build_strip(12)[0], Random(0)
    seal_shards(site, range(11))
    for _ in range(50):
        seals = [(block, seal) for block, seal in site.campaign.seals.items() if random.random() < 0.9]
        receipts = {block: Receipt(seal, LYRA, random.random() < 0.5) for block, seal in seals}
        candidates = {block: CheckpointBlock(item.seal, item, None) for block, item in receipts.items()}
        expected = select_acceptable_blocks(site.campaign.ledger, NORTHMOOR, candidates)
        assert [*select_closed_receipts(site.campaign, receipts).values()] == [
            item.receipt for item in expected
        ]


def test_planning_cost_is_independent_of_the_sealed_block_count():
    def measure_cost(shard_count):
        site, planner = build_strip(shard_count + 2)
        seal_shards(site, range(shard_count))
        planner.start_handoffs(PEERS, 0.0)
        seal_shards(site, [shard_count])
        return count_executed_lines(lambda: planner.start_handoffs(PEERS, 0.1))

    assert measure_cost(100) < 1.5 * measure_cost(10)


def test_negligible_borders_make_each_shard_acceptable_by_itself():
    site, planner = build_strip(3)
    seal_shards(site, range(3), input_bytes=0)
    handoffs = planner.start_handoffs(PEERS, 0.0)
    assert len(handoffs) == site.campaign.graph.block_count
    finish_handoffs(planner, [each for each in handoffs if each.offer.seal.manifest.block != 1])
    assert {item.seal.manifest.block for item in planner.select_checkpoint()} & {0, 1, 2} == {0, 2}
