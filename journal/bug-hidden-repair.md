# 1.4: `status` showed no repair while files had one copy

**Found by** three independent testers (models), of histories, storage and operations. An operator who replaced the next disk once `status` was clean
lost done jobs. A refill that began with a new leader was invisible from start to end.

**Cause.** Repair, `status` and drains each had their own idea of what a site holds. `status` counted only accepted blocks, dropped a block after its first
attempt whatever the result, and saw a store's new token only between two passes, so one slow fetch also delayed the repair after the next loss.

**Fix.** `registry/holdings.py` derives the holdings once. `registry/audit.py` keeps a block unconfirmed until a check that started after the last change
has found it held. Every consumer reads that table. There are no passes: a change requeues blocks at once, and done jobs have their own queue.
The problem appears with the change, or when one store is down, instead of after 5 s or with two stores.

A lost intermediate also hid another pack's failed repair, because a block's result was the worst of its packs and a loss ended the retries.
`BlockFiles.ignores_losses` removes that.

**Tests.** `test_status_shows_the_repair_of_unaccepted_done_jobs`, `test_drain_and_status_wait_for_a_repair_that_starts_with_a_new_leader`,
`test_lost_pack_does_not_hide_the_failed_repair_of_another`, and `tests/registry/test_auditing.py`.

**Cost.** A new leader checks every campaign instead of the latest, as much work as after one store's restart. If that takes over 5 to 10 s, `status` shows it.
