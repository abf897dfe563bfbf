"""Acceptance does not wait for a receiving store or site that answers but transfers nothing."""

import asyncio

import pytest

from skyledger.config.campaign import Policy
from skyledger.handoff.link import InboundLink
from skyledger.protocol.files import FileKind
from skyledger.registry.outbound import IDLE_TIMEOUT_S
from tests.simulation.cluster import SimulatedCluster, run_cluster
from tests.simulation.loop import get_current_process
from tests.simulation.settings import LYRA, ONLY_LYRA, WESTHAVEN, Settings


@pytest.mark.parametrize("name_prefix", ["westhaven-store-0", WESTHAVEN])
def test_stuck_receiver_does_not_block_acceptance(name_prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def fetch_or_hang(link, file, *arguments):
        if file.kind != FileKind.DOCUMENT and get_current_process().name.startswith(name_prefix):
            stuck_files.append(file)
            await asyncio.Event().wait()
        return await fetch_file(link, file, *arguments)

    async def run_script(cluster: SimulatedCluster) -> None:
        for _ in range(3):
            cluster.add_worker(LYRA, 10)
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()

    fetch_file, stuck_files = InboundLink.fetch_file, []
    monkeypatch.setattr(InboundLink, "fetch_file", fetch_or_hang)
    settings = Settings(
        worker_count=0,
        shares=ONLY_LYRA,
        policy=Policy(),
        liveness_timeout_s=3 * IDLE_TIMEOUT_S,
        pipeline={"job_seconds": 0.1},
    )
    run_cluster(run_script, settings)
    assert stuck_files
