import sys
import textwrap
from dataclasses import replace
from functools import partial
from importlib.machinery import ModuleSpec
from types import SimpleNamespace

import pytest
from msgspec import structs

from skyledger.pipeline.versions import pin_pipeline
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.worker.processes import inspection, runner
from tests.worker.inline import parse_function
from tests.worker.pipelines import calibrate_image, concatenate_inputs
from tests.worker.site import PIPELINE_MODULE, FakeSite, build_one_shard_plan

SOURCE = """
import asyncio, errno, mmap, multiprocessing, os, pathlib, subprocess, tempfile, time
import skyledger
import pyarrow as pa
{imports}

def image(job): return {{"image": b"pixels", "mask": b""}}
def patch(job): return {{"coadd": b"", "catalog": pa.table({{"ra": [job.ra], "dec": [job.dec]}})}}

DIRECTORY, run_stage = pathlib.Path(__file__).parent, {stage}
{header}

{definition} {stage}(job):
{body}
    return run_stage(job)
"""


@pytest.fixture
def create_site(monkeypatch):
    """Return a factory of sites whose campaign runs the given functions."""

    def create(image=calibrate_image, patch=concatenate_inputs, *, batch_stages=(), exposure_count=1):
        module = SimpleNamespace(image=image, patch=patch, __spec__=ModuleSpec(PIPELINE_MODULE, None))
        monkeypatch.setitem(sys.modules, PIPELINE_MODULE, module)

        def configure_stage(name, *outputs, **keys):
            key = "batch_function" if name in batch_stages else "function"
            return StageSpec(outputs, **{key: f"{PIPELINE_MODULE}:{name}"}, **keys)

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


@pytest.fixture
def install_pipeline(create_site, tmp_path, monkeypatch):
    """Return a factory of sites whose pinned pipeline is the module `source`, with the given stage keys."""

    def install(source, *, inspects_in_child=False, **stage_keys):
        if not inspects_in_child:
            monkeypatch.setattr(
                inspection, "inspect_function", partial(parse_function, inspection.inspect_function)
            )
        plan = create_site().plan
        del sys.modules[PIPELINE_MODULE]
        (tmp_path / f"{PIPELINE_MODULE}.py").write_text(source)
        stages = {
            name: structs.replace(plan.pipeline.stages[name], **keys) for name, keys in stage_keys.items()
        }
        pipeline = pin_pipeline(structs.replace(plan.pipeline, **stages), tmp_path)
        return FakeSite(replace(plan, pipeline=pipeline), tmp_path)

    monkeypatch.syspath_prepend(tmp_path)
    return install


@pytest.fixture
def install_function(install_pipeline, monkeypatch):
    def install(body, definition="def", header="", stage="image", imports="", **keys):
        if definition == "shared async def":  # Its concurrent calls have one child.
            definition, keys["shares_module_state"] = "async def", True
            monkeypatch.setattr(runner, "MAX_UNSHARED_SLOTS", 1)
        body = textwrap.indent(textwrap.dedent(body), "    ")
        source = SOURCE.format(body=body, definition=definition, header=header, stage=stage, imports=imports)
        return install_pipeline(source, inspects_in_child=bool(imports), **{stage: keys})

    return install
