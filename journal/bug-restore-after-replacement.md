# A restored site kept the incarnations of its backup

**Found by** an independent tester (a model) of the operator's tools. If two registry nodes had been replaced since the backup, the restored ones exited with `was replaced by incarnation 1`, and no procedure returned the site.
If the site was restored on new machines, its old machines were not excluded. They formed a second quorum with a site that had been off, and cancelled a published campaign.

**Cause.** A directory with a log kept the incarnation of its last frame, so that an old machine with a new cluster file is still refused.

**Fix.** If the ledger's directory is blank at the start, as the runbook's restore makes it, both groups take a higher incarnation from the cluster file, and start cold.

**Test.** `tests/simulation/test_site_restore.py`.

**Cost.** A replaced machine whose ledger directory is blank, as after corruption, now takes its successor's incarnation if it also gets the new cluster file. Before, only one with empty logs did.
Telling the operator's marking from corruption needs another marker file; time ran out for that.

**Open.** Replacements that start on unmarked backups keep the old incarnation (`tests/known_bugs/test_restores.py`). Such a node has the same files as an old machine that gets the new cluster file, which must keep it, so no node can tell the two apart.
