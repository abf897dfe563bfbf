from types import SimpleNamespace

import pytest

from skyledger.net.health import MAX_BACKOFF_S
from skyledger.protocol.release import AcceptedBlock
from skyledger.release.fanout import split_blocks
from skyledger.release.task_queue import MAX_FAILURES, TaskQueue
from tests.release.campaigns import SITES, FakeStores

STORES = {"lyra": ["lyra-0", "lyra-1"], "westhaven": ["westhaven-0", "westhaven-1"]}


def test_largest_tasks_start_first_on_their_holders_and_only_at_their_sites():
    queue = TaskQueue(STORES)
    for cost, holder in ((9, "lyra-1"), (8, "lyra-1"), (7, "lyra-0")):
        queue.add_task(cost, {"lyra": [holder]})
    first, second = queue.start_attempts(0)
    assert (first[:2], second[:2]) == ((0, "lyra-1"), (2, "lyra-0"))
    assert queue.record_success(second, 1)
    assert [attempt[:2] for attempt in queue.start_attempts(1)] == [(1, "lyra-0")]


def test_straggler_gets_a_copy_at_another_site_and_counts_once():
    queue = TaskQueue(STORES)
    for _ in range(2):
        queue.add_task(1, STORES)
    fast, slow = queue.start_attempts(0)
    queue.record_success(fast, 10)
    assert not list(queue.start_attempts(20))
    (copy,) = queue.start_attempts(30)
    assert (copy.task_index, copy.site) == (slow.task_index, "westhaven")
    assert [queue.record_success(copy, 40), queue.record_success(slow, 41)] == [True, False]
    assert queue.remaining_count == 0


def test_failing_task_avoids_a_stale_site_first_and_has_bounded_attempts():
    queue = TaskQueue(STORES, stale_sites=["lyra"])
    queue.add_task(1, STORES)
    sites, is_exhausted = [], False
    while not is_exhausted:
        now = len(sites) * MAX_BACKOFF_S
        (attempt,) = queue.start_attempts(now)
        sites.append(attempt.site)
        is_exhausted = queue.record_failure(attempt, now)
    assert sites[:3] == ["westhaven", "lyra", "westhaven"] and len(sites) <= MAX_FAILURES


def test_holder_that_has_failed_is_avoided_while_another_store_is_idle():
    queue = TaskQueue(STORES)
    queue.add_task(1, {"lyra": ["lyra-0"]})
    (attempt,) = queue.start_attempts(0)
    queue.record_failure(attempt, 2)
    assert [attempt.store for attempt in queue.start_attempts(2 + MAX_BACKOFF_S)] == ["lyra-1"]


@pytest.mark.parametrize(("block_count", "expected_size"), [(12, 4), (48, 8), (600, 16)])
def test_tasks_grow_until_each_store_has_one(block_count, expected_size):
    seal = SimpleNamespace(manifest=SimpleNamespace(size=1))
    blocks = [AcceptedBlock(block, seal, SITES[:2]) for block in range(block_count)]
    assert max(map(len, split_blocks(FakeStores(), blocks, 4, 16))) == expected_size  # It has six stores.


def test_store_gets_a_second_attempt_only_after_a_success_and_never_of_the_same_task():
    queue = TaskQueue({"lyra": ["store"]}, attempts_per_store=2)
    for _ in range(3):
        queue.add_task(1, {"lyra": ["store"]})
    (first,) = queue.start_attempts(0)
    queue.record_success(first, 1)
    second, third = queue.start_attempts(1)
    queue.record_failure(second, 2)
    assert list(queue.start_attempts(100)) == []
    queue.record_success(third, 100)
    (repeated,) = queue.start_attempts(100)
    assert repeated.task_index == second.task_index
    assert list(queue.start_attempts(10_000)) == []
