"""`skyledger site drain`, `fence` and `resume`."""

from typing import Annotated

import msgspec
import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    ReasonOption,
    SiteOption,
    print_diagnostic,
    print_json,
    run_as_operator,
)
from skyledger.cli.status import describe_site_state
from skyledger.client.operator import OperatorClient
from skyledger.client.sites import wait_until_drained
from skyledger.ledger.view import STALE_AFTER_S
from skyledger.protocol.control import DrainSite, FenceSite, ResumeSite
from skyledger.protocol.operator import PREVIEW_FENCE, FenceCost, SiteStatus

TargetArgument = Annotated[str, typer.Argument(metavar="SITE")]


def drain_site(
    target: TargetArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    reason: ReasonOption = "",
    wait: Annotated[bool, typer.Option(help="Return only when SITE may be switched off.")] = True,
    as_json: JsonOption = False,
) -> None:
    """Have SITE finish what it has started and give away the rest. Needs the operator key of SITE."""

    async def commit_drain(client: OperatorClient) -> SiteStatus:
        await client.commit_action(None, DrainSite(target), reason)
        return (
            await wait_until_drained(client, print_diagnostic)
            if wait
            else (await client.get_status()).sites[target]
        )

    _print_site(target, run_as_operator(cluster_path, site or target, commit_drain), as_json=as_json)


def fence_site(
    target: TargetArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    reason: ReasonOption = "",
    is_confirmed: Annotated[
        bool, typer.Option("--yes/--dry-run", help="Fence SITE, or only show the cost.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Show the cost of revoking SITE's unaccepted work. With --yes, fence SITE until `site resume`."""

    async def commit_fence(client: OperatorClient) -> FenceCost:
        await client.confirm_ledger()
        cost = await client.call_leader(PREVIEW_FENCE, FenceSite(target))
        if is_confirmed:
            await client.commit_action(None, FenceSite(target), reason)
        return cost

    cost = run_as_operator(cluster_path, site, commit_fence)
    if as_json:
        print_json({"site": target, "dry_run": not is_confirmed, **msgspec.structs.asdict(cost)})
        return
    _print_cost(target, cost)
    print(
        f"{target} is fenced until `skyledger site resume {target}`"
        if is_confirmed
        else "dry run: nothing has changed; repeat with --yes to fence"
    )


def resume_site(
    target: TargetArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    reason: ReasonOption = "",
    as_json: JsonOption = False,
) -> None:
    """End an operator's fence of SITE, or its drain. Ending a drain needs the operator key of SITE."""

    async def select_operator_site(client: OperatorClient) -> str:
        status = (await client.get_status()).sites.get(target)
        return target if status and status.drain else client.site

    async def commit_resume(client: OperatorClient) -> SiteStatus:
        await client.commit_action(None, ResumeSite(target), reason)
        return (await client.get_status()).sites[target]

    site = site or run_as_operator(cluster_path, None, select_operator_site)
    status = run_as_operator(cluster_path, site, commit_resume)
    _print_site(target, status, as_json=as_json)
    if status.drain:
        print_diagnostic(
            f"warning: only its own operator can end the drain of {target}; pass --site {target}"
        )
    if status.fenced:
        print_diagnostic(f"warning: {target} stays fenced for its silence until it rejoins by itself")


def _print_site(name: str, site: SiteStatus, *, as_json: bool) -> None:
    if as_json:
        print_json(
            {"site": name, "fenced": site.fenced, "drain": site.drain, "drain_blockers": site.drain_blockers}
        )
        return
    print(f"site {name}: {describe_site_state(site)}")
    if site.drain == "drained":
        print(f"it is safe to switch off {name}; `skyledger site resume {name}` returns it to service")


def _print_cost(name: str, cost: FenceCost) -> None:
    print(f"fencing {name} moves {cost.block_count:,} blocks with {cost.moved_job_count:,} jobs")
    if cost.lost_job_count is None:
        print("it revokes an unknown number of done jobs: all of those jobs may be done")
        print(f"this site's registry leader has had no report of {name} since its election")
    else:
        print(f"it revokes {cost.lost_job_count:,} done jobs, about {cost.lost_slot_hours:,.2f} slot-hours")
        if cost.report_age_s > STALE_AFTER_S:
            print(
                f"{name} last reported {cost.report_age_s:,.0f} s ago; what it has done since is revoked too"
            )
    if cost.unrunnable_job_count:
        print(f"{cost.unrunnable_job_count:,} jobs can run at no other site in service, and wait for {name}")
