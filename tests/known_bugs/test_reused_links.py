"""An open bug by which a release has two contents of one external file."""

import dataclasses

import pytest
from msgspec.structs import replace
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.external_inputs import FileHasher
from tests.simulation.scripting import simulate_cluster
from tests.simulation.test_file_conflicts import CONFLICT, replace_digest
from tests.simulation.test_reuse_evidence import SETTINGS, build_plan, run_campaign

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=pytest.fail.Exception, strict=True, reason="a reused row's link is not followed")
def test_reused_rows_link_is_compared_with_its_target(tmp_path, monkeypatch):
    def hash_changed_files(hasher, batch, index):
        """Simulate a change of the target after the reuse of the image results."""
        files = hash_job_files(hasher, batch, index)
        return {
            name: file._replace(record=replace_digest(file.record, "new")) for name, file in files.items()
        }

    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        (target := tmp_path / "target").write_text("old")
        (link := tmp_path / "link").symlink_to(target)
        plan = build_plan(cluster, external_inputs={"link": ExternalInputSpec(str(link))})
        await run_campaign(cluster, "a", plan)
        monkeypatch.setattr(FileHasher, "hash_job_files", hash_changed_files)
        patch = replace(plan.pipeline.patch, external_inputs={"target": ExternalInputSpec(str(target))})
        plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, patch=patch))
        await run_campaign(cluster, "b", plan, reuse_from="a")
        with pytest.raises(ReleaseRefusedError, match=CONFLICT):
            await cluster.publish_release()

    hash_job_files = FileHasher.hash_job_files
    run_script()
