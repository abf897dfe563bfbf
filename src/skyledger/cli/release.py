"""`skyledger release check|publish|export|verify` and `skyledger verify`."""

from collections.abc import Mapping
from functools import partial
from pathlib import Path
from typing import Annotated

import typer
from msgspec.structs import asdict
from rich.filesize import decimal as format_bytes

from skyledger.api.client import Client
from skyledger.cli.candidate import CandidateOption, ConeOption, parse_candidate
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    MAX_PROCESS_COUNT,
    CampaignOption,
    ClusterOption,
    JsonOption,
    SiteOption,
    create_duration_option,
    format_catalog_rows,
    print_diagnostic,
    print_json,
    print_text,
    run_as_operator,
)
from skyledger.cli.row_waivers import BorderConflictsOption, LostRowsOption, UnconfirmedRowsOption
from skyledger.client.operator import OperatorClient
from skyledger.ledger.results import count_results_by_version
from skyledger.protocol.operator import CampaignRecords, Status
from skyledger.protocol.row_accounts import RowAccount
from skyledger.protocol.software import Waivers
from skyledger.release.accounting.descriptions import describe_row_accounts
from skyledger.release.layout import ReleaseSummary
from skyledger.release.publish import (
    check_release,
)
from skyledger.release.verification.release import VerificationReport
from skyledger.release.verify import verify_release
from skyledger.release.verify_cluster import Progress, verify_stored_release
from skyledger.system.errors import InputError

MAX_PRINTED_PROBLEMS = 50
PROGRESS_INTERVAL_S = 2.0

MixedSoftwareOption = Annotated[
    bool,
    typer.Option(
        "--allow-mixed-software", help="Accept results that one site computed with different software."
    ),
]
UnobservedOption = Annotated[
    bool,
    typer.Option(
        "--allow-unobserved", help="Accept results whose software was neither observed nor declared."
    ),
]
RootDigestOption = Annotated[str | None, typer.Option(help="Expected root digest, in hexadecimal.")]


def run_check(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    allows_mixed_software: MixedSoftwareOption = False,
    allows_unobserved: UnobservedOption = False,
    allows_lost_rows: LostRowsOption = False,
    allows_unconfirmed_rows: UnconfirmedRowsOption = False,
    allows_border_conflicts: BorderConflictsOption = False,
    as_json: JsonOption = False,
) -> None:
    """List every reason why the release would be refused. Publishes nothing."""
    waivers = Waivers(
        allows_mixed_software,
        allows_unobserved,
        allows_lost_rows,
        allows_unconfirmed_rows,
        allows_border_conflicts,
    )

    async def check_campaign(client: OperatorClient) -> tuple[Status, CampaignRecords, dict[str, RowAccount]]:
        name, accounts = await check_release(client, campaign, waivers=waivers)
        return await client.get_status(name), await client.get_records(name), accounts

    status, records, accounts = run_as_operator(cluster_path, site, check_campaign)
    versions = count_results_by_version(records)
    if as_json:
        names = (
            "total_job_count",
            "excluded_job_count",
            "reused_job_count",
            "catalog_row_count",
            "dropped_row_count",
        )
        counts = {name: getattr(status, name) for name in names} | {"row_accounts": accounts}
        print_json({"campaign": status.campaign, "reasons": [], **counts, "versions": versions})
    else:
        print(f"Campaign {status.campaign} passes the release check.")
        print(f"{status.excluded_job_count:,} of its {status.total_job_count:,} jobs are excluded.")
        print(f"Its catalog has {format_catalog_rows(status.catalog_row_count, status.dropped_row_count)}.")
        print_row_accounts(accounts)
        for item in versions:
            version = "an unrecorded pipeline version" if item.version is None else f"pipeline {item.version}"
            origin = f", reused from {item.reused_from}" if item.reused_from else ""
            print_text(f"{item.job_count:,} {item.stage} jobs have {version}{origin}.")


def run_publish(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    wait: Annotated[
        bool,
        typer.Option("--wait", help="Wait until the campaign is complete, and retry transient failures."),
    ] = False,
    timeout_s: Annotated[
        float | None,
        create_duration_option("--timeout", "Seconds after which --wait ends. Default: never.", min_s=0.1),
    ] = None,
    allows_mixed_software: MixedSoftwareOption = False,
    allows_unobserved: UnobservedOption = False,
    allows_lost_rows: LostRowsOption = False,
    allows_unconfirmed_rows: UnconfirmedRowsOption = False,
    allows_border_conflicts: BorderConflictsOption = False,
    as_json: JsonOption = False,
) -> None:
    """Commit the release to the ledger, or list every reason for refusing it."""
    if timeout_s is not None and not wait:
        raise InputError("--timeout requires --wait")
    release = Client(cluster_path, site, report_message=print_diagnostic).publish_release(
        campaign,
        wait=wait,
        timeout_s=timeout_s,
        allow_mixed_software=allows_mixed_software,
        allow_unobserved=allows_unobserved,
        allow_lost_rows=allows_lost_rows,
        allow_unconfirmed_rows=allows_unconfirmed_rows,
        allow_border_conflicts=allows_border_conflicts,
    )
    if as_json:
        print_json(release)
    else:
        print(f"Published {release.campaign} with root digest {release.root_digest}")
        print_row_accounts(release.row_accounts or {})


def run_export(
    output_directory: Annotated[Path, typer.Option("--output", help="Directory to create.")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    is_candidate: CandidateOption = False,
    cone: ConeOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy the published release, or a candidate, from the stores into a directory."""
    candidate = parse_candidate(is_candidate, cone)
    summary = Client(cluster_path, site).export_release(output_directory, campaign, candidate=candidate)
    if as_json:
        print_json(summary)
    else:
        print(f"Exported {_format_summary(summary)}")


def run_cluster_verify(
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    root_digest: RootDigestOption = None,
    is_candidate: CandidateOption = False,
    cone: ConeOption = None,
    as_json: JsonOption = False,
) -> None:
    """Make the stores read back and check every manifest and catalog row of the published release."""
    candidate = parse_candidate(is_candidate, cone)
    printed_at_s = 0.0

    def print_progress(progress: Progress) -> None:
        nonlocal printed_at_s
        if progress.elapsed_s >= printed_at_s + PROGRESS_INTERVAL_S:
            printed_at_s = progress.elapsed_s
            print_diagnostic(_format_progress(progress))

    verify_campaign = partial(
        verify_stored_release,
        campaign=campaign,
        candidate=candidate,
        root_digest=root_digest,
        report_progress=print_progress,
    )
    report, progress = run_as_operator(cluster_path, site, verify_campaign)
    if as_json:
        print_json(asdict(report) | asdict(progress))
    else:
        print(_format_progress(progress))
        _print_report(report)
    if report.problems:
        raise typer.Exit(1)


def run_verify(
    release_directory: Annotated[Path, typer.Argument(help="An exported release.")],
    root_digest: RootDigestOption = None,
    process_count: Annotated[
        int | None,
        typer.Option(
            "--processes", min=1, max=MAX_PROCESS_COUNT, help="Process count. Default: up to one per core."
        ),
    ] = None,
    as_json: JsonOption = False,
) -> None:
    """Check every file, job and input digest of an exported release. Needs no cluster."""
    report = verify_release(release_directory, root_digest=root_digest, process_count=process_count)
    if as_json:
        print_json(report)
    else:
        _print_report(report)
    if report.problems:
        raise typer.Exit(1)


def print_row_accounts(accounts: Mapping[str, RowAccount]) -> None:
    for line in describe_row_accounts(accounts):
        print(line)


def _print_report(report: VerificationReport) -> None:
    if report.summary is not None:
        print(f"Verified {_format_summary(report.summary)}")
    else:
        print_text("\n".join(report.problems[:MAX_PRINTED_PROBLEMS]))
        print(f"Verification failed. Problems found: {len(report.problems):,}")


def _format_progress(progress: Progress) -> str:
    return (
        f"Checked {progress.verified_shard_count:,} of {progress.shard_count:,} shards "
        f"on {progress.store_count:,} stores in {progress.elapsed_s:.1f} s: "
        f"{format_bytes(progress.read_bytes)}, {progress.catalog_row_count:,} catalog rows, "
        f"{progress.patch_input_count:,} patch inputs"
    )


def _format_summary(summary: ReleaseSummary) -> str:
    reused = f", {summary.reused_job_count:,} reused" if summary.reused_job_count else ""
    name = f"a CANDIDATE, not a release, of {summary.campaign}" if summary.is_candidate else summary.campaign
    job_counts = summary.job_counts or {"image": summary.image_job_count, "patch": summary.patch_job_count}
    jobs = ", ".join(f"{count:,} {stage} jobs" for stage, count in job_counts.items())
    lines = [
        f"{name}: {jobs}, {summary.excluded_job_count:,} excluded{reused}",
        *(
            f"{count:,} {stage} jobs ran again, because their site had no current first result"
            for stage, count in (summary.rerun_job_counts or {}).items()
        ),
        summary.describe_missing_shards(),
        summary.describe_lone_site(),
        f"Catalog of {format_catalog_rows(summary.catalog_row_count, summary.dropped_row_count)}",
        *describe_row_accounts(summary.row_accounts or {}),
        f"Root digest {summary.root_digest}",
    ]
    return "\n".join(filter(None, lines))
