"""Keeps the campaigns of one worker within its slots, cores and memory, and within their quotas (R26)."""

from collections import Counter
from collections.abc import Callable
from copy import copy
from dataclasses import dataclass, field

from skyledger.protocol.resources import Resources, WorkerCapacity


@dataclass(slots=True, eq=False)
class SlotUser:
    """One campaign's use of the worker."""

    wake: Callable[[], None]  # Makes it try to start its queued jobs.
    get_next_demand: Callable[[], Resources | None]  # Of a queued job that only lacks room.
    job_counts: Counter[Resources] = field(default_factory=Counter)  # The running ones.


class SharedSlots:
    def __init__(self) -> None:
        self._users: dict[SlotUser, None] = {}  # The one that has waited longest comes first.

    def add_user(self, user: SlotUser) -> None:
        self._users[user] = None

    def remove_user(self, user: SlotUser) -> None:
        self._users.pop(user, None)
        self.wake_others(user)

    def subtract_others(self, user: SlotUser, capacity: WorkerCapacity) -> WorkerCapacity:
        """Each earlier user keeps room for one job, so that small jobs cannot starve its large one."""
        if len(self._users) < 2:
            return capacity
        capacity, is_earlier = copy(capacity), True
        for other in self._users:
            if other is user:
                is_earlier = False
                continue
            for demand, job_count in other.job_counts.items():
                capacity.add_jobs(demand, job_count)
            if is_earlier and (next_demand := other.get_next_demand()):
                capacity.add_jobs(next_demand, 1)
        return capacity

    def record_start(self, user: SlotUser) -> None:
        if len(self._users) > 1 and user in self._users:
            self._users[user] = self._users.pop(user)
            self.wake_others(user)

    def wake_others(self, user: SlotUser) -> None:
        for other in self._users:
            if other is not user and other.get_next_demand():
                other.wake()
