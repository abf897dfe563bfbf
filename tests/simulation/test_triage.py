"""Operators' queries and actions about jobs, and a site's own pause."""

import asyncio
import re
from unittest import mock

import pytest
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.cli.jobs_output import format_explanations, format_failures, format_logs
from skyledger.client import triage
from skyledger.client.explanations import explain_exposure, explain_job
from skyledger.client.jobs import ExclusionCounts, JobsClient
from skyledger.client.lookup import find_image_jobs
from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import Policy
from skyledger.config.cluster import Role
from skyledger.ledger.audit_log import build_audit_log
from skyledger.net.rpc import ErrorCode
from skyledger.protocol.records import MoveReason
from skyledger.protocol.sites import OFFER_BLOCK
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import count_done_jobs, simulate_cluster, start_campaign, wait_until_blocked
from tests.simulation.settings import LYRA, NORTHMOOR, build_shared_expander


@pytest.mark.slow
@simulate_cluster()
async def test_failed_jobs_are_explained_then_retried_and_excluded(cluster: SimulatedCluster) -> None:
    exposure_id = int(cluster.plan.exposures.ids[0])
    cluster.pipeline.failing_jobs = {
        (exposure_id, index): f"cannot read /raw/{index}.fits" for index in (0, 1)
    }
    first, second = find_image_jobs(build_shared_expander(cluster.plan), exposure_id)
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    (cause,) = triage.summarize_failures(await client.list_failures())
    assert (cause.cause, cause.exhausted_job_count) == ("RuntimeError: cannot read <path>", 2)
    for job, path in ((first, "/raw/0.fits"), (second, "/raw/1.fits")):
        groups = await client.list_failures()
        (selected,) = triage.summarize_failures(
            await triage.select_failures(client, groups, {job.block: BitMap([job.job])})
        )
        assert (selected.id, selected.exhausted_job_count, len(selected.examples)) == (cause.id, 1, 1)
        assert selected.message == f"RuntimeError: cannot read {path}"
    assert await triage.select_failures(client, await client.list_failures(), {}) == []
    answer = await triage.read_logs(client, {first.block: BitMap([first.job])}, limit=1)
    (attempt,) = answer["attempts"]
    assert attempt.attempt == cluster.settings.policy.max_attempts and "Traceback" in attempt.message
    for log in (None, attempt.message):
        assert (
            "\n".join(format_logs(answer | {"attempts": [replace(attempt, log=log)]})).count("Traceback") == 1
        )
    explanations = await explain_exposure(client, build_shared_expander(cluster.plan), exposure_id, 1)
    assert [(item.state, item.detectors, item.job_count) for item in explanations] == [("exhausted", [1], 1)]
    assert "cannot read /raw/1.fits" in explanations[0].detail
    (patch,) = await explain_job(client, cluster.plan.graph, cluster.plan.graph.readers[first.block][0], 0)
    assert patch.state == "waiting"
    assert {item.state for item in patch.waits_for} == {"exhausted"}
    assert "cannot read /raw/" in patch.waits_for[0].detail
    assert "  jobs      2 exhausted, 0 still retrying" in format_failures(
        {"exhausted_job_count": 2, "retrying_job_count": 0, "causes": [cause]}
    )
    first_line, input_line, *_ = format_explanations({"subject": "patch 1", "jobs": [patch]})
    assert first_line.startswith("patch 1: waiting") and "input job(s): exhausted" in input_line

    del cluster.pipeline.failing_jobs[exposure_id, 0]
    await client.retry_jobs({first.block: BitMap([first.job])})
    excluded = {second.block: BitMap([second.job])}
    assert await client.exclude_jobs(excluded, "corrupt", is_dry_run=True) == ExclusionCounts(1, 0, 0)
    assert await client.exclude_jobs(excluded, "corrupt") == ExclusionCounts(1, 0, 0)
    assert await client.exclude_jobs(excluded, "corrupt") == ExclusionCounts(0, 1, 0)
    await cluster.finish_campaign()
    records = await client.client.get_records()
    assert sum(record.seal.excluded_job_count for record in records.blocks if record.seal) == 1


@pytest.mark.slow
@simulate_cluster(policy=Policy(fence_after_s=3600))
async def test_isolated_site_pauses_itself_across_a_failover(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    operator = cluster.operators[NORTHMOOR]
    cluster.isolate_site(NORTHMOOR)
    await operator.set_site_pause(is_paused=True, reason="cooling")
    await asyncio.sleep(3)
    done_job_count, leader = count_done_jobs(cluster, NORTHMOOR), cluster.find_leader(NORTHMOOR)
    assert leader
    leader.lose_power()
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    block = next(item.block for item in (await client.client.get_records()).blocks if item.owner == NORTHMOOR)
    (explanation,) = await explain_job(client, cluster.plan.graph, block, 0)
    assert explanation.state == "unknown" and "northmoor has been silent" in explanation.detail
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    assert await client.list_failures() == [] and client.silent_sites == [NORTHMOOR]
    assert (await operator.get_status()).sites[NORTHMOOR].paused
    assert count_done_jobs(cluster, NORTHMOOR) == done_job_count
    await operator.set_site_pause(is_paused=False)
    await cluster.wait_until(lambda: count_done_jobs(cluster, NORTHMOOR) > done_job_count, "it works again")
    entries = build_audit_log(await operator.get_records(), NORTHMOOR)
    assert [(entry.site, entry.action, entry.reason) for entry in entries[-2:]] == [
        (NORTHMOOR, "pause_local", "cooling"),
        (NORTHMOOR, "resume_local", ""),
    ]


@pytest.mark.slow
@simulate_cluster(registry_count=5)
async def test_two_silent_registry_nodes_of_five_make_no_site_silent(cluster: SimulatedCluster) -> None:
    await start_campaign(cluster)
    for site in cluster.config.sites:
        for host in cluster.list_hosts(site, Role.REGISTRY)[:2]:
            host.process.pause()
    await asyncio.sleep(10)
    operator = OperatorClient(cluster.connect_client(LYRA, Role.OPERATOR), cluster.config)
    client = await JobsClient.connect(operator, None)
    assert (await client.list_failures(), client.silent_sites) == ([], [])
    for host in cluster.list_hosts(role=Role.REGISTRY):
        host.process.resume()


@pytest.mark.slow
@simulate_cluster()
async def test_paused_site_without_workers_keeps_its_done_jobs(cluster: SimulatedCluster) -> None:
    cluster.monitor.allowed_moves = {MoveReason.REBALANCE}
    await start_campaign(cluster)
    operator, workers = cluster.operators[LYRA], cluster.list_hosts(LYRA, Role.WORKER)
    await operator.set_site_pause(is_paused=True)
    for worker in workers:
        worker.lose_power()
    await asyncio.sleep(15)
    await operator.set_site_pause(is_paused=False)
    for worker in workers:
        worker.start()
    await cluster.finish_campaign()
    assert (await operator.get_status()).sites[LYRA].refused_job_count == 0


@pytest.mark.slow
@simulate_cluster(pipeline={"job_seconds": 0.1})
async def test_sealed_block_without_a_receipt_shows_its_age_and_cause(cluster: SimulatedCluster) -> None:
    cluster.fabric.refusals.append((lambda event: event.method is OFFER_BLOCK, ErrorCode.UNAVAILABLE))
    await cluster.submit_campaign()
    offer = (await cluster.wait_for_event(lambda event: event.method is OFFER_BLOCK)).request
    await asyncio.sleep(3)
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    (group,) = await client.explain_jobs({offer.seal.manifest.block: BitMap([0])})
    assert group.state == "sealed"
    assert re.fullmatch(r"has waited [34] s for a receipt; .* failed: .*injected refusal", group.detail)


@pytest.mark.slow
@simulate_cluster()
async def test_logs_of_a_job_never_show_another_jobs_report(cluster: SimulatedCluster) -> None:
    exposure_id = int(cluster.plan.exposures.ids[0])
    messages = [f"cannot read /raw/{index}.fits" for index in (0, 1)]
    cluster.pipeline.failing_jobs = {(exposure_id, index): text for index, text in enumerate(messages)}
    with mock.patch("skyledger.registry.failures.MAX_REPORTS_PER_CAUSE", 1):
        await cluster.submit_campaign()
        await wait_until_blocked(cluster)
    client, texts = await JobsClient.connect(cluster.operators[LYRA], None), []
    for index, job in enumerate(find_image_jobs(build_shared_expander(cluster.plan), exposure_id)):
        answer = await triage.read_logs(client, {job.block: BitMap([job.job])}, limit=3)
        texts.append("\n".join(format_logs(answer)))
        assert messages[1 - index] not in texts[-1] + str(answer)
    assert sorted("was not kept" in text for text in texts) == [False, True]
