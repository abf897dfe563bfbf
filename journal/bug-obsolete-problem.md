# A silent site's obsolete problem stays critical

**Found by** an independent tester (a model) of operations. A cancelled campaign's failed jobs were still a problem after the next release.

**Cause**, from reading. `_find_problems` takes a stale report's problems whatever its campaign.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/operations/silent_site_keeps_obsolete_problem.py`.
