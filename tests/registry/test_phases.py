"""R23 in the ledger, in checkpoints and in moves between sites, on a strip of shards with seven stages."""

import pytest
from msgspec.structs import replace

from skyledger.ledger.view import build_status
from skyledger.plan.partition import assign_blocks
from skyledger.protocol.control import ApproveStage
from skyledger.protocol.ledger import Receipt
from skyledger.protocol.resources import Resources
from skyledger.protocol.sites import AgedReport, Capacity, JobBytes, SiteReport
from skyledger.registry.checkpoints import CheckpointPlanner
from skyledger.registry.frontier import awaits_checkpoint
from skyledger.registry.scheduling.balancing import Balancer
from skyledger.registry.scheduling.rebalancing import Rebalancer, list_reached_phases
from tests.ledger.fixtures import CAMPAIGN, LYRA, NORTHMOOR, SITES, WESTHAVEN, LedgerHarness, build_seal
from tests.plan.stage_plans import SEVEN_STAGES, build_stage_plan
from tests.registry.fixtures import SiteHarness, build_strip_graph
from tests.registry.test_finish_estimate import EstimateHarness

SHARD_COUNT = 12
SHARD_OWNERS = [LYRA] * 4 + [NORTHMOOR] * 4 + [WESTHAVEN] * 4
PEERS = [LYRA, WESTHAVEN]
LARGE_FIT = SEVEN_STAGES.replace('dimension = "survey"', 'dimension = "survey"\ncores = 64')
APPROVED_FIT = SEVEN_STAGES.replace('dimension = "survey"', 'dimension = "survey"\nneeds_approval = true')


def build_graph(stages):
    strip = build_strip_graph(SHARD_COUNT)
    image_counts, shard_counts = strip.job_counts[SHARD_COUNT:], strip.job_counts[:SHARD_COUNT]
    job_counts = list(shard_counts)
    for stage in stages:
        if not stage.has_catalog:
            job_counts += {"detector": image_counts, "survey": [1]}.get(stage.dimension, shard_counts)
    shards = range(SHARD_COUNT)
    overlaps = [tuple(shards[max(0, shard - 1) : shard + 2]) for shard in shards]
    return replace(
        strip, job_counts=job_counts, stages=stages, exposure_shards=list(shards), exposure_overlaps=overlaps
    )


def build_ledger(stages_toml=SEVEN_STAGES, shard_owners=SHARD_OWNERS, **policy):
    """Northmoor owns the fit."""
    pipeline = build_stage_plan(stages_toml).pipeline
    graph = build_graph(pipeline.stage_table)
    positions = map(graph.get_shards, range(graph.block_count))
    owners = [shard_owners[shards[0]] if shards else NORTHMOOR for shards in positions]
    return LedgerHarness(owners, graph, pipeline=pipeline, **policy)


def build_block_seal(ledger, block, seals=()):
    campaign, unaccepted = ledger.campaign, {seal.manifest.block: seal for seal in seals}
    inputs = [campaign.records[item].seal or unaccepted[item] for item in campaign.graph.all_inputs[block]]
    return build_seal(block, inputs)


def accept_stages(ledger, *names):
    for name in names:
        for block in ledger.campaign.graph.stage_blocks[name]:
            owner = ledger.campaign.records[block].owner
            assert not ledger.accept_blocks(owner, build_block_seal(ledger, block), has_inputs=False).refusal


def build_last_phase(shard_owners):
    ledger = build_ledger(shard_owners=shard_owners)
    accept_stages(ledger, "calibrate", "summarize", "fit")
    return ledger


def build_reports(**capacities):
    return {site: SiteReport(site, campaign=CAMPAIGN, capacity=item) for site, item in capacities.items()}


def build_capacity(slot_count=10, **fields):
    return Capacity(slot_count=slot_count, can_work=True, is_known=True, **fields)


def count_moved_jobs(graph, moves, stage_name, owner):
    blocks = graph.stage_blocks[stage_name]
    return sum(graph.job_counts[move.block] for move in moves if move.block in blocks and move.owner == owner)


def run_handoffs(planner, now=0.0):
    """Return the offered blocks whose INPUT packs were copied, and the blocks of the next checkpoint."""
    handoffs = planner.start_handoffs(PEERS, now)
    for handoff in handoffs:
        offer = handoff.offer
        planner.finish_handoff(handoff, Receipt(offer.seal, handoff.site, offer.with_inputs), now)
    copied = {handoff.offer.seal.manifest.block for handoff in handoffs if handoff.offer.with_inputs}
    return copied, planner.select_checkpoint()


def list_blocks(checkpoint):
    return sorted(item.seal.manifest.block for item in checkpoint)


def test_first_owners_follow_the_shares_in_every_phase():
    graph = build_ledger().campaign.graph
    owners = assign_blocks(graph, {LYRA: 3, WESTHAVEN: 2, NORTHMOOR: 1})
    by_stage = {name: owners[blocks.start : blocks.stop] for name, blocks in graph.stage_blocks.items()}
    assert [by_stage["measure"].count(site) for site in SITES] == [6, 4, 2]
    assert by_stage["summarize"] == by_stage["coadd"] == by_stage["force"] == by_stage["measure"]
    assert by_stage["calibrate"] == by_stage["reprocess"] and by_stage["fit"] == [LYRA]


def test_barrier_input_must_be_accepted_before_its_readers_checkpoint():
    ledger = build_ledger(shard_owners=[NORTHMOOR] * SHARD_COUNT)
    reader = ledger.campaign.graph.stage_blocks["summarize"][0]
    seals = [build_seal(block) for block in ledger.campaign.graph.all_inputs[reader]]
    reader_seal = build_block_seal(ledger, reader, seals)
    assert ledger.accept_blocks(NORTHMOOR, *seals, reader_seal).offending_blocks == (reader,)
    assert not ledger.accept_blocks(NORTHMOOR, *seals, has_inputs=False).refusal
    assert ledger.accept_blocks(NORTHMOOR, build_seal(reader, seals[1:])).offending_blocks == (reader,)
    assert not ledger.accept_blocks(NORTHMOOR, reader_seal, has_inputs=False).refusal


def test_move_revokes_local_readers_and_none_beyond_a_barrier():
    ledger = build_ledger()
    blocks = {name: item[5] for name, item in ledger.campaign.graph.stage_blocks.items() if name != "fit"}
    ledger.move_blocks(NORTHMOOR, LYRA, blocks["calibrate"], blocks["reprocess"])
    revoked = [block for block, record in ledger.campaign.records.items() if record.epoch > 1]
    assert sorted(revoked) == sorted(block for name, block in blocks.items() if name != "summarize")


def test_approval_needs_the_accepted_results_and_precedes_their_readers():
    ledger = build_ledger(APPROVED_FIT)
    reports = {site: AgedReport(SiteReport(site, (1, 1), is_quiescent=True), 0.0) for site in SITES}

    def get_status():
        sequence = ledger.machine.ledger.sequence
        current = {
            site: AgedReport(replace(item.report, ledger_sequence=sequence), 0.0)
            for site, item in reports.items()
        }
        return build_status(ledger.machine.ledger, ledger.campaign, current, LYRA, 0)

    accept_stages(ledger, "calibrate", "summarize")
    assert "1 unaccepted job(s)" in ledger.commit_action(ApproveStage("fit"))
    assert "which are ['fit']" in ledger.commit_action(ApproveStage("summarize"))
    assert get_status().state == "running"
    accept_stages(ledger, "fit")
    status = get_status()
    assert (status.state, status.stages["fit"].approval) == ("blocked", "required")
    assert any("campaign approve --stage fit" in problem for problem in status.problems)
    seal = build_block_seal(ledger, ledger.campaign.graph.stage_blocks["reprocess"][0])
    assert ledger.accept_blocks(LYRA, seal).refusal
    assert not ledger.commit_action(ApproveStage("fit"))
    assert not ledger.accept_blocks(LYRA, seal).refusal
    status = get_status()
    assert (status.state, status.stages["fit"].approval) == ("running", "approved")
    assert [status.stages[name].accepted_job_count for name in ("fit", "reprocess", "force")] == [1, 1000, 0]


def test_block_that_only_barriers_read_goes_to_a_readers_site_and_is_accepted_alone():
    site = SiteHarness(build_ledger())
    planner = CheckpointPlanner(site.campaign, dict.fromkeys(PEERS, 3))
    block = site.campaign.graph.stage_blocks["calibrate"][7]  # Westhaven's first exposures overlap it.
    seal = site.seal_block(block)
    assert awaits_checkpoint(site.campaign, block)
    (handoff,) = planner.start_handoffs(PEERS, 0.0)
    assert (handoff.site, handoff.offer.with_inputs) == (WESTHAVEN, False)
    planner.finish_handoff(handoff, Receipt(seal, WESTHAVEN, False), 0.0)
    assert list_blocks(planner.select_checkpoint()) == [block]


def test_shard_is_accepted_with_all_its_stages_and_copies_only_its_border():
    site = SiteHarness(build_last_phase([NORTHMOOR] * SHARD_COUNT))
    planner, graph = CheckpointPlanner(site.campaign, dict.fromkeys(PEERS, 3)), site.campaign.graph
    coadd, measure, force = group = site.campaign.ledger.phases[-1].groups[0]
    _, border = images = graph.inputs[coadd]
    for block in (*images, coadd, measure):
        site.seal_block(block)
    assert run_handoffs(planner) == (set(), [])
    assert not any(awaits_checkpoint(site.campaign, block) for block in site.campaign.seals)
    site.seal_block(force)
    copied, checkpoint = run_handoffs(planner, 1.0)
    assert (copied, list_blocks(checkpoint)) == ({border}, sorted((*images, *group)))


def test_part_of_a_shard_that_another_site_reads_is_accepted_without_the_rest():
    ledger = build_last_phase([NORTHMOOR] * SHARD_COUNT)
    coadd, measure, _ = ledger.campaign.phases[-1].groups[0]
    ledger.move_blocks(NORTHMOOR, LYRA, measure)  # Northmoor's `force` block now waits for Lyra.
    site = SiteHarness(ledger)
    blocks = [*site.campaign.graph.inputs[coadd], coadd]
    for block in blocks:
        site.seal_block(block)
    copied, checkpoint = run_handoffs(CheckpointPlanner(site.campaign, dict.fromkeys(PEERS, 3)))
    assert sorted(copied) == list_blocks(checkpoint) == sorted(blocks)


def test_takeover_divides_each_phase_and_keeps_a_shards_stages_together():
    site = SiteHarness(build_ledger(), LYRA)
    graph, ledger = site.campaign.graph, site.campaign.ledger
    reports = build_reports(lyra=build_capacity(70), westhaven=build_capacity(50))
    moves = Balancer(site.campaign, reports).plan_takeover(NORTHMOOR)
    owners = {move.block: move.owner for move in moves}
    assert sorted(owners) == ledger.list_unaccepted_blocks(NORTHMOOR)
    for name in ("calibrate", "reprocess"):
        assert [count_moved_jobs(graph, moves, name, item) for item in PEERS] == pytest.approx(
            [3250, 1150], abs=150
        )
    assert all(len(set(map(owners.get, group))) == 1 for group in ledger.phases[-1].groups[4:8])


@pytest.mark.parametrize("policy", ["all", "on_demand"])
def test_silent_sites_fit_goes_to_a_site_whose_worker_has_its_cores(policy):
    site = SiteHarness(build_ledger(LARGE_FIT), LYRA)
    reports = build_reports(
        lyra=build_capacity(70, worker_sizes=(Resources(8),)),
        westhaven=build_capacity(50, worker_sizes=(Resources(64),)),
    )
    balancer = Balancer(site.campaign, reports)
    moves = balancer.plan_takeover(NORTHMOOR) if policy == "all" else balancer.plan_demand(NORTHMOOR)
    assert count_moved_jobs(site.campaign.graph, moves, "fit", WESTHAVEN) == 1


def test_idle_site_takes_every_block_that_it_waits_for_through_the_fit():
    site = SiteHarness(build_ledger(), LYRA)
    ledger = site.campaign.ledger
    reports = build_reports(lyra=build_capacity(), westhaven=build_capacity())
    moved = {move.block for move in Balancer(site.campaign, reports).plan_demand(NORTHMOOR)}
    assert moved == set(ledger.unaccepted_blocks[NORTHMOOR] - ledger.phases[-1].blocks)


def test_site_that_would_reach_the_barrier_late_gives_away_only_that_phase():
    ledger = build_ledger()
    graph = ledger.campaign.graph
    # The totals are then equal, but Lyra has twice Westhaven's work before the fit, and none after it.
    later = list(ledger.campaign.unaccepted_blocks[LYRA] & ledger.campaign.phases[-1].blocks)
    earlier = list(ledger.campaign.unaccepted_blocks[NORTHMOOR] & ledger.campaign.phases[0].blocks)
    ledger.move_blocks(LYRA, NORTHMOOR, *later)
    ledger.move_blocks(NORTHMOOR, LYRA, *earlier)
    site = SiteHarness(ledger, LYRA)
    reports = build_reports(**dict.fromkeys(SITES, build_capacity()))
    (phase,) = list_reached_phases(site.campaign, reports[LYRA])
    rebalancer = Rebalancer(site.campaign, reports, phase)
    assert rebalancer.find_recipient() == NORTHMOOR
    moves = rebalancer.plan_rebalance(NORTHMOOR, list(site.scheduler.queue.ranks), lambda _: True)
    assert {graph.get_stage_name(move.block) for move in moves} == {"calibrate"}
    assert count_moved_jobs(graph, moves, "calibrate", NORTHMOOR) == pytest.approx(13_100 / 3, abs=100)


def test_returned_site_gets_whole_shards_of_the_last_phase_by_their_durations():
    site = SiteHarness(build_last_phase([LYRA] * 8 + [WESTHAVEN] * 4), LYRA)
    capacity = build_capacity(job_seconds={"reprocess": 1.0, "coadd": 100.0})
    reports = build_reports(**dict.fromkeys(SITES, capacity))
    (phase,) = list_reached_phases(site.campaign, reports[LYRA])
    rebalancer = Rebalancer(site.campaign, reports, phase)
    assert rebalancer.estimate_remaining_seconds(LYRA) == pytest.approx((8800 + 32 * 100 + 2 * 32) / 10)
    moves = rebalancer.plan_rebalance(NORTHMOOR, list(site.scheduler.queue.ranks), lambda _: True)
    stage_names = ("coadd", "measure", "force")
    assert [count_moved_jobs(site.campaign.graph, moves, name, NORTHMOOR) for name in stage_names] == [16] * 3


def test_estimate_is_a_bound_until_all_stages_are_timed():
    ledger = build_ledger()
    sizes = dict.fromkeys(ledger.campaign.graph.stage_blocks, JobBytes(0, 0))
    capacity = build_capacity(job_seconds={"calibrate": 3.0}, job_bytes=sizes)
    status = EstimateHarness(ledger, capacity).get_status(0)
    assert (status.min_remaining_s, status.finish_limit) == (
        13_100 * 3 / 30,
        "the unmeasured stage summarize",
    )
    # With a slot for every job, the longest chain decides.
    capacity = build_capacity(10**6, job_seconds=dict.fromkeys(sizes, 10.0), job_bytes=sizes)
    assert EstimateHarness(ledger, capacity).prove_fast_links().get_status(0).remaining_s == 65


def test_site_of_the_fit_balances_the_phase_after_it():
    ledger = build_ledger()
    accept_stages(ledger, "calibrate", "summarize")
    report = build_reports(northmoor=build_capacity())[NORTHMOOR]
    assert [phase.index for phase in list_reached_phases(SiteHarness(ledger).campaign, report)] == [2, 3]
