"""Saves the done work of the campaign that a submission is about to close (R18.5)."""

import asyncio
import contextlib
from collections.abc import AsyncIterator, Callable
from typing import NamedTuple

from msgspec.structs import replace

from skyledger.client.operator import OperatorClient
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.net.rpc import RpcError
from skyledger.protocol.control import Action, LedgerEvent, Pause, PrepareSupersession, Resume
from skyledger.protocol.monitoring import GET_SITE_REPORTS
from skyledger.protocol.operator import Status, SubmitRequest
from skyledger.protocol.sites import SiteReport
from skyledger.system.clock import get_time
from skyledger.system.errors import InputError

POLL_INTERVAL_S = 0.25
PROGRESS_TIMEOUT_S = 60.0
SILENCE_TIMEOUT_S = 3 * STALE_AFTER_S  # Covers a failover.


class LossBound(NamedTuple):
    job_count: int  # At most this many done jobs are unaccepted, until the campaign is resumed.
    resume_count: int | None  # See `CreateCampaign`.


async def commit_submission(
    client: OperatorClient,
    request: SubmitRequest,
    max_discarded_job_count: int | None,
    notify: Callable[[str], None],
) -> int:
    """Create the campaign of `request`, and return an upper bound on the done jobs that this discards."""
    if not (campaign := request.succession.supersedes):
        await client.create_campaign(request)
        return 0
    async with save_done_work(client, campaign, max_discarded_job_count, notify) as bound:
        await client.create_campaign(replace(request, resume_count=bound.resume_count))
    return bound.job_count


@contextlib.asynccontextmanager
async def save_done_work(
    client: OperatorClient, campaign: str, max_discarded_job_count: int | None, notify: Callable[[str], None]
) -> AsyncIterator[LossBound]:
    """Pause `campaign`, wait for its finished blocks, and yield a bound on its unaccepted done jobs.

    Raise `InputError` if that bound is not confirmed. The pause is undone unless the body succeeds.
    """
    status = await _check_silent_sites(client, campaign, max_discarded_job_count)
    if status.accepted_job_count == status.total_job_count:
        yield LossBound(0, None)
        return
    was_paused = status.state == "paused"
    change_count = client.change_count
    notify(f"pausing campaign {campaign} until its finished blocks are accepted")
    try:
        await client.commit_action(campaign, PrepareSupersession(), "submit --supersede")
        actions = [record.action for record in (await client.get_records(campaign)).actions]
        was_paused = _has_operator_pause(actions)  # One may have followed `status`.
        job_count = _confirm_loss(await _wait_for_acceptance(client, campaign), max_discarded_job_count)
        yield LossBound(job_count, _count_resumes_before_preparation(actions))
    except BaseException:
        try:
            with contextlib.suppress(InputError):  # Another command has already replaced the pause.
                action, reason = Pause() if was_paused else Resume(), "submit --supersede did not succeed"
                await client.commit_action(campaign, action, reason, aborts_supersession=True)
            client.change_count = change_count
        except RpcError:
            undo_command = "pause" if was_paused else "resume"
            notify(f"warning: if campaign {campaign} is still open, run `skyledger {undo_command}`")
        raise


async def _check_silent_sites(
    client: OperatorClient, campaign: str, max_discarded_job_count: int | None
) -> Status:
    """Refuse before the pause if silent sites' unaccepted jobs, which no pause saves, exceed the limit."""
    deadline = get_time() + SILENCE_TIMEOUT_S
    while True:
        status = await client.get_status(campaign)
        for name, report in (await _fetch_reports(client, campaign)).items():
            status.sites[name].stale |= report.ledger_age_s > STALE_AFTER_S + SILENCE_TIMEOUT_S
        silent_sites = (site for site in status.sites.values() if site.stale)
        job_count = sum(site.owned_job_count - site.accepted_job_count for site in silent_sites)
        if job_count <= (max_discarded_job_count or 0):
            return status
        if get_time() >= deadline:
            _confirm_loss(status, max_discarded_job_count, _count_acceptable_jobs(status))
            return status
        await asyncio.sleep(POLL_INTERVAL_S)


async def _fetch_reports(client: OperatorClient, campaign: str) -> dict[str, SiteReport]:
    reports = await client.call_leader(GET_SITE_REPORTS, None)
    return {site: aged.report.select_campaign(campaign) for site, aged in reports.items()}


def _has_operator_pause(actions: list[Action | LedgerEvent]) -> bool:
    return next((action == Pause() for action in actions[::-1] if isinstance(action, Pause | Resume)), False)


def _count_resumes_before_preparation(actions: list[Action | LedgerEvent]) -> int:
    indexes = [index for index, action in enumerate(actions) if action == PrepareSupersession()]
    return actions[: max(indexes, default=0)].count(Resume())


async def _wait_for_acceptance(client: OperatorClient, campaign: str) -> Status:
    """Every live site must have the pause, and report counts that have stayed constant for STALE_AFTER_S.

    A site that answers but does not get the pause is returned as stale, because it continues its jobs.
    """
    await client.get_status(campaign)  # This renews the site's own report, which then covers the pause.
    pause_sequence = (await _fetch_reports(client, campaign))[client.site].ledger_sequence
    counts, byte_count = None, None
    changed_at = copied_at = get_time()
    while True:
        reports = await _fetch_reports(client, campaign)
        unpaused_sites = [site for site in reports if reports[site].ledger_sequence < pause_sequence]
        status = await client.get_status(campaign)
        if status.state == "running":
            raise InputError(
                f"another command resumed campaign {campaign} during the submission; submit again"
            )
        if counts != (counts := (status.done_job_count, status.accepted_job_count, len(unpaused_sites))):
            changed_at = get_time()
        if byte_count != (byte_count := _count_copied_bytes(status)):  # One block may take many minutes.
            copied_at = get_time()
        is_stalled = get_time() - max(changed_at, copied_at) > PROGRESS_TIMEOUT_S
        reported_at = get_time() - max(
            (site.age_s for site in status.sites.values() if not site.stale), default=0
        )
        is_pending = _count_acceptable_jobs(status) or any(
            not status.sites[site].stale for site in unpaused_sites
        )
        if is_stalled or (not is_pending and reported_at - changed_at > STALE_AFTER_S):
            for site in unpaused_sites:
                status.sites[site].stale = True
            return status
        await asyncio.sleep(POLL_INTERVAL_S)


def _count_copied_bytes(status: Status) -> int:
    return sum(sum(link.values()) for site in status.sites.values() for link in site.inbound_links.values())


def _count_acceptable_jobs(status: Status) -> int:
    return sum(site.acceptable_job_count for site in status.sites.values() if not site.stale)


def _confirm_loss(status: Status, max_discarded_job_count: int | None, saved_job_count: int = 0) -> int:
    """`saved_job_count` of the acceptable jobs are expected to be accepted during a later pause."""
    job_count = status.done_job_count - status.accepted_job_count - saved_job_count
    # A cut-off site does not receive the pause, and may finish every job that it owns.
    unreported_counts = {
        name: site.owned_job_count - site.done_job_count
        for name, site in status.sites.items()
        if site.stale or status.stale
    }
    max_job_count = job_count + sum(unreported_counts.values())
    if max_job_count <= (max_discarded_job_count or 0):
        return max_job_count
    lines = [
        f"superseding campaign {status.campaign} would discard {job_count:,} done jobs that are not accepted"
    ]
    lines += [
        f"{site} is silent or has no ledger quorum, and may have done up to {count:,} more; "
        "restore its links to keep them"
        for site, count in unreported_counts.items()
        if count
    ]
    if acceptable_count := _count_acceptable_jobs(status) - saved_job_count:
        lines.append(f"{acceptable_count:,} wait for a second site; see `skyledger status`, and submit again")
    if job_count > acceptable_count:
        lines.append(
            "a block is accepted only whole; to keep its jobs, let the campaign run, and use "
            "`skyledger jobs exclude` on jobs that fail or that the successor omits"
        )
    raise InputError("\n  ".join([*lines, f"to discard them, repeat with --discard-done {max_job_count}"]))
