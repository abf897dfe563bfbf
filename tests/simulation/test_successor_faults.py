"""A successor under faults and limits."""

import pytest

from skyledger.config.cluster import Role
from skyledger.protocol.files import FileKind
from skyledger.worker.fetching import ColumnFetcher, UnreadableInputError
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA
from tests.simulation.successors import build_variant_plan
from tests.simulation.test_successors import FAST, list_patch_inputs, run_campaign, start_first_campaign


def test_absent_unread_outputs_do_not_block_readers_while_a_store_is_down(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    read_ranges, failed_blocks = ColumnFetcher._read_ranges, set()

    async def fail_first_read(fetcher: ColumnFetcher, block: int, ranges: list) -> list:
        if block not in failed_blocks:
            failed_blocks.add(block)
            raise UnreadableInputError(block, "the connection was reset")
        return await read_ranges(fetcher, block, ranges)

    @simulate_cluster(**FAST | {"store_count": 3})
    async def run_script(cluster: SimulatedCluster) -> None:
        await start_first_campaign(cluster)
        for host in (hosts := cluster.list_hosts(LYRA, Role.STORE)):
            for file in host.disk.list_intact_files():
                if file.kind == FileKind.INTERMEDIATE:
                    host.disk.lose_file(file)
        hosts[0].destroy()
        for host in hosts[1:]:
            host.kill()
            host.start()
        monkeypatch.setattr(ColumnFetcher, "_read_ranges", fail_first_read)
        plan = build_variant_plan(cluster, patch_code="b")
        assert await run_campaign(cluster, "b", plan, reuse_from="a") == list_patch_inputs(plan).keys()

    run_script()
