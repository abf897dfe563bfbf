"""A site's slots, as one worker that starts the queue's next job as soon as a slot is free."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Iterator

import numpy as np
from pyroaring import BitMap

from skyledger.protocol.work import DurationSample, PollRequest
from skyledger.registry.campaign import SiteCampaign
from skyledger.registry.scheduling.leases import ActiveLease, LeaseTable
from skyledger.registry.scheduling.scheduler import Scheduler

WORKER = "worker"


class Slots:
    def __init__(
        self,
        campaign: SiteCampaign,
        slot_count: int,
        draw_durations: Callable[[int, int], np.ndarray],
    ) -> None:
        self.slot_count = slot_count
        self.leases = LeaseTable()
        self.leases.update_worker(PollRequest(WORKER, 0, slot_count, campaign.name, [], [], []), 0.0)
        self._lease_ids = itertools.count()
        self.scheduler = Scheduler(campaign, self.leases, self._lease_ids)
        self._draw_durations = draw_durations
        self._running: dict[ActiveLease, tuple[np.ndarray, np.ndarray, np.ndarray]] = {}
        self._freed_at: list[float] = []  # Of the slots whose jobs ended during the last step.

    def finish_jobs(self, now: float) -> Iterator[tuple[int, BitMap]]:
        """Yield the jobs that have ended, by block. The caller records them before it continues."""
        finished: defaultdict[int, BitMap] = defaultdict(BitMap)
        self._freed_at = []
        for lease, (jobs, durations, end_times) in list(self._running.items()):
            if self.scheduler.campaign.is_assigned(lease.block, lease.epoch):
                if not (count := int(end_times.searchsorted(now))):
                    continue
                done = BitMap(jobs[:count].tolist())
                finished[lease.block] |= done
                self._freed_at += end_times[:count].tolist()
                sample = DurationSample(lease.block, float(durations[:count].sum()) / count, count)
                self.scheduler.durations.add_sample(sample)
                self.scheduler.throughput.add_sample(sample)
                if remaining := lease.jobs - done:
                    self.leases.update_lease(lease, remaining, remaining)
                    self._running[lease] = jobs[count:], durations[count:], end_times[count:]
                    continue
            self.leases.remove_lease(lease)
            del self._running[lease]
        yield from finished.items()

    def start_jobs(self, now: float) -> None:
        queue, records = self.scheduler.queue, self.scheduler.campaign.ledger.records
        while queue.is_rebuilding:
            queue.advance_rebuild()
        while self.leases.idle_slot_count and (block := queue.find_next_block()) is not None:
            jobs = queue.unleased[block][: self.leases.idle_slot_count]
            lease = ActiveLease(next(self._lease_ids), WORKER, block, records[block].epoch, jobs, jobs, now)
            self.leases.add_lease(lease)
            queue.remove_jobs(block, jobs)
            freed_at, self._freed_at = self._freed_at[: len(jobs)], self._freed_at[len(jobs) :]
            durations = self._draw_durations(block, len(jobs))
            end_times = durations + np.append(freed_at, np.full(len(jobs) - len(freed_at), now))
            order = end_times.argsort()
            self._running[lease] = np.array(jobs.to_array())[order], durations[order], end_times[order]
