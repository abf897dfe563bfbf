import itertools

import numpy as np
from msgspec.structs import replace

from skyledger.plan.graph import BlockGraph
from skyledger.registry.checkpoints import CONGESTION_TIMEOUT_S, CheckpointPlanner
from skyledger.registry.frontier import find_frontier, select_target
from skyledger.registry.outbound import WINDOW_S
from skyledger.registry.scheduling.borders import BorderModel
from tests.ledger.fixtures import LYRA, NORTHMOOR, SITES, LedgerHarness, build_seal
from tests.registry.fixtures import SiteHarness, build_strip_graph
from tests.registry.test_checkpoints import PEERS, finish_handoffs, seal_shards


def build_site(graph, shard_owners):
    owners = shard_owners + [shard_owners[readers[0]] for readers in graph.readers[graph.shard_count :]]
    return SiteHarness(LedgerHarness(owners, graph))


def describe_frontier(graph, handoffs):
    return {
        graph.readers[item.offer.seal.manifest.block]: item.site
        for item in handoffs
        if item.offer.with_inputs
    }


def test_target_ends_at_a_short_border():
    graph = build_strip_graph(4)
    job_counts = [
        900 if readers == (2, 3) else count
        for count, readers in zip(graph.job_counts, graph.readers, strict=True)
    ]
    job_counts[graph.readers.index((3,))] = 100_000
    site = build_site(replace(graph, job_counts=job_counts), [NORTHMOOR] * 4)
    seal_shards(site, range(3))
    assert select_target(site.campaign, site.campaign.ledger.phases[0].groups, set()) == [(0,), (1,)]


def test_congested_link_skips_a_border_whose_last_reader_is_almost_done_until_it_is_idle():
    graph = build_strip_graph(4)
    site = build_site(graph, [NORTHMOOR] * 4)
    planner = CheckpointPlanner(site.campaign, dict.fromkeys(PEERS, 3))
    seal_shards(site, [0])
    ranks = {shard: shard for shard in range(4)}
    handoffs = planner.start_handoffs(PEERS, 0.0, ranks)
    for block in (*graph.inputs[1], *graph.inputs[2], 1):
        site.seal_block(block)
    congested_handoffs = planner.start_handoffs(PEERS, now := WINDOW_S + 1, ranks)
    assert list(describe_frontier(graph, congested_handoffs)) == [(2, 3)]
    finish_handoffs(planner, handoffs + congested_handoffs)
    idle_handoffs = planner.start_handoffs(PEERS, now + CONGESTION_TIMEOUT_S, ranks)
    assert list(describe_frontier(graph, idle_handoffs)) == [(1, 2)]


def test_sweep_of_a_grid_has_a_shorter_frontier_than_rings(monkeypatch):
    cells = list(itertools.product(range(10), range(3)))
    pairs = itertools.combinations(range(len(cells)), 2)
    borders = [pair for pair in pairs if np.abs(np.subtract(*map(cells.__getitem__, pair))).sum() == 1]
    readers = [()] * len(cells) + [(shard,) for shard in range(len(cells))] + borders
    centers = [(np.sqrt(1 - (x * x + y * y) / 2500).item(), x / 50, y / 50) for x, y in cells]
    graph = BlockGraph(centers, [100] * len(readers), readers)

    def sum_frontiers():
        site = build_site(graph, [LYRA if cell == (5, 2) else NORTHMOOR for cell in cells])
        shards = list(filter(graph.is_shard, site.scheduler.queue.ranks))
        return sum(len(find_frontier(site.campaign, shards[:count])) for count in range(len(shards)))

    greedy_total = sum_frontiers()
    monkeypatch.setattr("skyledger.registry.scheduling.ordering.MAX_GREEDY_SHARDS", 0)
    assert greedy_total < 0.75 * sum_frontiers()


def test_shard_is_cheaper_at_the_site_that_holds_its_accepted_input():
    graph = build_strip_graph(2)
    ledger = LedgerHarness([NORTHMOOR] * graph.block_count, graph)
    ledger.accept_blocks(NORTHMOOR, build_seal(graph.readers.index((0, 1))))  # Lyra holds it.
    borders = BorderModel(
        ledger.campaign, ledger.campaign.phases[0], PEERS, ledger.campaign.list_unaccepted_blocks(NORTHMOOR)
    )
    assert [borders.compute_cost({site: np.arange(2)}) for site in PEERS] == [0, 100]


def test_new_border_runs_at_the_site_with_less_frontier_to_send():
    graph = build_strip_graph(2)
    ledger, border = LedgerHarness([LYRA] * graph.block_count, graph), graph.readers.index((0, 1))
    borders = BorderModel(ledger.campaign, ledger.campaign.phases[0], SITES, range(graph.block_count))
    moves = {LYRA: np.array([0]), NORTHMOOR: np.array([1])}
    assert borders.assign_image_blocks(moves, [border]) == {border: NORTHMOOR}
