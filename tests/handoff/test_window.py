from collections import Counter

import pytest
from pyroaring import BitMap

from skyledger.handoff.queue import Download
from skyledger.handoff.scheduler import LinkScheduler
from skyledger.net.health import SiteHealth
from skyledger.protocol.files import FileKind, FileRef
from skyledger.protocol.storage import Purpose
from skyledger.store.container import count_chunks
from tests.handoff.link_model import FILE_BYTES, simulate_link


def compute_mbit_s(replies, duration_s) -> float:
    return 8e-6 * sum(reply.size for reply in replies) / duration_s


@pytest.mark.parametrize(("mbit_s", "store_count"), [(16, 3), (1000, 1), (1000, 40), (10_000, 3)])
def test_stores_fill_the_link_with_a_short_queue(mbit_s, store_count):
    replies = [reply for reply in simulate_link(mbit_s, [0] * store_count, 5) if reply.time > 3]
    assert compute_mbit_s(replies, 2) > 0.97 * mbit_s
    assert max(reply.latency_s for reply in replies) < 0.6


@pytest.mark.parametrize("mbit_s", [16, 1000])
def test_late_store_gets_a_share_of_a_saturated_link(mbit_s):
    replies = [
        reply for reply in simulate_link(mbit_s, [0, 5], 25) if reply.time > 20 and reply.store_index == 1
    ]
    assert compute_mbit_s(replies, 5) > 0.2 * mbit_s


@pytest.mark.parametrize("round_trip_s", [0.3, 0.5])
def test_rerouting_is_not_taken_for_a_queue(round_trip_s):
    replies = [reply for reply in simulate_link(1000, [0] * 3, 50, round_trip_s) if reply.time > 45]
    assert compute_mbit_s(replies, 5) > 900


def test_overtaking_replies_do_not_hide_the_queue():
    replies = [reply for reply in simulate_link(1000, [0] * 3, 20, overtaking_share=0.3) if reply.time > 10]
    assert compute_mbit_s(replies, 10) > 970
    assert max(reply.latency_s for reply in replies) < 0.6


@pytest.mark.parametrize(("second_priority", "expected_stores"), [(1.0, "abcd"), (0.0, "ab")])
def test_only_equally_urgent_files_are_interleaved_across_stores(second_priority, expected_stores):
    scheduler = LinkScheduler(SiteHealth())
    scheduler.windows[False].size = 512 << 10
    file = FileRef("dr1", 1, 1, FileKind.INPUT, bytes(32), FILE_BYTES)
    for stores, priority in ((["a", "b"], 1.0), (["c", "d"], second_priority)):
        chunks = BitMap(range(count_chunks(FILE_BYTES)))
        scheduler.queue.add_download(Download(file, stores, {Purpose.INPUT: priority}, chunks))
    requests = scheduler.plan_requests(0.0, 0)
    expected_counts = dict.fromkeys(expected_stores, len(requests) // len(expected_stores))
    assert Counter(request.store for request in requests) == expected_counts
    assert len({request.lane for request in requests}) > 1
