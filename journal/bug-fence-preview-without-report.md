# The preview of a fence showed no loss

**Found by** an independent tester (a model) on histories. It has no row number.

**Symptom.** A site was cut off, and the other two sites' leaders restarted together. `site fence` showed 0 revoked jobs, and `--yes` revoked 400.

**Cause.** Reports are only in leaders' memory. The estimate took a new leader's empty placeholder for a report without done jobs.

**Fix.** Without a report the loss is unknown, and the command says so. Logging other sites' counts would cost log entries and still give only a lower bound.
A supersession already counts all of a silent site's unaccepted jobs, and a drain waits for all unaccepted blocks that can move.

**Test.** `test_fence_preview_without_a_report_has_an_unknown_loss` in `tests/ledger/test_view.py`.

**Cost.** `lost_job_count` and `lost_slot_hours` can be null in the JSON output.
