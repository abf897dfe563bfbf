from unittest import mock

import pytest

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.registry.leader.store_routes import StoreRouteMonitor
from tests.simulation.loop import run_simulation


@pytest.mark.parametrize(("last_result", "expected"), [(True, True), (False, False)])
def test_site_lacks_a_route_only_if_no_store_has_one(last_result, expected):
    async def probe_stores(store, *_, **__):
        sources.append(store)
        if store == "a-1":
            raise RpcError(ErrorCode.UNREACHABLE, "down")
        return store == "a-13" and last_result

    async def run_rounds():
        monitor = StoreRouteMonitor(context, mock.Mock(), mock.Mock())
        await monitor._probe_next_store()
        assert monitor.has_route == expected
        sources.clear()
        await monitor._probe_next_store()
        assert len(sources) == (1 if expected else 14)

    sources, context = [], mock.MagicMock(site="a", other_sites=["b", "c"])
    context.cluster.sites, context.network.call = "abc", probe_stores
    context.cluster.list_nodes = lambda site, _role: [f"{site}-{index}" for index in range(14)]
    context.machine.ledger.list_open_campaigns.return_value = [mock.Mock(is_complete=False)]
    run_simulation(run_rounds())
