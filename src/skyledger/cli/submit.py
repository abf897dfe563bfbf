"""`skyledger submit`."""

from collections.abc import Coroutine, Iterator
from pathlib import Path
from typing import Annotated, Any

import typer

from skyledger.api.client import Client
from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    ClusterOption,
    JsonOption,
    SiteOption,
    print_diagnostic,
    print_json,
)
from skyledger.cli.signals import cancel_on_signal
from skyledger.client.reuse_estimate import ReuseEstimate
from skyledger.system.errors import InputError


class _CommandClient(Client):
    async def _run_commit(self, commit: Coroutine[Any, Any, int]) -> int:
        return await cancel_on_signal(commit)


def submit_campaign(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml")],
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    supersedes: Annotated[
        bool, typer.Option("--supersede", help="Close the open campaign. It keeps its accepted results.")
    ] = False,
    campaign: Annotated[
        str | None,
        typer.Option("--campaign", help="The campaign that --supersede closes, if several are open."),
    ] = None,
    max_discarded_job_count: Annotated[
        int | None,
        typer.Option(
            "--discard-done", min=0, max=1 << 40, help="Let --supersede discard up to this many done jobs."
        ),
    ] = None,
    is_dry_run: Annotated[
        bool, typer.Option("--dry-run", help="Only estimate which jobs would be reused, and why others run.")
    ] = False,
    as_json: JsonOption = False,
) -> None:
    """Plan a campaign and start it on a running cluster, beside any open ones. Safe to repeat."""
    if campaign and not supersedes:
        raise InputError("--campaign requires --supersede; the new campaign's name is in its file")
    client = _CommandClient(cluster_path, site, report_message=print_diagnostic)
    if is_dry_run:
        estimate = client.estimate_reuse(campaign_path, supersede=campaign or supersedes)
        if as_json:
            print_json(estimate)
        else:
            print("\n".join(_format_estimate(estimate)))
        return
    result = client.submit_campaign(
        campaign_path, supersede=campaign or supersedes, max_discarded_job_count=max_discarded_job_count
    )
    if as_json:
        print_json(result)
    else:
        loss = f", and discarded up to {count:,} done jobs" if (count := result.discarded_job_count) else ""
        print(f"submitted campaign {result.campaign} with {result.total_job_count:,} jobs{loss}")


def _format_estimate(estimate: ReuseEstimate) -> Iterator[str]:
    yield f"dry run: campaign {estimate.campaign} would have {estimate.total_job_count:,} jobs"
    if estimate.supersedes:
        yield f"submitting it needs --supersede, which closes campaign {estimate.supersedes}"
    if estimate.sources:
        sample = (
            f" from {estimate.sampled_fraction:.1%} of the shards" if estimate.sampled_fraction < 1 else ""
        )
        yield f"estimated reuse of {', '.join(estimate.sources)}{sample}:"
    for name, stage in estimate.stages.items():
        unverified = f", {stage.unverified_job_count:,} unverified" if stage.unverified_job_count else ""
        adopted = f", {stage.adopted_job_count:,} adopted" if stage.adopted_job_count else ""
        yield (
            f"{stage.job_count:,} {name} jobs: {stage.reused_job_count:,} reused, "
            f"{stage.excluded_job_count:,} excluded, {stage.run_job_count:,} run{adopted}{unverified}"
        )
        yield from (f"  {count:,} run because {reason}" for reason, count in stage.reasons.items())
        yield from (f"  unverified jobs are reused only if {condition}" for condition in stage.conditions)
