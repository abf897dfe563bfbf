"""Decides which store runs which task: largest first, near its data, and elsewhere if it fails or is slow."""

from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from skyledger.net.health import create_store_timer
from skyledger.system.backoff import RetryTimer

MAX_FAILURES = 8  # The limit is per task.
MAX_COPIES = 3  # Concurrent attempts of one task.
MIN_STRAGGLER_S = 3.0
STRAGGLER_FACTOR = 2.5


class Attempt(NamedTuple):
    task_index: int
    store: str
    site: str
    started_at: float


@dataclass(eq=False)
class _Task:
    index: int
    cost: int
    holders: list[str]  # The stores that probably have the task's files.
    failure_counts: dict[str, int]  # Has a key for each site that may run the task.
    attempts: list[Attempt] = field(default_factory=list)  # Only the running attempts.
    is_done: bool = False

    def allows_site(self, site: str) -> bool:
        """A site that is down would otherwise use up the attempts, one store after another."""
        return self.failure_counts[site] == min(self.failure_counts.values())


class TaskQueue:
    """A store runs `attempts_per_store` attempts at a time if its last one succeeded, and otherwise one."""

    def __init__(
        self,
        stores: Mapping[str, Sequence[str]],
        stale_sites: Collection[str] = (),
        attempts_per_store: int = 1,
    ) -> None:
        """`stores` has each site's stores, with the preferred site first."""
        self.remaining_count = 0
        self._stale_sites = stale_sites
        self._tasks: list[_Task] = []
        self._running: dict[_Task, None] = {}
        self._attempts_per_store = attempts_per_store
        self._attempt_counts: Counter[str] = Counter()  # Running, by store.
        self._working_stores: set[str] = set()  # Their last attempt succeeded.
        self._idle = {site: dict.fromkeys(names) for site, names in stores.items()}  # They can take one more.
        self._failed_attempts: list[Attempt] = []  # The attempts whose stores are not idle again yet.
        self._failed_stores: set[str] = set()  # Their last attempt failed.
        self._timers: defaultdict[str, RetryTimer] = defaultdict(create_store_timer)
        # A task stays in these queues after it starts, and is dropped when it reaches the front.
        self._by_site: dict[str, deque[_Task]] = {site: deque() for site in stores}
        self._by_store: dict[str, deque[_Task]] = {name: deque() for site in stores for name in stores[site]}
        self._finished_cost = 0
        self._finished_seconds = 0.0

    def add_task(self, cost: int, holders: Mapping[str, Sequence[str]]) -> None:
        """Add tasks by descending `cost`. `holders` has the sites that may run it, and their best stores."""
        stores = [store for site in holders for store in holders[site]]
        task = _Task(
            len(self._tasks), cost, stores, {site: int(site in self._stale_sites) for site in holders}
        )
        self._tasks.append(task)
        self.remaining_count += 1
        for site in holders:
            self._by_site[site].append(task)
        for store in stores:
            self._by_store[store].append(task)

    def start_attempts(self, now: float) -> Iterator[Attempt]:
        for attempt in [
            each for each in self._failed_attempts if not self._timers[each.store].is_waiting(now)
        ]:
            self._failed_attempts.remove(attempt)
            self._offer_store(attempt.store, attempt.site)
        for site, idle in self._idle.items():
            while idle and (task := _find_pending_task(self._by_site[site], site)):
                store = self._select_store(task, idle)
                if store not in task.holders:
                    task = _find_pending_task(self._by_store[store], site) or task
                yield self._start_attempt(task, store, site, now)
        for task in [task for task in self._running if self._is_straggler(task, now)]:
            unused = {
                site: [store for store in self._idle[site] if not self._attempt_counts[store]]
                for site in task.failure_counts
            }
            if sites := [site for site in unused if unused[site] and task.allows_site(site)]:
                site = min(sites, key=[attempt.site for attempt in task.attempts].count)
                yield self._start_attempt(task, self._select_store(task, unused[site]), site, now)

    def record_success(self, attempt: Attempt, now: float) -> bool:
        """Return whether this is the task's first result."""
        task = self._end_attempt(attempt)
        self._working_stores.add(attempt.store)
        self._offer_store(attempt.store, attempt.site)
        self._timers[attempt.store].record_success(now)
        self._failed_stores.discard(attempt.store)
        if task.is_done:
            return False
        task.is_done = True
        self.remaining_count -= 1
        self._finished_cost += task.cost
        self._finished_seconds += now - attempt.started_at
        return True

    def record_failure(self, attempt: Attempt, now: float) -> bool:
        """Return whether the task has exhausted its attempts."""
        task = self._end_attempt(attempt)
        self._working_stores.discard(attempt.store)
        self._idle[attempt.site].pop(attempt.store, None)
        self._failed_attempts.append(attempt)
        self._timers[attempt.store].record_failure(now)
        self._failed_stores.add(attempt.store)
        task.failure_counts[attempt.site] += 1
        for site in task.failure_counts:
            self._by_site[site].appendleft(task)
        for store in task.holders:
            self._by_store[store].appendleft(task)
        return not task.is_done and not task.attempts and sum(task.failure_counts.values()) >= MAX_FAILURES

    def _offer_store(self, store: str, site: str) -> None:
        if self._attempt_counts[store] < (self._attempts_per_store if store in self._working_stores else 1):
            self._idle[site][store] = None

    def _select_store(self, task: _Task, idle: Collection[str]) -> str:
        """A dead holder would delay each of its tasks by a connection's timeout."""
        stores = (store for store in (*task.holders, *idle) if store in idle)
        return next((store for store in stores if store not in self._failed_stores), next(iter(idle)))

    def _is_straggler(self, task: _Task, now: float) -> bool:
        if task.is_done or len(task.attempts) == MAX_COPIES or not self._finished_cost:
            return False
        expected_s = task.cost * self._finished_seconds / self._finished_cost
        return now - task.attempts[-1].started_at > max(MIN_STRAGGLER_S, STRAGGLER_FACTOR * expected_s)

    def _start_attempt(self, task: _Task, store: str, site: str, now: float) -> Attempt:
        del self._idle[site][store]
        self._attempt_counts[store] += 1
        self._offer_store(store, site)
        task.attempts.append(Attempt(task.index, store, site, now))
        self._running[task] = None
        return task.attempts[-1]

    def _end_attempt(self, attempt: Attempt) -> _Task:
        task = self._tasks[attempt.task_index]
        task.attempts.remove(attempt)
        self._attempt_counts[attempt.store] -= 1
        if not task.attempts:
            del self._running[task]
        return task


def _find_pending_task(queue: deque[_Task], site: str) -> _Task | None:
    while queue and (queue[0].is_done or queue[0].attempts or not queue[0].allows_site(site)):
        queue.popleft()
    return queue[0] if queue else None
