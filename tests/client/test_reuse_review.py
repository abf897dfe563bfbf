"""No route into a successor skips a decision that `submit` requires (R18.2)."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from skyledger.client import reuse_review
from skyledger.client.succession import Ancestor, Ancestry
from skyledger.protocol.records import BlockRecord
from skyledger.specs.pipeline import PipelineSpec, StageSpec
from skyledger.specs.reuse import Origin, ReuseSource, ReuseSpec
from skyledger.system.errors import InputError
from tests.simulation.graphs import BARRIER, REPEATS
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


def test_new_version_needs_a_decision_unless_a_file_that_the_stage_read_has_changed():
    records = build_records("dr1", PIPELINE)
    seal = SimpleNamespace(version_counts=())
    records.blocks = [SimpleNamespace(seal=seal)] * len(records.blocks)
    sources, successor = [Ancestor(records, None)], replace(PIPELINE, version="2")
    with pytest.raises(InputError, match=r"(?s)pipeline.image: .*pipeline.patch: "):
        reuse_review.check_reuse_declared(Ancestry(sources), REUSE, successor)
    with pytest.raises(InputError, match=r"\Apipeline.image: [^\n]*\Z"):
        ancestry = Ancestry(sources, changed_files={("dr1", "1", "patch"): "helper.py"})
        reuse_review.check_reuse_declared(ancestry, REUSE, successor)
    ancestry = Ancestry(sources, changed_files={("dr1", "1", "image"): "helper.py"})
    reuse_review.check_reuse_declared(ancestry, REUSE, successor)


def test_update_cannot_remove_a_waiver():
    reuse = replace(REUSE, origins=(Origin("dr1", PIPELINE, ("patch",)),), reuse_versions={"patch": ("1",)})
    records = build_records("dr2", replace(PIPELINE, version="2"), reuse)
    update = replace(PIPELINE, version="3", patch=replace(PIPELINE.patch, code_digest="b"))
    reuse_review.check_update_reuse(records, update, {"patch": ("1",)})
    with pytest.raises(InputError, match='patch: reuse_versions had "1"'):
        reuse_review.check_update_reuse(records, update, {})


def test_update_cannot_remove_the_waiver_of_an_accepted_first_instance():
    earlier, plan = (
        build_small_plan(0, stage_graph=BARRIER).pipeline,
        build_small_plan(0, stage_graph=REPEATS),
    )
    earlier = earlier.replace_stages({"calibrate": replace(plan.pipeline.image, code_digest="a")})
    origin = Origin("dr1", replace(earlier, version="1"), ("calibrate", "pixels"))
    reuse = ReuseSpec((ReuseSource("dr1"),), (origin,), dict.fromkeys(origin.waived_stages, ("1",)))
    update = replace(plan.pipeline, version="3", code_digest_version=5)
    records = SimpleNamespace(
        spec=SimpleNamespace(graph=plan.graph, reuse=reuse),
        blocks=[BlockRecord(block, "lyra", 1) for block in plan.graph.stage_blocks["pixels"]],
    )
    reuse_review.check_update_reuse(records, update, reuse.reuse_versions)
    with pytest.raises(InputError, match=r'stages\.calibrate: reuse_versions had "1"'):
        reuse_review.check_update_reuse(records, update, {})
