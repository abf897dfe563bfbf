import math

from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.registry.leader import rejections
from skyledger.registry.leader.rejections import MAX_ATTEMPT_COUNT, MIN_REPORTED_COUNT, RejectionTracker

INVALID = RpcError(ErrorCode.INVALID, "entry of 40000000 bytes exceeds 33554432 bytes")


def test_only_rejections_are_delayed_and_their_problem_ends_with_the_work(monkeypatch):
    monkeypatch.setattr(rejections, "get_time", lambda: 0.0)
    tracker, needed_blocks = RejectionTracker("node"), {1}
    assert tracker.record_failure("block 1", RpcError(ErrorCode.UNREACHABLE, ""), lambda: True) == 0
    delays = [
        tracker.record_failure("block 1", INVALID, lambda: 1 in needed_blocks)
        for _ in range(MAX_ATTEMPT_COUNT)
    ]
    assert delays[:3] == [0.5, 1, 2] and delays[-2] < delays[-1] == math.inf
    (problem,) = tracker.find_problems()
    assert problem.cause == f"block 1 on node is rejected as invalid, and is no longer retried: {INVALID}"
    needed_blocks.clear()
    assert not list(tracker.find_problems())


def test_a_step_is_reported_after_consecutive_rejections_until_they_expire(monkeypatch):
    monkeypatch.setattr(rejections, "get_time", lambda: 0.0)
    tracker = RejectionTracker("node")
    tracker.record_step_failure("step", INVALID)
    tracker.record_success("step")
    for _ in range(MIN_REPORTED_COUNT):
        assert not list(tracker.find_problems())
        tracker.record_step_failure("step", INVALID)
    assert len(list(tracker.find_problems())) == 1
    monkeypatch.setattr(rejections, "get_time", lambda: rejections.REPORT_DURATION_S)
    assert not list(tracker.find_problems())
