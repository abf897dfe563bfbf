"""`skyledger release check|publish|export` and `skyledger verify`."""

from collections.abc import Awaitable, Callable
from pathlib import Path
from typing import Annotated, TypeVar

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    CampaignOption,
    ClusterOption,
    JsonOption,
    SiteOption,
    open_operator,
    print_json,
    run_coroutine,
)
from skyledger.client.operator import OperatorClient
from skyledger.release.export import export_release
from skyledger.release.layout import ReleaseSummary
from skyledger.release.publish import check_release, publish_release
from skyledger.release.verify import verify_release

ResultT = TypeVar("ResultT")

MAX_PRINTED_PROBLEMS = 50


release_app = typer.Typer(name="release", help="Check, publish and export a release.", no_args_is_help=True)
app = typer.Typer()
app.add_typer(release_app)


@release_app.command("check")
def run_check(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """List every reason why the release would be refused. Publishes nothing."""
    name = _run_as_operator(cluster_path, site, lambda client: check_release(client, campaign))
    if as_json:
        print_json({"campaign": name, "reasons": []})
    else:
        print(f"Campaign {name} passes the release check.")


@release_app.command("publish")
def run_publish(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Commit the release to the ledger, or list every reason for refusing it."""
    release = _run_as_operator(cluster_path, site, lambda client: publish_release(client, campaign))
    if as_json:
        print_json({"root_digest": release.root_digest.hex()})
    else:
        print(f"Published with root digest {release.root_digest.hex()}")


@release_app.command("export")
def run_export(
    output_directory: Annotated[Path, typer.Option("--output", help="Directory to create.")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy the published release from the stores into a directory."""
    summary = _run_as_operator(
        cluster_path, site, lambda client: export_release(client, output_directory, campaign)
    )
    if as_json:
        print_json(summary)
    else:
        print(f"Exported {_format_summary(summary)}")


@app.command("verify")
def run_verify(
    release_directory: Annotated[Path, typer.Argument(help="An exported release.")],
    root_digest: Annotated[str | None, typer.Option(help="Expected root digest, in hexadecimal.")] = None,
    process_count: Annotated[
        int | None, typer.Option("--processes", min=1, help="Process count. Default: up to one per core.")
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check every file, job and input digest of an exported release. Needs no cluster."""
    report = verify_release(release_directory, root_digest=root_digest, process_count=process_count)
    if as_json:
        print_json(report)
    elif report.summary is not None:
        print(f"Verified {_format_summary(report.summary)}")
    else:
        print(*report.problems[:MAX_PRINTED_PROBLEMS], sep="\n")
        print(f"Verification failed. Problems found: {len(report.problems):,}")
    if report.problems:
        raise typer.Exit(1)


def _run_as_operator(
    cluster_path: Path, site: str | None, operation: Callable[[OperatorClient], Awaitable[ResultT]]
) -> ResultT:
    async def run_operation() -> ResultT:
        async with open_operator(cluster_path, site) as client:
            return await operation(client)

    return run_coroutine(run_operation())


def _format_summary(summary: ReleaseSummary) -> str:
    return (
        f"{summary.campaign}: {summary.image_job_count:,} image jobs, "
        f"{summary.patch_job_count:,} patch jobs, {summary.excluded_job_count:,} excluded, "
        f"{summary.catalog_row_count:,} catalog rows\n"
        f"Root digest {summary.root_digest}"
    )
