"""Runs one scenario on real processes, records its history and checks it."""

import asyncio
import contextlib
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

from msgspec.structs import replace

from skyledger.cli.common import run_coroutine
from skyledger.config.cluster import ClusterConfig, write_cluster
from skyledger.config.scenario import Scenario
from skyledger.deploy.assignment import NodeCommand
from skyledger.deploy.processes import PYTHON_MODULE_COMMAND
from skyledger.protocol.operator import FINAL_STATES
from skyledger.release.verify import verify_release
from skyledger.system.concurrency import gather_results
from skyledger.system.errors import SkyledgerError
from skyledger.testbed.actions import FaultAction
from skyledger.testbed.cluster import TestbedOptions, open_testbed
from skyledger.testbed.nodes import LocalNode
from skyledger.testbed.output import OutputPaths
from skyledger.testbed.runner import ScenarioRun
from tests.history.checker.events import load_events
from tests.history.checker.history import CONCURRENT_CAMPAIGN, History
from tests.history.checker.promises import find_violations, measure_coverage
from tests.history.checker.release import load_release
from tests.history.command import REPOSITORY_DIRECTORY
from tests.history.mark import Phase, mark_fault
from tests.history.observer import Observer, build_pinned_plan, open_observer
from tests.history.overload import OverloadFault, get_flag_directory, inject_overload
from tests.history.storage import StorageFault, inject_storage_fault, serve_s3
from tests.history.succession import ReuseRun, SuccessionRun
from tests.history.workload import LINK_CAP_MBIT_S, Workload

READER_TIMEOUT_S = 90.0
HOME_STORES = {"lyra-worker-0": "lyra-store-1", "northmoor-worker-0": "northmoor-store-0"}


class RunResult(NamedTuple):
    errors: list[str]
    coverage: dict[str, int]


def run_checked_scenario(scenario: Scenario, output_directory: Path, workload: Workload) -> RunResult:
    """`output_directory` must be new. It receives the testbed's output, the disks and `history/`."""
    history_directory, release_directory = (
        output_directory.absolute() / "history",
        output_directory / "release",
    )
    # Campaign files are submitted from several directories, so none may contain the pipeline's package.
    (pipeline_directory := output_directory.absolute() / "pipeline").mkdir(parents=True)
    campaigns = tuple(replace(item, directory=str(pipeline_directory)) for item in scenario.campaigns)
    scenario = replace(scenario, directory=str(pipeline_directory), campaigns=campaigns)
    try:
        with (
            mock.patch("skyledger.testbed.faults.FaultAction", _create_action_class(history_directory)),
            mock.patch("skyledger.testbed.cluster.NodeCommand", _create_node_command),
            mock.patch("skyledger.testbed.cluster.PYTHON_MODULE_COMMAND", _build_launcher(history_directory)),
            mock.patch("skyledger.testbed.cluster.write_cluster", partial(_write_capped_cluster, workload)),
            mock.patch("skyledger.testbed.publication.FINAL_STATES", _list_final_states(scenario, workload)),
        ):
            run_coroutine(_record_scenario(scenario, output_directory, history_directory, workload))
    except SkyledgerError as error:
        return RunResult([f"run: {error}"], {})
    events = load_events(history_directory)
    result = _check_campaign(History(events), release_directory)
    if scenario.campaigns:
        directory = OutputPaths(output_directory).other_releases / CONCURRENT_CAMPAIGN
        errors, coverage = _check_campaign(History(events, CONCURRENT_CAMPAIGN), directory)
        result.errors.extend(f"{CONCURRENT_CAMPAIGN}: {error}" for error in errors)
        for key in ("acknowledged_jobs", "voided_jobs", "paused_polls"):
            result.coverage[f"concurrent_{key}"] = coverage[key]
    return result


def _check_campaign(history: History, release_directory: Path) -> RunResult:
    release = load_release(release_directory)
    errors = [f"verify: {problem}" for problem in verify_release(release_directory, process_count=1).problems]
    return RunResult(errors + find_violations(history, release), measure_coverage(history, release))


def _build_launcher(history_directory: Path) -> tuple[str, ...]:
    """Return a command to which the testbed appends a module and its arguments."""
    overload_arguments = "tests.history.overload", str(get_flag_directory(history_directory))
    python_path = f"{REPOSITORY_DIRECTORY}:{REPOSITORY_DIRECTORY / 'src'}"
    return "env", f"PYTHONPATH={python_path}", *PYTHON_MODULE_COMMAND, *overload_arguments


def _list_final_states(scenario: Scenario, workload: Workload) -> list[str]:
    """Omit the states that this run enters by design, and that its operators must end."""
    is_expected = {
        "blocked": "failing_job_period" in scenario.campaign.pipeline.parameters,
        "cancelled": workload.cancel_after_s is not None,
    }
    return [state for state in FINAL_STATES if not is_expected.get(state)]


def _write_capped_cluster(workload: Workload, cluster: ClusterConfig, path: Path) -> None:
    sites = {
        name: replace(site, link_mbit_s=LINK_CAP_MBIT_S) if name == workload.capped_site else site
        for name, site in cluster.sites.items()
    }
    write_cluster(replace(cluster, sites=sites), path)


def _create_node_command(name: str, *arguments: Any, **settings: Any) -> NodeCommand:
    return NodeCommand(name, *arguments, **settings | {"home_store": HOME_STORES.get(name)})


def _create_action_class(history_directory: Path) -> type[FaultAction]:
    class RecordedAction(FaultAction):
        async def apply_fault(self, nodes: list[LocalNode]) -> None:
            fault, fault_id = self._fault, str(self._index)
            details = (fault.action, fault.site, fault.peer, fault.role and fault.role.node_role, fault.count)
            mark_fault(history_directory, fault_id, Phase.BEGIN, *details)
            await super().apply_fault(nodes)
            mark_fault(history_directory, fault_id, Phase.ACTIVE)

        async def undo_fault(self) -> None:
            mark_fault(history_directory, str(self._index), Phase.END)
            await super().undo_fault()

    return RecordedAction


async def _record_scenario(
    scenario: Scenario, output_directory: Path, history_directory: Path, workload: Workload
) -> None:
    launcher = _build_launcher(history_directory)
    options = TestbedOptions(
        keep_data=True,
        restart_workers="crash_log" in scenario.campaign.pipeline.parameters,
        worker_command=(*launcher, "tests.history.worker", str(history_directory)),
        registry_launcher=(*launcher, "tests.history.registry", str(history_directory)),
    )
    plans = [build_pinned_plan(config, scenario.directory) for config in scenario.configs]
    with contextlib.ExitStack() as after_shutdown:
        async with (
            serve_s3(scenario, output_directory / "seaweedfs") as gateway,
            open_testbed(scenario, output_directory, options) as testbed,
            contextlib.AsyncExitStack() as stack,
        ):
            if workload.cancel_after_s is None:
                run = ScenarioRun(testbed)
            else:
                run_class = ReuseRun if scenario.campaign.reuse_from else SuccessionRun
                run = run_class(testbed, history_directory, workload.cancel_after_s)
            after_shutdown.callback(run.write_report)
            observers = [
                await stack.enter_async_context(
                    open_observer(
                        history_directory,
                        testbed.paths.cluster_file,
                        site,
                        campaign,
                        plan,
                        workload.operator_seed,
                        names_campaign=bool(scenario.campaigns),
                    )
                )
                for campaign, plan in zip(scenario.configs, plans, strict=True)
                for site in scenario.sites
            ]

            async def inject_after_submission(fault: StorageFault | OverloadFault) -> None:
                await run.monitor.wait_until(lambda: run.monitor.has_campaign)
                if isinstance(fault, OverloadFault):
                    await inject_overload(history_directory, fault)
                else:
                    await inject_storage_fault(testbed, gateway, history_directory, fault)

            faults = (*workload.storage_faults, *workload.overloads)
            await gather_results([run.execute_phases(), *map(inject_after_submission, faults)])
            await _wait_for_reader(observers[: len(scenario.sites)])


async def _wait_for_reader(observers: list[Observer]) -> None:
    tasks = [asyncio.create_task(observer.has_exported.wait()) for observer in observers]
    done, pending = await asyncio.wait(tasks, timeout=READER_TIMEOUT_S, return_when=asyncio.FIRST_COMPLETED)
    for task in pending:
        task.cancel()
    if not done:
        raise SkyledgerError(f"no reader exported the release within {READER_TIMEOUT_S:g} s")
