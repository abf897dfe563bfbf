import asyncio
from unittest import mock

import pytest

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.registry import server


def test_handler_that_outlives_its_term_is_told_that_the_node_does_not_lead():
    async def run_term():
        with pytest.raises(ExceptionGroup):
            await server.RegistryServer._run_services(mock.Mock(_check_site_state=mock.AsyncMock()), 1)
        with pytest.raises(RpcError) as raised:
            create_context.call_args.args[-1].create_task(asyncio.sleep(0))
        assert raised.value.code == ErrorCode.NOT_LEADER

    create_context = mock.Mock(**{"return_value.is_current": False})
    with mock.patch.multiple(server, LeaderContext=create_context, StoreClient=mock.Mock()):
        asyncio.run(run_term())
