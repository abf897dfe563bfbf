"""R16.4: checks that a store can write to the same copy of the site's storage that other hosts use.

An old copy has the marker too. So each store keeps writing new probes, and reads those of its witnesses.
"""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress
from functools import partial
from random import Random

from msgspec.structs import replace

from skyledger.blobs.interface import ThrottledError
from skyledger.net.rpc import ErrorCode, Identity, Network, RpcError
from skyledger.protocol.files import FileRef
from skyledger.protocol.site_storage import (
    CONFIRM_WRITE,
    DESCRIBE_MOUNT,
    MountReport,
    MountState,
    Probe,
    StorageAddress,
)
from skyledger.store.placement import Placement
from skyledger.store.site_monitor import StorageMonitor
from skyledger.system.clock import get_time
from skyledger.system.concurrency import gather_results

WRITE_INTERVAL_S = 5.0
RETRY_INTERVAL_S = 0.5
WITNESS_TIMEOUT_S = 10.0
MAX_WITNESSES = 4  # With the store itself, these outvote two hosts with an old copy.


class MountVerifier:
    def __init__(
        self, monitor: StorageMonitor, placement: Placement, network: Network, random: Random
    ) -> None:
        self.write_failure: str | None = None
        self.versioning_failure: str | None = None
        self._monitor = monitor
        self._storage = monitor.storage
        self._url = monitor.storage.address.url
        self._placement = placement
        self._network = network
        # The probe has been written once its `sequence` is above 0.
        self._probe = Probe(monitor.store, random.getrandbits(63), 0)
        self._state = MountState.UNVERIFIED
        self._agreeing_stores: list[str] = []
        self._has_compared = asyncio.Event()

    async def run(self, request_repair: Callable[[], None]) -> None:
        write_at = get_time()
        while True:
            if self._monitor.has_marker:
                was_verified = self._state == MountState.VERIFIED
                if (is_due := get_time() >= write_at) or self.write_failure:
                    await self._write_probe()
                    write_at = get_time() + WRITE_INTERVAL_S
                has_changed = self._state != MountState.VERIFIED
                if is_due or has_changed or not self._agreeing_stores:
                    await self._compare_probes()
                if was_verified and (has_changed or self._state != MountState.VERIFIED):
                    request_repair()  # The storage was restored, or this store has used another copy.
            await asyncio.sleep(RETRY_INTERVAL_S)

    async def _write_probe(self) -> None:
        probe = replace(self._probe, sequence=self._probe.sequence + 1)
        try:
            if self._probe.sequence and not await self._has_probe(self._probe):
                self._state = min(self._state, MountState.UNVERIFIED)
                self._has_compared.clear()  # A worker of this host would accept the next probe.
            await asyncio.to_thread(self._monitor.run_call, "sync", self._store_probe, probe)
            self._probe, self.write_failure = probe, None
        except ThrottledError:
            return
        except OSError as error:
            self.write_failure = f"{self._url} is not writable: {error.strerror}"
        try:
            await asyncio.to_thread(self._storage.delete_old_probes, probe.store)
            self.versioning_failure = None
        except OSError as error:
            if isinstance(error, PermissionError):
                self.versioning_failure = f"{self._url} has versioning and frees no space: {error.strerror}"

    def _store_probe(self, probe: Probe) -> None:
        self._storage.write_probe(probe)
        self._storage.check_marker()

    async def _has_probe(self, probe: Probe) -> bool:
        return await self._storage.start_read(partial(self._storage.has_probe, probe))

    async def _compare_probes(self) -> None:
        witnesses, name = self._monitor.witnesses[:MAX_WITNESSES], self._monitor.store
        address = self._storage.address
        votes: dict[bool, dict[str, MountState]] = {True: {}, False: {}}  # By the visibility of the probe.

        async def collect_vote(store: str) -> None:
            with suppress(RpcError, OSError):
                report = await self._network.call(store, DESCRIBE_MOUNT, address, timeout_s=WITNESS_TIMEOUT_S)
                votes[await self._has_probe(report.probe)][store] = report.state

        await gather_results(map(collect_vote, witnesses))
        self._agreeing_stores = list(votes[True])
        own_weight = self._weigh_votes(votes[True] | {name: self._state})
        other_weight = self._weigh_votes(votes[False])
        if own_weight > max(other_weight, [MountState.REJECTED]):
            self._monitor.mount_failure = None
            if self._agreeing_stores:
                self._state = MountState.VERIFIED
        elif other_weight:
            self._monitor.mount_failure = (
                f"{self._url} lacks what {', '.join(sorted(votes[False]))} just wrote, "
                "so one side reads an old copy or a faulty cache"
            )
            if own_weight < other_weight:
                self._state = MountState.REJECTED
        self._has_compared.set()

    def _weigh_votes(self, states: dict[str, MountState]) -> list[MountState]:
        """Each host has one vote."""
        states_by_mount = {self._placement.get_mount(store): state for store, state in states.items()}
        return sorted(states_by_mount.values(), reverse=True)

    async def describe_mount(self, _caller: Identity, address: StorageAddress) -> MountReport:
        if address != self._storage.address:
            raise RpcError(
                ErrorCode.UNAVAILABLE, f"{self._probe.store} has another cluster id or storage URL"
            )
        has_lost_probe = self.write_failure and self._state != MountState.VERIFIED
        if has_lost_probe or not (self._monitor.has_marker and self._probe.sequence):
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._probe.store} has no recent probe")
        return MountReport(self._probe, self._state)

    async def check_mount(self) -> None:
        await self._has_compared.wait()
        if failure := self._monitor.mount_failure:
            raise RpcError(ErrorCode.UNAVAILABLE, failure)

    def get_probe(self) -> Probe:
        if self.write_failure or not self._probe.sequence:
            raise RpcError(ErrorCode.UNAVAILABLE, self.write_failure or f"{self._url} has no probe yet")
        return self._probe

    async def has_files(self, files: Sequence[FileRef]) -> bool:
        await self.check_mount()
        return await self._storage.start_read(partial(self._storage.has_files, files, self._probe))

    async def confirm_files(self, files: Sequence[FileRef]) -> None:
        """Raise unless another host sees the `files` that this store wrote, or no witness is in service."""
        await self.check_mount()
        failure = None
        for store in self._agreeing_stores:
            try:
                if await self._network.call(store, CONFIRM_WRITE, list(files), timeout_s=WITNESS_TIMEOUT_S):
                    return
                message = f"{store} does not see the files that {self._probe.store} wrote to {self._url}"
                failure = RpcError(ErrorCode.UNAVAILABLE, message)
            except RpcError as error:
                if error.is_overload:
                    failure = error
        if failure:
            raise failure
