# A worker with an old store list put both copies on one host

**Found by** an independent tester (a model) of suspected bugs; `bug-worker-with-lower-pack-copies.md` had named the case. A site with two stores on one host gained a second host, and a worker was restarted last.
`status` and `cluster check` were clean, and the loss of the first host revoked every done job.

**Cause.** The worker knew one host, so it did not mark its copies as colocated. The leader compared only its `pack_copies`.

**Fix.** A report also states how many hosts the worker knows. If that is too few, the leader has the stores copy the packs and counts the hosts before it commits, as for a lower `pack_copies`.
By reading, `status` was also silent about copies that a writer had to colocate because the other host was full. It now reports them.

**Cost.** One field in reports. Such a worker's reports wait while the new host is down.

**Tests.** `test_report_of_a_worker_that_knows_one_host_commits_only_with_copies_on_two`, `test_copies_on_one_host_are_reported_while_the_other_host_is_full`.
