import asyncio
import random

import msgspec
import pytest

from skyledger.config.cluster import ClusterConfig, SiteConfig, load_cluster, write_cluster
from skyledger.net.caps import RESERVE_LINK, LinkArbiter
from skyledger.node import reloading
from skyledger.system.clock import get_time
from skyledger.system.errors import InputError
from tests.net.harness import run_on_loop, wait_until


def write_capped_cluster(path, link_mbit_s):
    sites = {site: SiteConfig((f"{site}:[1-3]",), (f"{site}:[4-5]",)) for site in "abc"}
    sites["a"] = msgspec.structs.replace(sites["a"], link_mbit_s=link_mbit_s)
    write_cluster(ClusterConfig(sites), path)


@pytest.mark.parametrize("link_mbit_s", [0, "fast", {"a": 5}, {"d": 5}, {"b": -1}])
def test_invalid_cap_is_rejected(tmp_path, link_mbit_s):
    write_capped_cluster(tmp_path / "cluster.toml", link_mbit_s)
    with pytest.raises(InputError, match="link_mbit_s"):
        load_cluster(tmp_path / "cluster.toml")


def test_changed_cap_is_reloaded_and_keeps_the_digest(tmp_path, monkeypatch):
    monkeypatch.setattr(reloading, "RELOAD_INTERVAL_S", 0.01)
    path = tmp_path / "cluster.toml"
    write_capped_cluster(path, 5)
    cluster = load_cluster(path)
    assert cluster.get_link_caps("a") == {"b": 5, "c": 5}
    write_capped_cluster(path, {"c": 7})
    assert load_cluster(path).compute_digest() == cluster.compute_digest()

    async def wait_for_reload():
        watcher = asyncio.create_task(reloading.ClusterFileWatcher(cluster, path).run())
        await wait_until(lambda: cluster.get_link_caps("a") == {"c": 7})
        watcher.cancel()

    asyncio.run(wait_for_reload())


@pytest.mark.slow
@pytest.mark.parametrize("peer_site", "ab")
@run_on_loop
async def test_relay_caps_store_tunnels_but_not_registry_tunnels(harness, peer_site):
    sites = harness.cluster.sites
    sites["c"] = msgspec.structs.replace(sites["c"], link_mbit_s={peer_site: 8})
    client, relay, *_ = await harness.start_processes(
        "a-store-0", "c-store-0", "b-store-0", "b-registry-0", "c-registry-0"
    )
    relay.network.register_handler(RESERVE_LINK, LinkArbiter(harness.cluster).reserve_link)
    harness.proxy.cut_link("a", "b")
    await client.check_echo("b-store-0")
    started_at = get_time()
    await client.check_echo("b-store-0", random.randbytes(400_000))
    assert get_time() - started_at > 0.55  # 0.4 s in each direction, less the burst.
    await client.check_echo("b-registry-0", bytes(8_000_000), timeout_s=10)
