"""A worker imports a stage at its first lease, and only the stages of `--stages`."""

import sys
from importlib.machinery import ModuleSpec
from types import SimpleNamespace

import pytest

from skyledger.worker.versions import select_stages
from tests.plan.stage_plans import SEVEN_STAGES, build_stage_plan
from tests.simulation.loop import run_simulation
from tests.worker.site import PIPELINE_MODULE, FakeSite, wait_until
from tests.worker.test_stages import describe_job, format_stages


class RecordingModule(SimpleNamespace):
    def __getattr__(self, name):
        if name.startswith("_") or name in self.missing_names:
            raise AttributeError(name)
        self.loaded_names.append(name)
        return describe_job


@pytest.fixture
def module(monkeypatch):
    module = RecordingModule(loaded_names=[], missing_names=set(), __spec__=ModuleSpec(PIPELINE_MODULE, None))
    monkeypatch.setitem(sys.modules, PIPELINE_MODULE, module)
    return module


@pytest.fixture
def site():
    return FakeSite(build_stage_plan(format_stages(lambda name, _: f'function = "{PIPELINE_MODULE}:{name}"')))


async def run_stage(site, name):
    for block in site.plan.graph.stage_blocks[name]:
        await site.run_block(block)


def test_stage_is_loaded_once_at_its_first_lease(site, module):
    async def run_campaign():
        async with site.start_worker(2):
            await run_stage(site, "calibrate")
            assert module.loaded_names == ["calibrate"]
            await run_stage(site, "summarize")
            assert module.loaded_names == ["calibrate", "summarize"]

    run_simulation(run_campaign())


def test_stage_that_fails_to_load_returns_its_lease_and_is_reported_until_it_loads(site, module):
    async def run_campaign():
        async with site.start_worker(2):
            await run_stage(site, "calibrate")
            site.grant_lease(site.plan.graph.stage_blocks["summarize"].start)
            await wait_until(lambda: site.polls[-1].problem)
            assert "has no function 'summarize'" in site.polls[-1].problem
            assert not (site.polls[-1].leases or site.polls[-1].pipeline_version or site.failures)
            module.missing_names.clear()
            await run_stage(site, "summarize")
            assert site.polls[-1].problem is None

    module.missing_names.add("summarize")
    run_simulation(run_campaign())


def test_worker_with_selected_stages_announces_them_and_loads_no_other(site, module):
    async def run_campaign():
        async with site.start_worker(2):
            await run_stage(site, "calibrate")
        module.missing_names.add("calibrate")
        async with site.start_worker(2, stage_names=("summarize", "fit")):
            await run_stage(site, "summarize")
            assert site.polls[-1].stages == ("summarize", "fit")

    run_simulation(run_campaign())


def test_selected_stage_includes_its_second_instance_and_its_gathering_stage():
    stages = SEVEN_STAGES.replace('publish = ["summary"] }', 'publish = ["summary"], tables = ["sources"] }')
    stages += '[pipeline.synthetic.stages.pixels]\nrepeats = "calibrate"\n'
    stages = stages.replace('"reprocess.image"', '"pixels.stars", "fit.zero_points"')
    stages = (
        stages[: stages.index("[pipeline.synthetic.stages.reprocess]")]
        + stages[stages.index("[pipeline.synthetic.stages.coadd]") :]
    )
    pipeline = build_stage_plan(stages).pipeline
    assert set(select_stages(pipeline, ("calibrate",))) == {"calibrate", "calibrate_tables", "pixels"}
    assert select_stages(pipeline, ()) == ()
