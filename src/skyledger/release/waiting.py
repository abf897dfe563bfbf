"""Publishes as soon as the campaign is complete, and retries transient failures."""

import asyncio
from collections.abc import Callable

from skyledger.client.operator import OperatorClient
from skyledger.net.rpc import ErrorCode, RpcError
from skyledger.protocol.operator import CLOSED_STATES
from skyledger.protocol.records import Release
from skyledger.release.publish import publish_release
from skyledger.system.backoff import Backoff
from skyledger.system.errors import ReleaseRefusedError

FINAL_STATES = ("blocked", "complete", *CLOSED_STATES)  # No more jobs will run.
POLL_INTERVAL_S = 1.0
FINAL_POLL_INTERVAL_S = 0.25  # The wait for the next poll counts towards the makespan.
FINAL_PROGRESS = 0.99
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
) -> Release:
    """Raises `ReleaseRefusedError` if the refusal is permanent, or after `timeout_s`."""
    retries = RetryPolicy(report_message)
    try:
        async with asyncio.timeout(timeout_s):
            while True:
                try:
                    return await publish_release(client, await _wait_for_final_state(client, campaign))
                except (RpcError, ReleaseRefusedError) as error:
                    await retries.handle_failure("publication", error)
    except TimeoutError:
        reasons = [f"no release was confirmed within the timeout of {timeout_s} s"]
        if retries.last_error:
            reasons += _list_reasons(retries.last_error)
        raise ReleaseRefusedError(reasons, is_permanent=False) from None


async def _wait_for_final_state(client: OperatorClient, campaign: str | None) -> str | None:
    """Return the campaign's name."""
    while (status := await client.get_status(campaign)).state not in FINAL_STATES:
        is_near_end = status.done_job_count > FINAL_PROGRESS * status.total_job_count
        await asyncio.sleep(FINAL_POLL_INTERVAL_S if is_near_end else POLL_INTERVAL_S)
    return status.campaign


def _list_reasons(error: RpcError | ReleaseRefusedError) -> list[str]:
    return error.reasons if isinstance(error, ReleaseRefusedError) else [str(error)]
