# A silent site's obsolete problem stays critical

**Found by** an independent tester (a model) of operations. A cancelled campaign's failed jobs were still a problem after the next release.

**Cause**, from reading. `_find_problems` takes a stale report's problems whatever its campaign.

**Fix.** A report's problems about jobs are dropped once the ledger has closed the report's campaign. Those of disks, nodes and copies stay. No cost.

**Test.** `tests/ledger/test_view.py`.
