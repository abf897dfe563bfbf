"""R18 on whole clusters: records are durable, decide reuse, and refuse a release that mixes software."""

import asyncio
import dataclasses
import itertools
import json
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.config.cluster import Role
from skyledger.pipeline import ExcludeJob
from skyledger.protocol.control import Prune
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.release import CandidateSelection
from skyledger.protocol.software import Waivers
from skyledger.protocol.work import REPORT_WORK
from skyledger.release.publish import publish_release
from skyledger.release.trace.tracer import Page, connect_tracer
from skyledger.release.verify_cluster import verify_stored_release
from skyledger.software.records import UNOBSERVED_KEY, Record
from skyledger.system.clock import get_time
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.completions import CompletionBuffer
from skyledger.worker.outbox import Outbox
from skyledger.worker.record_checks import RecordChecker
from tests.simulation import settings
from tests.simulation.invariants.violations import check_rule
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, NORTHMOOR, SITES
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_holdings import replace_disk
from tests.simulation.test_reuse_evidence import (
    SETTINGS,
    build_plan,
    read_rows,
    run_campaign,
    wait_for_computed_jobs,
)
from tests.simulation.test_successors import add_readers, check_release, list_patch_inputs

pytestmark = pytest.mark.slow

ONLY_LYRA = SETTINGS | {"shares": settings.ONLY_LYRA}
MIXED = Waivers(allows_mixed_software=True)


def update_stages(plan, code_digest_version=5, **keys):
    stages = {name: replace(stage, **keys) for name, stage in plan.pipeline.stages.items()}
    pipeline = replace(plan.pipeline, code_digest_version=code_digest_version, **stages)
    return dataclasses.replace(plan, pipeline=pipeline)


def replace_records(build_record):
    """`build_record` takes the worker's name and the original record."""
    add_results = Outbox.add_results

    def add_changed_results(outbox, lease, results, *arguments):
        results.record = results.record and build_record(get_current_process().name, results.record)
        add_results(outbox, lease, results, *arguments)

    return mock.patch.object(Outbox, "add_results", add_changed_results)


def add_facts(build_facts):
    return replace_records(lambda worker, record: Record({**record.facts, **build_facts(worker)}))


async def read_document(cluster, release, path):
    return json.loads(await cluster.operators[LYRA].stores.read_file(release.documents[path], SITES))


async def list_problems(cluster, kind, site=LYRA):
    return [
        item for item in (await cluster.operators[site].get_status()).problem_details if item.kind == kind
    ]


def list_records(cluster):
    manifests = map(cluster.campaign.get_manifest, cluster.campaign.records)
    return {file for manifest in manifests for file in cluster.monitor.files.get_manifest(manifest).records}


@simulate_cluster(**SETTINGS)
async def test_changed_file_reruns_its_stage_unless_it_is_accepted(cluster):
    await run_campaign(cluster, "a", plan := build_plan(cluster))
    patches = list_patch_inputs(plan).keys()
    (digest,) = {row["environment_digest"] for key, row in read_rows(cluster).items() if key in patches}
    cluster.pipeline.describe_environment = lambda _, stage: "new" if stage == "patch" else "initial"
    waiver = build_plan(cluster, "patch", reuse_environments=(digest[:12],))
    assert await run_campaign(cluster, "b", waiver, reuse_from="a") == set()
    assert await list_problems(cluster, ProblemKind.REUSE) == []

    estimate = await submit_plan(cluster, "c", plan, reuse_from="b")
    computed_jobs = await wait_for_computed_jobs(cluster)
    check_rule("R18", computed_jobs >= patches, "results of the earlier /opt/patch were reused")
    assert computed_jobs == patches
    assert estimate.reused_job_count == len(read_rows(cluster)) - len(patches)
    ((reason, job_count),) = estimate.stages["patch"].reasons.items()
    assert reason.startswith("/opt/patch has other contents") and job_count == len(patches)

    cluster.find_leader(LYRA).kill()
    await asyncio.sleep(10)
    causes = [problem.cause for problem in await list_problems(cluster, ProblemKind.REUSE)]
    assert any(cause.startswith(f"{LYRA} runs patch jobs again, because /opt/patch has") for cause in causes)


@simulate_cluster(**SETTINGS)
async def test_results_without_records_publish_as_unobserved_and_are_reused_only_on_request(cluster):
    with replace_records(lambda *_: None):
        all_jobs = await run_campaign(cluster, "a", plan := build_plan(cluster))
    notes = (await read_document(cluster, await cluster.publish_release(), "software.json"))["notes"]
    assert len(notes) == 2 * len(SITES) and all("count as unobserved" in note for note in notes)
    trace = await (await connect_tracer(cluster.operators[LYRA])).trace_file("/opt/image", Page())
    assert trace.readers.unobserved_job_count == len(all_jobs)

    waiver = build_plan(cluster, reuse_environments=("unobserved",))
    assert await run_campaign(cluster, "b", waiver, reuse_from="a") == list_patch_inputs(plan).keys()
    assert await run_campaign(cluster, "c", plan, reuse_from="b") == all_jobs
    assert '["unobserved"]' in (await list_problems(cluster, ProblemKind.REUSE))[0].cause


@simulate_cluster(**SETTINGS)
async def test_mixed_fleet_reuses_only_the_accepted_environments(cluster):
    cluster.pipeline.describe_environment = lambda worker, _: worker
    await run_campaign(cluster, "a", plan := build_plan(cluster))
    rows = read_rows(cluster)

    def accept_environments(jobs):
        return update_stages(
            plan, 1, reuse_environments=tuple({rows[key]["environment_digest"] for key in jobs})
        )

    assert await run_campaign(cluster, "b", accept_environments(rows), reuse_from="a") == set()
    await cluster.publish_release()

    outdated = rows[max(rows, key=len)]["worker"].rpartition(".")[0]
    outdated_jobs = {key for key, row in rows.items() if row["worker"].startswith(f"{outdated}.")}
    computed_jobs = await run_campaign(
        cluster, "c", accept_environments(rows.keys() - outdated_jobs), reuse_from="b"
    )
    assert computed_jobs == add_readers(plan, outdated_jobs) != rows.keys()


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


@simulate_cluster(**SETTINGS)
async def test_site_without_workers_promises_and_reuses_nothing_until_one_starts(cluster):
    all_jobs = await run_campaign(cluster, "a", plan := build_plan(cluster))
    for worker in (workers := cluster.list_hosts(role=Role.WORKER)):
        worker.kill()
    estimate = await submit_plan(cluster, "b", plan, reuse_from="a")
    assert estimate.reused_job_count == 0
    assert sum(stage.unverified_job_count for stage in estimate.stages.values()) == len(all_jobs)
    await asyncio.sleep(15)
    assert (await cluster.operators[LYRA].get_status()).done_job_count == 0
    assert await list_problems(cluster, ProblemKind.NO_WORKERS)
    for worker in workers:
        worker.start()
    assert await wait_for_computed_jobs(cluster) == set()


@simulate_cluster(**ONLY_LYRA)
async def test_worker_that_cannot_finish_its_check_is_named_and_costs_no_result(cluster):
    async def hang_on_one_worker(checker, item):
        if get_current_process().name == hung_worker.name:
            await asyncio.Event().wait()
        return await read_record(checker, item)

    read_record, hung_worker = RecordChecker._read_record, cluster.list_hosts(LYRA, Role.WORKER)[0]
    await run_campaign(cluster, "a", plan := build_plan(cluster))
    with mock.patch.object(RecordChecker, "_read_record", hang_on_one_worker):
        submission = asyncio.create_task(submit_plan(cluster, "b", plan, reuse_from="a"))
        await asyncio.sleep(45)
        (problem,) = await list_problems(cluster, ProblemKind.ENVIRONMENTS)
        assert hung_worker.name in problem.cause
        hung_worker.kill()
        await submission
        assert await wait_for_computed_jobs(cluster) == set()


@simulate_cluster(**SETTINGS | {"slot_count": 1})
async def test_conflict_is_reported_at_once_and_refuses_the_release_until_a_successor_corrects_it(cluster):
    workers = [host.name for host in cluster.list_hosts(NORTHMOOR, Role.WORKER)]
    cluster.pipeline.describe_environment = lambda worker, stage: (  # Sites may differ.
        "outdated" if (worker, stage) == (workers[0], "image") else worker.partition("-")[0]
    )
    cluster.pipeline.job_seconds, client = 2.0, cluster.operators[LYRA]
    await submit_plan(cluster, "a", plan := build_plan(cluster))
    for worker in workers:
        await cluster.wait_until(
            lambda worker=worker: any(
                use.worker.startswith(worker) and use.stage == "image"
                for use in cluster.find_leader(NORTHMOOR).node.registry.latest_campaign.list_software_uses()
            ),
            f"{worker} has a result",
        )
    deadline = get_time() + 10
    while not (problems := await list_problems(cluster, ProblemKind.ENVIRONMENTS)):
        assert get_time() < deadline
        await asyncio.sleep(0.5)
    (problem,) = problems
    assert problem.is_blocking and all(name in problem.cause for name in ("/opt/image", *workers))
    assert not cluster.campaign.is_complete

    cluster.pipeline.job_seconds = 0.5
    await cluster.wait_for_acceptance()
    (leader := cluster.find_leader(NORTHMOOR)).kill()
    await asyncio.sleep(10)
    leader.start()
    assert (await client.get_status()).state == "blocked"
    with pytest.raises(ReleaseRefusedError, match="/opt/image differs between worker") as refusal:
        await publish_release(client)
    assert refusal.value.is_permanent
    report, _ = await verify_stored_release(client, candidate=CandidateSelection())
    assert "/opt/image differs" in report.problems[0]

    rows = read_rows(cluster)
    outdated_jobs = {
        key for key, row in rows.items() if len(key) == 2 and row["worker"].startswith(workers[0])
    }
    cluster.pipeline.describe_environment = lambda worker, _: worker.partition("-")[0]
    assert await run_campaign(cluster, "b", plan, reuse_from="a") == add_readers(plan, outdated_jobs)
    operations = await read_document(cluster, await cluster.publish_release(), "operations.json")
    assert "allowed_software_mixtures" not in operations
    await check_release(cluster, "b")


@simulate_cluster(**SETTINGS)
async def test_release_compares_jobs_that_exclude_themselves_and_records_the_operators_decision(cluster):
    def exclude_job(key):
        if len(key) == 2 and get_current_process().name == outdated_worker:
            raise ExcludeJob("saturated")

    outdated_worker = cluster.list_hosts(LYRA, Role.WORKER)[0].name
    cluster.pipeline.describe_environment = lambda *pair: str(pair == (outdated_worker, "image"))
    cluster.pipeline.on_start = exclude_job
    all_jobs = await run_campaign(cluster, "a", plan := build_plan(cluster))
    with pytest.raises(ReleaseRefusedError, match=r"image results .* different software") as refusal:
        await publish_release(cluster.operators[LYRA])
    release = await publish_release(cluster.operators[LYRA], waivers=MIXED)
    operations = await read_document(cluster, release, "operations.json")
    assert operations["allowed_software_mixtures"] == refusal.value.reasons[:-1]
    await check_release(cluster, "a")

    cluster.pipeline.describe_environment, cluster.pipeline.on_start = lambda *_: "False", lambda _: None
    estimate = await submit_plan(cluster, "b", plan, reuse_from="a")
    assert 0 < estimate.reused_job_count == len(all_jobs - await wait_for_computed_jobs(cluster))


@simulate_cluster(**SETTINGS)
async def test_reused_result_conflicts_with_a_later_change(cluster):
    await run_campaign(cluster, "a", build_variant_plan(cluster, omitted=range(6)))
    with add_facts(lambda _: {("content", "/opt/image"): "upgraded"}):
        await run_campaign(cluster, "b", build_plan(cluster), reuse_from="a")
    with pytest.raises(ReleaseRefusedError, match=r"/opt/image differs between .*reused from a"):
        await publish_release(cluster.operators[LYRA])


@mock.patch("skyledger.pipeline.loader.verify_code", lambda *_: None)
@simulate_cluster(**SETTINGS)
async def test_own_file_must_be_equal_at_all_sites(cluster):
    with add_facts(lambda worker: {("content", "{pipeline}/gain.txt"): str(worker.startswith(NORTHMOOR))}):
        await run_campaign(cluster, "a", update_stages(build_plan(cluster)))
    await asyncio.sleep(5)
    assert "{pipeline}/gain.txt" in (await list_problems(cluster, ProblemKind.ENVIRONMENTS))[0].cause
    with pytest.raises(
        ReleaseRefusedError, match=r"the sites' image results .* \{pipeline\}/gain.txt differs"
    ):
        await publish_release(cluster.operators[LYRA])


@simulate_cluster(**SETTINGS)
async def test_variable_refuses_the_release_and_prevents_reuse(cluster):
    with add_facts(lambda worker: {("variable", "env.PILOT"): worker}):
        all_jobs = await run_campaign(cluster, "a", plan := build_plan(cluster))
    problems = await list_problems(cluster, ProblemKind.ENVIRONMENTS)
    assert problems and all("env.PILOT" in item.cause and item.is_blocking for item in problems)
    with pytest.raises(ReleaseRefusedError, match=r"env\.PILOT differs"):
        await publish_release(cluster.operators[LYRA])
    exempted = update_stages(plan, 1, unchecked_inputs=("env.PILOT",))
    assert await run_campaign(cluster, "b", exempted, reuse_from="a") == set()
    await cluster.publish_release()
    assert await run_campaign(cluster, "c", plan, reuse_from="b") == all_jobs


@mock.patch("skyledger.pipeline.loader.verify_code", lambda *_: None)
@pytest.mark.parametrize("code_digest_version", [4, 5])
def test_unobserved_results_refuse_a_release_unless_an_earlier_build_submitted_them(code_digest_version):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        plan, client = update_stages(build_plan(cluster), code_digest_version), cluster.operators[LYRA]
        with replace_records(lambda *_: Record({UNOBSERVED_KEY: "ptrace is refused"})):
            all_jobs = await run_campaign(cluster, "a", plan)
        if is_refused := code_digest_version == 5:
            assert "ptrace is refused" in (await list_problems(cluster, ProblemKind.ENVIRONMENTS))[0].cause
            with pytest.raises(ReleaseRefusedError, match=r"(?s)ptrace is refused.*`environment`"):
                await publish_release(client, waivers=MIXED)
        release = await publish_release(client, waivers=Waivers(allows_unobserved=is_refused))
        assert "ptrace is refused" in (await read_document(cluster, release, "software.json"))["notes"][0]
        await check_release(cluster, "a")
        assert await run_campaign(cluster, "b", plan, reuse_from="a") == all_jobs

    run_script()


@mock.patch("skyledger.registry.software.MAX_RECORD_COUNT", 5)
@simulate_cluster(**ONLY_LYRA | {"slot_count": 1})
async def test_summaries_show_a_conflict_of_a_file_that_several_jobs_read(cluster):
    def describe_job(worker):
        job_numbers.append(len(job_numbers))
        return {("content", f"/raw/{job_numbers[-1]}"): "0", ("content", "/flat"): str(len(job_numbers) > 20)}

    job_numbers = []
    with add_facts(describe_job):
        await run_campaign(cluster, "a", build_plan(cluster))
    with pytest.raises(ReleaseRefusedError, match="/flat differs"):
        await publish_release(cluster.operators[LYRA])


@mock.patch("skyledger.registry.software.MAX_RECORD_COUNT", 5)
@simulate_cluster(**ONLY_LYRA | {"slot_count": 1})
async def test_site_with_too_many_records_gets_summaries_that_still_show_a_conflict(cluster):
    def describe_job(worker):
        is_late = len(job_numbers) > 20 and len(job_numbers) % 2
        job_numbers.append(len(job_numbers))
        return {
            ("content", f"/raw/{job_numbers[-1]}"): "0",
            ("content", "/bin/fit"): str(bool(is_late)),
            ("role", "/bin/fit"): "program fit",
        }

    job_numbers = []
    with add_facts(describe_job):
        await run_campaign(cluster, "a", build_plan(cluster))
    slot_count = (await cluster.operators[LYRA].get_status()).sites[LYRA].slot_count
    assert len(list_records(cluster)) <= 2 * (5 + slot_count + 2) < len(job_numbers)
    assert "external_inputs" in (await list_problems(cluster, ProblemKind.REUSE))[0].cause
    with pytest.raises(ReleaseRefusedError, match="/bin/fit differs"):
        await publish_release(cluster.operators[LYRA])


@simulate_cluster(**SETTINGS)
async def test_records_survive_their_site_and_pruning(cluster):
    cluster.pipeline.describe_environment = lambda worker, _: worker.partition("-")[0]
    all_jobs = await run_campaign(cluster, "a", plan := build_plan(cluster))
    assert await run_campaign(cluster, "b", plan, reuse_from="a") == set()
    assert {file.campaign for file in list_records(cluster)} == {"a"}
    cluster.destroy_site(NORTHMOOR)
    await asyncio.sleep(10)
    await cluster.publish_release()
    await cluster.operators[LYRA].commit_action("a", Prune())
    await asyncio.sleep(30)
    await check_release(cluster, "b")
    trace = await (await connect_tracer(cluster.operators[LYRA])).trace_file("/opt/image", Page())
    image_job_count = sum(len(key) == 2 for key in all_jobs)
    assert (trace.readers.image_job_count, trace.readers.patch_job_count) == (image_job_count, 0)
    assert trace.readers.unobserved_job_count == 0


@simulate_cluster(**ONLY_LYRA | {"store_count": 2})
async def test_record_of_an_unsealed_block_is_repaired(cluster):
    cluster.pipeline.job_seconds = 20.0
    await submit_plan(cluster, "a", build_plan(cluster))
    event = await cluster.wait_for_event(
        lambda event: event.method is REPORT_WORK and event.reply and event.reply.verdicts
    )
    for worker in cluster.list_hosts(role=Role.WORKER):
        worker.kill()
    (record,) = event.request.completions[0].list_records()
    replace_disk(cluster.list_hosts(LYRA, Role.STORE)[0])
    await asyncio.sleep(15)
    assert cluster.monitor.files.count_intact_copies(record)[LYRA] == 2


@pytest.mark.parametrize(
    ("labels", "accepted", "reason"),
    [
        (["0" * 64, "unrecorded-" + "0" * 16], (), None),
        (["0" * 64, "unrecorded-" + "1" * 16], ("unrecorded",), "environment_digest differs"),
        (["changed"], (), "changed while"),
        (["0" * 64, "1" * 64], ("1" * 12,), None),
        (["0" * 64, "1" * 64, "2" * 48 + "1" * 16], ("1" * 12,), "environment_digest differs"),
    ],
)
def test_campaign_that_was_open_at_the_upgrade_keeps_its_earlier_conflicts(
    monkeypatch, labels, accepted, reason
):
    @simulate_cluster(**SETTINGS)
    async def run_script(cluster):
        with replace_records(lambda *_: None):
            await run_campaign(
                cluster, "a", update_stages(build_plan(cluster), 4, reuse_environments=accepted)
            )
        if reason:
            with pytest.raises(ReleaseRefusedError, match=reason):
                await publish_release(cluster.operators[LYRA])
        await publish_release(cluster.operators[LYRA], waivers=Waivers(allows_mixed_software=bool(reason)))

    values = itertools.cycle(labels)
    monkeypatch.setattr(CompletionBuffer, "_get_environment_digest", lambda *_: next(values))
    run_script()
