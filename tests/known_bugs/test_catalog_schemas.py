"""Open bugs of catalog schemas."""

import pytest
from skyledger.protocol.records import MoveReason
from tests.simulation.scripting import list_move_reasons
from tests.simulation.test_catalog_schemas import run_isolated_site, simulate_isolation

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="1.17: a done shard with other columns is recomputed")
@simulate_isolation
async def test_another_column_revokes_no_block(cluster):
    cluster.monitor.allowed_moves.add(MoveReason.SCHEMA)
    await run_isolated_site(cluster, {"flux": [1.5]}, {"flux": [1.5], "band": ["r"]})
    assert MoveReason.SCHEMA not in list_move_reasons(cluster)
