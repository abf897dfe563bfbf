# A diverged copy was accepted at an index between two leaders' commands

**Found by** an independent tester (a model) of the operator's tools, at b6e99315.

**Symptom.** After `--roll-back-ledger`, a site that does not vote was reported as diverged only until the first new command. It then kept an exclusion
that the ledger had lost, and missed the new one. The release had the wrong exclusions, and verified.

**Cause.** `LedgerHistory` had each leader's first command, and gave every later index that token. But a new leader first logs entries without commands,
at the very indexes where the undone history had the old leader's last commands. My fix of [compacted ledgers](bug-compacted-ledger-undoes-release.md) had just extended this check to all sites, and its tests forked after that gap too.

**Fix.** When the token changes, the history records the indexes since the previous command under a token that no copy has. A field for each leader's last index would say the same, but needs
a meaning for earlier snapshots. Only entries of version 6 record a gap, so earlier logs replay to the states that they had.

**Cost.** A second item for each leader.

**Test.** `test_lost_entry_is_refused_at_an_index_that_the_restored_log_has_filled_without_a_command` in `tests/ledger/test_history.py`.
