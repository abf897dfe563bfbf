"""Answers `cluster check` on a registry node or a store."""

import asyncio
import time
from collections.abc import Callable
from pathlib import Path

from skyledger.config.cluster import ClusterConfig
from skyledger.net.caps import Direction, create_budgets
from skyledger.net.rpc import FIRST_DETOUR_LANE, ErrorCode, Identity, Network, RpcError
from skyledger.net.sockets import Connector, DialError
from skyledger.net.tls import get_certificate_path
from skyledger.protocol.deployment import (
    DESCRIBE_NODE,
    MEASURE_LINK,
    READ_PADDING,
    LinkMeasurement,
    NodeDescription,
)
from skyledger.system.clock import get_time
from skyledger.system.disk import Disk
from skyledger.system.version import compute_build_id

CALL_TIMEOUT_S = 20.0
FREE_SPACE_TIMEOUT_S = 1.0
DIRECT_CONNECT_TIMEOUT_S = 2.0
ROUND_TRIP_SAMPLE_COUNT = 3
PADDING_BYTES = 64 << 10
MEASUREMENT_LANES = range(FIRST_DETOUR_LANE - 8, FIRST_DETOUR_LANE)  # Direct, and used by no other traffic.
CALLS_PER_LANE = 64  # 32 MiB in flight at most, which is 1.8 Gbit/s at a round trip of 150 ms.
WARM_UP_S = 1.0  # Excludes slow start.
MEASUREMENT_S = 1.0


class Diagnostics:
    def __init__(
        self,
        name: str,
        cluster: ClusterConfig,
        directory: Path,
        network: Network,
        disk: Disk,
        get_problem: Callable[[], str | None] = lambda: None,
    ) -> None:
        identity = network.identity
        self._name = name
        self._cluster = cluster
        self._network = network
        self._disk = disk
        self._certificate = get_certificate_path(directory, identity.site, identity.role).read_bytes()
        self._get_problem = get_problem
        self._disk_failure: str | None = None
        self._build_id = compute_build_id()  # At the start, because an upgrade changes the files.
        self._measurement_lock = asyncio.Lock()
        self._send_budgets = create_budgets(network, cluster, Direction.SEND)
        self._receive_budgets = create_budgets(network, cluster, Direction.RECEIVE)

    def register_handlers(self) -> None:
        self._network.register_handler(DESCRIBE_NODE, self._describe_node)
        self._network.register_handler(MEASURE_LINK, self._measure_link)
        self._network.register_handler(READ_PADDING, self._read_padding)

    def set_disk_failure(self, failure: str | None) -> None:
        self._disk_failure = failure

    async def _describe_node(self, _caller: Identity, _request: None) -> NodeDescription:
        free_bytes = disk_problem = None
        try:
            free_bytes = await asyncio.wait_for(
                asyncio.to_thread(self._disk.get_free_bytes), FREE_SPACE_TIMEOUT_S
            )
        except OSError as error:  # Includes `TimeoutError`.
            disk_problem = f"the disk does not report its free space: {error.strerror or 'timeout'}"
        return NodeDescription(
            name=self._name,
            build_id=self._build_id,
            cluster_digest=self._cluster.compute_digest(),
            certificate=self._certificate,
            free_bytes=free_bytes,
            time=time.time(),
            problem=self._disk_failure or self._get_problem() or disk_problem,
            address=self._cluster.nodes[self._name].address,
            incarnation=self._cluster.get_incarnation(self._name),
        )

    async def _read_padding(self, caller: Identity, size: int) -> bytes:
        if not 0 <= size <= PADDING_BYTES:
            raise RpcError(ErrorCode.INVALID, f"size = {size} must be from 0 to {PADDING_BYTES}")
        await self._send_budgets[caller.site].acquire_credit(size)
        return bytes(size)

    async def _measure_link(self, _caller: Identity, source: str) -> LinkMeasurement:
        if self._measurement_lock.locked():
            raise RpcError(ErrorCode.UNAVAILABLE, f"{self._name} is measuring another link")
        async with self._measurement_lock:
            await asyncio.gather(*(self._time_call(source, lane, 0) for lane in MEASUREMENT_LANES))  # Dials.
            lane = MEASUREMENT_LANES[0]
            durations_s = [await self._time_call(source, lane, 0) for _ in range(ROUND_TRIP_SAMPLE_COUNT)]
            return LinkMeasurement(
                round_trip_ms=min(durations_s) * 1e3,
                is_direct=await self._can_connect_directly(source),
                mbit_s=await self._measure_byte_rate(source) * 8 / 1e6,
            )

    async def _can_connect_directly(self, source: str) -> bool:
        """Calls cannot tell, because they fall back to a relay at the third site."""
        connector = Connector(self._cluster, self._network.identity.site, self._name)
        try:
            (await connector.open_transport(self._cluster.nodes[source], DIRECT_CONNECT_TIMEOUT_S)).close()
        except DialError:
            return False
        return True

    async def _measure_byte_rate(self, source: str) -> float:
        start_time = get_time() + WARM_UP_S
        end_time = start_time + MEASUREMENT_S

        async def read_repeatedly(lane: int, window: asyncio.Semaphore) -> int:
            byte_count = 0
            async with window:
                while get_time() < end_time:
                    if not await self._fetch_padding(source, lane):
                        continue
                    window.release()  # Each reply admits another reader, so a slow link gets no long queue.
                    byte_count += PADDING_BYTES if start_time <= get_time() < end_time else 0
            return byte_count

        windows = {lane: asyncio.Semaphore(1) for lane in MEASUREMENT_LANES}
        readers = [read_repeatedly(*entry) for entry in windows.items() for _ in range(CALLS_PER_LANE)]
        return sum(await asyncio.gather(*readers)) / MEASUREMENT_S

    async def _fetch_padding(self, source: str, lane: int) -> bool:
        """Return False if the link cap of either site rejects the read."""
        try:
            await self._receive_budgets[self._cluster.nodes[source].site].acquire_credit(PADDING_BYTES)
            await self._time_call(source, lane, PADDING_BYTES)
        except RpcError as error:
            if error.code != ErrorCode.THROTTLED:
                raise
            return False
        return True

    async def _time_call(self, source: str, lane: int, size: int) -> float:
        started_at = time.time()  # The event loop's clock has a resolution of 1 ms.
        await self._network.call(source, READ_PADDING, size, timeout_s=CALL_TIMEOUT_S, lane=lane)
        return time.time() - started_at
