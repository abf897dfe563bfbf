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
    print_json,
    run_as_operator,
)
from skyledger.client.operator import OperatorClient
from skyledger.config.campaign import load_campaign
from skyledger.config.pipeline import resolve_pipeline
from skyledger.pipeline.versions import pin_pipeline


def update_pipeline(
    campaign_path: Annotated[Path, typer.Argument(metavar="CAMPAIGN.toml")],
    reason: ReasonOption = "",
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run the jobs that are not yet done with the file's pipeline. Failed jobs get new attempts."""
    config = load_campaign(campaign_path)
    pipeline = pin_pipeline(resolve_pipeline(config.pipeline), campaign_path.parent)

    async def commit_update(client: OperatorClient) -> str:
        return await client.update_pipeline(config.name, pipeline, reason)

    previous_version, version = run_as_operator(cluster_path, site, commit_update), pipeline.version
    if as_json:
        print_json(
            {
                "campaign": config.name,
                "previous_version": previous_version,
                "version": version,
                "code_digest": pipeline.code_digest,
            }
        )
    elif previous_version == version:
        print(f"campaign {config.name} already runs pipeline version {version}")
    else:
        print(f"campaign {config.name} now runs pipeline version {version} instead of {previous_version}")
        print("done jobs keep their results; `skyledger status` names workers that cannot load this version")
