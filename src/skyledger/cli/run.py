"""`run` and `demo`: a whole campaign on one machine."""

import importlib.resources
import sys
from pathlib import Path
from typing import Annotated

import typer

from skyledger.cli.common import JsonOption, format_catalog_rows, print_diagnostic, print_json, run_coroutine
from skyledger.cli.row_waivers import BorderConflictsOption, LostRowsOption, UnconfirmedRowsOption
from skyledger.cli.signals import cancel_on_signal
from skyledger.client.software_review import describe_unobserved_stages
from skyledger.config.pipeline import resolve_pipeline
from skyledger.config.scenario import Scenario, load_scenario
from skyledger.pipeline.loader import verify_pipeline
from skyledger.pipeline.versions import pin_pipeline
from skyledger.protocol.software import Waivers
from skyledger.release.accounting.descriptions import describe_row_accounts
from skyledger.release.environments import decode_software_report
from skyledger.release.layout import SOFTWARE_PATH
from skyledger.system.errors import SkyledgerError
from skyledger.testbed.cluster import TestbedOptions
from skyledger.testbed.disks import remove_path
from skyledger.testbed.output import OutputPaths
from skyledger.testbed.progress import open_progress_display
from skyledger.testbed.report import Report
from skyledger.testbed.runner import report_failed_start, run_scenario, verify_output
from skyledger.worker.processes.inspection import load_stages

OutputOption = Annotated[Path, typer.Option("--output", help="Directory for the release, report and logs.")]
VerifyOption = Annotated[bool, typer.Option(help="Verify the exported release.")]
KeepDataOption = Annotated[bool, typer.Option("--keep-data", help="Keep the nodes' data directories.")]
DashboardOption = Annotated[bool, typer.Option(help="Serve each site's dashboard during the run.")]


def run_demo(
    output_directory: OutputOption = Path("output/demo"),
    verify: VerifyOption = True,
    keep_data: KeepDataOption = False,
    dashboard: DashboardOption = True,
    as_json: JsonOption = False,
) -> None:
    """Run a small campaign through a site outage to a verified release."""
    with importlib.resources.as_file(importlib.resources.files("skyledger.testbed") / "demo.toml") as path:
        run_scenario_file(path, output_directory, verify, keep_data, dashboard, as_json)


def run_scenario_file(
    scenario_path: Annotated[Path, typer.Argument(metavar="SCENARIO.toml")],
    output_directory: OutputOption,
    verify: VerifyOption = True,
    keep_data: KeepDataOption = False,
    dashboard: DashboardOption = False,
    as_json: JsonOption = False,
    allows_lost_rows: LostRowsOption = False,
    allows_unconfirmed_rows: UnconfirmedRowsOption = False,
    allows_border_conflicts: BorderConflictsOption = False,
) -> None:
    """Start the sites on this machine, run a scenario with its faults, and export the release."""
    try:
        scenario = load_scenario(scenario_path)
        _check_pipeline(scenario)
    except SkyledgerError as error:
        report_failed_start(output_directory, error)
        raise
    waivers = Waivers(
        allows_lost_rows=allows_lost_rows,
        allows_unconfirmed_rows=allows_unconfirmed_rows,
        allows_border_conflicts=allows_border_conflicts,
    )
    options = TestbedOptions(
        keep_data=keep_data,
        serve_dashboards=dashboard,
        restart_workers=scenario.has_user_code,
        waivers=waivers,
    )
    with open_progress_display() as display:
        run = run_scenario(scenario, output_directory, options, display.show_status)
        report = run_coroutine(cancel_on_signal(run))
        if verify:
            verify_output(report, output_directory)
    paths = OutputPaths(output_directory)
    _print_software_notes(paths.release)
    if verify:
        remove_path(paths.previous_release)
    if as_json:
        print_json(report)
    else:
        _print_summary(report, paths)


def _check_pipeline(scenario: Scenario) -> None:
    """Raise `InputError` if the pipeline cannot be loaded, since the workers would wait for its code."""
    sys.path.append(scenario.directory)
    directory = Path(scenario.directory)
    for config in scenario.configs:
        spec = pin_pipeline(resolve_pipeline(config.pipeline), scenario.directory)
        for warning in describe_unobserved_stages(spec, refuses_release=False):
            print_diagnostic(f"warning: {warning}")
        pipeline = verify_pipeline(spec, spec.list_permissions(), directory)
        run_coroutine(load_stages(pipeline, spec.stages, directory))


def _print_software_notes(release_directory: Path) -> None:
    documents = {SOFTWARE_PATH: (release_directory / SOFTWARE_PATH).read_bytes()}
    for note in decode_software_report(documents).notes:
        print_diagnostic(f"warning: {note}")


def _print_summary(report: Report, paths: OutputPaths) -> None:
    print(f"release: {paths.release} ({'verified' if report.verified else 'not verified'})")
    print(f"report:  {paths.report}")
    print(f"catalog: {format_catalog_rows(report.catalog_row_count, report.dropped_row_count)}")
    for line in describe_row_accounts(report.row_accounts):
        print(f"         {line}")
    print(
        f"jobs:    {report.accepted_job_count:,} accepted, {report.excluded_job_count:,} of them excluded, "
        f"{report.reassigned_job_count:,} reassigned, {report.refused_job_count:,} late results refused"
    )
    for name, item in list(report.campaigns.items())[1:]:
        state = "verified" if item.verified else "not verified"
        print(
            f"release: {paths.other_releases / name} ({state}), {item.makespan_s:.1f} s after its submission"
        )
    if report.efficiency is not None:
        print(f"ideal:   {report.ideal_s:.1f} s, efficiency {report.efficiency:.3f}")
    if report.lower_bound_s and report.makespan_s:
        ratio = report.lower_bound_s / report.makespan_s
        print(f"bound:   {report.lower_bound_s:.1f} s with the faults, {ratio:.3f} of the makespan")
    for fault in report.faults:
        if not fault.fired:
            print(f"fault never fired: {fault}")
    print(f"makespan_s={report.makespan_s:.1f} accepted_jobs_per_s={report.accepted_jobs_per_s:.0f}")
