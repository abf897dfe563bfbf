"""The entry point: imports the requested command's module and maps errors to exit codes."""

import contextlib
import gc
import importlib
import os
import sys
from collections.abc import Iterator, Sequence
from typing import Annotated

import typer

from skyledger.cli.common import print_json
from skyledger.system.errors import ReleaseRefusedError, SkyledgerError
from skyledger.system.version import compute_build_id

# Each module exposes `app`, a `typer.Typer`. A named app is a command group; the commands of an
# unnamed app are added at the top level. Groups of the same name are merged: a key such as
# "release serve" names the module of one subcommand, and the key "release" that of the others.
COMMAND_MODULES = {
    "demo": "run",
    "run": "run",
    "plan": "plan",
    "submit": "submit",
    "status": "campaign",
    "transfers": "campaign",
    "pause": "control",
    "resume": "control",
    "cancel": "control",
    "audit": "control",
    "site": "site",
    "jobs": "jobs",
    "pipeline": "pipeline",
    "dashboard": "dashboard",
    "release": "release",
    "release serve": "serve",
    "verify": "release",
    "trace": "trace",
    "jobs get": "download",
    "cluster": "cluster",
    "cluster up": "machine",
    "cluster down": "machine",
    "cluster check": "check",
    "cluster replace-node": "replace",
    "node": "node",
    "pilots": "pilots",
}
SHORT_LIVED_COMMANDS = (["status"], ["trace"], ["jobs", "why"])


def main(arguments: Sequence[str] | None = None) -> None:
    arguments = sys.argv[1:] if arguments is None else list(arguments)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Otherwise importing numpy starts a thread per core.
    try:
        with _suspend_garbage_collection() if _is_short_lived(arguments) else contextlib.nullcontext():
            build_app(*arguments[:2])(arguments, prog_name="skyledger")
    except SkyledgerError as error:
        print(f"error: {error}", file=sys.stderr)
        if "--json" in arguments:
            print_json(describe_error(error))
        sys.exit(error.exit_code)


def _is_short_lived(arguments: list[str]) -> bool:
    return "--watch" not in arguments and any(
        arguments[: len(command)] == command for command in SHORT_LIVED_COMMANDS
    )


@contextlib.contextmanager
def _suspend_garbage_collection() -> Iterator[None]:
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()  # The collections at interpreter exit then skip every existing object.
        gc.enable()


def build_app(command: str = "", subcommand: str = "") -> typer.Typer:
    """Import only the module that is needed, or all those that the usage message must list."""
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)

    @app.callback()
    def describe_program(
        _version: Annotated[
            bool, typer.Option("--version", callback=_print_version, help="Print the version and exit.")
        ] = False,
    ) -> None:
        """Reprocess a sky survey across three computing centers into one verifiable catalog."""

    groups: dict[str, typer.Typer] = {}
    for module in dict.fromkeys(_select_modules(command, subcommand)):
        _merge_commands(importlib.import_module(f"skyledger.cli.{module}").app, app, groups)
    return app


def _select_modules(command: str, subcommand: str) -> list[str]:
    if module := COMMAND_MODULES.get(f"{command} {subcommand}"):
        return [module]
    if command in COMMAND_MODULES and subcommand not in ("", "--help"):
        return [COMMAND_MODULES[command]]
    group_modules = [module for key, module in sorted(COMMAND_MODULES.items()) if key.split()[0] == command]
    return group_modules or list(COMMAND_MODULES.values())


def _merge_commands(source: typer.Typer, target: typer.Typer, groups: dict[str, typer.Typer]) -> None:
    if isinstance(name := source.info.name, str):
        if name not in groups:
            groups[name] = typer.Typer(name=name, help=source.info.help, no_args_is_help=True)
            groups[name].registered_callback = source.registered_callback
            target.add_typer(groups[name])
        target = groups[name]
    target.registered_commands += source.registered_commands
    for group in source.registered_groups:
        assert group.typer_instance is not None
        _merge_commands(group.typer_instance, target, groups)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"skyledger {compute_build_id()}")
        raise typer.Exit


def describe_error(error: SkyledgerError) -> dict[str, object]:
    description: dict[str, object] = {"error": str(error), "exit_code": error.exit_code}
    if isinstance(error, ReleaseRefusedError):
        description |= {"reasons": error.reasons, "is_permanent": error.is_permanent}
    return description
