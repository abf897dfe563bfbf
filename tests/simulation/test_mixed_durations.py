import pytest

from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA


@pytest.mark.slow
@simulate_cluster(worker_count=0, shares=ONLY_LYRA, pipeline={"job_seconds": 0.06})
async def test_jobs_queued_behind_a_straggler_move_without_a_second_attempt(
    cluster: SimulatedCluster,
) -> None:
    behavior, repeated_keys = cluster.pipeline, []
    run_attempt = behavior.run_attempt

    async def record_attempt(key, attempt):
        if attempt > 1:
            repeated_keys.append(key)
        elif behavior.start_counts.total() == 6:
            behavior.first_start_delays_s[key] = 600.0
        return await run_attempt(key, attempt)

    behavior.run_attempt = record_attempt
    for _ in range(2):
        cluster.add_worker(LYRA, 1)
    await cluster.submit_campaign()
    await cluster.wait_for_acceptance()
    assert len(repeated_keys) == 1
