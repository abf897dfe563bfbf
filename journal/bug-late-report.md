# 1.5: a report that committed after a repair made jobs done with one copy

**Found by** two independent testers (models), of histories and storage. A worker stored its packs and was suspended. A disk was replaced and repaired, the report
committed, and the next replaced disk revoked the block.

**Cause.** An audit covers the packs that the registry knows. Nothing checked those that were stored before it and reported after it.

**Fix.** Each reply to a report has the leader's store generation, which changes with every store change and term. A worker sends the one that it knew before its
upload. If that is outdated, the leader asks the stores for the packs before it commits, and has the worker upload them again if a copy is missing.

**Rejected.** Auditing the block after the commit, as the reports suggested, passes both scripts. It still revokes the whole block if two disks
are replaced in turn while the worker is suspended, and it would check every pack for ever after the first restart. Refusing every outdated report without
a check would complete no job while a failing disk keeps changing its token.

**Test.** `test_report_that_follows_a_repair_commits_only_with_all_copies`, with one and two replaced disks.

**Cost.** After a store change or a failover, each worker's next reports wait for one round trip to the stores, as does a new worker's first.
Reports and their replies have new fields.
