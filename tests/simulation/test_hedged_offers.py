"""Acceptance does not wait for a receiving store or site that answers but transfers nothing."""

import asyncio

import pytest

from skyledger.config.campaign import Policy
from skyledger.handoff.link import InboundLink
from skyledger.protocol.files import FileKind
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import get_current_process
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA, ONLY_LYRA, WESTHAVEN


@pytest.mark.parametrize("name_prefix", ["westhaven-store-0", WESTHAVEN])
def test_stuck_receiver_does_not_block_acceptance(name_prefix: str, monkeypatch: pytest.MonkeyPatch) -> None:
    async def fetch_or_hang(link, download):
        if download.file.kind != FileKind.DOCUMENT and get_current_process().name.startswith(name_prefix):
            stuck_files.append(download.file)
            await asyncio.Event().wait()
        return await fetch_file(link, download)

    @simulate_cluster(worker_count=0, shares=ONLY_LYRA, policy=Policy(), pipeline={"job_seconds": 0.1})
    async def run_script(cluster: SimulatedCluster) -> None:
        for _ in range(3):
            cluster.add_worker(LYRA, 10)
        await cluster.submit_campaign()
        await cluster.wait_for_acceptance()

    fetch_file, stuck_files = InboundLink.fetch_file, []
    monkeypatch.setattr(InboundLink, "fetch_file", fetch_or_hang)
    run_script()
    assert stuck_files
