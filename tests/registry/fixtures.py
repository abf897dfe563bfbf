"""One site's state machine and scheduler, beside a ledger, without any I/O."""

import itertools
import math

from pyroaring import BitMap

from skyledger.plan.graph import BlockGraph
from skyledger.protocol.files import hash_manifests
from skyledger.protocol.work import Completion, DurationSample, Failure, HeldLease, PollRequest
from skyledger.registry.entries import ENTRY_CODEC, BlockSealed
from skyledger.registry.invariants import InvariantChecker
from skyledger.registry.machine import RegistryMachine
from skyledger.registry.scheduling.leases import LeaseTable
from skyledger.registry.scheduling.scheduler import Scheduler
from tests.ledger.fixtures import CAMPAIGN, NORTHMOOR, LedgerHarness, build_seal


def build_strip_graph(shard_count, interior_jobs=1000):
    """Return shards in a row along the equator, with a border block between neighbours."""
    centers = [(math.cos(shard / 50), math.sin(shard / 50), 0.0) for shard in range(shard_count)]
    interiors = [(shard,) for shard in range(shard_count)]
    borders = list(itertools.pairwise(range(shard_count)))
    job_counts = [4] * shard_count + [interior_jobs] * shard_count + [interior_jobs // 10] * len(borders)
    return BlockGraph(centers, job_counts, [()] * shard_count + interiors + borders)


def decode_jobs(lease):
    return BitMap.deserialize(lease.jobs)


class SiteHarness:
    def __init__(self, ledger=None, site=NORTHMOOR):
        self.ledger = ledger or LedgerHarness()
        self.machine = RegistryMachine(site)
        self.polled_at = 0.0
        self._counter = itertools.count(1)
        self.copy_ledger()
        self.elect_leader()

    @property
    def campaign(self):
        return self.machine.campaigns[CAMPAIGN]

    def elect_leader(self):
        self.leases = LeaseTable()
        self.scheduler = Scheduler(self.campaign, self.leases, self._counter)
        self.machine.observers[:] = [
            lambda entry: self.scheduler.observe_entry(entry, self.polled_at),
            InvariantChecker(self.machine).check_entry,
        ]
        self.finish_rebuild()

    def finish_rebuild(self):
        while self.scheduler.queue.is_rebuilding:
            self.scheduler.queue.advance_rebuild()

    def apply_entry(self, entry):
        return self.machine.apply(next(self._counter), ENTRY_CODEC.encode(entry))

    def copy_ledger(self):
        self.apply_entry(self.ledger.machine.ledger.build_delta(self.machine.ledger.sequence))

    def complete_jobs(self, block, jobs, epoch=1, **fields):
        digest = hash_manifests(self.campaign.get_inputs(block) or [])
        return self.apply_entry(
            Completion(CAMPAIGN, block, epoch, BitMap(jobs).serialize(), digest, len(jobs), [], b"", **fields)
        )

    def fail_jobs(self, block, jobs, attempt, message="OSError: bad\ntrace", **fields):
        fields.setdefault("pipeline_version", self.campaign.ledger.pipeline.version)
        labels = [f"job {job}" for job in jobs]
        self.apply_entry(
            Failure(CAMPAIGN, block, 1, BitMap(jobs).serialize(), attempt, 1.0, message, labels, **fields)
        )

    def seal_block(self, block, **arguments):
        graph = self.campaign.graph
        self.complete_jobs(block, range(graph.job_counts[block]))
        inputs = [
            self.campaign.get_local_seal(source) or self.campaign.ledger.records[source].seal
            for source in graph.all_inputs[block]
        ]
        seal = build_seal(block, inputs, **arguments)
        self.apply_entry(BlockSealed(seal))
        return seal

    def observe_duration(self, block, slot_seconds):
        self.scheduler.durations.add_sample(DurationSample(block, slot_seconds, 100))

    def lose_worker(self, name, now=0.0):
        """Return the attempts that the loss uses."""
        worker = self.leases.workers[name]
        self.leases.mark_late(worker, now)
        failures = self.scheduler.losses.record_loss(worker, now)
        self.scheduler.remove_worker(worker, now)
        self.leases.remove_worker(worker)
        for failure in failures:
            self.apply_entry(failure)
        return [failure.attempt for failure in failures]

    def detect_stragglers(self):
        return self.scheduler.detect_stragglers(self.leases.workers.values(), self.polled_at)

    def poll_work(self, name, slot_count, held=(), now=0.0, samples=(), **fields):
        self.polled_at = now
        self.finish_rebuild()
        fields.setdefault("pipeline_version", self.campaign.ledger.pipeline.version)
        request = PollRequest(name, next(self._counter), slot_count, CAMPAIGN, [], [], [], **fields)
        worker = self.leases.update_worker(request, now)
        self.scheduler.record_samples(worker, samples)
        empty = BitMap().serialize()
        self.scheduler.update_leases(
            worker,
            [
                HeldLease(item.lease_id, item.block, item.epoch, item.jobs, empty, 0.0, item.resources)
                for item in held
            ],
            now,
        )
        self.scheduler.attributor.handle_tick(now)
        return self.scheduler.grant_leases(worker, now)
