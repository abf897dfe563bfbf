"""`python -m tests.history.registry HISTORY_DIRECTORY skyledger node registry ...`: records each grant.

A poll stays open until there is work, so its request does not show that a lease was granted after a command.
Reused results come from no worker, so each is recorded here as if one had reported it.
"""

import asyncio
import resource
import runpy
import sys
import time
from pathlib import Path

import numpy as np

from skyledger.formats.manifest import Manifest
from skyledger.protocol.work import REPORT_WORK, Completion, CompletionResult, PollReply, ReusedRows
from skyledger.registry.leader.context import LeaderContext
from skyledger.registry.scheduling.dispatch import DispatchMachine
from tests.history.checker.rows import fingerprint_manifest_row
from tests.history.recorder import Recorder, create_site_recorder, describe_completion, describe_verdict


def install_grant_recorder(recorder: Recorder) -> None:
    answer_poll = DispatchMachine._answer_poll

    def answer_recorded_poll(machine: DispatchMachine, *arguments: object) -> PollReply | None:
        reply = answer_poll(machine, *arguments)
        parts = (reply, *reply.others) if reply else ()
        if lease_ids := [lease.lease_id for part in parts for lease in part.leases]:
            recorder.append_event("grant", site=machine._registry.site, lease_ids=lease_ids)
        return reply

    DispatchMachine._answer_poll = answer_recorded_poll


def install_reuse_recorder(history_directory: Path) -> None:
    commit_entry, recorders = LeaderContext.commit_entry, []

    async def commit_recorded_entry(
        context: LeaderContext, entry: object, *arguments: object
    ) -> CompletionResult | None:
        if not (isinstance(entry, Completion) and entry.reused):
            return await commit_entry(context, entry, *arguments)
        if not recorders:
            recorders.append(create_site_recorder(history_directory, context.cluster, context.site, "reuse"))
        contents = await context.stores.read_file(entry.reused.manifest)
        completion = describe_completion(
            entry, await asyncio.to_thread(_fingerprint_rows, entry.reused, contents)
        )
        tick = recorders[0].append_event(
            "request", method=REPORT_WORK.name, campaign=entry.campaign, completions=[completion], failures=[]
        )
        verdict = await commit_entry(context, entry)
        recorders[0].append_event("reply", request=tick, verdicts=[describe_verdict(verdict)])
        return verdict

    LeaderContext.commit_entry = commit_recorded_entry


def _fingerprint_rows(reused: ReusedRows, contents: bytes) -> list[str]:
    manifest = Manifest(contents)
    rows, outputs = manifest.read_all_columns().to_pylist(), list(manifest.header.outputs)
    return [fingerprint_manifest_row(rows[job], outputs) for job in np.frombuffer(reused.source_jobs, "<u4")]


if __name__ == "__main__":
    while resource.getrlimit(resource.RLIMIT_FSIZE)[0] == 0:  # `fill_disk` also fails the recorder's writes.
        time.sleep(0.05)
    install_grant_recorder(Recorder(directory := Path(sys.argv.pop(1)), "registry"))
    install_reuse_recorder(directory)
    runpy.run_module(sys.argv.pop(1), run_name="__main__")
