"""R18.3 on whole clusters: reuse needs a worker with the same external inputs."""

import asyncio
import dataclasses
import hashlib
import os
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.release import CandidateSelection
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.external_inputs import FileHasher
from tests.simulation.invariants.reuse import read_accepted_rows
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, SITES
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_file_conflicts import CONFLICT, replace_digest
from tests.simulation.test_successors import FAST, add_readers, check_release

SETTINGS = FAST | {"worker_count": 2}


def build_plan(cluster, stage_name="image", **keys):
    plan = build_variant_plan(cluster)
    stage = replace(plan.pipeline.stages[stage_name], **keys)
    return dataclasses.replace(plan, pipeline=replace(plan.pipeline, **{stage_name: stage}))


def read_rows(cluster):
    return read_accepted_rows(cluster.monitor.files, cluster.campaign)


async def wait_for_computed_jobs(cluster):
    await cluster.wait_for_acceptance()
    return {key for key, row in read_rows(cluster).items() if row["reused_from"] is None}


async def run_campaign(cluster, name, plan, **keys):
    await cluster.wait_for_repairs()
    await asyncio.sleep(1)
    await submit_plan(cluster, name, plan, **keys)
    return await wait_for_computed_jobs(cluster)


def write_flats(directory):
    for site in SITES:
        for detector in range(2):
            (directory / f"{site}-{detector}").write_text(f"flat {detector}")
    return ExternalInputSpec({site: f"{directory}/{site}-{{detector}}" for site in SITES})


@pytest.mark.slow
@mock.patch("skyledger.registry.leader.file_checks.MAX_CHECK_FILES", 4)
def test_only_the_readers_of_replaced_contents_run_again(tmp_path):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        plan = build_plan(cluster, external_inputs={"flat": write_flats(tmp_path)})
        all_jobs = await run_campaign(cluster, "a", plan)
        with mock.patch("hashlib.file_digest", wraps=hashlib.file_digest) as file_digest:
            assert await run_campaign(cluster, "b", plan, reuse_from="a") == set()
        file_digest.assert_not_called()

        for site in SITES:
            os.utime(tmp_path / f"{site}-0", (0, 0))
            status = (path := tmp_path / f"{site}-1").stat()
            path.write_text("flat X")  # The size and the modification time are kept.
            os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        expected = add_readers(plan, {key for key in all_jobs if key[1:] == (1,)})
        assert await run_campaign(cluster, "c", plan, reuse_from="b") == expected

        write_flats(tmp_path)
        assert await run_campaign(cluster, "d", plan, reuse_from="c") == set()
        assert {row["reused_from"] for row in read_rows(cluster).values()} == {"a"}

    run_script()


@pytest.mark.slow
def test_hung_mount_during_a_check_costs_no_result(tmp_path):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        await run_campaign(
            cluster, "a", plan := build_plan(cluster, external_inputs={"flat": write_flats(tmp_path)})
        )

        async def hang_on_one_machine(coroutines):
            if get_current_process().name.endswith("-0"):
                await asyncio.Event().wait()
            return await gather_results(coroutines)

        with mock.patch("skyledger.worker.file_checks.gather_results", hang_on_one_machine):
            assert await asyncio.wait_for(run_campaign(cluster, "b", plan, reuse_from="a"), 60) == set()

    run_script()


@pytest.mark.slow
@pytest.mark.parametrize("fault", ["missing mount", "lost worker", "lost leader"])
def test_fault_during_a_check_costs_no_result(tmp_path, fault):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        plan = build_plan(
            cluster, "patch", external_inputs={"stars": ExternalInputSpec(f"{tmp_path}/{{patch}}")}
        )
        for patch in plan.patches.tolist():
            (tmp_path / str(patch)).write_text("stars")
        await run_campaign(cluster, "a", plan)
        (tmp_path / str(patch)).write_text("other stars")
        has_contents, first_checkers = FileHasher.has_contents, []

        def inject_fault(hasher, path, recorded):
            (host,) = (item for item in cluster.list_hosts() if item.process is get_current_process())
            if not first_checkers:
                first_checkers.append(host)
                checking.set()
            if fault == "missing mount" and host in first_checkers:
                raise FileNotFoundError(path)
            return has_contents(hasher, path, recorded)

        checking = asyncio.Event()
        with mock.patch.object(FileHasher, "has_contents", inject_fault):
            submission = asyncio.create_task(submit_plan(cluster, "b", plan, reuse_from="a"))
            await asyncio.wait_for(checking.wait(), 30)
            if fault != "missing mount":
                (first_checkers[0] if fault == "lost worker" else cluster.find_leader(SITES[1])).kill()
            await submission
            assert await wait_for_computed_jobs(cluster) == {(patch,)}

    run_script()


@pytest.mark.slow
@pytest.mark.parametrize("has_site_placeholder", [False, pytest.param(True, marks=pytest.mark.slow)])
def test_outdated_copy_blocks_the_release_until_a_successor_corrects_it(tmp_path, has_site_placeholder):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        client, flat = cluster.operators[LYRA], write_flats(tmp_path)
        if has_site_placeholder:
            flat = ExternalInputSpec(f"{tmp_path}/{{site}}-{{detector}}")
        for exposure_id in build_plan(cluster).exposures.ids.tolist():
            (tmp_path / f"raw-{exposure_id}").write_text(str(exposure_id))
        raw = ExternalInputSpec(f"{tmp_path}/raw-{{exposure_id}}")
        (tmp_path / f"{LYRA}-1").write_text("outdated")
        await run_campaign(
            cluster, "a", plan := build_plan(cluster, external_inputs={"raw": raw, "flat": flat})
        )
        await asyncio.sleep(2)

        status = await client.get_status()
        (problem,) = status.problem_details
        assert (status.state, problem.kind) == ("blocked", ProblemKind.EXTERNAL_INPUT)
        assert (
            f"{tmp_path}/{LYRA}-1 at {LYRA} had SHA-256 {hashlib.sha256(b'outdated').hexdigest()}"
            in problem.cause
        )
        with pytest.raises(ReleaseRefusedError, match=r"external_inputs\.flat"):
            await cluster.publish_release()
        report, _ = await verify_stored_release(client, candidate=CandidateSelection())
        assert "external_inputs.flat" in report.problems[0]

        outdated_jobs = {
            key for key, row in read_rows(cluster).items() if key[1:] == (1,) and row["site"] == LYRA
        }
        write_flats(tmp_path)
        assert await run_campaign(cluster, "b", plan, reuse_from="a") == add_readers(plan, outdated_jobs)
        await cluster.publish_release()
        await check_release(cluster, "b")

    # The raw files exceed both limits.
    with (
        mock.patch("skyledger.registry.leader.external_inputs.MAX_MESSAGE_ENTRIES", 4),
        mock.patch("skyledger.release.external_inputs.MAX_PASS_ENTRIES", 8),
    ):
        run_script()


@pytest.mark.slow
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


@pytest.mark.slow
@pytest.mark.parametrize("target_text", ["night 2", "night 1", None])
def test_result_runs_again_only_if_its_former_link_target_has_other_contents(tmp_path, target_text):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        (target := tmp_path / "incoming").write_text("night 1")
        (link := tmp_path / "flat").symlink_to(target)
        plan = build_plan(cluster, external_inputs={"flat": ExternalInputSpec(str(link))})
        await run_campaign(cluster, "a", plan)
        target.replace(link)
        if target_text:
            target.write_text(target_text)
            patch = replace(plan.pipeline.patch, external_inputs={"latest": ExternalInputSpec(str(target))})
            plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, patch=patch))
        await run_campaign(cluster, "b", plan, reuse_from="a")
        origins = {
            row["reused_from"] for row in read_rows(cluster).values() if row.get("detector") is not None
        }
        assert origins == {None if target_text == "night 2" else "a"}
        await cluster.publish_release()

    run_script()
