"""Publishes as soon as the campaign is complete, and retries transient failures."""

import asyncio
import contextlib
from collections.abc import Callable

from skyledger.client.operator import OperatorClient
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.operator import FINAL_STATES, Status
from skyledger.protocol.records import Release
from skyledger.protocol.software import NO_WAIVERS, Waivers
from skyledger.release.publish import publish_release, resolve_release_campaign
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.system.errors import ReleaseRefusedError

POLL_INTERVAL_S = 1.0
FINAL_POLL_INTERVAL_S = 0.25  # The wait for the next poll counts towards the makespan.
FINAL_PROGRESS = 0.99
PROGRESS_POLL_INTERVAL_S = 5.0
PROGRESS_REPEAT_INTERVAL_S = 30.0
RETRY_DELAY_S = 0.2
MAX_RETRY_DELAY_S = 3.0


class RetryPolicy:
    """Reports each new cause of failure once, and delays the next attempt."""

    def __init__(self, report_message: Callable[[str], object]) -> None:
        self.last_error: RpcError | ReleaseRefusedError | None = None
        self._report_message = report_message
        self._backoff = Backoff(RETRY_DELAY_S, MAX_RETRY_DELAY_S)

    async def handle_failure(self, operation: str, error: RpcError | ReleaseRefusedError) -> None:
        """Raise `error` if no later attempt can succeed."""
        if error.code == ErrorCode.FORBIDDEN if isinstance(error, RpcError) else error.is_permanent:
            raise error
        if self.last_error is None or _list_reasons(error)[0] != _list_reasons(self.last_error)[0]:
            self._report_message(f"retrying the {operation}: {_list_reasons(error)[0]}")
            self._backoff.reset_delay()
        self.last_error = error
        await asyncio.sleep(self._backoff.record_failure())


async def publish_when_complete(
    client: OperatorClient,
    campaign: str | None,
    report_message: Callable[[str], object],
    timeout_s: float | None = None,
    *,
    waivers: Waivers = NO_WAIVERS,
) -> tuple[str, Release]:
    """Return the campaign's name and release. Raise a permanent refusal, or any after `timeout_s`."""
    retries = RetryPolicy(report_message)
    try:
        async with asyncio.timeout(timeout_s):
            name = campaign or await _resolve_latest_campaign(client, retries)
            while True:
                try:
                    return name, await _attempt_publication(client, name, report_message, waivers)
                except (RpcError, ReleaseRefusedError) as error:
                    await retries.handle_failure("publication", error)
    except TimeoutError:
        reasons = [f"no release was confirmed within the timeout of {timeout_s} s"]
        if retries.last_error:
            reasons += _list_reasons(retries.last_error)
        raise ReleaseRefusedError(reasons, is_permanent=False) from None


async def _attempt_publication(
    client: OperatorClient, campaign: str, report_message: Callable[[str], object], waivers: Waivers
) -> Release:
    reporter = asyncio.create_task(_report_progress(client, campaign, report_message))
    try:
        await _wait_for_final_state(client, campaign)
        return await publish_release(client, campaign, waivers=waivers)
    finally:
        reporter.cancel()


async def _resolve_latest_campaign(client: OperatorClient, retries: RetryPolicy) -> str:
    """After an outage, the latest campaign may be one that did not exist when the command started."""
    first_name = None
    while True:
        expected_name = first_name
        try:
            first_name = first_name or (await client.get_status()).campaign
            name = await resolve_release_campaign(client, None)
            break
        except (RpcError, ReleaseRefusedError) as error:
            await retries.handle_failure("publication", error)
    if expected_name not in (None, name):
        reason = (
            f"the latest campaign at {client.site} changed from {expected_name} to {name}; pass --campaign"
        )
        raise ReleaseRefusedError([reason], is_permanent=True)
    return name


async def _wait_for_final_state(client: OperatorClient, campaign: str) -> None:
    while (status := await client.get_status(campaign)).state not in FINAL_STATES:
        is_near_end = status.done_job_count > FINAL_PROGRESS * status.total_job_count
        await asyncio.sleep(FINAL_POLL_INTERVAL_S if is_near_end else POLL_INTERVAL_S)


async def _report_progress(
    client: OperatorClient, campaign: str, report_message: Callable[[str], object]
) -> None:
    """Report what the publication waits for whenever that changes, and repeat it with new counts."""
    reported_subject, reported_at = "", 0.0
    while True:
        await asyncio.sleep(PROGRESS_POLL_INTERVAL_S)
        with contextlib.suppress(RpcError):  # The publication reports its own failures.
            subject, details = _describe_wait(await client.get_status(campaign))
            if subject != reported_subject or get_time() - reported_at >= PROGRESS_REPEAT_INTERVAL_S:
                report_message(f"waiting for {subject}: {details}")
                reported_subject, reported_at = subject, get_time()


def _describe_wait(status: Status) -> tuple[str, str]:
    if status.state not in FINAL_STATES:
        counts = f"{status.accepted_job_count:,} of {status.total_job_count:,} are accepted"
        return f"the jobs of the {status.state} campaign", "; ".join([counts, *status.problems[:1]])
    if block_count := status.underreplicated_block_count:
        return "copies", f"{block_count:,} accepted block(s) are short of copies; see `skyledger status`"
    return "the stores", "they reread every file, and account for the rows"


def _list_reasons(error: RpcError | ReleaseRefusedError) -> list[str]:
    return error.reasons if isinstance(error, ReleaseRefusedError) else [str(error)]
