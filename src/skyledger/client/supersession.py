"""Saves the done work of the campaign that a submission is about to close (R18.5)."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable

from skyledger.client.operator import OperatorClient
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.net.rpc import RpcError
from skyledger.protocol.control import Pause, PrepareSupersession, Resume
from skyledger.protocol.operator import Status
from skyledger.system.clock import get_time
from skyledger.system.errors import InputError

POLL_INTERVAL_S = 0.25
PROGRESS_TIMEOUT_S = 60.0


@contextlib.asynccontextmanager
async def save_done_work(
    client: OperatorClient, campaign: str, max_discarded_job_count: int | None, notify: Callable[[str], None]
) -> AsyncIterator[int]:
    """Pause `campaign`, wait for its finished blocks, and yield the count of done jobs that stay unaccepted.

    Raise `InputError` if that count is not confirmed. The campaign resumes unless the body succeeds.
    """
    status = await client.get_status(campaign)
    if status.accepted_job_count == status.total_job_count:
        yield 0
        return
    undo_action, undo_command = (Pause(), "pause") if status.state == "paused" else (Resume(), "resume")
    notify(f"pausing campaign {campaign} until its finished blocks are accepted")
    try:
        await client.commit_action(campaign, PrepareSupersession(), "submit --supersede")
        yield _confirm_loss(await _wait_for_acceptance(client, campaign), max_discarded_job_count)
    except BaseException:
        try:
            await client.commit_action(campaign, undo_action, "submit --supersede did not succeed")
        except (RpcError, InputError):
            notify(f"warning: if campaign {campaign} is still open, run `skyledger {undo_command}`")
        raise


async def _wait_for_acceptance(client: OperatorClient, campaign: str) -> Status:
    """The counts must stay constant for STALE_AFTER_S, so that every live site has reported since."""
    counts, byte_count = None, None
    changed_at = copied_at = get_time()
    while True:
        status = await client.get_status(campaign)
        if counts != (status.done_job_count, status.accepted_job_count):
            counts, changed_at = (status.done_job_count, status.accepted_job_count), get_time()
        if byte_count != (byte_count := _count_copied_bytes(status)):  # One block may take many minutes.
            copied_at = get_time()
        is_stalled = get_time() - max(changed_at, copied_at) > PROGRESS_TIMEOUT_S
        if is_stalled or (not _count_acceptable_jobs(status) and get_time() - changed_at > STALE_AFTER_S):
            return status
        await asyncio.sleep(POLL_INTERVAL_S)


def _count_copied_bytes(status: Status) -> int:
    return sum(sum(link.values()) for site in status.sites.values() for link in site.inbound_links.values())


def _count_acceptable_jobs(status: Status) -> int:
    return sum(site.acceptable_job_count for site in status.sites.values() if not site.stale)


def _confirm_loss(status: Status, max_discarded_job_count: int | None) -> int:
    job_count = status.done_job_count - status.accepted_job_count
    silent_sites = [
        name
        for name, site in status.sites.items()
        if site.stale and site.accepted_job_count < site.owned_job_count
    ]
    is_confirmed = max_discarded_job_count is not None and job_count <= max_discarded_job_count
    if is_confirmed or not (job_count or silent_sites):
        return job_count
    lines = [
        f"superseding campaign {status.campaign} would discard {job_count:,} done jobs that are not accepted"
    ]
    lines += [f"{site} is silent, and may have done more jobs" for site in silent_sites]
    if acceptable_count := _count_acceptable_jobs(status):
        lines.append(f"{acceptable_count:,} wait for a second site; see `skyledger status`, and submit again")
    if job_count > acceptable_count:
        lines.append(
            "a block is accepted only whole; to keep its jobs, let the campaign run, and use "
            "`skyledger jobs exclude` on jobs that fail or that the successor omits"
        )
    raise InputError("\n  ".join([*lines, f"to discard them, repeat with --discard-done {job_count}"]))
