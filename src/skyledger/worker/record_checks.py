"""Evaluates the facts of earlier results' records on this worker, before a site reuses them (R18)."""

import asyncio
import logging
import os

from skyledger.net.rpc import RpcError
from skyledger.pipeline.loader import build_stage_context
from skyledger.protocol.software import CheckedRecord, RecordCheck, RecordCheckState
from skyledger.software.context import Context
from skyledger.software.digests import FileHasher
from skyledger.software.records import Record, is_own_name
from skyledger.software.reuse import find_stale_facts
from skyledger.software.selection import select_facts
from skyledger.system.backoff import Backoff
from skyledger.system.errors import InputError
from skyledger.system.text import truncate_text
from skyledger.worker.context import WorkerContext
from skyledger.worker.processes.environment import build_job_environment

logger = logging.getLogger(__name__)

READ_RETRY_DELAYS_S = (0.5, 8.0)
MAX_FACT_LENGTH = 500


class RecordChecker:
    """Runs one check at a time, beside the slots. Each poll carries `state`."""

    def __init__(self, context: WorkerContext, tasks: asyncio.TaskGroup) -> None:
        self._context = context
        self._tasks = tasks
        self._task: asyncio.Task[None] | None = None
        self.state: RecordCheckState | None = None

    def start_check(self, check: RecordCheck) -> None:
        if self.state is None or self.state.check_id != check.check_id:
            self.cancel_check()
            self.state = RecordCheckState(check.check_id)
            self._task = self._tasks.create_task(self._run_check(check))

    def cancel_check(self) -> None:
        if self._task:
            self._task.cancel()

    async def _run_check(self, check: RecordCheck) -> None:
        try:
            context, hasher = await asyncio.to_thread(self._build_context, check), FileHasher()
            facts = [
                await asyncio.to_thread(
                    _find_stale_fact, item, await self._read_record(item), context, hasher
                )
                for item in check.records
            ]
        except (InputError, OSError, ValueError) as error:
            facts = [f"the record cannot be evaluated ({error})"] * len(check.records)
        self.state = RecordCheckState(
            check.check_id, tuple(truncate_text(fact, MAX_FACT_LENGTH) for fact in facts)
        )
        self._context.poller.request_poll(0.0)

    def _build_context(self, check: RecordCheck) -> Context:
        variables = build_job_environment(os.environ, check.pipeline.stages[check.stage])
        return build_stage_context(
            check.pipeline, check.stage, self._context.pipeline_path, variables, self._context.variable_key
        )

    async def _read_record(self, item: CheckedRecord) -> bytes:
        """An outage of the stores must not cost any reuse. The leader reports a check that does not end."""
        backoff = Backoff(*READ_RETRY_DELAYS_S)
        while True:
            try:
                return await self._context.stores.read_document(item.file, self._context.front_end.target)
            except RpcError as error:
                logger.warning("cannot read the software record %s, and will retry: %s", item.file, error)
            await asyncio.sleep(backoff.record_failure())


def _find_stale_fact(item: CheckedRecord, contents: bytes, context: Context, hasher: FileHasher) -> str:
    record = select_facts(
        Record.decode(contents), own_files=item.checks_own_files, environment=item.checks_environment
    )
    for fact in find_stale_facts(record, context, hasher):
        if item.checks_environment or is_own_name(fact.name):  # Every variable would be new.
            return str(fact)
    return ""
