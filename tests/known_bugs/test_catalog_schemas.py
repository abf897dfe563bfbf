"""Open bugs of catalog schemas."""

import pyarrow as pa
import pytest
from skyledger.formats.catalog_schema import convert_leaf, extract_schema
from skyledger.protocol.records import MoveReason
from tests.formats.test_catalog_schema import build_leaf
from tests.simulation.scripting import list_move_reasons
from tests.simulation.test_catalog_schemas import run_isolated_site, simulate_isolation

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="1.17: a done shard with other columns is recomputed")
@simulate_isolation
async def test_another_column_revokes_no_block(cluster):
    cluster.monitor.allowed_moves.add(MoveReason.SCHEMA)
    await run_isolated_site(cluster, {"flux": [1.5]}, {"flux": [1.5], "band": ["r"]})
    assert MoveReason.SCHEMA not in list_move_reasons(cluster)


@pytest.mark.xfail(raises=ValueError, reason="the first patch's inferred type cannot widen to the others'")
@pytest.mark.parametrize(
    ("first", "later"),
    [(pa.array([None], pa.float64()), ["N4"]), ([4], ["N4"]), ([2**62], pa.array([2**63], pa.uint64()))],
)
def test_first_patchs_inferred_type_fails_no_other(first, later):
    assert convert_leaf(build_leaf({"a": later}), extract_schema(build_leaf({"a": first}), 0))
