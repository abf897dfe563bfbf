"""What a site's leader fetches and leases in a pipeline of seven stages (R23)."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.cli.jobs_output import format_failures
from skyledger.client.triage import summarize_failures
from skyledger.ledger.machine import LedgerMachine
from skyledger.protocol.control import ApproveStage, ExcludeJobs, JobSet
from skyledger.protocol.ledger import CreateCampaign, Receipt
from skyledger.registry.failure_queries import describe_failed_jobs, list_failure_groups
from skyledger.registry.leader.receiving import Receiver
from tests.ledger.fixtures import LYRA, NORTHMOOR, LedgerHarness, build_seal, build_spec
from tests.plan.stage_plans import SEVEN_STAGES, SMALL_SURVEY, build_stage_plan
from tests.registry.fixtures import SiteHarness, decode_jobs

SURVEY = SMALL_SURVEY.replace("ra = [10, 11]", "ra = [10, 14]")
GRAPH = build_stage_plan(SEVEN_STAGES, SURVEY).graph
BLOCKS = GRAPH.stage_blocks
(FIT,) = BLOCKS["fit"]


def build_site(remote_stages=(), stages=SEVEN_STAGES):
    """Lyra owns the blocks of `remote_stages`."""
    plan, ledger = build_stage_plan(stages, SURVEY), LedgerHarness()
    owners = [
        LYRA if GRAPH.get_stage_name(block) in remote_stages else NORTHMOOR
        for block in range(GRAPH.block_count)
    ]
    ledger.machine = LedgerMachine()
    ledger.apply_command(
        LYRA, CreateCampaign(replace(build_spec(plan.graph), pipeline=plan.pipeline), owners)
    )
    return SiteHarness(ledger)


def accept_blocks(site, blocks):
    records = site.ledger.campaign.records
    for block in blocks:
        seal = build_seal(block, [records[source].seal for source in GRAPH.all_inputs[block]])
        assert not site.ledger.accept_blocks(records[block].owner, seal, has_inputs=False).refusal
    site.copy_ledger()


def accept_stages(site, *names):
    accept_blocks(site, [block for name in names for block in BLOCKS[name]])


def list_leased_stages(leases):
    return list(dict.fromkeys(GRAPH.get_stage_name(lease.block) for lease in leases))


def test_barrier_reader_waits_for_the_acceptance_of_only_its_own_inputs():
    site = build_site()
    reader = min(BLOCKS["summarize"], key=lambda block: len(GRAPH.all_inputs[block]))
    seals = [site.seal_block(block) for block in GRAPH.all_inputs[reader]]
    assert len(seals) < len(BLOCKS["calibrate"])
    assert list_leased_stages(site.poll_work("a", 1000)) == ["calibrate"]
    accept_blocks(site, GRAPH.all_inputs[reader])
    leases = site.poll_work("a", 1000)
    assert list_leased_stages(leases) == ["summarize", "calibrate"]
    assert [lease.inputs for lease in leases if lease.block == reader] == [[seal.manifest for seal in seals]]


def test_barrier_input_is_fetched_without_its_input_packs():
    site = build_site(remote_stages=("calibrate", "summarize"))
    receiver = Receiver(
        Mock(machine=site.machine), Mock(find_blocks_to_copy=lambda _: BitMap()), Mock(), Mock()
    )
    accept_stages(site, "calibrate", "summarize")
    seals = [site.campaign.ledger.records[block].seal for block in BLOCKS["summarize"]]
    assert receiver.list_missing_inputs(site.campaign.name) == [seal.manifest for seal in seals]
    for seal in seals:
        assert site.poll_work("a", 1000) == [] and site.scheduler.queue.is_waiting_for_inputs()
        site.apply_entry(Receipt(seal, NORTHMOOR, has_inputs=False))
    (lease,) = site.poll_work("a", 1000)
    assert (lease.block, lease.inputs) == (FIT, [seal.manifest for seal in seals])


@pytest.mark.parametrize("step", [1, -1])
def test_each_barrier_input_is_checked_a_constant_number_of_times(monkeypatch, step):
    site = build_site(remote_stages=("calibrate", "summarize"))
    accept_stages(site, "calibrate", "summarize")
    get_manifest = Mock(wraps=site.campaign.get_barrier_manifest)
    monkeypatch.setattr(site.campaign, "get_barrier_manifest", get_manifest)
    *blocks, last_block = BLOCKS["summarize"][::step]
    for block in blocks:
        site.apply_entry(Receipt(site.campaign.ledger.records[block].seal, NORTHMOOR, has_inputs=False))
    assert len(blocks) > 3 and get_manifest.call_count <= 2 * len(blocks) and site.poll_work("a", 1) == []
    site.apply_entry(Receipt(site.campaign.ledger.records[last_block].seal, NORTHMOOR, has_inputs=False))
    assert [lease.block for lease in site.poll_work("a", 1)] == [FIT]


@pytest.mark.parametrize("has_failover", [False, True])
def test_readers_of_the_fit_are_opened_one_at_a_time(has_failover):
    site = build_site()
    accept_stages(site, "calibrate", "summarize", "fit")
    if has_failover:
        site.elect_leader()
    queue = site.scheduler.queue
    assert (queue.unleased, queue.job_counts["reprocess"]) == ({}, GRAPH.stage_job_counts["reprocess"])
    leases = site.poll_work("a", 1000)
    assert sum(len(decode_jobs(lease)) for lease in leases) == GRAPH.stage_job_counts["reprocess"]
    assert {manifest.block for lease in leases for manifest in lease.inputs} == {FIT}
    assert not any(queue.job_counts.values())


def test_readers_wait_for_an_approval():
    site = build_site(stages=SEVEN_STAGES.replace('"survey"', '"survey"\nneeds_approval = true'))
    accept_stages(site, "calibrate", "summarize", "fit")
    assert site.poll_work("a", 1000) == []
    assert site.ledger.commit_action(ApproveStage("fit")) is None
    site.copy_ledger()
    assert list_leased_stages(site.poll_work("a", 1000)) == ["reprocess"]


def test_survey_job_is_neither_copied_nor_excluded():
    site = build_site()
    accept_stages(site, "calibrate", "summarize")
    (lease,) = site.poll_work("a", 1)
    site.poll_work("a", 1, [lease], now=1e6)
    assert not site.detect_stragglers()
    refusal = site.ledger.commit_action(ExcludeJobs([JobSet(FIT, lease.jobs)]), reason="slow")
    assert refusal == "the job of the survey stage fit cannot be excluded"


@pytest.mark.parametrize(("stage", "is_excludable"), [("summarize", True), ("fit", False)])
def test_remedy_of_a_failed_job_names_an_exclusion_unless_it_is_refused(stage, is_excludable):
    site = build_site()
    accept_stages(site, "calibrate", *(["summarize"] if stage == "fit" else []))
    for attempt in range(site.campaign.policy.max_attempts):
        site.fail_jobs(BLOCKS[stage][0], [0], attempt + 1)
    (problem,) = describe_failed_jobs(site.campaign)[1]
    causes = summarize_failures([(NORTHMOOR, group) for group in list_failure_groups(site.campaign, {})])
    *_, next_step = format_failures({"exhausted_job_count": 1, "retrying_job_count": 0, "causes": causes})
    for remedy in (problem.remedy, next_step):
        assert "jobs retry" in remedy and ("jobs exclude" in remedy) == is_excludable


def test_stages_of_a_shard_follow_each_other():
    site = build_site()
    accept_stages(site, "calibrate", "summarize", "fit")
    for name, reader in (("reprocess", "coadd"), ("coadd", "measure"), ("measure", "force")):
        for block in BLOCKS[name]:
            site.seal_block(block)
        assert list_leased_stages(site.poll_work("a", 1000)) == [reader]


@pytest.mark.parametrize(("slot_count", "expected"), [(1, "coadd"), (4, "reprocess")])
def test_longest_chain_goes_first_only_near_the_end_of_a_phase(slot_count, expected):
    site = build_site()
    accept_stages(site, "calibrate", "summarize", "fit")
    ranks = site.scheduler.queue.ranks
    for block in GRAPH.inputs[min(BLOCKS["coadd"], key=ranks.__getitem__)]:
        site.seal_block(block)
    site.observe_duration(BLOCKS["reprocess"][0], 4.0)
    site.poll_work("a", slot_count)
    site.scheduler.handle_tick(0.0, can_checkpoint=True)
    assert list_leased_stages(site.poll_work("a", slot_count))[0] == expected


def test_worker_gets_only_its_stages_and_a_stage_without_a_worker_is_a_problem():
    site = build_site()
    accept_stages(site, "calibrate", "summarize")
    assert site.poll_work("a", 8, stages=("reprocess", "coadd")) == []
    (problem,) = site.scheduler.find_oversized_jobs()
    assert "start a worker whose --stages has fit" in str(problem)
    assert list_leased_stages(site.poll_work("b", 1, stages=("fit",))) == ["fit"]
    accept_stages(site, "fit")
    assert site.poll_work("b", 1, stages=("fit",)) == []
    assert list_leased_stages(site.poll_work("a", 8, stages=("reprocess", "coadd"))) == ["reprocess"]


@pytest.mark.parametrize(("slot_count", "is_shared"), [(100, False), (5000, True)])
def test_large_workers_share_a_burst_of_exposure_jobs_and_take_turns(slot_count, is_shared):
    site = build_site()
    accept_blocks(site, BLOCKS["calibrate"])
    site.scheduler.queue.withhold_blocks(frozenset(BLOCKS["summarize"]))
    for name in "ab":
        assert site.poll_work(name, slot_count) == []
    site.scheduler.queue.withhold_blocks(frozenset())
    assert site.poll_work("b", slot_count)
    next_worker = min(site.leases.workers.values(), key=lambda worker: worker.offer_rank)
    assert next_worker.name == ("a" if is_shared else "b")
    assert bool(site.poll_work("a", slot_count)) == is_shared
