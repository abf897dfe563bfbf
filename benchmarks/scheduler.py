"""One site's dispatcher and state machine under many one-slot workers, with no network, disk or pipeline.

The workers' real pollers and one real front end run in the same event loop, so the CPU figure includes them.
"""

import argparse
import asyncio
import itertools
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from pathlib import Path
from random import Random
from types import SimpleNamespace
from typing import Any

import uvloop
from msgspec.structs import replace
from pyroaring import BitMap

from skyledger.config.campaign import CampaignConfig
from skyledger.config.scenario import load_scenario
from skyledger.frontend.server import FrontEnd
from skyledger.ledger.campaign import Campaign
from skyledger.ledger.state import Ledger
from skyledger.net.rpc import Method
from skyledger.plan.builder import build_plan
from skyledger.plan.partition import assign_blocks
from skyledger.plan.plan import Plan
from skyledger.protocol.codec import serialize_jobs
from skyledger.protocol.files import FileKind, FileRef, Seal, describe_document, hash_manifests
from skyledger.protocol.frontend import RELAY_POLLS
from skyledger.protocol.records import BlockRecord, CampaignSpec, MoveReason, OwnershipEvent
from skyledger.protocol.work import Completion, DurationSample, HeldLease, Lease, PollReply, PollRequest
from skyledger.registry.block_states import BlockState
from skyledger.registry.entries import BlockSealed, PlanHeld
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.leader.dispatch import Dispatcher
from skyledger.registry.machine import RegistryMachine
from skyledger.system.process import tune_process
from skyledger.worker.polling import MIN_POLL_INTERVAL_S, Poller

IMAGE_JOB_S = 50e-6
PATCH_JOB_S = 20e-3
CALL_S = 0.1
COMMIT_S = 0.002
SEAL_S = 0.2
SETTLE_S = 1.0
MAX_UNACCEPTED_BLOCKS = 1000
NO_JOBS = BitMap().serialize()


class DirectNetwork:
    """Stands in for a `Network` and for a `LeaderClient`: a call runs its handler."""

    target = "local"

    def __init__(self) -> None:
        self._handlers: dict[str, Callable[..., Awaitable[object]]] = {}

    def register_handler(self, method: Method, handler: Callable[..., Awaitable[object]]) -> None:
        self._handlers[method.name] = handler

    async def call_once(self, method: Method, request: object, **_options: object) -> object:
        return await self._handlers[method.name](None, request)


class Site:
    """Also stands in for the Raft group and the ledger."""

    is_leader, term = True, 1

    def __init__(self, config: CampaignConfig, plan: Plan, tasks: asyncio.TaskGroup) -> None:
        self.name, self.graph = next(iter(config.shares)), plan.graph
        plan_file = describe_document(config.name, b"")
        spec = CampaignSpec(
            config.name, plan_file, plan.graph, plan.pipeline, config.policy.build_spec(), config.shares
        )
        self.ledger = Ledger()
        self.campaign = self.ledger.campaigns[spec.name] = Campaign(spec, 1)
        self.machine = RegistryMachine(self.name)
        self.network: Any = DirectNetwork()
        unused: Any = None
        self.context = LeaderContext(
            "leader", self.name, 1, unused, unused, self, self.machine, unused, tasks
        )
        self.metrics: defaultdict[str, float] = defaultdict(float)
        self.patch_workers: defaultdict[int, set[str]] = defaultdict(set)
        self.phase = "submission"
        self._iteration_started_at = time.thread_time()
        self._indexes = itertools.count(1)

    async def propose(self, data: bytes) -> object:
        await asyncio.sleep(COMMIT_S)
        return self.machine.apply(next(self._indexes), data)

    def start_dispatcher(self) -> None:
        dispatcher = Dispatcher(
            self.context, SimpleNamespace(is_fresh=False), SimpleNamespace(can_store_packs=lambda: True)
        )
        dispatcher.start()
        self.network.register_handler(RELAY_POLLS, dispatcher.relay_polls)

    async def commit_records(self, records: list[BlockRecord], *, is_move: bool = False) -> None:
        self.ledger.sequence += 1
        for record in records:
            self.campaign.put_record(record, self.ledger.sequence)
        if is_move:
            self.campaign.append_event(OwnershipEvent(0, MoveReason.FENCE, "", records), self.ledger.sequence)
        self._iteration_started_at = time.thread_time()  # The ledger's replica is not measured.
        await self.context.commit_entry(self.ledger.build_delta(self.machine.ledger.sequence))

    def record_stall(self) -> None:
        """Record the CPU time between two timers, so that other processes on the machine do not count."""
        metric, now = f"longest stall, {self.phase}, ms", time.thread_time()
        self.metrics[metric] = max(self.metrics[metric], 1000 * (now - self._iteration_started_at))
        self._iteration_started_at = now
        asyncio.get_running_loop().call_later(0.001, self.record_stall)

    async def start_phase(self, phase: str) -> None:
        await asyncio.sleep(SETTLE_S)
        self.phase = phase

    async def accept_blocks(self) -> None:
        progress = self.machine.campaigns[self.campaign.name].progress
        while True:
            await asyncio.sleep(1.0)
            oldest = list(progress.items())[:-MAX_UNACCEPTED_BLOCKS]
            records = [
                replace(self.campaign.records[block], seal=item.seal) for block, item in oldest if item.seal
            ]
            await self.commit_records(records)

    async def complete_lease(self, lease: Lease) -> None:
        name, block, digest = self.campaign.name, lease.block, hash_manifests(lease.inputs)
        await self.context.commit_entry(Completion(name, block, lease.epoch, lease.jobs, digest, 0, [], b""))
        if self.machine.campaigns[name].get_block_state(block) is BlockState.DONE:
            manifest = FileRef(name, block, lease.epoch, FileKind.MANIFEST, bytes(32), 1)
            self.context.start_task(self._seal_block, Seal(manifest, digest, 0, 0, 0, 0, 0))

    async def _seal_block(self, seal: Seal) -> None:
        await asyncio.sleep(SEAL_S)
        await self.context.commit_entry(BlockSealed(seal))


class Worker:
    def __init__(self, site: Site, name: str) -> None:
        self._site, self._name = site, name
        self._poller = Poller(site.network)
        self._queue: asyncio.Queue[Lease] = asyncio.Queue()
        self._held: dict[int, HeldLease] = {}
        self._samples: list[DurationSample] = []
        self.reply_count, self.busy_s = 0, 0.0

    async def poll_forever(self) -> None:
        await self._poller.run(self._build_poll, self._apply_reply)

    def _build_poll(self) -> PollRequest:
        name, version = self._site.campaign.name, self._site.campaign.pipeline.version
        held, samples, self._samples = tuple(self._held.values()), tuple(self._samples), []
        return PollRequest(
            self._name, 0, 1, name, held, samples, (), version, announced=self._site.campaign.pipeline_digest
        )

    def _apply_reply(self, reply: PollReply) -> None:
        self.reply_count += 1
        for lease in reply.leases:
            self._held[lease.lease_id] = HeldLease(
                lease.lease_id, lease.block, lease.epoch, lease.jobs, NO_JOBS, 0
            )
            self._queue.put_nowait(lease)

    async def run_leases(self) -> None:
        site = self._site
        while lease := await self._queue.get():
            jobs, job_s = BitMap.deserialize(lease.jobs), IMAGE_JOB_S
            if site.graph.is_shard(lease.block):
                job_s = PATCH_JOB_S
                site.patch_workers[lease.block].add(self._name)
            while job_count := min(len(jobs), round(CALL_S / job_s)):
                await asyncio.sleep(job_count * job_s)
                self.busy_s += job_count * job_s
                jobs.remove_range(0, jobs[job_count - 1] + 1)
                self._held[lease.lease_id] = replace(
                    self._held[lease.lease_id],
                    unfinished_jobs=serialize_jobs(jobs),
                    unreported_jobs=lease.jobs,
                )
                self._samples.append(DurationSample(lease.block, job_s, job_count))
                self._poller.request_poll(MIN_POLL_INTERVAL_S if jobs or self._queue.qsize() > 1 else 0.0)
            site.context.start_task(self._report_lease, lease)

    async def _report_lease(self, lease: Lease) -> None:
        await self._site.complete_lease(lease)
        del self._held[lease.lease_id]


async def drive_site(site: Site, config: CampaignConfig, worker_count: int, duration_s: float) -> None:
    owners = assign_blocks(site.graph, config.shares)
    site.start_dispatcher()
    asyncio.get_running_loop().call_soon(site.record_stall)
    await site.commit_records([BlockRecord(*item, 1) for item in enumerate(owners)])
    await site.start_phase("start")
    await site.context.commit_entry(PlanHeld(config.name))
    await site.start_phase("registration")
    workers = [Worker(site, f"worker-{index}") for index in range(worker_count)]
    started_at = time.thread_time()
    site.context.start_task(FrontEnd("store", site.network, site.network, Random(0)).run)
    for worker in workers:
        site.context.start_task(worker.poll_forever)
        site.context.start_task(worker.run_leases)
    checkpoints = site.context.start_task(site.accept_blocks)
    await site.start_phase("running")
    await asyncio.sleep(duration_s - SETTLE_S)
    site.metrics["cores"] = (time.thread_time() - started_at) / duration_s
    site.metrics["replies/s"] = sum(worker.reply_count for worker in workers) / duration_s
    site.metrics["slot utilisation"] = sum(worker.busy_s for worker in workers) / worker_count / duration_s
    site.metrics["workers per patch block"] = sum(map(len, site.patch_workers.values())) / max(
        1, len(site.patch_workers)
    )
    lost_blocks = site.campaign.list_unaccepted_blocks(list(config.shares)[-1])
    moved = [BlockRecord(block, site.name, 2) for block in lost_blocks]
    checkpoints.cancel()
    await site.start_phase("takeover")
    await site.commit_records(moved, is_move=True)
    await site.start_phase("failover")
    site.machine.observers.clear()
    site.start_dispatcher()
    await asyncio.sleep(2 * SETTLE_S)


async def run_benchmark(config: CampaignConfig, plan: Plan, worker_count: int, duration_s: float) -> None:
    async with asyncio.TaskGroup() as tasks:
        site = Site(config, plan, tasks)
        await drive_site(site, config, worker_count, duration_s)
        for task in asyncio.all_tasks() - {asyncio.current_task()}:
            task.cancel()
    for name, value in site.metrics.items():
        print(f"{name:36}{value:10.2f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--workers", type=int, default=400)
    parser.add_argument("--seconds", type=float, default=20.0)
    arguments = parser.parse_args()
    tune_process()
    config = load_scenario(arguments.scenario).campaign
    uvloop.run(run_benchmark(config, build_plan(config), arguments.workers, arguments.seconds))


if __name__ == "__main__":
    main()
