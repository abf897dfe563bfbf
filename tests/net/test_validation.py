"""R13 on real connections."""

import pytest

from skyledger.config.cluster import Role
from skyledger.net.rpc import ErrorCode, Method
from tests.net.harness import NOTIFY, expect_error, run_on_loop

DESCRIBE = Method("test.describe", bytes, bytes, (Role.WORKER,), is_diagnostic=True)


@pytest.mark.parametrize(
    ("change", "reason"),
    [({"cluster_id": "other"}, "caller to cluster other"), ({"site_incarnation": 1}, "to incarnation 1")],
)
@run_on_loop
async def test_caller_is_refused_once_its_hello_differs(harness, change, reason):
    client, server = await harness.start_processes("a-worker", "a-store-0")
    for process in (client, server):
        process.network.validator.update_hello(cluster_id="own")
    await client.check_echo("a-store-0")
    client.network.validator.update_hello(**change)
    client.network.send("a-store-0", NOTIFY, 1)
    with expect_error(ErrorCode.UNREACHABLE, reason):
        await client.start_call("a-store-0")
    assert (len(server.callers), server.messages) == (1, [])
    assert all(process.network.validator.mismatch_seen.is_set() for process in (client, server))


@run_on_loop
async def test_worker_learns_the_id_only_from_a_registry_node_that_serves_it(harness):
    client, registry, store = await harness.start_processes("a-worker", "a-registry-0", "a-store-0")
    registry.network.validator.update_hello(cluster_id="own")
    registry.network.register_handler(DESCRIBE, registry._echo_request)
    store.network.validator.update_hello(cluster_id="foreign")
    await client.check_echo("a-store-0")
    await client.start_call("a-registry-0", DESCRIBE)
    assert client.network.validator.hello.cluster_id is None
    await client.check_echo("a-registry-0")
    with expect_error(ErrorCode.UNREACHABLE, "belongs to cluster foreign, and the caller to cluster own"):
        await client.start_call("a-store-0")
