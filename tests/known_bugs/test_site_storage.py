"""Open bugs of stores on a shared filesystem."""

import asyncio
from unittest import mock

import pytest
from skyledger.config.cluster import Role
from skyledger.protocol.site_storage import CONFIRM_WRITE, FIND_FILES, LOCATE_STORAGE
from skyledger.store import direct
from skyledger.store.site_storage import SiteStorage
from tests.simulation.scripting import simulate_cluster
from tests.simulation.settings import LYRA
from tests.simulation.test_site_storage_views import AT_LYRA, STORE
from tests.store.harness import make_file

pytestmark = [pytest.mark.slow, pytest.mark.known_bug]


@pytest.mark.xfail(raises=AssertionError, reason="2.20: a cached failed lookup denies a valid write")
@simulate_cluster(**AT_LYRA, worker_count=0)
async def test_write_is_confirmed_by_stores_that_cached_a_failed_lookup(cluster):
    file, contents = make_file(100)
    await asyncio.sleep(5)
    network = cluster.connect_client(LYRA, Role.WORKER)
    store_network = cluster.connect_client(LYRA, Role.STORE)
    storage = SiteStorage(await network.call(STORE, LOCATE_STORAGE, None, timeout_s=5), 0.0)
    with mock.patch("tests.simulation.mount.LOOKUP_CACHE_S", 60.0):
        for host in cluster.list_hosts(LYRA, Role.STORE):
            assert not await store_network.call(host.name, FIND_FILES, [file], timeout_s=5)
    direct._write_files(storage, [(file, contents)])
    assert await network.call(STORE, CONFIRM_WRITE, [file], timeout_s=5)
