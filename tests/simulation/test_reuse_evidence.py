"""R18.1 and R18.3 on whole clusters: reuse needs a worker with the same environment and external inputs."""

import asyncio
import dataclasses
import hashlib
import itertools
import json
import os
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.pipeline import ExcludeJob
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.release import CandidateSelection
from skyledger.release.publish import publish_release
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.specs.pipeline import ExternalInputSpec
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.completions import CompletionBuffer
from skyledger.worker.external_inputs import FileHasher
from tests.simulation.invariants.reuse import read_accepted_rows
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, SITES
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_file_conflicts import CONFLICT, replace_digest
from tests.simulation.test_successors import FAST, add_readers, check_release, list_patch_inputs

SETTINGS = FAST | {"worker_count": 2}


def build_plan(cluster, stage_name="image", **keys):
    plan = build_variant_plan(cluster)
    stage = replace(plan.pipeline.stages[stage_name], **keys)
    return dataclasses.replace(plan, pipeline=replace(plan.pipeline, **{stage_name: stage}))


def read_rows(cluster):
    return read_accepted_rows(cluster.monitor.files, cluster.campaign)


async def read_operations(cluster, release):
    return json.loads(await cluster.operators[LYRA].stores.read_file(release.documents["operations.json"]))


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
@simulate_cluster(**SETTINGS)
async def test_new_environment_reruns_its_stage_unless_the_old_one_is_accepted(cluster):
    await run_campaign(cluster, "a", plan := build_plan(cluster))
    patches = list_patch_inputs(plan).keys()
    (digest,) = {row["environment_digest"] for key, row in read_rows(cluster).items() if key in patches}
    cluster.pipeline.describe_environment = lambda _, stage_name: (
        "new" if stage_name == "patch" else "initial"
    )
    waiver = build_plan(cluster, "patch", reuse_environments=(digest[:12],))
    assert await run_campaign(cluster, "b", waiver, reuse_from="a") == set()
    assert await run_campaign(cluster, "c", plan, reuse_from="b") == patches


@pytest.mark.slow
@simulate_cluster(**SETTINGS)
async def test_unrecorded_environment_is_reused_only_on_request(cluster):
    with mock.patch("skyledger.worker.completions.CompletionBuffer._confirm_environment", return_value=""):
        all_jobs = await run_campaign(cluster, "a", plan := build_plan(cluster))
    waiver = build_plan(cluster, reuse_environments=("unrecorded",))
    assert await run_campaign(cluster, "b", waiver, reuse_from="a") == list_patch_inputs(plan).keys()
    assert await run_campaign(cluster, "c", plan, reuse_from="b") == all_jobs


@pytest.mark.slow
@simulate_cluster(**SETTINGS)
async def test_mixed_fleet_reuses_only_the_accepted_environments(cluster):
    cluster.pipeline.describe_environment = lambda worker, _: worker
    await run_campaign(cluster, "a", plan := build_plan(cluster))
    rows = read_rows(cluster)

    def accept_environments(jobs):
        digests = tuple(sorted({rows[key]["environment_digest"] for key in jobs}))
        stages = {
            name: replace(stage, reuse_environments=digests) for name, stage in plan.pipeline.stages.items()
        }
        return dataclasses.replace(plan, pipeline=replace(plan.pipeline, **stages))

    assert await run_campaign(cluster, "b", accept_environments(rows), reuse_from="a") == set()
    problems = (await cluster.operators[LYRA].get_status()).problem_details
    assert ProblemKind.ENVIRONMENTS in {problem.kind for problem in problems}

    outdated = rows[max(rows, key=len)]["worker"].rpartition(".")[0]
    outdated_jobs = {key for key, row in rows.items() if row["worker"].startswith(f"{outdated}.")}
    assert (
        await run_campaign(cluster, "c", accept_environments(rows.keys() - outdated_jobs), reuse_from="b")
        == add_readers(plan, outdated_jobs)
        != rows.keys()
    )


@pytest.mark.slow
@pytest.mark.parametrize("restart_s", [0, 15])
def test_one_outdated_worker_keeps_no_result_reusable(restart_s):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        all_jobs = await run_campaign(cluster, "a", plan := build_plan(cluster))
        row = read_rows(cluster)[max(all_jobs)]
        outdated = row["worker"].rpartition(".")[0]
        cluster.pipeline.describe_environment = lambda worker, _: "initial" if worker == outdated else "new"
        if restart_s:
            (upgraded,) = (
                host for host in cluster.list_hosts(row["site"], Role.WORKER) if host.name != outdated
            )
            upgraded.kill()
            asyncio.get_running_loop().call_later(restart_s, upgraded.start)
            await asyncio.sleep(restart_s - 4)
        assert await run_campaign(cluster, "b", plan, reuse_from="a") == all_jobs

    run_script()


@pytest.mark.slow
@simulate_cluster(**SETTINGS)
async def test_site_without_workers_reuses_nothing_until_one_starts(cluster):
    await run_campaign(cluster, "a", plan := build_plan(cluster))
    for worker in (workers := cluster.list_hosts(role=Role.WORKER)):
        worker.kill()
    await submit_plan(cluster, "b", plan, reuse_from="a")
    await asyncio.sleep(15)
    status = await cluster.operators[LYRA].get_status()
    assert status.done_job_count == 0
    assert ProblemKind.NO_WORKERS in {problem.kind for problem in status.problem_details}
    for worker in workers:
        worker.start()
    assert await wait_for_computed_jobs(cluster) == set()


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
@simulate_cluster(**SETTINGS)
async def test_release_with_an_outdated_workers_results_needs_an_operators_decision(cluster):
    plan = build_plan(cluster)
    plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, code_digest_version=4))
    cluster.pipeline.describe_environment = lambda worker, _: worker.partition("-")[0]  # Sites may differ.
    await run_campaign(cluster, "a", plan)
    await cluster.publish_release()

    cluster.pipeline.describe_environment = lambda worker, _: worker
    await run_campaign(cluster, "b", plan, reuse_from="a")
    with pytest.raises(ReleaseRefusedError, match="2 environments with different software") as refusal:
        await publish_release(cluster.operators[LYRA])
    assert refusal.value.is_permanent
    release = await publish_release(cluster.operators[LYRA], allows_mixed_software=True)
    assert (await read_operations(cluster, release))["allowed_software_mixtures"] == refusal.value.reasons[
        :-1
    ]

    cluster.pipeline.describe_environment = lambda *_: "upgraded"
    await run_campaign(cluster, "c", plan, reuse_from="b")
    assert "allowed_software_mixtures" not in await read_operations(cluster, await cluster.publish_release())


@pytest.mark.slow
@pytest.mark.parametrize(
    ("digests", "reason"),
    [
        (["0" * 64, "unrecorded-" + "0" * 16], None),
        (["", ""], None),
        (["0" * 64, "unrecorded-" + "1" * 16], "2 environments"),
        (["0" * 64, ""], "could not inspect"),
        (["changed", "changed"], "changed while jobs ran"),
    ],
)
def test_release_compares_the_software_of_results_that_are_not_reusable(monkeypatch, digests, reason):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        plan = build_plan(cluster)
        plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, code_digest_version=4))
        await run_campaign(cluster, "a", plan)
        if reason:
            with pytest.raises(ReleaseRefusedError, match=reason):
                await publish_release(cluster.operators[LYRA])
        await publish_release(cluster.operators[LYRA], allows_mixed_software=bool(reason))

    values = itertools.cycle(digests)
    monkeypatch.setattr(CompletionBuffer, "_confirm_environment", lambda _: next(values))
    run_script()


@pytest.mark.slow
@pytest.mark.parametrize(
    ("accepted", "digests", "is_refused"),
    [
        ("1" * 12, ["0" * 64, "1" * 64], False),
        ("1" * 12, ["0" * 64, "1" * 64, "unrecorded-" + "2" * 16], True),
        ("1" * 12, ["0" * 64, "1" * 64, "2" * 48 + "1" * 16], True),  # Another variable, then an upgrade.
        ("unrecorded", ["0" * 64, ""], False),
        ("unrecorded", ["0" * 64, "unrecorded-" + "1" * 16], True),
    ],
)
def test_reuse_environments_exempts_only_the_accepted_software(monkeypatch, accepted, digests, is_refused):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        plan = build_plan(cluster, reuse_environments=(accepted,))
        patch = replace(plan.pipeline.patch, reuse_environments=(accepted,))
        plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, patch=patch, code_digest_version=4))
        await run_campaign(cluster, "a", plan)
        if is_refused:
            with pytest.raises(ReleaseRefusedError, match="2 environments"):
                await publish_release(cluster.operators[LYRA])
        await publish_release(cluster.operators[LYRA], allows_mixed_software=is_refused)

    values = itertools.cycle(digests)
    monkeypatch.setattr(CompletionBuffer, "_confirm_environment", lambda _: next(values))
    run_script()


@pytest.mark.slow
@simulate_cluster(**SETTINGS)
async def test_release_compares_the_software_of_jobs_that_exclude_themselves(cluster):
    def exclude_job(key):
        if len(key) == 2 and get_current_process().name == outdated_worker:
            raise ExcludeJob("saturated")

    outdated_worker = cluster.list_hosts(LYRA, Role.WORKER)[0].name
    plan = build_plan(cluster)
    plan = dataclasses.replace(plan, pipeline=replace(plan.pipeline, code_digest_version=4))
    cluster.pipeline.describe_environment = lambda *pair: str(pair == (outdated_worker, "image"))
    cluster.pipeline.on_start = exclude_job
    await run_campaign(cluster, "a", plan)
    with pytest.raises(ReleaseRefusedError, match=r"image results .* 2 environments"):
        await publish_release(cluster.operators[LYRA])
    await publish_release(cluster.operators[LYRA], allows_mixed_software=True)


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
