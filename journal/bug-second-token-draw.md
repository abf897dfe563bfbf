# A restore after the first upgrade allowed a second set of tokens

**Found by** reading the rules of [1.2](bug-foreign-directory-at-upgrade.md), and then forced. 8131c54 has no tokens.

**Symptom.** Two sites were upgraded from a5ad806 while the third was off. One was restored from its a5ad806 backup as the runbook says, and started with the third while the first was down.
They drew new tokens. On real processes, the first site's registry nodes, the only ones with the current ledger, then exited as foreign.

**Causes.** A draw counted a marked directory as recovering, although Raft counts it as blank.
Separately, a single node that was restored between a draw and its first log write still matched its runtime file, and so counted as a voter with a new token. That case was forced only in simulation.

**Fix.** `LogSummary` says whether a directory is blank, and a draw counts it so. A node also writes the token that it offers to its runtime directory. If it finds another there, its start is cold.

**Tests.** `test_disks_that_are_restored_after_a_draw_allow_no_second_draw`, and `test_restarted_voters_draw_tokens_without_their_sites_third_nodes` for the ordinary case.

**Cost.** One field in a call of the first start. An upgrade that is repeated from the backup without a reboot needs all registry nodes of two sites.

**Limit.** A whole site that is restored without the marking can still draw with a site that was off, as it can [elect a leader](bug-restored-site-forgets-release.md) with it.
