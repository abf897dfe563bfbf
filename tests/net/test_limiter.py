import asyncio
from collections import Counter

import pytest

from skyledger.net import limiter, retries
from skyledger.net.limiter import Limiter
from skyledger.net.retries import RetryBudget
from skyledger.net.rpc import ErrorCode, RpcError, TrafficClass
from skyledger.protocol.frontend import RELAY_POLLS, RELAY_REPORTS
from skyledger.protocol.sites import GET_REPORTS
from skyledger.protocol.storage import SEND_HEARTBEAT
from skyledger.protocol.work import POLL_WORK, REPORT_WORK
from skyledger.system.clock import get_time
from skyledger.system.deadlines import set_deadline
from tests.net.harness import expect_error
from tests.simulation.loop import run_simulation

SERVICE_TIME_S = 0.01


def test_saturated_device_is_shared_by_weight_with_at_most_one_refusal_per_call():
    async def run_callers():
        process_limiter, device, counts = Limiter("store"), asyncio.Lock(), Counter()

        async def make_call(traffic_class):
            counts["attempt"] += 1
            queue = process_limiter.get_queue(traffic_class)
            queue.admit_request()
            await (permits := queue.reserve_permits(0, 1)).granted
            async with device:
                await asyncio.sleep(SERVICE_TIME_S)
            queue.release_permits(permits)
            counts[traffic_class] += 1

        async def repeat_calls(traffic_class):
            budget = RetryBudget()
            while get_time() < 60:
                await budget.retry_call(lambda: make_call(traffic_class), lambda _: 0.0)

        classes = [TrafficClass.UPLOAD] * 900 + [TrafficClass.FINISHING] * 200
        callers = asyncio.gather(*map(repeat_calls, classes))
        await asyncio.sleep(60)
        assert process_limiter.is_overloaded
        assert counts[TrafficClass.UPLOAD] == pytest.approx(2000, rel=0.05)
        assert counts[TrafficClass.FINISHING] == pytest.approx(4000, rel=0.05)
        refusal_count = counts.pop("attempt") - counts.total() - len(classes)
        assert 0 < refusal_count <= counts[TrafficClass.UPLOAD]
        await callers
        assert get_time() < 75 and not process_limiter.is_overloaded

    run_simulation(run_callers())


@pytest.mark.parametrize("report_method", [REPORT_WORK, RELAY_REPORTS])
def test_a_backlog_of_reports_refuses_no_heartbeat(report_method):
    async def fill_queue():
        process_limiter = Limiter("leader")
        queue = process_limiter.get_queue(report_method.traffic_class)
        with expect_error(ErrorCode.OVERLOADED):
            while True:
                queue.admit_request(64 << 10)
                assert queue.reserve_permits(64 << 10, 1).granted.done()
        for method in (POLL_WORK, RELAY_POLLS, SEND_HEARTBEAT, GET_REPORTS):
            process_limiter.get_queue(method.traffic_class).admit_request(100)

    run_simulation(fill_queue())


def test_unused_credit_expires():
    async def request_credit():
        queue = Limiter("store").get_queue(TrafficClass.UPLOAD)
        queue.grant_credit(limiter.MAX_ADMITTED_BYTES)
        with expect_error(ErrorCode.OVERLOADED):
            queue.grant_credit(1 << 20)
        await asyncio.sleep(limiter.MAX_DELAY_S + 1)
        queue.grant_credit(1 << 20)

    run_simulation(request_credit())


@pytest.mark.parametrize(
    ("deadline", "max_count"), [(float("inf"), 100 + 32 + 120), (30, 100 + 32 + 60), (0, 100)]
)
def test_retries_share_one_budget_and_end_at_the_deadline(deadline, max_count):
    async def retry_calls():
        budget, attempts = RetryBudget(), []

        async def refuse_call():
            attempts.append(get_time())
            raise RpcError(ErrorCode.OVERLOADED, "busy", retry_after_s=0.5)

        tasks = [asyncio.create_task(budget.retry_call(refuse_call, lambda _: 0.0)) for _ in range(100)]
        for task in tasks:
            set_deadline(task, deadline)
        results = asyncio.gather(*tasks, return_exceptions=True)
        await asyncio.wait([results], timeout=60)
        assert max_count - 5 <= len(attempts) <= max_count
        assert not any(0 < time_s < 0.5 for time_s in attempts)

    run_simulation(retry_calls())


def test_replies_earn_tokens():
    async def spend_tokens():
        budget = RetryBudget()
        assert sum(budget.take_token() for _ in range(100)) == retries.MAX_TOKENS
        for _ in range(55):
            budget.record_reply()
        assert sum(budget.take_token() for _ in range(100)) == 5

    run_simulation(spend_tokens())
