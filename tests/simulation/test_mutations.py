"""Disabling a rule must fail a scenario that otherwise passes, with a violation of the expected rule."""

from collections.abc import Callable
from functools import partial

import pytest

from tests.simulation import (
    test_concurrency,
    test_expected_failures,
    test_fenced_receipts,
    test_graphs,
    test_identity,
    test_operations,
    test_outages,
    test_overload,
    test_publication,
    test_read_errors,
    test_recovery,
    test_site_changes,
    test_site_restore,
    test_site_storage_views,
    test_software_records,
    test_stalls,
    test_successors,
    test_suspensions,
    test_upgrade,
)
from tests.simulation.graphs import CHAIN
from tests.simulation.invariants.violations import ViolationError
from tests.simulation.mutations import apply_mutations
from tests.simulation.overload import Bottleneck

CASES = [
    ("no_r2_copies", "R2", test_recovery.test_a_repeated_report_is_a_duplicate),
    ("no_r2_fsync", "R1", test_recovery.test_a_repeated_report_is_a_duplicate),  # The plan is written first.
    ("no_r3", "R3", test_recovery.test_a_repeated_report_is_a_duplicate),
    ("no_r4_same_site", "R4", test_recovery.test_a_repeated_report_is_a_duplicate),
    ("no_r5_ownership", "R5", test_outages.test_a_fenced_site_that_has_not_read_the_ledger_is_refused),
    ("no_r6_frontier", "R6", test_recovery.test_a_repeated_report_is_a_duplicate),
    ("no_r6_fence", "R6", test_fenced_receipts.test_checkpoint_that_follows_a_fence_gets_other_receipts),
    ("no_r7_closure", "R7", test_recovery.test_a_cut_off_site_that_loses_all_stores_recomputes),
    ("no_r8_readers", "R8", test_outages.test_two_sites_take_over_on_demand_and_restore_copies),
    ("no_r9_epochs", "R9", test_outages.test_two_sites_take_over_on_demand_and_restore_copies),
    ("no_r9_stale", "R9", test_outages.test_a_cut_off_site_keeps_working_with_a_frozen_view),
    ("r10_trusts_receipts", "R10", test_publication.test_a_file_at_only_one_site_delays_the_release),
    (
        "no_r12_rejoin",
        "R12.10",
        test_site_restore.test_a_rejoining_site_refuses_the_result_of_an_excluded_job,
    ),
    ("no_r12_gate", "R12.10", test_site_restore.test_a_rejoining_site_proposes_nothing_and_reports_the_cause),
    ("no_r12_majority", "R12.10", test_site_restore.test_a_node_that_was_down_does_not_end_its_peers_rejoin),
    ("no_r13", "R13", partial(test_identity.test_foreign_node_that_starts_in_isolation_raises_no_term, 1)),
    ("no_r14", "R14", test_upgrade.test_old_builds_of_a_fenced_site_refuse_to_run_until_they_are_replaced),
    (
        "no_r16_probes",
        "R16",
        partial(
            test_site_storage_views.test_host_with_an_old_copy_is_named_and_stores_no_result,
            [test_site_storage_views.WORKER],
            store_count=3,
            copy_age_s=6,
            restarts=True,
        ),
    ),
    (
        "no_r17_retention",
        "R17.8",
        partial(test_successors.test_veto_and_late_exposure_run_only_their_jobs_and_survive_pruning, ()),
    ),
    ("no_r18_facts", "R18", test_software_records.test_changed_file_reruns_its_stage_unless_it_is_accepted),
    ("no_r18_upload", "R2", test_recovery.test_a_repeated_report_is_a_duplicate),
    ("no_r18_receipts", "R6", test_software_records.test_records_survive_their_site_and_pruning),
    ("no_r20", "R20", test_expected_failures.test_an_outage_and_a_failover_exclude_only_the_bad_job),
    (
        "no_r22_read_errors",
        "R22",
        partial(test_read_errors.test_site_resumes_after_read_errors_on_all_its_registry_nodes, 12),
    ),
    (
        "no_r22_history",
        "R8",
        partial(
            test_suspensions.test_store_that_is_suspended_across_a_restore_deletes_no_accepted_pack, False
        ),
    ),
    ("no_r23_acceptance", "R23.1", test_graphs.test_fit_that_was_sealed_at_a_cut_off_site_is_never_read),
    ("no_r23_local_closure", "R23.2", test_graphs.test_site_takes_every_block_that_it_transitively_waits_for),
    (
        "no_r23_transitive_demand",
        "liveness",
        test_graphs.test_site_takes_every_block_that_it_transitively_waits_for,
    ),
    ("no_r23_own_inputs", "liveness", test_graphs.test_job_waits_for_its_own_inputs_and_not_for_the_phase),
    ("no_r23_exclusion", "R23.4", partial(test_graphs.test_job_without_a_remaining_input_is_excluded, CHAIN)),
    ("no_approval", "approval", test_graphs.test_readers_wait_for_the_approval_of_an_accepted_result),
    (
        "no_r25_receipts",
        "R25.1",
        test_fenced_receipts.test_checkpoint_that_follows_a_rebuild_gets_other_receipts,
    ),
    (
        "no_r25_retirement",
        "R25.2",
        test_site_changes.test_counts_keep_a_lost_site_that_is_retired_and_leaves_the_cluster_file,
    ),
    (
        "no_r25_revocation",
        "R25.3",
        test_fenced_receipts.test_site_that_is_rebuilt_before_a_takeover_runs_its_blocks_again,
    ),
    (
        "no_r26_pause",
        "liveness",
        test_concurrency.test_campaign_is_accepted_beside_a_paused_one_and_survives_its_cancellation,
    ),
    (
        "no_r26_cancellation",
        "R26",
        test_concurrency.test_campaign_is_accepted_beside_a_paused_one_and_survives_its_cancellation,
    ),
    ("no_r26_rebuild", "R26", test_concurrency.test_rebuild_revokes_the_sites_blocks_in_every_open_campaign),
    (
        "no_r26_sources",
        "R17.8",
        test_concurrency.test_source_of_an_older_open_campaign_is_not_pruned_and_gets_no_second_descendant,
    ),
    (
        "no_r26_descendants",
        "R18.5",
        test_concurrency.test_source_of_an_older_open_campaign_is_not_pruned_and_gets_no_second_descendant,
    ),
    ("no_repair", "liveness", test_outages.test_two_sites_take_over_on_demand_and_restore_copies),
    ("drain_moves_started_blocks", "P1", test_operations.test_a_drain_repeats_no_job_and_frees_the_site),
    ("drain_waits_for_nothing", "drain", test_operations.test_a_drain_repeats_no_job_and_frees_the_site),
    ("silent_stall", "stall", test_stalls.test_missing_workers_and_stores_are_problems),
    ("idle_takeover", "liveness", test_outages.test_sites_that_wait_for_a_silent_site_take_its_blocks),
]


@pytest.mark.slow
@pytest.mark.parametrize(("mutation", "rule", "run_scenario"), CASES, ids=[case[0] for case in CASES])
def test_mutation_is_detected(mutation: str, rule: str, run_scenario: Callable[[], None]) -> None:
    with apply_mutations(mutation), pytest.raises(ViolationError, match=f"^{rule}:"):
        run_scenario()


@pytest.mark.slow
@test_overload.pytestmark
def test_missing_backpressure_is_detected() -> None:
    with apply_mutations("no_r15_backpressure"), pytest.raises(ViolationError, match=r"^R15:"):
        test_overload.test_overload_causes_no_collapse(Bottleneck.STORES)
