# 1.5 and 1.8, second round: a worker with an old cluster file made jobs done with too few copies

**Found by** an independent tester (a model) of the repair fixes. A fifth store raised `pack_copies` to 3, and a worker was restarted last.
Its jobs were done with two copies, `status` showed nothing, and two replaced disks revoked them.

**Cause.** The leader trusted every report with the current store generation, but the worker had used its own `pack_copies`.

**Fix.** A report states the worker's `pack_copies`. If that is below the leader's, the leader has the stores copy the packs, and counts the copies itself before it commits.
A worker now backs off before it repeats an upload.

**Rejected.** Refusing the report alone would make the worker upload two copies for ever. A worker that adopted the leader's number could have too few stores in its list.

**Test.** `test_report_of_a_worker_with_lower_pack_copies_commits_only_with_all_copies`, with new and with old stores.

**Cost.** Reports have a new field. Such a worker's reports, and the others in their batch, wait for the extra copy. They do not commit while the stores
have the lower value too.

**Not covered.** A worker whose old list has the same `pack_copies` but fewer hosts may put both copies on one host. This was not tried.
