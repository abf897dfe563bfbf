"""A finished campaign with stages of every dimension, whose jobs a real worker has run."""

import asyncio
import copy
from pathlib import Path

from skyledger.config.campaign import Policy
from skyledger.plan.plan import Plan
from skyledger.protocol.records import BlockRecord, CampaignSpec
from skyledger.protocol.software import Waivers
from skyledger.release.export import export_release
from skyledger.release.publish import publish_release
from tests.plan.stage_plans import build_stage_plan
from tests.release.campaigns import NAME, SITES, FakeCampaign, FakeStores
from tests.worker.site import FakeSite

MODULE = "tests.release.stage_pipeline"
STAGES = f"""
[pipeline.stages.calibrate]
dimension = "detector"
function = "{MODULE}:calibrate"
outputs = ["summary", "sources"]
publish = ["summary"]
tables = ["sources"]

[pipeline.stages.summarize]
dimension = "exposure"
function = "{MODULE}:summarize"
inputs = ["calibrate.summary"]
outputs = ["visit"]
tables = ["visit"]

[pipeline.stages.fit]
dimension = "survey"
function = "{MODULE}:fit"
inputs = ["summarize.visit"]
outputs = ["zero_points", "solution"]
publish = ["zero_points"]
tables = ["solution"]
file_names = {{ zero_points = "zero_points.json" }}

[pipeline.stages.reprocess]
dimension = "detector"
function = "{MODULE}:reprocess"
inputs = ["fit.zero_points"]
outputs = ["image"]

[pipeline.stages.coadd]
dimension = "patch_band"
function = "{MODULE}:coadd"
inputs = ["reprocess.image"]
outputs = ["image", "peaks"]
publish = ["image"]
tables = ["peaks"]

[pipeline.stages.measure]
dimension = "patch"
function = "{MODULE}:measure"
inputs = ["coadd.image"]
outputs = ["catalog", "shapes"]
publish = ["catalog"]
tables = ["shapes"]

[pipeline.stages.force]
dimension = "patch"
function = "{MODULE}:force"
inputs = ["reprocess.image", "measure.catalog"]
outputs = ["forced_source"]
tables = ["forced_source"]
"""


def run_stages(plan: Plan, excluded_block: int | None = None) -> FakeSite:
    async def run_block(site: FakeSite, block: int) -> None:
        await site.run_block(block, exclusion_reason="bright star" if block == excluded_block else None)

    async def run_blocks() -> FakeSite:
        site = FakeSite(plan)
        site.start_campaign(NAME)
        async with site.start_worker(8):
            for blocks in plan.graph.stage_blocks.values():
                await asyncio.gather(*(run_block(site, block) for block in blocks))
        return site

    return asyncio.run(run_blocks())


class StageCampaign(FakeCampaign):
    has_position_samples = True

    def __init__(self, site: FakeSite) -> None:
        self.plan = site.plan
        self.release, self.actions, self.history = None, [], []
        self.spec = CampaignSpec(
            NAME, site.plan_file, self.plan.graph, self.plan.pipeline, Policy().build_spec(), {}
        )
        self.stores = FakeStores()
        self.stores.add_files(((file, bytes(contents)) for file, contents in site.files.items()), SITES[:2])
        self.blocks = {
            block: BlockRecord(block, SITES[0], 1, seal, SITES[:2]) for block, seal in site.seals.items()
        }

    def copy_campaign(self) -> "StageCampaign":
        """Return an unpublished copy that a test may change."""
        campaign = copy.copy(self)
        campaign.stores = FakeStores(dict(self.stores.files), dict(self.stores.holders))
        campaign.blocks, campaign.release = dict(self.blocks), None
        return campaign

    def publish_and_export(self, output_directory: Path) -> Path:
        asyncio.run(publish_release(self, waivers=Waivers(allows_unobserved=True)))
        asyncio.run(export_release(self, output_directory))
        return output_directory


def build_stage_campaign() -> StageCampaign:
    return StageCampaign(run_stages(build_stage_plan(STAGES)))
