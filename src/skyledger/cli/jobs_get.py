"""`skyledger jobs get`."""

import shutil
import sys
import tempfile
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from typing import IO, Annotated

import typer

from skyledger.cli.common import (
    DEFAULT_CLUSTER_PATH,
    BandOption,
    CampaignOption,
    ClusterOption,
    DetectorOption,
    ExposureOption,
    JsonOption,
    PatchOption,
    SiteOption,
    StageOption,
    print_json,
    run_as_operator,
)
from skyledger.client.lookup import JobName
from skyledger.client.operator import OperatorClient
from skyledger.client.outputs import JobOutput, copy_output, find_output
from skyledger.specs.stages import Dimension
from skyledger.system.errors import InputError, SkyledgerError


def download_output(
    name: Annotated[str, typer.Argument(help="The output's name, such as image or catalog.")],
    exposure_id: ExposureOption = None,
    detector: DetectorOption = None,
    patch: PatchOption = None,
    band: BandOption = None,
    stage: StageOption = None,
    output_path: Annotated[Path | None, typer.Option("--output", help="Default: standard output.")] = None,
    cluster_path: ClusterOption = DEFAULT_CLUSTER_PATH,
    site: SiteOption = None,
    campaign: CampaignOption = None,
    as_json: JsonOption = False,
) -> None:
    """Copy one output of a done job, after checking its SHA-256."""
    key = parse_job_name(stage, exposure_id, detector, patch, band)
    if output_path is None and (as_json or sys.stdout.isatty()):
        raise InputError("--output is required with --json, and if standard output is a terminal")

    async def download_to(file: IO[bytes], client: OperatorClient) -> JobOutput:
        output = await find_output(client, campaign, key, name)
        await copy_output(client, output, file)
        return output

    try:
        with tempfile.TemporaryFile() as unchecked:
            output = run_as_operator(cluster_path, site, partial(download_to, unchecked))
            unchecked.seek(0)
            with output_path.open("wb") if output_path else nullcontext(sys.stdout.buffer) as target:
                shutil.copyfileobj(unchecked, target)
    except OSError as error:
        raise SkyledgerError(f"cannot write {output_path or 'to standard output'}: {error}") from error
    digest, size = output.record.sha256.hex(), output.record.size
    if as_json:
        print_json({"path": output_path, "sha256": digest, "size": size, "state": output.state})
    elif output_path:
        print(f"Wrote {output_path}: {size:,} bytes, {output.state}, SHA-256 {digest}")


def parse_job_name(
    stage: str | None, exposure_id: str | None, detector: str | None, patch: int | None, band: str | None
) -> JobName:
    """Refuse the combinations that no plan has, before any call to the cluster."""
    name = JobName(stage, exposure_id, detector, patch, band)
    if name == JobName() or name.key_columns not in [set(item.key_columns) for item in Dimension]:
        raise InputError(
            "pass either --patch and optionally --band, or --exposure and optionally --detector, "
            "or only the --stage of a survey job"
        )
    return name
