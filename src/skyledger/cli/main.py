"""The entry point: imports the requested command's module and maps errors to exit codes."""

import contextlib
import gc
import os
import pkgutil
import sys
from collections.abc import Iterator, Sequence
from typing import Annotated

import typer

from skyledger.cli.common import print_diagnostic, print_json
from skyledger.system.errors import InputError, ReleaseRefusedError, SkyledgerError
from skyledger.system.streams import buffer_standard_output, flush_standard_output
from skyledger.system.version import compute_build_id

# The "module:function" of each command. A command starts quickly because only its own module is imported.
COMMANDS = {
    "demo": "run:run_demo",
    "run": "run:run_scenario_file",
    "plan": "plan:show_plan",
    "submit": "submit:submit_campaign",
    "status": "status:show_status",
    "transfers": "status:show_transfers",
    "pause": "control:pause_campaign",
    "resume": "control:resume_campaign",
    "cancel": "control:cancel_campaign",
    "audit": "control:show_audit_log",
    "dashboard": "dashboard:serve_dashboard",
    "verify": "release:run_verify",
    "trace": "trace:show_trace",
    "campaign list": "campaigns:list_campaigns",
    "campaign prune": "campaigns:prune_campaign",
    "campaign set-share": "campaigns:set_share",
    "campaign approve": "control:approve_stage",
    "campaign prioritize": "control:prioritize_cone",
    "campaign set-readable": "readability:set_readable",
    "campaign usage": "usage:show_usage",
    "campaign raise-limit": "control:raise_exclusion_limit",
    "jobs failed": "jobs:show_failures",
    "jobs logs": "jobs:show_logs",
    "jobs why": "jobs:explain_jobs",
    "jobs retry": "jobs:retry_jobs",
    "jobs exclude": "jobs:exclude_jobs",
    "jobs get": "jobs_get:download_output",
    "jobs run": "jobs_run:run_local_job",
    "pipeline update": "pipeline:update_pipeline",
    "site drain": "site:drain_site",
    "site fence": "site:fence_site",
    "site resume": "site:resume_site",
    "site add": "site_changes:add_site",
    "site rebuild": "site_changes:rebuild_site",
    "site retire": "site_changes:retire_site",
    "release check": "release:run_check",
    "release publish": "release:run_publish",
    "release verify": "release:run_cluster_verify",
    "release export": "release:run_export",
    "release serve": "release_serve:serve_releases",
    "cluster init": "cluster_init:run_init",
    "cluster up": "cluster_up:start_machine",
    "cluster down": "cluster_up:stop_machine",
    "cluster upgrade": "cluster_upgrade:upgrade_cluster",
    "cluster backup": "cluster_backup:back_up_machine",
    "cluster restore": "cluster_backup:restore_machine",
    "cluster check": "cluster_check:run_check",
    "cluster resize-registry": "cluster_resize:resize_registry",
    "cluster replace-node": "cluster_replace:replace_node",
    "node registry": "node:serve_registry",
    "node store": "node:serve_store",
    "node worker": "node:serve_worker",
    "pilots slurm": "pilots:run_slurm_pilots",
    "pilots htcondor": "pilots:run_htcondor_pilots",
}

GROUP_DESCRIPTIONS = {
    "jobs": "Inspect, debug, retry and exclude jobs.",
    "campaign": "List campaigns, change their shares and limits, and free the storage of closed ones.",
    "pipeline": "Change a running campaign's pipeline.",
    "site": "Take a site out of service or return it; add, rebuild or retire one.",
    "release": "Check, publish, verify, export and serve a release.",
    "cluster": "Initialize, start, stop, check, back up, restore and upgrade a deployment.",
    "node": "Run one node of a cluster.",
    "pilots": "Run workers in a batch system.",
}
SHORT_LIVED_COMMANDS = frozenset({"status", "trace", "jobs why"})


def main(arguments: Sequence[str] | None = None) -> None:
    arguments = sys.argv[1:] if arguments is None else list(arguments)
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")  # Otherwise importing numpy starts a thread per core.
    buffer_standard_output()
    try:
        _check_encoding(arguments)
        with _suspend_garbage_collection() if _is_short_lived(arguments) else contextlib.nullcontext():
            build_app(*arguments[:2])(arguments, prog_name="skyledger")
    except SkyledgerError as error:
        print_diagnostic(f"error: {error}")
        if "--json" in arguments:
            print_json(_describe_error(error))
        sys.exit(error.exit_code)
    finally:
        flush_standard_output()


def _check_encoding(arguments: list[str]) -> None:
    """Arguments end up in messages and in JSON, which are UTF-8."""
    for argument in arguments:
        try:
            argument.encode()
        except UnicodeEncodeError as error:
            raise InputError(f"the argument {os.fsencode(argument)!r} is not valid UTF-8") from error


def _is_short_lived(arguments: list[str]) -> bool:
    return "--watch" not in arguments and SHORT_LIVED_COMMANDS.issuperset(_select_commands(arguments))


@contextlib.contextmanager
def _suspend_garbage_collection() -> Iterator[None]:
    gc.disable()
    try:
        yield
    finally:
        gc.freeze()  # The collections at interpreter exit then skip every existing object.
        gc.enable()


def build_app(*words: str) -> typer.Typer:
    """Import only the module that is needed, or all those that the usage message must list."""
    app = typer.Typer(add_completion=False, no_args_is_help=True, pretty_exceptions_enable=False)

    @app.callback()
    def describe_program(
        _version: Annotated[
            bool, typer.Option("--version", callback=_print_version, help="Print the version and exit.")
        ] = False,
    ) -> None:
        """Reprocess a sky survey across three computing centers into one verifiable catalog."""

    groups = {"": app}
    for command in _select_commands(words):
        group, _, name = command.rpartition(" ")
        if group not in groups:
            groups[group] = typer.Typer(name=group, help=GROUP_DESCRIPTIONS[group], no_args_is_help=True)
            app.add_typer(groups[group])
        groups[group].command(name)(pkgutil.resolve_name(f"skyledger.cli.{COMMANDS[command]}"))
    return app


def _select_commands(words: Sequence[str]) -> list[str]:
    """Return the command that `words` start with, or else all of their group, or else every command."""
    for prefix in (list(words[:2]), list(words[:1])):
        if commands := [command for command in COMMANDS if command.split()[: len(prefix)] == prefix]:
            return commands
    return list(COMMANDS)


def _print_version(is_requested: bool) -> None:
    if is_requested:
        print(f"skyledger {compute_build_id()}")
        raise typer.Exit


def _describe_error(error: SkyledgerError) -> dict[str, object]:
    description: dict[str, object] = {"error": str(error), "exit_code": error.exit_code}
    if isinstance(error, ReleaseRefusedError):
        description |= {"reasons": error.reasons, "is_permanent": error.is_permanent}
    return description
