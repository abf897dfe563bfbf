"""No route into a successor skips a decision that `submit` requires (R18.2)."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skyledger.client import reuse_review
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.protocol.records import BlockRecord
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.specs.reuse import Origin, RerunRule, ReuseSource, ReuseSpec
from skyledger.system.errors import InputError
from tests.simulation.settings import build_small_plan

PIPELINE = PipelineSpec(
    "1",
    StageSpec(("image",), command=("calibrate", "{pipeline}"), code_digest="a"),
    StageSpec(("coadd",), function="stacking:run", code_digest="a"),
    code_digest_version=3,
)
REUSE = ReuseSpec((ReuseSource("dr1"),), (Origin("dr1", PIPELINE),))


def build_records(name, pipeline, reuse=None):
    """No block is accepted."""
    graph = build_small_plan(0).graph
    return SimpleNamespace(
        spec=SimpleNamespace(name=name, graph=graph, pipeline=pipeline, reuse=reuse),
        blocks=[BlockRecord(block, "lyra", 1) for block in range(graph.block_count)],
        list_pipelines=lambda: [pipeline],
    )


def test_whole_directory_is_refused_for_blocks_that_the_open_source_may_still_accept():
    source = Ancestor(build_records("dr1", PIPELINE), None)
    reuse_review.check_reuse_declared(Ancestry([source]), REUSE, PIPELINE)
    with pytest.raises(InputError, match=r"whole \{pipeline\} directory"):
        reuse_review.check_reuse_declared(Ancestry([source], superseded=source), REUSE, PIPELINE)


def test_update_cannot_remove_a_waiver():
    reuse = replace(REUSE, origins=(Origin("dr1", PIPELINE, ("patch",)),), reuse_versions={"patch": ("1",)})
    records = build_records("dr2", replace(PIPELINE, version="2"), reuse)
    update = replace(PIPELINE, version="3", patch=replace(PIPELINE.patch, code_digest="b"))
    reuse_review.check_update_reuse(records, update, {"patch": ("1",)})
    with pytest.raises(InputError, match='patch: reuse_versions had "1"'):
        reuse_review.check_update_reuse(records, update, {})


def test_update_to_a_source_version_with_the_whole_directory_is_refused():
    records = build_records("dr2", replace(PIPELINE, version="2"), REUSE)
    with pytest.raises(InputError, match=r"whole \{pipeline\} directory"):
        reuse_review.check_update_reuse(records, PIPELINE, {})


@pytest.mark.parametrize("item", ["row.path", "/raw"])
def test_update_cannot_remove_an_unchecked_input_while_images_are_reusable(item):
    pipeline = replace(PIPELINE, image=replace(PIPELINE.image, unchecked_inputs=(item,)))
    reuse = replace(REUSE, reuse_versions={"image": ("1",)})
    records, update = build_records("dr2", pipeline, reuse), replace(PIPELINE, version="3")
    reuse_review.check_update_reuse(records, replace(pipeline, version="3"), reuse.reuse_versions)
    with pytest.raises(InputError, match=f'unchecked_inputs had "{item}"'):
        reuse_review.check_update_reuse(records, update, reuse.reuse_versions)
    records.spec.reuse = replace(reuse, sources=(ReuseSource("dr1", (RerunRule("image"),)),))
    reuse_review.check_update_reuse(records, update, reuse.reuse_versions)
