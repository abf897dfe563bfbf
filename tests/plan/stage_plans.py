"""Builds small plans whose pipelines have more than two stages."""

import functools
import tomllib

from skyledger.config.campaign import CampaignConfig
from skyledger.config.loading import convert_document
from skyledger.plan.builder import build_plan
from skyledger.plan.plan import Plan, decode_plan, encode_plan

SEVEN_STAGES = """
[pipeline.synthetic.stages]
calibrate = { dimension = "detector", output_bytes = { stars = 16, summary = 16 }, publish = ["summary"] }

[pipeline.synthetic.stages.summarize]
dimension = "exposure"
inputs = ["calibrate.summary"]
output_bytes = { visit = 32 }
publish = ["visit"]

[pipeline.synthetic.stages.fit]
dimension = "survey"
inputs = ["summarize.visit"]
output_bytes = { zero_points = 64 }
publish = ["zero_points"]

[pipeline.synthetic.stages.reprocess]
dimension = "detector"
inputs = ["fit.zero_points"]
output_bytes = { image = 32, mask = 16 }

[pipeline.synthetic.stages.coadd]
dimension = "patch_band"
inputs = ["reprocess.image"]
output_bytes = { image = 32 }

[pipeline.synthetic.stages.measure]
dimension = "patch"
inputs = ["coadd.image"]
rows_per_job = 4
publish = ["catalog"]

[pipeline.synthetic.stages.force]
dimension = "patch"
inputs = ["reprocess.image", "measure.catalog"]
rows_per_job = 6
tables = ["forced_source"]
"""
# 24 images in six bands, which overlap a few shards.
SMALL_SURVEY = """
exposures.synthetic = { count = 24, seed = 1, ra = [10, 11], dec = [-20.5, -19.5] }
camera.detector_size_deg = [0.3, 0.3]
sky = { patch_order = 7, shard_order = 6 }
"""


def parse_campaign(stages: str = SEVEN_STAGES, survey: str = SMALL_SURVEY) -> CampaignConfig:
    return convert_document(tomllib.loads(f'name = "test"\n{survey}\n{stages}'), CampaignConfig, "test.toml")


@functools.cache
def build_stage_plan(stages: str = SEVEN_STAGES, survey: str = SMALL_SURVEY) -> Plan:
    """Returns the plan as a worker would decode it."""
    return decode_plan(encode_plan(build_plan(parse_campaign(stages, survey))))
