"""The planner against links that serve their offers in order, at rates that may change."""

from collections import Counter

import pytest
from msgspec.structs import replace

from skyledger.protocol.ledger import Receipt
from skyledger.protocol.sites import Offer
from skyledger.registry.copy_routing import CopyRouter
from skyledger.registry.outbound import Handoff
from tests.ledger.fixtures import LYRA, WESTHAVEN, build_seal
from tests.registry.test_checkpoints import PEERS, build_strip, seal_shards

STEP_S = 0.5
SHARD_COUNT = 40
BLOCK_BYTES = 10_000_000
TOTAL_BYTES = SHARD_COUNT * BLOCK_BYTES


def run_handoffs(get_rates, stuck_blocks=()):
    """Seal a shard in each step. Return when all but `stuck_blocks` have a receipt, and the offered bytes."""
    site, planner = build_strip(SHARD_COUNT)
    queues, received_bytes, offered_bytes = {peer: [] for peer in PEERS}, Counter(), Counter()
    pending_shards = set(range(SHARD_COUNT)).difference(stuck_blocks)
    for step in range(2000):
        now = step * STEP_S
        if step < SHARD_COUNT:
            seal_shards(site, [step], input_bytes=0)
            progress = site.campaign.progress[step]
            site.campaign.seals[step] = progress.seal = replace(progress.seal, published_bytes=BLOCK_BYTES)
        for handoff in planner.start_handoffs(PEERS, now):
            queues[handoff.site].append([handoff, handoff.offer.size])
            offered_bytes[handoff.site] += handoff.offer.size
        for peer, queue in queues.items():
            credit_bytes = int(get_rates(now)[peer] * STEP_S)
            for item in list(queue):
                handoff, block = item[0], item[0].offer.seal.manifest.block
                size = 0 if block in stuck_blocks else min(item[1], credit_bytes)
                item[1] -= size
                credit_bytes -= size
                received_bytes[peer] += size
                if not item[1]:
                    queue.remove(item)
                    planner.finish_handoff(
                        handoff, Receipt(handoff.offer.seal, peer, handoff.offer.with_inputs), now
                    )
                    pending_shards.discard(block)
            planner.record_traffic(peer, received_bytes[peer], now, sum(size for _, size in queue))
        if not pending_shards:
            return now, offered_bytes
    raise AssertionError(f"shards {pending_shards} have no receipt")


@pytest.mark.parametrize("slow_bytes_per_s", [0.1e6, 1e6, 4e6, 7e6])
def test_copies_take_little_longer_than_both_links_together(slow_bytes_per_s):
    seconds, _ = run_handoffs(lambda _: {LYRA: slow_bytes_per_s, WESTHAVEN: 7e6})
    assert seconds < 1.1 * TOTAL_BYTES / (slow_bytes_per_s + 7e6) + 3


def test_copies_leave_a_link_that_becomes_slow():
    def get_rates(now):
        return {LYRA: 0.5e6, WESTHAVEN: 7e6} if now < 25 else {LYRA: 7e6, WESTHAVEN: 0.5e6}

    assert run_handoffs(get_rates)[0] < 1.1 * TOTAL_BYTES / 7.5e6 + 3


@pytest.mark.parametrize("bytes_per_s", [3e6, 1e9])
def test_equal_links_carry_each_block_once(bytes_per_s):
    _, offered_bytes = run_handoffs(lambda _: dict.fromkeys(PEERS, bytes_per_s))
    assert offered_bytes.total() < TOTAL_BYTES + BLOCK_BYTES


def test_stuck_transfers_on_both_links_do_not_defer_the_others_for_long():
    seconds, _ = run_handoffs(lambda _: dict.fromkeys(PEERS, 7e6), stuck_blocks=range(6))
    assert seconds < 2 * TOTAL_BYTES / 14e6


def test_slow_link_gets_no_block_that_it_would_deliver_only_slightly_sooner():
    router = CopyRouter(PEERS)
    for now in range(5):
        router.record_traffic(LYRA, 1_000_000 * now, 10**8, now)
        router.record_traffic(WESTHAVEN, 8_000_000 * now, 10**8, now)
    sites = [router.route_copy(BLOCK_BYTES, PEERS, 4) for _ in range(4)]
    offer = Offer(replace(build_seal(0), published_bytes=BLOCK_BYTES), with_inputs=False)
    for site in sites:
        router.add_handoff(Handoff(offer, site, False, 4, is_movable=True))
    # The fast link delivers one more block every 1.25 s, and the slow one needs 10 s for its first.
    later_sites = [router.route_copy(BLOCK_BYTES, PEERS, 4) for _ in range(8)]
    assert (sites, later_sites) == ([WESTHAVEN] * 4, [None] * 7 + [LYRA])
