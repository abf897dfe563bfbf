"""A leader's request that is always rejected becomes a problem, and its retries end."""

import asyncio

import pytest

from skyledger.net.rpc import ErrorCode
from skyledger.protocol.problems import ProblemKind
from skyledger.protocol.reuse import ADOPT_BLOCK, MATCH_BLOCK
from skyledger.registry.leader import rejections
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import run_graph, simulate_cluster
from tests.simulation.settings import LYRA
from tests.simulation.successors import build_variant_plan, submit_plan
from tests.simulation.test_repeats import ONLY_PIXELS
from tests.simulation.test_successors import FAST

pytestmark = pytest.mark.slow


@pytest.fixture(autouse=True)
def _limit_attempts(monkeypatch):
    monkeypatch.setattr(rejections, "MAX_ATTEMPT_COUNT", rejections.MIN_REPORTED_COUNT)


async def list_rejections(cluster: SimulatedCluster) -> list[str]:
    problems = (await cluster.operators[LYRA].get_status()).problem_details
    return [problem.cause for problem in problems if problem.kind == ProblemKind.REJECTED_REQUEST]


async def reject_calls(cluster: SimulatedCluster, method, operation: str) -> None:
    """Reject `method` until its retries end, and then follow the problem's remedy."""
    cluster.fabric.refusals.append((lambda event: event.method is method, ErrorCode.INVALID))
    await asyncio.sleep(20)
    causes = await list_rejections(cluster)
    assert causes and all(cause.startswith(operation) for cause in causes)
    assert all(cause.endswith("is no longer retried: injected refusal") for cause in causes)
    events = []
    cluster.fabric.observers.append(events.append)
    await asyncio.sleep(20)
    assert not any(event.method is method for event in events)
    cluster.fabric.refusals.clear()
    for site in cluster.config.sites:
        (leader := cluster.find_leader(site)).lose_power()
        leader.start()
    await cluster.wait_for_acceptance()
    assert not await list_rejections(cluster)


def test_a_rejected_adoption_is_reported_and_ends() -> None:
    run_graph(ONLY_PIXELS, 1, lambda cluster: reject_calls(cluster, ADOPT_BLOCK, "the adoption of block"))


@simulate_cluster(**FAST)
async def test_a_rejected_match_is_reported_and_ends(cluster: SimulatedCluster) -> None:
    plan = build_variant_plan(cluster)
    await submit_plan(cluster, "a", plan)
    await cluster.wait_for_acceptance()
    await asyncio.sleep(2)
    task = asyncio.create_task(reject_calls(cluster, MATCH_BLOCK, "the reuse of results in block"))
    await submit_plan(cluster, "b", plan, reuse_from="a")
    await task
