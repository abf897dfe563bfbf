# Thirty kinds of fault that other systems have had

## Problem

The random simulation injects the faults that this design anticipated, and heals each one. Reports from Rubin's
campaigns and the issue trackers of Rucio, DIRAC, WMCore, Dask, HyperQueue, Iceberg, Bazel and BookKeeper describe
others. Each of 30 kinds was tried here. None gave a wrong release. Kinds 2, 23 and 24 gave campaigns that never ended,
and kind 15 a wait with no visible cause. Random seeds had missed them because each needs a fault that does not heal.

## Results

Names omit `test_`. Those with no directory, or marked new, are in `tests/*/test_known_faults_*.py`.

| | Fault | Test | Finding |
| --- | --- | --- | --- |
| 1 | A stack succeeds although some reads were refused | `refused_reads_leave_no_hole_in_a_stack_and_use_no_attempt` | Passed |
| 2 | One bad job stops the others in its batch | worker: `bad_jobs_leave_their_neighbours_done`, `batch_that_crashes_is_bisected`; new: `a_job_that_crashes_its_worker_runs_out_of_attempts` | **Failed** without `timeout_s`: a job crashed workers without limit, and was never listed as failed. Now [only that job fails](worker-crashes.md) |
| 3 | Scheduling slows as results accumulate | `cost_per_shard_is_independent_of_plan_size_and_progress` | Passed: 2,363 Python trace events per shard at 1% and at 99% of 1,000 shards |
| 4 | Dependency tracking is quadratic | The same | Passed: 2,346 events with 20 shards |
| 5 | A long job is mistaken for a dead one | `a_long_job_keeps_its_lease_across_a_failover` | Passed |
| 6 | Reruns need database edits, and lookup order picks the result | simulation: `failed_jobs_are_explained_then_retried_and_excluded`; formats: `first_outcome_of_each_job_wins_and_is_located` | Passed for failed jobs. By design, no command replaces a successful result |
| 7 | Workers run other code than planned, or an exposure is omitted | registry: `update_renews_attempts_and_refuses_the_previous_version`; worker: `result_of_a_script_that_changed_is_not_recorded`; release: `image_job_that_differs_from_the_plan_fails` | Passed. The simulation also compares accepted manifests with the exposure list |
| 8 | Jobs consume different versions of one input | ledger: `reader_of_another_version_is_refused`; release: `wrong_patch_provenance_fails` | Passed |
| 9 | Simultaneous writers overload the registry | `simultaneous_reports_of_every_worker_need_no_retry` | Passed with 48 workers. Virtual time does not measure CPU; see [the scheduler at scale](scheduler-at-scale.md) |
| 10 | Inserts and deletions slow down in a full registry | As for 3 | Passed: rows have no index, and leave the log by block |
| 11 | An interrupted cleanup leaves records and files inconsistent | `power_losses_during_deletion_leave_no_garbage_and_lose_no_file` | Passed, with three deletions undone by power losses |
| 12 | Stored bytes are not checksummed | store: `any_flipped_byte_is_detected`, `scrub_drops_a_damaged_file_and_changes_the_token` | Passed |
| 13 | Counts are wrong after a restart or a successful retry | `status_equals_a_recount_after_retries_and_a_power_loss` | Passed |
| 14 | A repeated command collides with its first run | `a_repeated_submission_runs_no_job_twice`; ledger: `a_request_that_is_delivered_again_has_no_effect` | Passed, also from three sites at once and after publication |
| 15 | Nothing shows that an input has stopped arriving | `a_failing_transfer_is_shown_and_its_readers_start_when_it_ends`, `a_site_whose_workers_cannot_read_the_plan_says_so` | **Failed** twice. Each retry reset a transfer's age, so `status` never listed it. A worker without the plan counted as healthy. Fixed |
| 16 | A partial file makes every retry of a transfer fail | handoff: `large_file_resumes_after_the_receiver_restarts` | Passed |
| 17 | One corrupt source blocks a transfer silently | `an_input_that_is_corrupt_at_every_source_is_reported`; handoff: `corrupt_source_copies_are_skipped_until_none_remains` | Passed. `jobs why` now names the loss too |
| 18 | Recovery parses error text | `recovery_does_not_depend_on_the_text_of_errors` | Passed with every RPC error message erased |
| 19 | A rerun's different bytes collide with the first run's name | `a_result_that_arrives_after_its_replacement_is_discarded` | Passed. Simulated attempts give different bytes by default |
| 20 | Two successful attempts both reach the output | The same; simulation: `a_repeated_report_is_a_duplicate` | Passed |
| 21 | Recovery misses jobs that left no failure record | simulation: `a_power_loss_of_all_sites_repeats_no_done_job`, `a_cut_off_site_that_loses_all_stores_recomputes` | Passed |
| 22 | A slow worker is replaced, and then also delivers | As for 19 | Passed, and its packs are deleted |
| 23 | A partial failure leaves jobs assigned indefinitely | `a_worker_whose_calls_always_fail_strands_no_job`, `a_worker_with_a_full_temporary_directory_strands_no_job`, `a_stalled_worker_keeps_its_results_and_recovers` | **Failed** in four of five cases. A worker that could poll but not upload or report kept its jobs. One with a full `TMPDIR` or refused reports got them again in the poll that returned them. Fixed |
| 24 | The last jobs need a manual step | `the_last_job_is_copied_if_it_hangs_across_a_failover`, `the_lowest_unaccepted_limit_causes_no_deadlock`, and the first test of 15 | **Failed**: a new leader had no duration samples, so it never copied the last straggler. Fixed |
| 25 | An old cancellation ends a new attempt | `no_leader_reuses_a_lease_id_that_a_cancellation_could_name`; registry: `straggler_gets_one_copy_elsewhere_and_the_loser_is_cancelled` | Passed |
| 26 | A restarted worker is confused with its predecessor | `a_worker_that_restarts_under_its_name_strands_no_job` | Passed |
| 27 | A corrupt log prevents a restart, or a log grows without bound | raft: `flipped_bit_sets_blank_unless_it_is_in_the_final_frame`, `corruption_in_unread_files_is_repaired_node_by_node`; new: `a_block_that_is_never_accepted_does_not_prevent_compaction` | Passed |
| 28 | A commit's reply is lost, and cleanup deletes its files | `a_publication_whose_reply_is_lost_keeps_its_files` | Passed |
| 29 | A record outlives its bytes, or an invalid output is accepted | simulation: `published_files_gone_from_every_site_refuse_the_release`; worker: `catalog_becomes_a_leaf_and_an_invalid_one_fails_its_job`, `each_kind_of_bad_command_fails_only_its_own_job` | Passed. Only catalogs' contents are validated |
| 30 | A node misses a fence, or a wiped node's answer is trusted | `stores_that_missed_a_fence_or_lost_their_disks_enforce_it`; simulation: `a_fenced_site_that_has_not_read_the_ledger_is_refused`; handoff: `lost_requires_an_answer_from_every_store` | Passed. An uninformed store takes a revoked pack, and deletes it after its next heartbeat |

## Decisions

- **A worker judges its own faults** (`worker/faults.py`). Polling had been the only evidence of health. A worker with a
  local fault now polls with no slots and the error, and after 10 s of failed delivery stops listing its finished jobs.
  The leader and the messages did not change. Speculative copies were rejected without a trial: they stop at three
  generations, which one broken rack would use up. A registry outage restarts the 10 s, so that it repeats no job.
  The cost is that idle workers may repeat jobs while all of a site's stores are full.
  With real processes and a site's stores full for 20 s, `status` named the worker and the error, and the run published.
- **Every third loss of a worker uses an attempt** (`registry/scheduling/losses.py`). Counting each loss would let
  preemption exhaust long jobs. Moving suspect jobs into child processes was rejected at first, because generators
  could not run there and a worker may have thousands of slots. It was [built later](worker-crashes.md).
- **The site's state keeps each stage's latest job duration.** A new leader uses it only to find stragglers.

## What remains

- A job that ends its worker even from a child process can exhaust the jobs that share its leases. Loss counts restart at a failover.
- A hung job gets no copy if its site has never finished a job of that stage. Only `timeout_s` or an operator ends it.
- A sealed block that gets no receipt shows what it waits for, but not for how long or why.
- The test of kinds 3, 4 and 10 covers the state machines and the scheduler, not the leader's periodic duties or stores.
