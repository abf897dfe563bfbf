"""The options with which `release check`, `release publish` and `run` accept missing or repeated rows."""

from typing import Annotated

import typer

LostRowsOption = Annotated[
    bool, typer.Option("--allow-lost-rows", help="Accept any row that a job returned and no patch publishes.")
]
UnconfirmedRowsOption = Annotated[
    bool,
    typer.Option(
        "--allow-unconfirmed-rows",
        help="Accept rows that only a neighbouring patch detected, or that could not be checked.",
    ),
]
BorderConflictsOption = Annotated[
    bool,
    typer.Option(
        "--allow-border-conflicts", help="Accept objects that two patches both publish, or both drop."
    ),
]
