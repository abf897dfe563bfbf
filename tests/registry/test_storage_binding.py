"""R16.5: the leader chooses the store that writes the next generation."""

import asyncio
from unittest import mock

from skyledger.registry.leader.storage_binding import StorageBinding
from tests.simulation.loop import run_simulation


def test_store_that_writes_no_generation_does_not_get_every_request():
    async def run():
        binding, chosen_stores = StorageBinding(mock.Mock(machine=mock.Mock(storage_generation=1))), []
        status = mock.Mock(is_writable=True, written_change=None)
        for _ in range(10):
            for store in ("lyra-store-0", "lyra-store-1"):
                if binding.advance_generation(mock.Mock(store=store, storage=status, disk_failure=None)):
                    chosen_stores.append(store)
            await asyncio.sleep(1)
        assert chosen_stores == ["lyra-store-0", "lyra-store-1", "lyra-store-0"]

    run_simulation(run())
