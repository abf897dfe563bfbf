# `status` calls a correct list of targets radians

**Found by** an independent tester (a model) of releases, by reading. With over 10,000 dropped rows for each kept row, the warning advised a successor, even with `allow_distant_rows`.

**Cause.** The ledger's check ignored that key, and has no position digests.

**Fix.** With the key, only a complete catalog without any row is a problem, and it still blocks the release. Without it, the warning says that a list of targets needs no action. It has no cost.

**Test.** `test_allowed_distant_rows_are_a_problem_only_in_an_empty_catalog`.
