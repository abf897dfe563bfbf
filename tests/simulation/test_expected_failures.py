"""`on_exhausted` and `max_excluded_fraction`."""

import asyncio

import pytest
from pyroaring import BitMap

from skyledger.client.jobs import JobsClient
from skyledger.config.campaign import Policy
from skyledger.ledger.audit_log import build_audit_log
from skyledger.protocol.control import RaiseExclusionLimit
from skyledger.registry.failures import ExhaustedState
from skyledger.release.publish import publish_release
from skyledger.system.errors import InputError, ReleaseRefusedError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import get_current_process
from tests.simulation.machine_faults import fail_jobs
from tests.simulation.scripting import simulate_cluster, start_campaign, wait_until_blocked
from tests.simulation.settings import LYRA


def create_policy(max_excluded_fraction: float | None = None, exclude_after_s: float = 0) -> Policy:
    return Policy(
        max_attempts=2,
        on_exhausted="exclude",
        max_excluded_fraction=max_excluded_fraction,
        exclude_after_s=exclude_after_s,
    )


def list_exclusion_reasons(cluster: SimulatedCluster) -> list[str]:
    files = map(cluster.campaign.get_manifest, range(cluster.plan.graph.block_count))
    tables = (cluster.monitor.files.get_manifest(file).read_columns(["exclusion_reason"]) for file in files)
    return sorted(reason for table in tables for reason in table[0].drop_null().to_pylist())


async def check_suspension_and_recover(cluster: SimulatedCluster, expected_problem: str) -> None:
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    with pytest.raises(ReleaseRefusedError) as refusal:
        await publish_release(cluster.operators[LYRA], None)
    reasons = "\n".join(refusal.value.reasons)
    assert expected_problem in reasons and "no such mount" in reasons
    cluster.pipeline.on_start = lambda key: None
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    job_sets = [item for _, group in await client.list_failures() for item in group.exhausted]
    await client.retry_jobs({item.block: BitMap.deserialize(item.jobs) for item in job_sets})
    await cluster.finish_campaign()
    assert list_exclusion_reasons(cluster) == []


@pytest.mark.slow
@simulate_cluster(policy=create_policy(), pipeline={"job_seconds": 0.1})
async def test_exhausted_jobs_are_excluded_without_an_operator(cluster: SimulatedCluster) -> None:
    image, patch = (int(cluster.plan.exposures.ids[0]), 1), (int(cluster.plan.patches[0]),)
    cluster.pipeline.failing_jobs = {image: "no WCS", patch: "no PSF"}
    await cluster.submit_campaign()
    await cluster.finish_campaign()
    assert list_exclusion_reasons(cluster) == [
        f"on_exhausted: failed 2 times: RuntimeError: no {name}" for name in ("PSF", "WCS")
    ]
    assert "blocked" not in cluster.monitor.view.states


@pytest.mark.slow
@simulate_cluster(policy=create_policy(0.5), pipeline={"job_seconds": 0.1})
async def test_a_broken_patch_stage_excludes_nothing(cluster: SimulatedCluster) -> None:
    def fail_patch_jobs(key):
        if len(key) == 1:
            raise RuntimeError("no such mount")

    cluster.pipeline.on_start = fail_patch_jobs
    await check_suspension_and_recover(cluster, "more than policy.max_excluded_fraction = 0.5")


@pytest.mark.slow
@simulate_cluster(policy=create_policy(0.9), pipeline={"job_seconds": 0.1})
async def test_a_broken_site_excludes_nothing(cluster: SimulatedCluster) -> None:
    def fail_at_lyra(key):
        if get_current_process().name.startswith(LYRA):
            raise RuntimeError("no such mount")

    cluster.pipeline.on_start = fail_at_lyra
    await check_suspension_and_recover(cluster, ExhaustedState.BROKEN_MACHINES)


@pytest.mark.slow
@simulate_cluster(
    policy=Policy(max_excluded_fraction=0.1), pipeline={"job_seconds": 0.1, "exclusion_rate": 0.5}
)
async def test_the_limit_counts_the_exclusions_of_the_pipeline(cluster: SimulatedCluster) -> None:
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    with pytest.raises(ReleaseRefusedError, match="of 48 image jobs have no result") as refusal:
        await publish_release(cluster.operators[LYRA], None)
    assert refusal.value.is_permanent
    operator = cluster.operators[LYRA]
    with pytest.raises(InputError, match=r"expected 0\.1 to 1"):
        await operator.commit_action(None, RaiseExclusionLimit(0.05), "clouds")
    await operator.commit_action(None, RaiseExclusionLimit(0.9), "clouds")
    await cluster.finish_campaign()
    entries = build_audit_log(await operator.get_records(None), LYRA)
    assert [entry.details for entry in entries if entry.reason == "clouds"] == [
        {"max_excluded_fraction": 0.9}
    ]


@pytest.mark.slow
@simulate_cluster(policy=create_policy(1.0), pipeline={"job_seconds": 0.5})
async def test_an_outage_and_a_failover_exclude_only_the_bad_job(cluster: SimulatedCluster) -> None:
    """Without a limit on exclusions, only R20 protects the good jobs."""
    await check_outage_and_failover(cluster)


@pytest.mark.slow
@simulate_cluster(policy=create_policy(), pipeline={"job_seconds": 0.5})
async def test_an_outage_and_a_failover_stay_within_the_default_limit(cluster: SimulatedCluster) -> None:
    await check_outage_and_failover(cluster)


async def check_outage_and_failover(cluster: SimulatedCluster) -> None:
    cluster.pipeline.failing_jobs = {(int(cluster.plan.exposures.ids[0]), 1): "no WCS"}
    await start_campaign(cluster)
    with fail_jobs(cluster, lambda *_: True):
        await asyncio.sleep(5)
        cluster.find_leader(LYRA).kill()
        await asyncio.sleep(5)
    for host in cluster.list_hosts(LYRA):
        host.start()
    await cluster.finish_campaign()
    assert list_exclusion_reasons(cluster) == ["on_exhausted: failed 2 times: RuntimeError: no WCS"]


@pytest.mark.slow
@simulate_cluster(policy=create_policy(0.0), pipeline={"job_seconds": 0.1})
async def test_a_job_that_the_limit_has_withheld_runs_again_before_its_exclusion(
    cluster: SimulatedCluster,
) -> None:
    with fail_jobs(cluster, lambda _, key: key == (int(cluster.plan.exposures.ids[0]), 1)):
        await cluster.submit_campaign()
        await wait_until_blocked(cluster)
    await cluster.operators[LYRA].commit_action(None, RaiseExclusionLimit(0.1), "clouds")
    await cluster.finish_campaign()
    assert list_exclusion_reasons(cluster) == []


@pytest.mark.slow
@simulate_cluster(policy=create_policy(0.0), pipeline={"job_seconds": 0.1})
async def test_a_confirmed_failure_above_the_limit_waits_until_that_is_raised(
    cluster: SimulatedCluster,
) -> None:
    cluster.pipeline.failing_jobs = {(int(cluster.plan.exposures.ids[0]), 1): "no WCS"}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    problems = "\n".join((await cluster.operators[LYRA].get_status()).problems)
    assert "campaign raise-limit" in problems and "no WCS" in problems
    await cluster.operators[LYRA].commit_action(None, RaiseExclusionLimit(0.1), "clouds")
    await cluster.finish_campaign()
    assert len(list_exclusion_reasons(cluster)) == 1


@pytest.mark.slow
@simulate_cluster(policy=create_policy(exclude_after_s=90), pipeline={"job_seconds": 0.1})
async def test_a_partial_outage_within_exclude_after_s_excludes_nothing(cluster: SimulatedCluster) -> None:
    with fail_jobs(cluster, lambda _, key: key == (int(cluster.plan.exposures.ids[0]), 1)):
        await cluster.submit_campaign()
        await asyncio.sleep(85)
        status = await cluster.operators[LYRA].get_status()
    assert "exclude_after_s" in "".join(status.problems) and not status.has_critical_problem()
    await cluster.finish_campaign()
    assert list_exclusion_reasons(cluster) == []
