# Other sites' done counts fell after a failover

**Found by** an independent tester (a model), as a lead: `done_job_count` dipped during restarts of registry nodes, with no revocation. In a simulation, two sites' counts fell from 18 and 17 to 6.

**Cause.** A new leader has no other site's report, so it counted only their accepted jobs. It had not confirmed its ledger quorum either, so it froze and logged that view.
Its own site's count was right.

**Fix.** A status waits until each site that is not logged as silent has answered, for the first 2 s of a term at most. A leader without a quorum serves a logged frozen view at once.

**Test.** `tests/simulation/test_done_counts.py`.

**Cost.** One round trip between sites for the first status of a term, or up to 2 s.

**Limits.** If another site fails over at the same time, the new leader may still freeze a lower count than its predecessor showed. That view is marked stale.
Avoiding it would need a log entry for each status.
