"""Has workers confirm that the external inputs of reusable results are unchanged (R18.3)."""

import asyncio
import itertools
import math
from collections.abc import Collection

import msgspec
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.reuse import MatchRequest
from skyledger.protocol.work import FileCheck, FileCheckState
from skyledger.registry.leader.context import RETRY_INTERVAL_S
from skyledger.registry.leader.dispatch import CampaignDispatcher
from skyledger.system.clock import get_time, wait_for_event

MAX_CHECK_FILES = 1 << 15
CHECK_TIMEOUT_S = 3600.0  # Enough to hash that many raw files of 20 MB.
MAX_CHECK_MACHINES = 3  # For a file that is unreadable, since a machine may lack its mount.
AVOIDANCE_S = 60.0  # After a failed check, a machine gets another only if no other machine can.


class FileCheckDispatcher:
    def __init__(self, dispatcher: CampaignDispatcher, term: int) -> None:
        self._dispatcher = dispatcher
        self._check_ids = itertools.count(term << 32)
        self._has_free_worker = asyncio.Event()
        self._failure_times: dict[str, float] = {}  # By machine.

    async def confirm_files(self, request: MatchRequest, input_count: int) -> MatchRequest:
        """Return `request` with each source's `confirmed_jobs`. A job has `input_count` external inputs."""
        jobs, sources, page_size = BitMap.deserialize(request.jobs), [], MAX_CHECK_FILES // input_count
        for source in request.sources:
            source_request, confirmed = replace(request, sources=[source]), BitMap()
            for start in range(0, len(jobs), page_size):
                confirmed |= await self._confirm_jobs(source_request, jobs[start : start + page_size])
            sources.append(replace(source, confirmed_jobs=serialize_jobs(confirmed)))
            jobs -= confirmed
        return replace(request, sources=sources)

    async def _confirm_jobs(self, request: MatchRequest, jobs: BitMap) -> BitMap:
        confirmed, machines = BitMap(), set[str]()
        while jobs and len(machines) < MAX_CHECK_MACHINES:
            if (found := await self._wait_for_worker(request.plan.campaign, machines)) is None:
                break
            worker, machine = found
            try:
                state = await self._run_check(worker, replace(request, jobs=serialize_jobs(jobs)))
            except RpcError:
                self._failure_times[machine] = get_time()
                raise
            confirmed |= BitMap.deserialize(state.confirmed_jobs)
            jobs = BitMap.deserialize(state.unreadable_jobs)
            machines.add(machine)
        return confirmed

    async def _wait_for_worker(
        self, campaign: str, tried_machines: Collection[str]
    ) -> tuple[str, str] | None:
        """Return a worker without a check and its machine, or None if every machine has been tried."""
        while True:
            table, has_candidates = self._dispatcher.leases.evidence, False
            allows_failed = not tried_machines and all(
                self._has_failed(machine) for _, machine in table.iterate_workers(campaign)
            )
            for worker, machine in table.iterate_workers(campaign):
                if machine not in tried_machines and (allows_failed or not self._has_failed(machine)):
                    has_candidates = True
                    if worker not in table.checks:
                        return worker, machine
            if not has_candidates:
                if tried_machines:
                    return None
                raise RpcError(ErrorCode.UNAVAILABLE, "no worker can check the external inputs")
            await wait_for_event(self._has_free_worker, RETRY_INTERVAL_S)

    def _has_failed(self, machine: str) -> bool:
        return get_time() < self._failure_times.get(machine, -math.inf) + AVOIDANCE_S

    async def _run_check(self, worker: str, request: MatchRequest) -> FileCheckState:
        table, deadline = self._dispatcher.leases.evidence, get_time() + CHECK_TIMEOUT_S
        result: asyncio.Future[FileCheckState] = asyncio.get_running_loop().create_future()
        check = FileCheck(next(self._check_ids), request.plan.campaign, msgspec.msgpack.encode(request))
        table.checks[worker] = check, result.set_result
        try:
            self._dispatcher.site.answer_worker(worker)
            # A restart of the scheduler replaces `table`.
            while table is self._dispatcher.leases.evidence and get_time() < deadline:
                await asyncio.wait([result], timeout=RETRY_INTERVAL_S)
                if result.done() or table.get_campaign(worker) != check.campaign:
                    break
        finally:
            if not result.done():
                del table.checks[worker]
            self._has_free_worker.set()
        if error := result.result().error if result.done() else "it did not answer":
            raise RpcError(ErrorCode.UNAVAILABLE, f"{worker} cannot check the external inputs: {error}")
        return result.result()
