"""Divides a site's slots among its running campaigns by their `share` (R26, journal/concurrent-campaigns.md).

Each worker has a quota for each campaign, and enforces it. A quota covers only the jobs that the worker
holds, so a slot without a job is free for any campaign. Lowering a quota cancels no job.
"""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping, Sequence

from skyledger.protocol.resources import count_job_slots
from skyledger.protocol.work import Lease
from skyledger.registry.scheduling.leases import WorkerState
from skyledger.registry.scheduling.offers import CampaignDispatch

CREDIT_TIME_S = 5.0  # A campaign that lacks a whole slot for this long gains a credit of one slot.
ROUNDING_SLOTS = 0.25  # Under a half, so that a slot which has just moved does not move back.
# Jobs are not leased behind those of another campaign if a slot becomes free more rarely than this.
MAX_SLOT_WAIT_S = 2.0


def divide_slots(
    slot_count: float, shares: Mapping[str, float], demands: Mapping[str, float]
) -> dict[str, float]:
    """Return the weighted max-min fair division: what one campaign does not demand goes to the others."""
    counts, names = {}, sorted(shares, key=lambda name: demands[name] / shares[name])
    for index, name in enumerate(names):
        total_share = sum(shares[other] for other in names[index:])
        counts[name] = min(demands[name], slot_count * shares[name] / total_share)
        slot_count -= counts[name]
    return counts


def limit_quota(campaign: CampaignDispatch, worker: WorkerState, max_slot_count: int | None) -> None:
    """Set the quota to the slots that the worker's jobs can fill, or that its largest one needs."""
    needed_count = min_count = 0
    for lease in worker.leases.values():
        if lease.unfinished and not lease.is_exclusion:
            job_slots = count_job_slots(worker.slot_count, worker.resources, lease.resources)
            needed_count, min_count = (
                needed_count + job_slots * len(lease.unfinished),
                max(min_count, job_slots),
            )
    limit = worker.slot_count if max_slot_count is None else max_slot_count
    campaign.leases.set_quota(worker, min(needed_count, max(limit, min_count)) if limit else 0)


class SlotShares:
    def __init__(self) -> None:
        self._targets = defaultdict[str, float](float)  # By campaign: the slots that it may take from others.
        # Decides whether a fraction of a slot is rounded up or down, so that it holds on average.
        self._credits = defaultdict[str, float](float)
        self._updated_at: float | None = None

    def update_targets(
        self, campaigns: Collection[CampaignDispatch], active: Collection[CampaignDispatch], now: float
    ) -> None:
        """Only the `active` campaigns may get leases."""
        elapsed_s, self._updated_at = now - (now if self._updated_at is None else self._updated_at), now
        slot_count = max(item.leases.total_slot_count for item in campaigns)
        shares = {item.name: item.ledger.share for item in campaigns}
        demands: dict[str, float] = {item.name: item.leases.quota_slot_count for item in campaigns}
        demands |= {item.name: item.leases.total_slot_count for item in active if item.scheduler.can_lease()}
        previous, self._credits = self._credits, defaultdict(float)
        self._targets.clear()
        for item in campaigns:
            name, used_count = item.name, item.leases.quota_slot_count
            fair_count = divide_slots(slot_count, shares, demands | {name: math.inf})[name]
            fair_count = round(fair_count, 6)  # A whole number must not get another floor or ceiling.
            credit = previous[name] + (fair_count - used_count) * elapsed_s / CREDIT_TIME_S
            self._credits[name] = min(max(credit, -1.0), 1.0)
            target = fair_count + self._credits[name]
            self._targets[name] = min(max(target, math.floor(fair_count)), math.ceil(fair_count))
            item.leases.slot_limit = max(round(fair_count), 1)

    def grant_leases(
        self, workers: Mapping[CampaignDispatch, WorkerState], active: Sequence[CampaignDispatch], now: float
    ) -> dict[str, list[Lease]]:
        """`workers` has each campaign's record of one worker. Return the `active` ones' leases, by name."""
        slot_count = max(worker.slot_count for worker in workers.values())
        leases: dict[str, list[Lease]] = {}
        active = [item for item in active if item.scheduler.has_work(workers[item])]
        active.sort(key=lambda item: -self._measure_deficit(item) / item.ledger.share)

        def count_free_slots() -> int:
            return slot_count - sum(worker.slot_quota or 0 for worker in workers.values())

        def offer_slots(item: CampaignDispatch, added_count: int) -> None:
            worker = workers[item]
            if offered_count := min(worker.slot_count, (worker.slot_quota or 0) + max(0, added_count)):
                item.leases.set_quota(worker, offered_count)
                leases.setdefault(item.name, []).extend(item.scheduler.grant_leases(worker, now))
                limit_quota(item, worker, offered_count)

        for item in active:
            deficit = int(self._measure_deficit(item) + ROUNDING_SLOTS)
            surpluses = {
                other: self._count_surplus_slots(other, worker)
                for other, worker in (workers.items() if deficit > max(0, count_free_slots()) else ())
                if worker.slot_quota and other is not item
            }
            offer_slots(item, min(deficit, count_free_slots() + sum(surpluses.values())))
            if count_free_slots() < 0:
                # Beyond the surpluses, the quotas must make room for one job that exceeds the offer.
                quotas = {
                    other: worker.slot_quota or 0 for other, worker in workers.items() if other is not item
                }
                for other, max_count in (*surpluses.items(), *quotas.items()):
                    quota = workers[other].slot_quota or 0
                    taken_count = min(max_count, quota, max(0, -count_free_slots()))
                    other.leases.set_quota(workers[other], quota - taken_count)
        for item in active:
            if (free_count := count_free_slots()) > 0:
                offer_slots(item, free_count)
        return leases

    def _measure_deficit(self, campaign: CampaignDispatch) -> float:
        return self._targets[campaign.name] - campaign.leases.quota_slot_count

    def _count_surplus_slots(self, campaign: CampaignDispatch, worker: WorkerState) -> int:
        """Long jobs keep their slots, since the site's next free slot is likely at another worker."""
        quota, estimate_duration = worker.slot_quota or 0, campaign.scheduler.estimate_duration
        if (surplus_count := int(ROUNDING_SLOTS - self._measure_deficit(campaign))) <= 0:
            return 0
        estimates = (estimate_duration(lease.block) for lease in worker.leases.values() if lease.unfinished)
        is_short = any(item and item.mean_s <= MAX_SLOT_WAIT_S * quota for item in estimates)
        return min(surplus_count, quota) if is_short else 0
