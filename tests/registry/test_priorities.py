"""`campaign prioritize` in the ledger and in a site's order of blocks."""

from pyroaring import BitMap

from skyledger.protocol.control import Prioritize
from tests.ledger.fixtures import LYRA, NORTHMOOR, LedgerHarness
from tests.registry.fixtures import SiteHarness, build_strip_graph
from tests.registry.test_phases import accept_stages, build_ledger

SHARD_COUNT = 12


def prioritize_shards(site, *shards):
    refusal = site.ledger.commit_action(Prioritize((0.0, 0.0, 1.0), BitMap(shards).serialize()))
    site.copy_ledger()
    return refusal


def build_site(owners=None):
    graph = build_strip_graph(SHARD_COUNT)
    return SiteHarness(
        LedgerHarness([(owners or {}).get(i, NORTHMOOR) for i in range(graph.block_count)], graph)
    )


def test_shard_and_its_inputs_go_first_until_the_priority_is_cleared():
    site = build_site()
    usual_order = list(site.scheduler.queue.ranks)
    assert prioritize_shards(site, 6) is None
    site.elect_leader()
    inputs = site.campaign.graph.inputs[6]
    assert sorted(list(site.scheduler.queue.ranks)[:4]) == [6, *inputs] != sorted(usual_order[:4])
    prioritize_shards(site)
    assert list(site.scheduler.queue.ranks) == usual_order


def test_site_first_runs_the_input_of_another_sites_shard():
    site = build_site({2: LYRA, 9: LYRA})
    for shard in (9, 2):
        prioritize_shards(site, shard)
        assert sorted(list(site.scheduler.queue.ranks)[:3]) == site.campaign.graph.inputs[shard]


def test_priority_covers_every_stage_after_a_barrier():
    ledger = build_ledger(shard_owners=[NORTHMOOR] * SHARD_COUNT)
    accept_stages(ledger, "calibrate", "summarize", "fit")
    site = SiteHarness(ledger)
    prioritize_shards(site, 6)
    graph, blocks = site.campaign.graph, list(site.scheduler.queue.ranks)[:6]
    assert list(map(graph.get_stage_name, blocks)) == ["reprocess"] * 3 + ["coadd", "measure", "force"]
    assert all(6 in graph.get_shards(block) for block in blocks)


def test_ledger_refuses_invalid_shards():
    site = build_site()
    assert prioritize_shards(site, SHARD_COUNT) == "shards has 12, but the plan has 12 shards"
    for shards in (b"", b"not a bitmap"):
        assert site.ledger.commit_action(Prioritize(None, shards)) == "shards is not a serialized bitmap"
