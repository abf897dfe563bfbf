"""The poller's heartbeats, on virtual time."""

import asyncio
from types import SimpleNamespace

import pytest

from skyledger.protocol.work import MIN_HOLD_S, FrontEndReply, PollReply, PollRequest
from skyledger.system.clock import get_time
from skyledger.system.concurrency import open_background_tasks
from skyledger.worker.polling import MIN_POLL_INTERVAL_S, Poller
from tests.simulation.loop import run_simulation

STATE = PollRequest("worker", 0, 1, None, (), (), ())


@pytest.mark.parametrize("iteration_count", range(4))
def test_heartbeats_continue_if_the_revision_timer_expires_with_a_lease_reply(iteration_count):
    """The timer expires `iteration_count` iterations of the event loop after the reply."""

    def expire_timer(remaining_count):
        if remaining_count:
            asyncio.get_running_loop().call_soon(expire_timer, remaining_count - 1)
        else:
            poller._wakeup.set()

    async def answer_poll(_method, request, **_options):
        requests.append(request)
        if len(requests) > 1:
            await asyncio.sleep(MIN_HOLD_S)
            return FrontEndReply(MIN_HOLD_S, None)
        poller.request_poll()
        poller._revision_timer.cancel()
        await asyncio.sleep(MIN_POLL_INTERVAL_S)
        expire_timer(iteration_count)
        return FrontEndReply(MIN_HOLD_S, PollReply(request.sequence, None, ["lease"], []))

    async def run_poller():
        async with open_background_tasks() as start_task:
            start_task(poller.run(lambda: STATE, lambda _: None))
            await asyncio.sleep(3 * MIN_HOLD_S)

    requests, poller = [], Poller(SimpleNamespace(target="store", call_once=answer_poll))
    run_simulation(run_poller(), timeout_s=600)
    assert len(requests) == 4


@pytest.mark.parametrize(("interval_s", "expected_s"), [(MIN_POLL_INTERVAL_S, 0.5), (0.0, 0.0)])
def test_poll_delay_of_the_leader_applies_unless_the_poll_is_urgent(interval_s, expected_s):
    async def answer_poll(_method, request, **_options):
        poll_times.append(get_time())
        if len(poll_times) > 1:
            await asyncio.sleep(MIN_HOLD_S)
            return FrontEndReply(MIN_HOLD_S, None)
        asyncio.get_running_loop().call_later(0.01, poller.request_poll, interval_s)
        return FrontEndReply(MIN_HOLD_S, PollReply(request.sequence, None, ["lease"], [], poll_delay_s=0.4))

    async def run_poller():
        async with open_background_tasks() as start_task:
            start_task(poller.run(lambda: STATE, lambda _: None))
            await asyncio.sleep(MIN_HOLD_S)

    poll_times, poller = [], Poller(SimpleNamespace(target="store", call_once=answer_poll))
    run_simulation(run_poller(), timeout_s=600)
    assert poll_times[1] == pytest.approx(expected_s, abs=0.02)
