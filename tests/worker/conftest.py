import sys
from dataclasses import replace
from types import SimpleNamespace

import pytest

from skyledger.config.pipeline import PipelineSpec, StageConfig
from tests.worker.pipelines import calibrate_image, concatenate_inputs
from tests.worker.site import PIPELINE_MODULE, FakeSite, build_one_shard_plan


@pytest.fixture
def create_site(monkeypatch):
    """Return a factory of sites whose campaign runs the given functions."""

    def create(image=calibrate_image, patch=concatenate_inputs, *, batch_stages=(), exposure_count=1):
        monkeypatch.setitem(sys.modules, PIPELINE_MODULE, SimpleNamespace(image=image, patch=patch))

        def configure_stage(name, *outputs, **keys):
            key = "batch_function" if name in batch_stages else "function"
            return StageConfig(outputs, **{key: f"{PIPELINE_MODULE}:{name}"}, **keys)

        pipeline = PipelineSpec(
            version="1.0",
            image=configure_stage("image", "image", "mask"),
            patch=configure_stage(
                "patch", "coadd", "catalog", inputs=("mask", "image"), publish=("catalog",)
            ),
            parameters={"gain": 2},
        )
        return FakeSite(replace(build_one_shard_plan(exposure_count), pipeline=pipeline))

    return create
