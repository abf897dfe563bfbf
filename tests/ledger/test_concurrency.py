"""R26: the ledger with several open campaigns."""

import pytest
from msgspec.structs import replace

from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.ledger.retention import build_retention_update
from skyledger.ledger.succession import MAX_OPEN_CAMPAIGNS
from skyledger.plan.graph import BlockGraph
from skyledger.protocol import control
from skyledger.protocol.control import AuditRecord, CommitAction
from skyledger.protocol.ledger import ChangeSite, CreateCampaign, Proposal, Succession
from skyledger.specs.reuse import ReuseSource, ReuseSpec
from skyledger.system.version import get_max_cluster_version
from tests.ledger.fixtures import CAMPAIGN, GRAPH, I0, LYRA, NORTHMOOR, LedgerHarness, build_seal, build_spec


class SharedLedger(LedgerHarness):
    @property
    def ledger(self):
        return self.machine.ledger

    def apply_command(self, site, command):
        entry = PROPOSAL_CODEC.encode(Proposal(site, 0.0, command), get_max_cluster_version())
        return self.machine.apply(self.ledger.sequence + 1, entry)

    def create_campaign(self, name, *sources, supersedes=None, **policy):
        reuse = ReuseSpec(tuple(map(ReuseSource, sources)), ()) if sources else None
        spec = replace(build_spec(name=name, **policy), reuse=reuse)
        command = CreateCampaign(spec, [NORTHMOOR] * 5, Succession(supersedes), allows_open_campaigns=True)
        return self.apply_command(LYRA, command).refusal

    def act_on(self, name, action):
        record = AuditRecord(float(self.ledger.sequence), LYRA, "vera", "", action)
        return self.apply_command(LYRA, CommitAction(name, record)).refusal

    def list_open_names(self):
        return [campaign.name for campaign in self.ledger.list_open_campaigns()]


def test_entry_of_an_earlier_build_is_still_refused_beside_an_open_campaign():
    ledger = SharedLedger()
    command = CreateCampaign(build_spec(name="trial"), [NORTHMOOR] * 5)
    assert "is not yet published" in ledger.apply_command(LYRA, command).refusal


@pytest.mark.parametrize("action", [control.Pause(), control.Cancel(), control.SetShare(3.0)])
def test_action_changes_only_the_campaign_that_it_names(action):
    ledger = SharedLedger(keep_intermediates=False)
    ledger.accept_blocks(NORTHMOOR, build_seal(I0))
    assert ledger.create_campaign("trial") is None
    before = replace(ledger.campaign.build_delta(0), header=None)
    assert (
        ledger.act_on(None, action) == f"2 campaigns are open; pass --campaign with one of {CAMPAIGN}, trial"
    )
    assert ledger.act_on("trial", action) is None
    assert replace(ledger.campaign.build_delta(0), header=None) == before
    update = build_retention_update(ledger.ledger, 0)
    assert CAMPAIGN not in [summary.campaign for summary in update.superseded_campaigns]
    assert not any(item.drops_intermediates for item in update.blocks if item.campaign == CAMPAIGN)


@pytest.mark.parametrize("share", [0.0, -1.0, float("nan"), float("inf")])
def test_share_must_be_a_positive_weight(share):
    assert "expected a weight" in SharedLedger().act_on(CAMPAIGN, control.SetShare(share))


def test_only_one_descendant_of_an_ancestor_is_open():
    ledger = SharedLedger()
    assert "is not yet published" in ledger.create_campaign("child", CAMPAIGN)
    assert ledger.create_campaign("trial") is None
    assert ledger.create_campaign("child", CAMPAIGN, supersedes=CAMPAIGN) is None
    assert "only one descendant" in ledger.create_campaign("sibling", CAMPAIGN)
    assert ledger.create_campaign("later") is None
    assert "is a source of 'child'" in ledger.act_on(CAMPAIGN, control.Prune())
    assert ledger.list_open_names() == ["trial", "child", "later"]


def test_supersession_of_a_campaign_that_closed_meanwhile_closes_no_other():
    ledger = SharedLedger()
    ledger.create_campaign("trial")
    ledger.act_on("trial", control.Cancel())
    assert "submit again" in ledger.create_campaign("second", supersedes="trial")
    assert ledger.list_open_names() == [CAMPAIGN]


def test_open_campaigns_are_limited():
    ledger = SharedLedger()
    assert not any(ledger.create_campaign(f"trial-{index}") for index in range(MAX_OPEN_CAMPAIGNS - 1))
    assert "which is the limit" in ledger.create_campaign("excess")


def test_default_is_the_newest_open_campaign_and_then_the_one_that_closed_last():
    ledger = SharedLedger()
    ledger.create_campaign("trial")
    assert ledger.ledger.latest_campaign.name == "trial"
    for name in ("trial", CAMPAIGN):
        ledger.act_on(name, control.Cancel())
        (restored := LedgerMachine()).restore(ledger.machine.take_snapshot())
        assert ledger.ledger.latest_campaign.name == restored.ledger.latest_campaign.name == CAMPAIGN


def test_small_campaigns_do_not_change_the_fence_timeout():
    ledger = SharedLedger(fence_after_s=1.0)
    graph = BlockGraph(GRAPH.shard_centers, [4, 4, 900, 900, 20], GRAPH.readers)
    ledger.create_campaign("main", graph=graph, fence_after_s=600.0)
    ledger.create_campaign("trial", fence_after_s=9000.0)
    assert ledger.ledger.fence_after_s == 600.0


def test_fence_and_rebuild_reach_every_open_campaign():
    ledger = SharedLedger()
    ledger.create_campaign("trial")
    assert ledger.act_on(None, control.FenceSite(NORTHMOOR)) is None
    retirement = ChangeSite(control.RetireSite(NORTHMOOR, 0), "vera", "", b"1")
    assert "still owns 10 unaccepted" in ledger.apply_command(LYRA, retirement).refusal
    rebuild = control.RebuildSite(NORTHMOOR, 1)
    assert ledger.apply_command(LYRA, ChangeSite(rebuild, "vera", "", b"2")).refusal is None
    for campaign in ledger.ledger.campaigns.values():
        assert [record.action for record in campaign.actions[-2:]] == [control.FenceSite(NORTHMOOR), rebuild]
        assert {record.epoch for record in campaign.records.values()} == {2}
