"""`skyledger pipeline update`."""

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
from skyledger.client.changes import list_changed_sections
from skyledger.client.operator import OperatorClient
from skyledger.client.reuse_review import check_update_reuse
from skyledger.client.software_review import describe_unobserved_stages
from skyledger.client.succession import list_known_pipelines
from skyledger.config.campaign import load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.pipeline.versions import adopt_digest_forms, is_same_pipeline, pin_pipeline
from skyledger.system.errors import InputError


def update_pipeline(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml")],
    reason: ReasonOption = "",
    is_pipeline_only: Annotated[
        bool, typer.Option("--pipeline-only", help="Ignore the file's other sections, even if they differ.")
    ] = False,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run the jobs that are not yet done with the file's pipeline. Failed jobs get new attempts."""
    config = load_campaign(campaign_path)
    pipeline = pin_pipeline(resolve_pipeline(config.pipeline), campaign_path.parent)
    for warning in describe_unobserved_stages(pipeline):
        print_diagnostic(f"warning: {warning}")

    async def commit_update(client: OperatorClient) -> tuple[str, str]:
        await client.confirm_ledger()
        if not is_pipeline_only and (sections := await list_changed_sections(client, config)):
            raise InputError(
                f"{campaign_path} differs from campaign {config.name} in [{'], ['.join(sections)}], and only "
                "[pipeline] can change; pass --pipeline-only to update just that, or submit a new campaign"
            )
        spec, record_key = resolve_pipeline(config.pipeline), client.get_record_key()
        records = await client.get_records(config.name)
        update = adopt_digest_forms(
            pin_pipeline(spec, campaign_path.parent, record_key), list_known_pipelines(records), record_key
        )
        for stored in (await client.get_outline(config.name)).pipelines:
            # An earlier release may have pinned this version under other digest rules.
            if stored.version == spec.version:
                if not is_same_pipeline(spec, campaign_path.parent, stored, record_key):
                    raise InputError(
                        f"pipeline.version = {spec.version!r} already names other code or settings; "
                        "give the change a new version"
                    )
                update = stored
        check_update_reuse(records, update, config.pipeline.get_reuse_versions())
        return await client.update_pipeline(config.name, update, reason), update.code_digest

    previous_version, code_digest = run_as_operator(cluster_path, site, commit_update)
    version = pipeline.version
    if as_json:
        print_json(
            {
                "campaign": config.name,
                "previous_version": previous_version,
                "version": version,
                "code_digest": code_digest,
            }
        )
    elif previous_version == version:
        print(f"campaign {config.name} already runs pipeline version {version}")
    else:
        print(f"campaign {config.name} now runs pipeline version {version} instead of {previous_version}")
        print("done jobs keep their results; `skyledger status` names workers that cannot load this version")
