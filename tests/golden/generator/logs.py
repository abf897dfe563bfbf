"""Records the logs of simulated clusters, which together have every kind of entry."""

import gc
import lzma
import traceback
import typing
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from unittest import mock

import msgspec

from skyledger.ledger.machine import PROPOSAL_CODEC, LedgerMachine
from skyledger.protocol.control import Action, CommitAction
from skyledger.protocol.ledger import Command, Reassign
from skyledger.protocol.work import CompletionResult, CompletionStatus
from skyledger.registry.entries import ENTRY_CODEC, Entry
from skyledger.registry.machine import RegistryMachine
from tests.golden.test_logs import convert_result
from tests.simulation import (
    test_catalog_schemas,
    test_down_stores,
    test_expected_failures,
    test_graphs,
    test_operations,
    test_outages,
    test_repeats,
    test_replacement,
    test_site_changes,
    test_submission,
    test_triage,
)
from tests.simulation.invariants.monitor import Monitor
from tests.simulation.seeds import run_seed
from tests.simulation.settings import SITES

ENTRIES_PER_SNAPSHOT = 8


def run_with_split_deltas():
    with mock.patch("skyledger.registry.entries.MAX_DELTA_PART_BYTES", 500):
        run_seed(9)


SIMULATIONS = [
    run_with_split_deltas,
    test_catalog_schemas.test_later_catalogs_are_converted_or_fail_until_an_update,
    test_catalog_schemas.test_isolated_site_works_on_and_redoes_blocks_of_another_schema,
    test_catalog_schemas.test_update_replaces_schemas_on_which_no_shard_agreed,
    test_expected_failures.test_the_limit_counts_the_exclusions_of_the_pipeline,
    test_operations.test_a_drain_repeats_no_job_and_frees_the_site,
    test_operations.test_an_operators_fence_lasts_until_the_site_is_resumed,
    test_operations.test_a_cancellation_deletes_only_that_campaigns_files,
    test_outages.test_a_fenced_site_that_has_not_read_the_ledger_is_refused,
    test_outages.test_a_frozen_view_survives_a_failover,
    test_outages.test_a_site_without_workers_gives_its_blocks_away,
    test_submission.test_supersession_saves_finished_blocks_and_counts_the_other_done_jobs,
    test_triage.test_failed_jobs_are_explained_then_retried_and_excluded,
    test_triage.test_isolated_site_pauses_itself_across_a_failover,
    test_graphs.test_readers_wait_for_the_approval_of_an_accepted_result,
    test_repeats.test_kept_packs_are_dropped_before_the_stores_fill,
    test_replacement.test_a_new_leader_refuses_a_replaced_store,
    partial(test_down_stores.test_campaign_publishes_while_one_of_two_stores_is_dead_at_several_sites, SITES),
    partial(test_site_changes.test_release_survives_a_loss_a_rebuild_and_another_loss, ()),
    *(partial(run_seed, seed) for seed in (0, 1, 11, 13, 14, 15, 16, 19, 27, 31, 5_000_013)),
]


def write_logs(path):
    with ProcessPoolExecutor(4) as pool:
        logs = [log for logs in pool.map(record_logs, range(len(SIMULATIONS))) for log in logs]
    kinds = {kind for log in logs for kind in log.pop("kinds")}
    print("entry kinds:", ", ".join(sorted(kinds)))
    required_kinds = {kind.__name__ for kind in typing.get_args(Entry | Command | Action)}
    required_kinds.remove("UpgradeCluster")  # Only a later build can write it.
    assert kinds >= required_kinds, f"no simulation wrote {required_kinds - kinds}"
    path.write_bytes(lzma.compress(msgspec.msgpack.encode(logs)))


def record_logs(simulation_index):
    """Return the ledger's log and each site's."""
    entries = defaultdict(dict)
    observe_ledger, observe_registry = Monitor.observe_ledger_entry, Monitor.observe_registry_entry

    def record_ledger_entry(monitor, node, machine, data, decision):
        entries[None][decision.sequence] = bytes(data)
        observe_ledger(monitor, node, machine, data, decision)

    def record_registry_entry(monitor, node, index, data, verdict):
        entries[monitor.machines[node].site][index] = bytes(data)
        observe_registry(monitor, node, index, data, verdict)

    gc.set_threshold(50_000)
    with (
        mock.patch.object(Monitor, "observe_ledger_entry", record_ledger_entry),
        mock.patch.object(Monitor, "observe_registry_entry", record_registry_entry),
        # Keeps this machine's paths out of the tracebacks of failures.
        mock.patch.object(traceback.StackSummary, "format", lambda *_, **__: ['  File "pipeline.py"\n']),
    ):
        SIMULATIONS[simulation_index]()
    return [replay_log(site, sorted(items.items())) for site, items in entries.items()]


def replay_log(site, entries):
    """Each step is an entry's index, bytes and result, and for some entries the following snapshot."""
    machine = RegistryMachine(site) if site else LedgerMachine()
    steps, kinds = [], set()
    for count, (index, data) in enumerate(entries, 1):
        result = machine.apply(index, data)
        has_snapshot = count % ENTRIES_PER_SNAPSHOT == 0 or count == len(entries)
        snapshot = machine.take_snapshot() if has_snapshot else None
        steps.append((index, data, convert_result(result, machine.cluster_version), snapshot))
        entry = ENTRY_CODEC.decode(data) if site else PROPOSAL_CODEC.decode(data).command
        kinds.add(type(entry).__name__)
        if isinstance(entry, CommitAction):
            kinds.add(type(entry.record.action).__name__)
        elif isinstance(entry, Reassign):
            kinds.add(f"{entry.reason} move")
        if isinstance(result, CompletionResult) and result.status == CompletionStatus.SCHEMA_CONFLICT:
            kinds.add("schema conflict")
    return {"site": site, "steps": steps, "kinds": kinds}
