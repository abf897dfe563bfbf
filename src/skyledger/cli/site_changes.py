"""`skyledger site add`, `rebuild` and `retire`."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated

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
from skyledger.cli.site import TargetArgument
from skyledger.client.operator import OperatorClient
from skyledger.client.sites import SiteChanger, SiteChangeResult
from skyledger.deploy.site_incarnation import write_site_incarnation
from skyledger.protocol.ledger import SiteModes

CommitOption = Annotated[bool, typer.Option("--yes/--dry-run", help="Commit the change, or only check it.")]


def add_site(
    target: TargetArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    reason: ReasonOption = "",
    commits: CommitOption = True,
    as_json: JsonOption = False,
) -> None:
    """Let SITE, which every node's cluster file already lists, form its registry and take work."""

    def commit_addition(client: OperatorClient) -> Awaitable[SiteChangeResult]:
        return SiteChanger(client, target, reason, is_dry_run=not commits).add_site()

    _start_incarnation(target, cluster_path, site, commit_addition, commits=commits, as_json=as_json)


def rebuild_site(
    target: TargetArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    reason: ReasonOption = "",
    lost_block_count: Annotated[
        int,
        typer.Option(
            "--confirm-lost-blocks", min=0, max=1 << 40, help="Accept that only SITE holds this many blocks."
        ),
    ] = 0,
    commits: CommitOption = True,
    as_json: JsonOption = False,
) -> None:
    """Give up the data of SITE, which is stopped, and let it start again on empty directories."""

    def commit_rebuild(client: OperatorClient) -> Awaitable[SiteChangeResult]:
        changer = SiteChanger(client, target, reason, is_dry_run=not commits)
        return changer.rebuild_site(lost_block_count, print_diagnostic)

    _start_incarnation(target, cluster_path, site, commit_rebuild, commits=commits, as_json=as_json)


def retire_site(
    target: TargetArgument,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    reason: ReasonOption = "",
    wait: Annotated[
        bool, typer.Option(help="Drain SITE and wait. Otherwise refuse unless it is ready.")
    ] = True,
    as_json: JsonOption = False,
) -> None:
    """Remove SITE once two other sites hold its blocks. Needs its operator key, unless it is fenced."""

    def read_modes(client: OperatorClient) -> Awaitable[SiteModes]:
        return SiteChanger(client, target).read_modes()

    def commit_retirement(client: OperatorClient) -> Awaitable[SiteChangeResult]:
        return SiteChanger(client, target, reason).retire_site(print_diagnostic if wait else None)

    if site is None:
        is_fenced = target in run_as_operator(cluster_path, None, read_modes).fenced
        site = None if is_fenced else target
    result = run_as_operator(cluster_path, site, commit_retirement)
    steps = [
        f"Run `skyledger cluster down` on the machines of {target}. Its data is no longer needed.",
        f"Remove [sites.{target}] and its proxies and link caps from the cluster file at the next restart.",
    ]
    _print_result(target, result, "retired", steps, commits=True, as_json=as_json)


def _start_incarnation(
    target: str,
    cluster_path: Path,
    site: str | None,
    commit_change: Callable[[OperatorClient], Awaitable[SiteChangeResult]],
    *,
    commits: bool,
    as_json: bool,
) -> None:
    result = run_as_operator(cluster_path, site, commit_change)
    if commits:
        write_site_incarnation(cluster_path, target, result.incarnation)
    steps = [
        f"Copy {cluster_path} to the machines of {target}, and to the other sites if its addresses changed.",
        "Unless it runs already, run `skyledger cluster up` on each, with empty data directories.",
        "Run `skyledger cluster check`.",
    ]
    _print_result(
        target, result, f"incarnation {result.incarnation}", steps, commits=commits, as_json=as_json
    )


def _print_result(
    target: str, result: SiteChangeResult, state: str, steps: list[str], *, commits: bool, as_json: bool
) -> None:
    if as_json:
        print_json({"site": target, **result._asdict(), "dry_run": not commits, "next_steps": steps})
    elif not commits and result.is_changed:
        print(f"dry run: {target} would become {state}; nothing has changed")
    else:
        print(f"{target} is {'now' if result.is_changed else 'already'} {state}. Next:")
        for number, step in enumerate(steps, 1):
            print(f"  {number}. {step}")
