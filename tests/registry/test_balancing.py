import math
from collections import Counter

import pytest
from msgspec.structs import replace

from skyledger.plan.graph import BlockGraph
from skyledger.plan.partition import assign_blocks
from skyledger.protocol.sites import Capacity, CopyBacklog, JobBytes, SiteReport
from skyledger.registry.scheduling.balancing import Balancer
from skyledger.registry.scheduling.link_rate import LinkRateEstimator
from skyledger.registry.scheduling.rebalancing import Rebalancer
from tests.ledger.fixtures import CAMPAIGN, LYRA, NORTHMOOR, WESTHAVEN, LedgerHarness, build_seal
from tests.registry.fixtures import SiteHarness, build_strip_graph

GRAPH = build_strip_graph(100)
SHARD_OWNERS = [LYRA] * 40 + [NORTHMOOR] * 25 + [WESTHAVEN] * 35
OWNERS = SHARD_OWNERS + [SHARD_OWNERS[readers[-1]] for readers in GRAPH.readers[100:]]


def build_site_reports(
    has_runnable_jobs=True, graph=GRAPH, accepted_blocks=(), slow_site=None, awaits_space=False, **slot_counts
):
    ledger = LedgerHarness(OWNERS, graph)
    for block in accepted_blocks:
        ledger.accept_blocks(OWNERS[block], build_seal(block, input_bytes=1 << 20))
    site = SiteHarness(ledger, LYRA)
    reports = {
        name: SiteReport(
            name,
            campaign=CAMPAIGN,
            capacity=Capacity(
                slot_count=count,
                can_work=count > 0,
                has_runnable_jobs=has_runnable_jobs,
                awaits_space=awaits_space,
                job_seconds={"image": 1.0},
                speed_factor=0.5 if name == slow_site else 1.0,
            ),
        )
        for name, count in slot_counts.items()
    }
    return site, reports


def build_balancer(**arguments):
    site, reports = build_site_reports(**arguments)
    return Balancer(site.campaign, reports)


def build_rebalancer(**arguments):
    site, reports = build_site_reports(**arguments)
    return Rebalancer(site.campaign, reports, site.campaign.ledger.phases[0]), list(
        site.scheduler.queue.ranks
    )


def list_shards(moves, owner):
    return sorted(move.block for move in moves if move.owner == owner and GRAPH.is_shard(move.block))


def test_first_split_is_contiguous_and_follows_the_shares():
    shares = {LYRA: 40, WESTHAVEN: 35, NORTHMOOR: 25}
    owners = assign_blocks(GRAPH, shares)
    assert {site: owners[:100].count(site) for site in shares} == shares
    assert sum(owners[shard] != owners[shard + 1] for shard in range(99)) == 2
    assert all(
        owners[block] in [owners[shard] for shard in GRAPH.readers[block]]
        for block in range(100, GRAPH.block_count)
    )


def test_takeover_extends_each_survivors_region_in_proportion():
    balancer = build_balancer(lyra=40, westhaven=35)
    moves = balancer.plan_takeover(NORTHMOOR)
    assert len(moves) == OWNERS.count(NORTHMOOR)
    assert list_shards(moves, LYRA) + list_shards(moves, WESTHAVEN) == list(range(40, 65))
    assert len(list_shards(moves, LYRA)) == pytest.approx(25 * 40 / 75, abs=1)


def test_first_split_among_ten_sites_follows_the_shares():
    shares = {f"site{index}": share for index, share in enumerate((30, 20, 14, 10, 8, 6, 4, 4, 2, 2))}
    owners = assign_blocks(GRAPH, shares)
    assert {site: owners[:100].count(site) for site in shares} == pytest.approx(shares, abs=1)


def test_takeover_is_divided_among_three_survivors():
    balancer = build_balancer(lyra=40, westhaven=35, eastgate=5)
    moves = balancer.plan_takeover(NORTHMOOR)
    assert sorted(move.block for move in moves) == [
        index for index, site in enumerate(OWNERS) if site == NORTHMOOR
    ]
    shard_counts = [len(list_shards(moves, site)) for site in (LYRA, WESTHAVEN, "eastgate")]
    assert shard_counts == pytest.approx([50 - 40, 43.75 - 35, 6.25], abs=1)


def test_on_demand_takes_nearby_shards_with_their_inputs_only_when_idle():
    assert build_balancer(lyra=40, westhaven=35).plan_demand(NORTHMOOR) == []
    moves = build_balancer(has_runnable_jobs=False, lyra=40, westhaven=35).plan_demand(NORTHMOOR)
    shards = list_shards(moves, LYRA)
    assert shards == list(range(40, 40 + len(shards))) and 0 < len(shards) < 25
    assert {block for shard in shards for block in GRAPH.inputs[shard]} <= {move.block for move in moves}


def test_site_that_awaits_space_takes_only_the_inputs_of_its_shards():
    balancer = build_balancer(has_runnable_jobs=False, awaits_space=True, lyra=40, westhaven=35)
    awaited_blocks = {
        block for shard in range(40) for block in GRAPH.inputs[shard] if OWNERS[block] == NORTHMOOR
    }
    assert {move.block for move in balancer.plan_demand(NORTHMOOR)} == awaited_blocks != set()


def test_balanced_sites_move_nothing():
    balancer, _ = build_rebalancer(lyra=40, westhaven=35, northmoor=25)
    assert balancer.find_recipient() is None


def test_imbalance_must_be_larger_while_the_slots_are_not_the_limit():
    assert build_rebalancer(lyra=28, westhaven=35, northmoor=25)[0].find_recipient()
    assert not build_rebalancer(slow_site=WESTHAVEN, lyra=28, westhaven=35, northmoor=25)[0].find_recipient()
    assert build_rebalancer(slow_site=WESTHAVEN, lyra=18, westhaven=35, northmoor=25)[0].find_recipient()


def test_slow_site_gives_up_the_unstarted_shards_with_the_shortest_border():
    balancer, schedule = build_rebalancer(lyra=30, westhaven=35, northmoor=35)
    started_interior = 100 + 39
    moves = balancer.plan_rebalance(
        balancer.find_recipient(), schedule, lambda block: block != started_interior and OWNERS[block] == LYRA
    )
    assert list_shards(moves, NORTHMOOR) == list(range(10))  # Shards 29 to 38 would add two borders.


def test_no_move_goes_to_a_site_that_cannot_read_the_raw_images():
    site_sets = [(NORTHMOOR,), (LYRA, NORTHMOOR), (WESTHAVEN, NORTHMOOR), (LYRA,)]
    indexes = [
        3 if OWNERS[block] == LYRA and block % 2 else block % 3 for block in range(100, GRAPH.block_count)
    ]
    graph = replace(GRAPH, site_sets=site_sets, site_set_indexes=indexes)
    survivor = build_balancer(has_runnable_jobs=False, graph=graph, lyra=40, westhaven=35)
    donor, schedule = build_rebalancer(graph=graph, lyra=30, westhaven=35, northmoor=35)
    for moves in (
        survivor.plan_takeover(NORTHMOOR),
        survivor.plan_demand(NORTHMOOR),
        donor.plan_rebalance(NORTHMOOR, schedule, lambda block: OWNERS[block] == LYRA),
    ):
        assert moves and all(graph.can_run(move.block, move.owner) for move in moves)
        assert all(graph.can_run(100 + move.block, move.owner) for move in moves if move.block < 100)


@pytest.mark.parametrize(("backlog_bytes", "has_moves"), [(0, True), (1000, False)])
def test_nothing_moves_if_the_new_border_would_outlast_the_sites_work(backlog_bytes, has_moves):
    estimator = LinkRateEstimator()
    for now in (0, 5):
        counters = {"input_bytes": now, "backlog_bytes": backlog_bytes}
        estimator.record_report(SiteReport(LYRA, inbound_links={NORTHMOOR: counters}), now)
    balancer, schedule = build_rebalancer(accepted_blocks=[199], lyra=30, westhaven=35, northmoor=35)
    moves = balancer.plan_rebalance(
        NORTHMOOR, schedule, lambda block: OWNERS[block] == LYRA, estimator.bytes_per_s
    )
    assert bool(moves) == has_moves


def plan_moves_with_speeds(job_seconds, done_counts=None):
    """The shares match the slots. Return the jobs that Lyra gives away, by recipient."""
    site, reports = build_site_reports(lyra=40, westhaven=35, northmoor=25)
    for name, report in reports.items():
        blocks = [block for block in range(100, 200) if OWNERS[block] == name]
        reports[name] = replace(
            report,
            capacity=replace(report.capacity, job_seconds={"image": job_seconds.get(name, 1.0)}),
            done_blocks=tuple((block, 1, 1000) for block in blocks[: (done_counts or {}).get(name, 0)]),
        )
    rebalancer, job_counts = Rebalancer(site.campaign, reports, site.campaign.ledger.phases[0]), Counter()
    if recipient := rebalancer.find_recipient():
        for move in rebalancer.plan_rebalance(recipient, list(site.scheduler.queue.ranks), lambda _: True):
            job_counts[move.owner] += GRAPH.job_counts[move.block]
    return job_counts


def test_measured_slowness_alone_moves_nothing_early():
    assert plan_moves_with_speeds({LYRA: 3.0}) == {}


def test_faster_site_gets_only_the_lead_that_it_has_gained():
    """Northmoor is 10 shards ahead. At the measured rates, Lyra would give it 14."""
    job_counts = plan_moves_with_speeds({LYRA: 3.0}, {NORTHMOOR: 10})
    assert job_counts == {NORTHMOOR: pytest.approx(4000, abs=1100)}


def test_site_that_is_about_to_run_out_is_refilled_for_two_horizons():
    """Northmoor is 10 shards ahead, and needs 14 s for the rest. The slots would justify 4 shards."""
    job_counts = plan_moves_with_speeds({NORTHMOOR: 0.02}, {NORTHMOOR: 10})
    assert job_counts[NORTHMOOR] > 20_000


def test_takeover_ignores_measured_speeds():
    moves = build_balancer(lyra=40, westhaven=35, slow_site=LYRA).plan_takeover(NORTHMOOR)
    assert moves == build_balancer(lyra=40, westhaven=35).plan_takeover(NORTHMOOR)


def test_site_without_a_surplus_gives_nothing_to_an_earlier_one():
    rebalancer, schedule = build_rebalancer(lyra=40, westhaven=10, northmoor=40)
    assert rebalancer.plan_rebalance(NORTHMOOR, schedule, lambda _: True) == []


def plan_part_moves(job_bytes, link_bytes_per_s):
    """Lyra has 100 s of work in the parts of one block, and has finished one more unless `job_bytes` is 0."""
    graph = BlockGraph([(1.0, 0.0, 0.0)], [4] + [100] * 32, [()] + [(0,)] * 32)
    ledger = LedgerHarness([LYRA] * 33, graph)
    if job_bytes:
        ledger.accept_blocks(LYRA, build_seal(1, input_bytes=100 * job_bytes))
    capacity = Capacity(slot_count=31, can_work=True, job_seconds={"image": 1.0})
    reports = {name: SiteReport(name, campaign=CAMPAIGN, capacity=capacity) for name in (LYRA, WESTHAVEN)}
    campaign = SiteHarness(ledger, LYRA).campaign
    rebalancer = Rebalancer(campaign, reports, campaign.ledger.phases[0])
    return rebalancer.plan_rebalance(WESTHAVEN, range(33), lambda block: block > 1, link_bytes_per_s)


@pytest.mark.parametrize(
    ("job_bytes", "link_bytes_per_s", "expected_count"),
    [(100, math.inf, 15), (0, math.inf, 0), (10**6, 10**7, 5), (10**6, 10**5, 0), (10**6, math.inf, 1)],
)
def test_parts_move_without_their_shard_as_far_as_the_link_allows(
    job_bytes, link_bytes_per_s, expected_count
):
    assert len(plan_part_moves(job_bytes, link_bytes_per_s)) == expected_count


FAST_LINKS = CopyBacklog(0, 0, 1e6, is_saturated=False)
FULL_LINKS = CopyBacklog(10**6, 10**6, 1e4, is_saturated=True)


@pytest.mark.parametrize(
    ("own_links", "other_links", "lyra_slot_count", "has_recipient"),
    [
        (FULL_LINKS, FAST_LINKS, 40, True),
        (FULL_LINKS._replace(deferred_bytes=0), FAST_LINKS, 40, False),
        (FULL_LINKS, CopyBacklog(), 40, False),  # Unmeasured links count as no faster.
        (FAST_LINKS, FAST_LINKS, 20, True),
        (FAST_LINKS, FULL_LINKS, 20, False),
    ],
)
def test_work_moves_only_to_links_that_carry_its_outputs_sooner(
    own_links, other_links, lyra_slot_count, has_recipient
):
    site, reports = build_site_reports(lyra=lyra_slot_count, westhaven=40)
    for name, links in ((LYRA, own_links), (WESTHAVEN, other_links)):
        sizes = {"patch": JobBytes(10**6, 0)}
        capacity = replace(reports[name].capacity, copy_backlog=links, job_bytes=sizes)
        reports[name] = replace(reports[name], capacity=capacity)
    rebalancer = Rebalancer(site.campaign, reports, site.campaign.ledger.phases[0])
    assert bool(rebalancer.find_recipient()) == has_recipient
