"""An open bug by which a release with one content of each external file is refused."""

import dataclasses

import pytest
from msgspec.structs import replace
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.system.errors import ReleaseRefusedError
from tests.simulation.scripting import simulate_cluster
from tests.simulation.test_reuse_evidence import SETTINGS, build_plan, read_rows, run_campaign

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=ReleaseRefusedError, strict=True, reason="a reused row keeps its link's old target")
def test_obsolete_link_target_of_a_reused_row_is_not_compared(tmp_path):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        (target := tmp_path / "incoming").write_text("night 1")
        (link := tmp_path / "flat").symlink_to(target)
        plan = build_plan(cluster, external_inputs={"flat": ExternalInputSpec(str(link))})
        await run_campaign(cluster, "a", plan)
        target.replace(link)
        target.write_text("night 2")
        patch = replace(plan.pipeline.patch, external_inputs={"latest": ExternalInputSpec(str(target))})
        plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, patch=patch))
        await run_campaign(cluster, "b", plan, reuse_from="a")
        assert any(row["reused_from"] for row in read_rows(cluster).values())
        await cluster.publish_release()

    run_script()
