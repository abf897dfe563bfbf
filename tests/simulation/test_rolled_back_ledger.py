"""A worker that outlives a restore from a backup holds results of facts that the ledger no longer has."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from skyledger.client.jobs import JobsClient, merge_job_sets
from skyledger.registry.leader.outcomes import OutcomeRecorder
from skyledger.system.errors import ReleaseRefusedError
from skyledger.worker.leases import LeaseTable
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import count_done_jobs, simulate_cluster, wait_until_blocked
from tests.simulation.settings import LYRA
from tests.simulation.test_stalls import SHORT_JOBS

pytestmark = pytest.mark.slow


def alter_leases(lease_changes, pipeline_changes):
    add_lease = LeaseTable.add_lease

    def add_altered_lease(table, grant, stage, pipeline, now):
        return add_lease(
            table, replace(grant, **lease_changes), stage, replace(pipeline, **pipeline_changes), now
        )

    return mock.patch.object(LeaseTable, "add_lease", autospec=True, side_effect=add_altered_lease)


@pytest.mark.parametrize(
    ("lease_changes", "pipeline_changes"),
    [({}, {"version": "unknown"}), ({}, {"code_digest": "other"}), ({"exclusion_reason": "unknown"}, {})],
)
def test_outcome_of_an_unknown_pipeline_or_exclusion_is_refused(lease_changes, pipeline_changes) -> None:
    @simulate_cluster(pipeline={"job_seconds": 1.0})
    async def run_script(cluster: SimulatedCluster) -> None:
        with alter_leases(lease_changes, pipeline_changes) as add_lease:
            await cluster.submit_campaign()
            await cluster.wait_until(lambda: add_lease.called, "a job is leased")
            await asyncio.sleep(4)
            assert count_done_jobs(cluster) == 0
        await cluster.finish_campaign()

    run_script()


@simulate_cluster(pipeline=SHORT_JOBS)
async def test_exhausted_job_gets_no_exclusion_that_the_ledger_lacks(cluster) -> None:
    cluster.pipeline.failing_jobs = {(int(cluster.plan.exposures.ids[0]), 0): "unreadable"}
    await cluster.submit_campaign()
    await wait_until_blocked(cluster)
    client = await JobsClient.connect(cluster.operators[LYRA], None)
    ((site, group),) = await client.list_failures()
    ((block, jobs),) = merge_job_sets(group.exhausted).items()
    progress = cluster.find_leader(site).node.registry.latest_campaign.progress[block]
    with alter_leases({"exclusion_reason": "undone"}, {}) as add_lease:
        await client.exclude_jobs({block: jobs}, "corrupt")
        await asyncio.sleep(3)
        assert add_lease.called and not progress.done & jobs
    await cluster.finish_campaign()


@simulate_cluster(pipeline=SHORT_JOBS)
async def test_unknown_version_that_an_earlier_build_accepted_is_not_published(cluster) -> None:
    with (
        alter_leases({}, {"version": "unknown"}),
        mock.patch.object(OutcomeRecorder, "_check_ledger_facts", create=True),
    ):
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()
    with pytest.raises(ReleaseRefusedError, match="pipeline version 'unknown'"):
        await cluster.publish_release()
