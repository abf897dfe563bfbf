"""Keeps one poll open at a front end. It is revised when the worker's state changes, and else repeated."""

import asyncio
import contextlib
import logging
from collections.abc import Callable

from msgspec.structs import replace

from skyledger.net.health import SiteHealth
from skyledger.net.leader import RETRY_DELAY_S, RETRYABLE_CODES, LeaderClient
from skyledger.net.rpc import FRONT_END_LANE, RpcError
from skyledger.protocol.work import (
    MIN_HOLD_S,
    POLL_WORK,
    FrontEndReply,
    PollReply,
    PollRequest,
)
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time

logger = logging.getLogger(__name__)

MIN_POLL_INTERVAL_S = 0.1
MIN_REPLY_TIMEOUT_S = 2.0  # After the hold.
MAX_RETRY_DELAY_S = 8.0
BUSY_TIMEOUT_FACTOR = 20.0  # A busy front end may be unable to announce its longer `hold_s` in time.


class Poller:
    def __init__(self, front_end: LeaderClient, store_health: SiteHealth | None = None) -> None:
        self._store_health = store_health or SiteHealth()
        self._front_end = front_end
        self._sequence = 0
        self._open_poll: PollRequest | None = None
        self._target = front_end.target  # The front end that has the open poll.
        self.hold_s = MIN_HOLD_S
        self._poll_delay_s = 0.0  # From the leader's latest reply.
        self._timeout_factor = 1.0
        self.site_accepts_results = False
        self._calls: dict[asyncio.Task[FrontEndReply], int] = {}  # The sequence of each unanswered call.
        self._sent_at = self._revision_due_at = 0.0
        self._revision_timer: asyncio.TimerHandle | None = None
        self._wakeup = asyncio.Event()

    def request_poll(self, interval_s: float = MIN_POLL_INTERVAL_S) -> None:
        """Send any change of the worker's state once the open poll is `interval_s` old.

        Unless that is 0, the leader's `poll_delay_s` is added to it.
        """
        due_at = self._sent_at + (interval_s + self._poll_delay_s if interval_s else 0.0)
        if due_at <= get_time():
            self._wakeup.set()
        elif self._revision_timer is None or due_at < self._revision_due_at:
            self._cancel_revision()
            self._revision_due_at = due_at
            self._revision_timer = asyncio.get_running_loop().call_at(due_at, self._wakeup.set)

    async def run(
        self, build_poll: Callable[[], PollRequest], apply_reply: Callable[[PollReply], None]
    ) -> None:
        backoff = Backoff(RETRY_DELAY_S, MAX_RETRY_DELAY_S)
        while True:
            try:
                response = await self._wait_for_response(build_poll)
            except RpcError as error:
                level = logging.INFO if error.code in RETRYABLE_CODES else logging.ERROR
                logger.log(level, "poll %d failed: %s", self._sequence, error)
                # A worker with leases must be back before its timeout.
                parts = (self._open_poll, *self._open_poll.others) if self._open_poll else ()
                max_delay_s = self.hold_s if any(part.leases for part in parts) else MAX_RETRY_DELAY_S
                if error.is_overload:
                    self._set_timeout_factor(BUSY_TIMEOUT_FACTOR, ())
                self._open_poll = None
                self.site_accepts_results = False
                await asyncio.sleep(max(min(backoff.record_failure(), max_delay_s), error.retry_after_s))
                continue
            backoff.reset_delay()
            self.hold_s, self.site_accepts_results = response.hold_s, response.accepts_results
            self._set_timeout_factor(self.hold_s / MIN_HOLD_S, response.down_stores)
            if response.reply:
                self._open_poll = None
                replies = response.reply, *response.reply.others
                self._poll_delay_s = min(part.poll_delay_s for part in replies)
                apply_reply(response.reply)
            if response.reply and any(part.leases for part in (response.reply, *response.reply.others)):
                # In a large fleet, wait for the previous job's report too, so that one poll covers both.
                self._sent_at = get_time()
                self._cancel_revision()  # It may have expired, and `request_poll` would wait for it.
                self.request_poll(max(MIN_POLL_INTERVAL_S, (self.hold_s - MIN_HOLD_S) / 2))
                await self._wakeup.wait()

    def _set_timeout_factor(self, factor: float, down_stores: tuple[str, ...]) -> None:
        self._timeout_factor = factor
        self._store_health.set_leader_view(factor, down_stores)

    async def leave_site(self, state: PollRequest) -> None:
        """Free the worker's jobs at once. Without an answer, the leader frees them after its timeout."""
        self._sequence += 1
        request = replace(state, sequence=self._sequence, first_sequence=self._sequence, is_final=True)
        with contextlib.suppress(RpcError):
            await self._front_end.call(POLL_WORK, request, timeout_s=MIN_REPLY_TIMEOUT_S, lane=FRONT_END_LANE)

    async def _wait_for_response(self, build_poll: Callable[[], PollRequest]) -> FrontEndReply:
        call = self._start_call(self._revise_poll(build_poll()))
        try:
            while True:
                await self._wakeup.wait()
                self._wakeup.clear()
                if call.done():
                    return call.result()
                previous = self._open_poll
                if (request := self._revise_poll(build_poll())) is not previous:
                    # The front end ends the earlier call itself. Cancelling it would mean a disconnection.
                    call = self._start_call(request)
        finally:
            for call in self._calls:
                call.cancel()

    def _revise_poll(self, state: PollRequest) -> PollRequest:
        """Return the open poll itself if `state` has nothing new."""
        self._cancel_revision()
        self._wakeup.clear()
        if self._target != self._front_end.target:
            # Only a higher sequence makes the leader ignore the previous front end's timeout.
            self._target, self._open_poll = self._front_end.target, None
        if (previous := self._open_poll) and _remove_times(previous) == _remove_times(state):
            return previous
        self._sequence, self._sent_at = self._sequence + 1, get_time()
        first_sequence = previous.first_sequence if previous else self._sequence
        request = replace(state, sequence=self._sequence, first_sequence=first_sequence)
        self._open_poll = request.remove_events()
        return request

    def _start_call(self, request: PollRequest) -> asyncio.Task[FrontEndReply]:
        timeout_s = self.hold_s + max(MIN_REPLY_TIMEOUT_S, self._timeout_factor * MIN_HOLD_S)
        request = replace(request, hold_s=self.hold_s)
        call = asyncio.create_task(
            self._front_end.call_once(POLL_WORK, request, timeout_s=timeout_s, lane=FRONT_END_LANE)
        )
        self._calls[call] = request.sequence
        call.add_done_callback(self._handle_response)
        return call

    def _handle_response(self, call: asyncio.Task[FrontEndReply]) -> None:
        if not call.cancelled():
            call.exception()  # Nobody else reads the exception of a superseded call.
        if self._calls.pop(call) == self._sequence:
            self._wakeup.set()

    def _cancel_revision(self) -> None:
        if self._revision_timer is not None:
            self._revision_timer.cancel()
            self._revision_timer = None


def _remove_times(request: PollRequest) -> PollRequest:
    leases = tuple(replace(lease, age_s=0.0) for lease in request.leases)
    others = tuple(map(_remove_times, request.others))
    return replace(request, sequence=0, first_sequence=0, leases=leases, remaining_s=None, others=others)
