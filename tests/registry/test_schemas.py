"""Which catalog schemas a site's log and the ledger admit."""

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.protocol.control import UpdatePipeline
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.ledger import Checkpoint, CheckpointBlock, FixCatalogSchema, Receipt
from skyledger.protocol.records import CatalogSchema
from skyledger.protocol.work import Completion, CompletionStatus
from tests.ledger.fixtures import BORDER, CAMPAIGN, I0, I1, LYRA, NORTHMOOR, P0, P1
from tests.registry.fixtures import SiteHarness

INTEGERS, FLOATS = CatalogSchema(1, b"", b"integers"), CatalogSchema(2, b"", b"floats")


def create_site():
    """Return a site at which P0 has started with INTEGERS, and P1 with FLOATS."""
    site = SiteHarness()
    site.ledger.accept_blocks(NORTHMOOR, *map(site.seal_block, (I0, I1, BORDER)))
    assert not report_leaf(site, P0, 0, INTEGERS).is_revoked
    assert not report_leaf(site, P1, 0, FLOATS).is_revoked
    return site


def report_leaf(site, block, job, schema):
    jobs, digest = BitMap([job]).serialize(), hash_manifests(site.campaign.get_inputs(block))
    return site.apply_entry(
        Completion(CAMPAIGN, block, 1, jobs, digest, 1.0, [], b"", (schema.schema_id,), schema)
    )


def test_block_schema_applies_until_the_ledger_has_one_and_survives_snapshots():
    site = create_site()
    site.machine.restore(site.machine.take_snapshot())
    assert report_leaf(site, P0, 1, FLOATS).expected_schema == INTEGERS
    assert list(site.campaign.progress[P0].done) == [0]
    assert site.campaign.find_sealed_schema() is None
    site.ledger.apply_command(LYRA, FixCatalogSchema(CAMPAIGN, FLOATS))
    site.ledger.machine.restore(site.ledger.machine.take_snapshot())
    site.copy_ledger()
    site.machine.restore(site.machine.take_snapshot())
    assert report_leaf(site, P0, 1, INTEGERS).expected_schema == FLOATS
    assert site.campaign.list_stale_schema_blocks() == [P0]


def test_ledger_accepts_only_blocks_with_the_first_proposed_schema():
    site = create_site()

    def propose_checkpoint(block):
        seal = site.seal_block(block)
        digest = site.campaign.state.schemas.get_digest(block)
        item = CheckpointBlock(seal, Receipt(seal, LYRA, True), digest)
        return site.ledger.apply_command(NORTHMOOR, Checkpoint(CAMPAIGN, [item]))

    assert propose_checkpoint(P1).refusal
    for schema in (FLOATS, INTEGERS):
        decision = site.ledger.apply_command(NORTHMOOR, FixCatalogSchema(CAMPAIGN, schema))
    assert propose_checkpoint(P0).refusal and not propose_checkpoint(P1).refusal
    assert site.ledger.campaign.build_delta(decision.sequence).catalog_schema is None
    site.copy_ledger()
    assert list(site.campaign.state.schemas.schemas.values()) == [INTEGERS]


@pytest.mark.parametrize(("is_converted", "expected"), [(True, []), (False, [P0])])
def test_update_revokes_a_block_only_if_a_refused_job_has_failed(is_converted, expected):
    site = create_site()
    assert report_leaf(site, P0, 1, FLOATS).status == CompletionStatus.SCHEMA_CONFLICT
    if is_converted:
        report_leaf(site, P0, 1, INTEGERS)
    site.fail_jobs(P0, [2 if is_converted else 1], attempt=1)
    site.machine.restore(site.machine.take_snapshot())
    assert not site.ledger.commit_action(
        UpdatePipeline(replace(site.campaign.ledger.pipeline, version="next"))
    )
    site.copy_ledger()
    assert site.campaign.list_stale_schema_blocks() == expected
