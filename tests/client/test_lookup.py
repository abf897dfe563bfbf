import asyncio

import pytest

from skyledger.client.lookup import find_image_jobs, find_patch_job
from skyledger.client.plans import get_cache_directory, load_plan
from skyledger.plan.mapped import read_mapped_plan, write_mapped_plan
from skyledger.plan.plan import encode_plan
from skyledger.system.errors import InputError
from tests.release.campaigns import FakeCampaign


def test_lookups_invert_the_expansion(expander):
    for index, exposure_id in enumerate(expander.plan.exposures.ids.tolist()):
        jobs = find_image_jobs(expander, str(exposure_id))
        assert len(jobs) == 189 and find_image_jobs(expander, exposure_id, 17) == [jobs[17]]
        for detector, (block, job) in enumerate(jobs):
            images = expander.expand_image_block(block)
            assert (images.exposure_index[job], images.detector[job]) == (index, detector)
    for patch in expander.plan.patches.tolist():
        block, job = find_patch_job(expander, patch)
        assert expander.list_patches(block)[job] == patch


def test_unknown_keys_are_bad_input(expander):
    for exposure_id in (7, 12, "x", "", 10**19 - 1, 10**30):
        with pytest.raises(InputError, match="is not in the plan"):
            find_image_jobs(expander, exposure_id)
    with pytest.raises(InputError, match="detector 189"):
        find_image_jobs(expander, expander.plan.exposures.ids[0], 189)
    for patch in (-1, 0, 10**30):
        with pytest.raises(InputError, match=f"patch {patch} "):
            find_patch_job(expander, patch)


def test_plan_cache_is_used_only_while_intact(expander, tmp_path, monkeypatch):
    monkeypatch.setenv("SKYLEDGER_CACHE", str(tmp_path))
    campaign = FakeCampaign(expander.plan)
    asyncio.run(load_plan(campaign, campaign.spec))
    (path,) = get_cache_directory().iterdir()
    path.write_bytes(path.read_bytes()[:-1])
    assert asyncio.run(load_plan(campaign, campaign.spec)).graph == expander.plan.graph
    del campaign.stores.files[campaign.spec.plan]
    assert asyncio.run(load_plan(campaign, campaign.spec)).graph == expander.plan.graph


def test_mapped_plan_round_trip(expander, tmp_path):
    plan = expander.plan
    with (tmp_path / "plan").open("wb") as file:
        write_mapped_plan(plan, file)
    assert encode_plan(read_mapped_plan(tmp_path / "plan")) == encode_plan(plan)
