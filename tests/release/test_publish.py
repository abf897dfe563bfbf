import asyncio

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.release.hats import SCHEMA_PATH
from skyledger.release.publish import check_release, publish_release
from skyledger.release.verify import verify_release
from skyledger.system.errors import ReleaseRefusedError
from tests.release.campaigns import FakeCampaign


def get_refusal(operation, campaign):
    with pytest.raises(ReleaseRefusedError) as raised:
        asyncio.run(operation(campaign))
    assert campaign.release is None
    return raised.value


def test_release_is_reproducible_with_a_dead_site_and_safe_to_repeat(plan):
    first, second = FakeCampaign(plan), FakeCampaign(plan)
    second.stores.dead_site = "northmoor"
    release = asyncio.run(publish_release(first))
    assert release == first.release == asyncio.run(publish_release(first))
    assert release == asyncio.run(publish_release(second))
    assert all(file in first.stores.files for file in release.documents.values())


def test_check_stores_and_commits_nothing(campaign):
    files = dict(campaign.stores.files)
    assert asyncio.run(check_release(campaign))[0] == "dr1"
    assert (campaign.release, campaign.stores.files) == (None, files)


def test_unaccepted_blocks_refuse_the_release(campaign):
    for block in (0, 1):
        campaign.blocks[block] = replace(campaign.blocks[block], seal=None)
    refusal = get_refusal(publish_release, campaign)
    assert sorted(refusal.reasons) == ["block 0 is not accepted", "block 1 is not accepted"]
    assert not refusal.is_permanent


def test_unavailable_stores_are_a_transient_refusal(campaign, monkeypatch):
    async def fail_upload(files, min_copy_count):
        raise RpcError(ErrorCode.UNAVAILABLE, "too few stores")

    monkeypatch.setattr(campaign.stores, "put_files", fail_upload)
    refusal = get_refusal(publish_release, campaign)
    assert "too few stores" in refusal.reasons[0]
    assert not refusal.is_permanent


@pytest.mark.parametrize("operation", [check_release, publish_release])
def test_differing_catalog_schemas_refuse_the_release(plan, operation):
    class MixedSchemas(FakeCampaign):
        def make_catalog(self, patch):
            return super().make_catalog(patch).drop_columns(["flux"] if patch % 2 else [])

    refusal = get_refusal(operation, MixedSchemas(plan))
    assert sorted("flux: double" in reason for reason in refusal.reasons) == [False, True]
    assert refusal.is_permanent


def create_annotated_campaign(plan, get_flux_metadata):
    class AnnotatedCampaign(FakeCampaign):
        def make_catalog(self, patch):
            table = super().make_catalog(patch)
            return table.set_column(2, table.field(2).with_metadata(get_flux_metadata(patch)), table["flux"])

    return AnnotatedCampaign(plan)


def test_differing_units_refuse_the_release(plan):
    campaign = create_annotated_campaign(plan, lambda patch: {"unit": "nJy" if patch % 2 else "mJy"})
    reasons = get_refusal(check_release, campaign).reasons
    assert sorted("flux: double [nJy]" in reason for reason in reasons) == [False, True]


@pytest.mark.slow
def test_column_metadata_reaches_the_release_despite_differing_descriptions(plan, tmp_path):
    campaign = create_annotated_campaign(plan, lambda patch: {"unit": "nJy", "description": str(patch % 2)})
    directory = campaign.publish_and_export(tmp_path / "release")
    assert pq.read_schema(directory / SCHEMA_PATH).field("flux").metadata[b"unit"] == b"nJy"
    assert verify_release(directory).problems == []


@pytest.mark.slow
def test_arrow_types_with_one_parquet_type_are_one_schema(plan, tmp_path):
    class MixedStrings(FakeCampaign):
        def make_catalog(self, patch):
            table = super().make_catalog(patch)
            return table.set_column(3, "band", table["band"].cast(pa.large_string())) if patch % 2 else table

    assert verify_release(MixedStrings(plan).publish_and_export(tmp_path / "release")).problems == []
