"""The examples in docs/pipelines.md run as written."""

import re
import sys
import tomllib
from dataclasses import replace
from pathlib import Path
from types import ModuleType

import msgspec
import numpy as np
import pytest

from skyledger.config.pipeline import PipelineConfig, resolve_pipeline
from tests.simulation.loop import run_simulation
from tests.worker.site import IMAGE_BLOCK, PATCH_BLOCK, PIPELINE_MODULE, FakeSite, build_one_shard_plan

MANUAL_PATH = Path(__file__).parents[2] / "docs" / "pipelines.md"


def read_examples(language):
    return re.findall(f"```{language}\n(.*?)```", MANUAL_PATH.read_text(), re.DOTALL)


def test_command_example_is_a_valid_pipeline():
    config = msgspec.convert(tomllib.loads(read_examples("toml")[1])["pipeline"], PipelineConfig)
    assert config.image.command and config.patch.command


@pytest.mark.parametrize("is_batch", [False, True])
def test_example_pipeline_stacks_all_images_but_the_excluded_one(monkeypatch, is_batch):
    async def run_campaign():
        async with site.start_worker(2):
            return await site.run_block(IMAGE_BLOCK), await site.run_block(PATCH_BLOCK)

    module = ModuleType(PIPELINE_MODULE)
    exec("\n".join(read_examples("python")), vars(module))
    monkeypatch.setitem(sys.modules, PIPELINE_MODULE, module)
    config = tomllib.loads(read_examples("toml")[0].replace("my_pipeline", PIPELINE_MODULE))["pipeline"]
    if is_batch:
        config["image"]["batch_function"] = config["image"].pop("function") + "_batch"
    pipeline = resolve_pipeline(msgspec.convert(config, PipelineConfig))
    site = FakeSite(replace(build_one_shard_plan(), pipeline=pipeline))

    images, patches = run_simulation(run_campaign())
    assert images["exclusion_reason"].drop_null().to_pylist() == ["dead detector"]
    sums = [np.frombuffer(coadd, np.float32)[0] for coadd in site.read_outputs(PATCH_BLOCK, "coadd")]
    assert sums == [2 * input_count for input_count in patches["input_count"].to_pylist()]
