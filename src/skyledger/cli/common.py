"""Options and helpers that several commands share."""

import math
import os
import re
import sys
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Any, TextIO

import msgspec
import typer

from skyledger.api.connection import open_operator as open_operator
from skyledger.api.connection import open_operator_network as open_operator_network
from skyledger.api.connection import run_as_operator as run_as_operator
from skyledger.api.connection import run_coroutine as run_coroutine
from skyledger.system.errors import InputError

if TYPE_CHECKING:
    from skyledger.client.operator import OperatorClient

DEFAULT_CLUSTER_PATH = Path("cluster.toml")
DEFAULT_HOST = "127.0.0.1"
MAX_DURATION_S = 366 * 24 * 3600
MAX_COUNT = 1_000_000  # The upper bound of options that count slots or pilots.
MAX_PROCESS_COUNT = 256
_CONTROL_CHARACTER = re.compile(r"[\x00-\x08\x0b-\x1f\x7f-\x9f]")

JsonOption = Annotated[bool, typer.Option("--json", help="Print the result as JSON.")]
CampaignOption = Annotated[
    str | None,
    typer.Option(
        "--campaign", help="Campaign name. Default: the open one, or else the latest. Needed among several."
    ),
]
ClusterOption = Annotated[
    Path, typer.Option("--cluster", envvar="SKYLEDGER_CLUSTER", help="Path of the cluster file.")
]
SiteOption = Annotated[
    str | None,
    typer.Option(
        "--site",
        envvar="SKYLEDGER_SITE",
        help="Site to connect to. Default: the first site whose key is on this machine.",
    ),
]
ReasonOption = Annotated[str, typer.Option("--reason", help="Recorded in the audit log.")]
ExposureOption = Annotated[str | None, typer.Option("--exposure", help="An exposure id.")]
DetectorOption = Annotated[
    str | None, typer.Option("--detector", help="The name of a detector of --exposure.")
]
PatchOption = Annotated[int | None, typer.Option("--patch", help="A patch's HEALPix index.")]
BandOption = Annotated[str | None, typer.Option("--band", help="The band of a patch-band job.")]
StageOption = Annotated[
    str | None,
    typer.Option("--stage", help="The job's stage, if several have such a job or it is a survey job."),
]
HostOption = Annotated[str, typer.Option(help="Address to listen on. There is no authentication.")]
AllowedHostsOption = Annotated[
    list[str] | None,
    typer.Option(
        "--allow-host",
        envvar="SKYLEDGER_ALLOW_HOST",
        help="A name to accept in the Host header, such as a reverse proxy's. Repeatable.",
    ),
]
PortOption = Annotated[int, typer.Option(min=0, max=65535, help="Port to listen on; 0 selects a free one.")]


def create_duration_option(
    name: str, description: str, *, min_s: float = 0, max_s: float = MAX_DURATION_S
) -> Any:
    """Return an option in seconds. A range alone would accept NaN, for which every comparison is false."""
    return typer.Option(name, min=min_s, max=max_s, callback=reject_nan, help=description)


def create_memory_option(description: str) -> Any:
    return typer.Option("--memory-gb", min=0.001, max=1e6, callback=reject_nan, help=description)


def reject_nan(value: float | None) -> float | None:
    if value is not None and math.isnan(value):
        raise typer.BadParameter("nan is not a number.")
    return value


def print_json(value: object) -> None:
    """Print `value` on one line. It may contain structs, dataclasses and paths."""
    typer.echo(msgspec.json.encode(value, enc_hook=os.fspath))  # JSON is UTF-8 in every locale.


def create_directory(option: str, directory: Path) -> Path:
    try:
        directory.mkdir(parents=True, exist_ok=True)
    except OSError as error:
        raise InputError(f"{option}: cannot create {directory}: {error.strerror}") from error
    return directory.resolve()


def print_text(text: str, file: TextIO | None = None) -> None:
    """Escape control characters, so that text from a pipeline or a release cannot control the terminal."""
    print(_CONTROL_CHARACTER.sub(lambda match: repr(match[0])[1:-1], text), file=file, flush=True)


def print_diagnostic(text: str) -> None:
    print_text(text, sys.stderr)


def format_catalog_rows(row_count: int, dropped_row_count: int | msgspec.UnsetType | None) -> str:
    dropped = f"{dropped_row_count:,}" if isinstance(dropped_row_count, int) else "an unknown number"
    return f"{row_count:,} rows, and {dropped} dropped as outside their patch"


async def warn_if_stale(client: "OperatorClient") -> None:
    """For a query that also works at a cut-off site, where it shows that site's copy of the ledger."""
    if (await client.get_status()).stale:
        print_diagnostic(f"warning: {client.site} has no ledger quorum, so this answer may be out of date")
