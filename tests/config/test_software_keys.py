import msgspec
import pytest

from skyledger.config.pipeline import PipelineConfig, resolve_pipeline

STAGE = {"outputs": ["image"], "function": "stages:run"}


def resolve_stages(image=(), **defaults):
    tables = {"image": STAGE | dict(image), "patch": STAGE | {"inputs": ["image"]}}
    return resolve_pipeline(msgspec.convert(tables | defaults, PipelineConfig)).stages.values()


def test_stage_replaces_the_pipelines_variables_and_observe():
    assert [(stage.variables, stage.is_observable) for stage in resolve_stages()] == [(None, True)] * 2
    stages = resolve_stages({"variables": [], "observe": True}, variables=["GAIN"], observe=False)
    assert [(stage.variables, stage.is_observable) for stage in stages] == [((), True), (("GAIN",), False)]


@pytest.mark.parametrize("name", ["network.10.0.0.7:5432", "network.::1:*", "{home}/.token", "env.PILOT_*"])
def test_unchecked_inputs_accepts_the_names_of_facts(name):
    image, _ = resolve_stages({"unchecked_inputs": [name]})
    assert image.unchecked_inputs == (name,)


@pytest.mark.parametrize(
    "keys", [{"unchecked_inputs": ["network.10.0.0.7"]}, {"variables": ["GAIN=2"]}, {"variables": ["A*"]}]
)
def test_malformed_name_is_refused(keys):
    with pytest.raises(msgspec.ValidationError, match=next(iter(keys))):
        resolve_stages(keys)
