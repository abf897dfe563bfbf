import asyncio
from types import SimpleNamespace

from skyledger.protocol.files import FileKind, FileRef
from skyledger.store import pack_lists
from tests.simulation.loop import run_simulation


def test_concurrent_reads_of_one_manifest_count_once_towards_the_cache_limit(monkeypatch):
    async def read_ranges(ranges, _sites):
        reads.extend(ranges)
        await asyncio.sleep(1)
        return [b""]

    async def read_manifests():
        async with asyncio.TaskGroup() as tasks:
            client = SimpleNamespace(read_ranges=read_ranges, cluster=SimpleNamespace(sites={}))
            lists = pack_lists.PackLists(tasks, client)
            for block in range(10):
                manifest = FileRef("test", block, 1, FileKind.MANIFEST, bytes(32), 100)
                await asyncio.gather(lists.list_packs(manifest), lists.list_packs(manifest, at_any_site=True))
                reads.clear()
                await lists.list_packs(manifest)
                assert not reads

    reads = []
    monkeypatch.setattr(pack_lists, "MAX_CACHED_PACKS", 3)
    monkeypatch.setattr(pack_lists, "list_packs", lambda _footer: [])
    run_simulation(read_manifests())
