"""The entry point: imports the requested command's module and maps errors to exit codes."""

import importlib
import sys
from collections.abc import Sequence

import typer

from skyledger.cli.common import print_json
from skyledger.system.errors import ReleaseRefusedError, SkyledgerError

# Each module exposes `app`, a `typer.Typer`. A named app is a command group; the commands of an
# unnamed app are added at the top level.
COMMAND_MODULES = {
    "demo": "run",
    "run": "run",
    "plan": "plan",
    "submit": "campaign",
    "status": "campaign",
    "transfers": "campaign",
    "release": "release",
    "verify": "release",
    "cluster": "cluster",
    "node": "node",
}


def main(arguments: Sequence[str] | None = None) -> None:
    arguments = sys.argv[1:] if arguments is None else list(arguments)
    try:
        build_app(arguments[0] if arguments else "")(arguments, prog_name="skyledger")
    except SkyledgerError as error:
        print(f"error: {error}", file=sys.stderr)
        if "--json" in arguments:
            print_json(describe_error(error))
        sys.exit(error.exit_code)


def build_app(command: str) -> typer.Typer:
    """Import only the module of `command`, or all modules if the usage message must list them."""
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)

    @app.callback()  # Without a callback, typer would not expect the name of an app's only command.
    def describe_program() -> None:
        """Reprocess a sky survey across three computing centers into one verifiable catalog."""

    modules = [COMMAND_MODULES[command]] if command in COMMAND_MODULES else COMMAND_MODULES.values()
    for module in dict.fromkeys(modules):
        app.add_typer(importlib.import_module(f"skyledger.cli.{module}").app)
    return app


def describe_error(error: SkyledgerError) -> dict[str, object]:
    description: dict[str, object] = {"error": str(error), "exit_code": error.exit_code}
    if isinstance(error, ReleaseRefusedError):
        description |= {"reasons": error.reasons, "is_permanent": error.is_permanent}
    return description
