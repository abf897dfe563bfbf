"""Keeps one machine's processes running until it is asked to stop."""

import asyncio
import contextlib
import logging
import os
import signal
from collections import Counter
from collections.abc import Sequence
from pathlib import Path

import msgspec

from skyledger.config.cluster import Role
from skyledger.deploy.assignment import NodeCommand
from skyledger.deploy.control import (
    REPLY_TIMEOUT_S,
    ControlRequest,
    ProcessStatus,
    SupervisorStatus,
    bind_control_socket,
    is_same_user,
)
from skyledger.deploy.processes import SKYLEDGER_COMMAND, Process, open_process_group
from skyledger.system.backoff import Backoff
from skyledger.system.clock import get_time
from skyledger.system.errors import NodeRefusedError

logger = logging.getLogger(__name__)

POLL_INTERVAL_S = 0.25
INITIAL_RESTART_DELAY_S = 0.5
MAX_RESTART_DELAY_S = 30.0
STABLE_UPTIME_S = 60.0  # A process that ran this long restarts after the initial delay.
DEFAULT_STOP_TIMEOUT_S = 5.0


class Supervisor:
    def __init__(self, cluster_path: Path, commands: Sequence[NodeCommand], log_directory: Path) -> None:
        self._cluster_path = cluster_path
        self._commands = commands
        self._log_directory = log_directory
        self._processes: dict[NodeCommand, Process] = {}
        self._exit_counts: Counter[str] = Counter()
        self._stop_requested = asyncio.Event()
        self._stop_deadline = float("inf")
        self._stop_connections = contextlib.ExitStack()  # Closing them tells `cluster down` to return.

    async def run(self) -> None:
        loop = asyncio.get_running_loop()
        for signal_number in (signal.SIGINT, signal.SIGTERM):
            loop.add_signal_handler(signal_number, self._request_stop, DEFAULT_STOP_TIMEOUT_S)
        with self._stop_connections, bind_control_socket(self._cluster_path) as listener:
            server = await asyncio.start_unix_server(self._answer_request, sock=listener, start_serving=False)
            with contextlib.closing(server):
                async with open_process_group(self._log_directory) as group:
                    for command in self._commands:
                        arguments = [*SKYLEDGER_COMMAND, *command.format_arguments()]
                        self._processes[command] = group.add_process(command.name, arguments)
                    async with asyncio.TaskGroup() as tasks:
                        restarts = [tasks.create_task(self._keep_running(each)) for each in group.processes]
                        await server.start_serving()
                        await self._stop_requested.wait()
                        for task in restarts:
                            task.cancel()
                    await self._drain_workers()
        logger.info("all processes have stopped")

    async def _keep_running(self, process: Process) -> None:
        backoff = Backoff(INITIAL_RESTART_DELAY_S, MAX_RESTART_DELAY_S)
        while True:
            started_at = get_time()
            try:
                process.start()
                logger.info("started %s with pid %s", process.name, process.pid)
                while (exit_code := process.poll_exit_code()) is None:
                    await asyncio.sleep(POLL_INTERVAL_S)
                failure = f"exited with code {exit_code}"
            except OSError as error:
                failure = f"cannot start: {error}"
            self._exit_counts[process.name] += 1
            if process.poll_exit_code() == NodeRefusedError.exit_code:
                logger.error(
                    "%s can never start, and is not restarted; see %s", process.name, process.log_path
                )
                return
            if get_time() - started_at >= STABLE_UPTIME_S:
                backoff.reset_delay()
            delay_s = backoff.record_failure()
            logger.warning("%s %s; restarting it in %g s", process.name, failure, delay_s)
            await asyncio.sleep(delay_s)

    async def _drain_workers(self) -> None:
        """Stores and registry nodes keep running meanwhile, because workers report to them."""
        workers = [process for command, process in self._processes.items() if command.role == Role.WORKER]
        for worker in workers:
            worker.send_signal(signal.SIGTERM)
        while get_time() < self._stop_deadline and any(worker.is_running() for worker in workers):
            await asyncio.sleep(POLL_INTERVAL_S)

    def _request_stop(self, timeout_s: float) -> None:
        self._stop_deadline = min(self._stop_deadline, get_time() + timeout_s)
        self._stop_requested.set()

    async def _answer_request(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.ExitStack() as stack, contextlib.suppress(OSError, ValueError, msgspec.DecodeError):
            stack.callback(writer.close)
            if not is_same_user(writer.get_extra_info("socket")):
                return
            async with asyncio.timeout(REPLY_TIMEOUT_S):
                line = await reader.readline()
            request = msgspec.json.decode(line, type=ControlRequest)
            writer.write(msgspec.json.encode(self._get_status()))
            if request.stop_timeout_s is not None:
                self._stop_connections.push(stack.pop_all())
                self._request_stop(request.stop_timeout_s)

    def _get_status(self) -> SupervisorStatus:
        processes = [
            ProcessStatus(
                each.name,
                each.pid,
                self._exit_counts[each.name],
                str(each.log_path),
                command.format_arguments(),
                is_refused=each.poll_exit_code() == NodeRefusedError.exit_code,
            )
            for command, each in self._processes.items()
        ]
        return SupervisorStatus(os.getpid(), processes, self._stop_requested.is_set())
