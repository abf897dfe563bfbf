"""`skyledger pause`, `resume`, `cancel`, `campaign raise-limit|approve|prioritize` and `audit`."""

import datetime
from functools import partial
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from pyroaring import BitMap

from skyledger.cli.candidate import parse_cone
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    CampaignOption,
    ClusterOption,
    JsonOption,
    ReasonOption,
    SiteOption,
    print_json,
    reject_nan,
    run_as_operator,
    warn_if_stale,
)
from skyledger.client.operator import OperatorClient
from skyledger.ledger.audit_log import AuditEntry, build_audit_log
from skyledger.protocol.control import ApproveStage, Cancel, Pause, Prioritize, RaiseExclusionLimit, Resume
from skyledger.protocol.operator import CLOSED_STATES, Status
from skyledger.system.errors import InputError

LocalOption = Annotated[
    bool, typer.Option("--local", help="Only the operator's own site. Works while that site is cut off.")
]


def pause_campaign(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    is_local: LocalOption = False,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Lease no further job until `resume`. Leased jobs finish, and their results are accepted."""
    status = _set_pause(cluster_path, site, campaign, reason, is_local=is_local, is_paused=True)
    _print_state(status, as_json=as_json)


def resume_campaign(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    is_local: LocalOption = False,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """End a `pause`, or with --local a `pause --local`."""
    status = _set_pause(cluster_path, site, campaign, reason, is_local=is_local, is_paused=False)
    _print_state(status, as_json=as_json)


def cancel_campaign(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    is_confirmed: Annotated[
        bool, typer.Option("--yes", help="Cancel the latest campaign, if no other is open.")
    ] = False,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """End an unpublished campaign permanently and delete its results. Needs --campaign or --yes."""

    commit_cancel = partial(
        cancel_confirmed_campaign, campaign=campaign, reason=reason, is_confirmed=is_confirmed
    )
    _print_state(run_as_operator(cluster_path, site, commit_cancel), as_json=as_json)


def raise_exclusion_limit(
    max_excluded_fraction: Annotated[
        float, typer.Option(min=0, max=1, callback=reject_nan, help="The new limit for each stage.")
    ],
    reason: ReasonOption,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Allow a larger fraction of each stage's jobs to be excluded from the release."""

    async def commit_limit(client: OperatorClient) -> Status:
        name = await client.resolve_campaign(campaign, is_irreversible=True)
        await client.commit_action(name, RaiseExclusionLimit(max_excluded_fraction), reason)
        return await client.get_status(name)

    _print_state(run_as_operator(cluster_path, site, commit_limit), as_json=as_json)


def approve_stage(
    stage: Annotated[str, typer.Option(help="A stage with needs_approval, whose jobs are all accepted.")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Let later stages read a stage's results. An approval cannot be withdrawn."""

    async def commit_approval(client: OperatorClient) -> Status:
        name = await client.resolve_campaign(campaign, is_irreversible=True)
        status = await client.get_status(name)
        if stage in status.stages and status.stages[stage].approval == "approved":
            return status
        await client.commit_action(name, ApproveStage(stage), reason)
        return await client.get_status(name)

    _print_state(run_as_operator(cluster_path, site, commit_approval), as_json=as_json)


def prioritize_cone(
    cone: Annotated[
        str | None, typer.Option(metavar="RA,DEC,RADIUS", help="In degrees. Replaces any earlier cone.")
    ] = None,
    is_cleared: Annotated[bool, typer.Option("--clear", help="Return to the usual order.")] = False,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """Run the shards near a cone, and all that they read, before any other job."""
    from skyledger.plan.search import find_cone_shards

    if is_cleared == (cone is not None):
        raise InputError("expected either --cone or --clear")
    region = None if cone is None else msgspec.structs.astuple(parse_cone(cone))

    async def commit_priority(client: OperatorClient) -> Status:
        name, shards = await client.resolve_campaign(campaign), []
        if region and not (shards := find_cone_shards((await client.get_records(name)).spec.graph, *region)):
            raise InputError(f"campaign {name} has no shard in the cone {cone}")
        await client.commit_action(name, Prioritize(region, BitMap(shards).serialize()), reason)
        return await client.get_status(name)

    _print_state(run_as_operator(cluster_path, site, commit_priority), as_json=as_json)


def show_audit_log(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """List the submission, operators' actions, reassignments, rejoins and the publication."""

    async def read_audit_log(client: OperatorClient) -> tuple[str, list[AuditEntry]]:
        await warn_if_stale(client)
        records = await client.get_records(campaign)
        return records.spec.name, build_audit_log(records, client.site)

    name, entries = run_as_operator(cluster_path, site, read_audit_log)
    if as_json:
        print_json({"campaign": name, "entries": entries})
    else:
        print("\n".join(map(_format_entry, entries)))


async def cancel_confirmed_campaign(
    client: OperatorClient, campaign: str | None, reason: str, *, is_confirmed: bool
) -> Status:
    name = await client.resolve_campaign(campaign, is_irreversible=True)
    status = await client.get_status(name)
    if not (campaign or is_confirmed or status.state in CLOSED_STATES):
        raise InputError(
            f"cancelling deletes the results of {status.done_job_count:,} done jobs; "
            f"confirm with --campaign {name} or --yes"
        )
    await client.commit_action(name, Cancel(), reason)
    return await client.get_status(name)


def _set_pause(
    cluster_path: Path,
    site: str | None,
    campaign: str | None,
    reason: str,
    *,
    is_local: bool,
    is_paused: bool,
) -> Status:
    if is_local and campaign:
        raise InputError("--local takes no --campaign: it applies to every campaign")

    async def commit_pause(client: OperatorClient) -> Status:
        if is_local:
            await client.set_site_pause(is_paused=is_paused, reason=reason)
            return await client.get_status()
        name = await client.resolve_campaign(campaign)
        await client.commit_action(name, Pause() if is_paused else Resume(), reason)
        return await client.get_status(name)

    return run_as_operator(cluster_path, site, commit_pause)


def _print_state(status: Status, *, as_json: bool) -> None:
    paused_sites = [name for name, site in status.sites.items() if site.paused]
    if as_json:
        print_json({"campaign": status.campaign, "state": status.state, "paused_sites": paused_sites})
        return
    print(f"campaign {status.campaign}: {status.state}" if status.campaign else "no campaign")
    for name in paused_sites:
        print(f"site {name} is paused until its operator runs `skyledger resume --local`")


def _format_entry(entry: AuditEntry) -> str:
    """`repr` keeps an operator's text on one line, and escapes its control characters."""
    time = datetime.datetime.fromtimestamp(entry.time, datetime.UTC)
    fields = {**entry.details, "operator": entry.operator, "reason": entry.reason}
    text = " ".join(f"{key}={value!r}" for key, value in fields.items() if value != "")
    return f"{time:%Y-%m-%d %H:%M:%S}Z  {entry.site:<10} {entry.action:<15} {text}".rstrip()
