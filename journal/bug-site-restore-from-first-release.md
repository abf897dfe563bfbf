# "Restore one site" failed with a backup of a5ad806

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The nodes asked for `cluster upgrade`, which refused and advised to move the directories away.

**Cause.** `DATA/NAME.upgraded` outlives a restore, and the runbook and the message allowed its removal only for a whole cluster.

**Fix.** Both now allow it for a whole site. The tester ran that step on real processes and verified three releases. A second run on real processes, with a release before the backup, one after it and one after the restore, verified all three.
With the third site off since before the upgrade, the step exposed [another bug](bug-second-token-draw.md).

**Tests.** `test_upgrade_gives_all_machines_one_id_and_refuses_a_later_backup` covers the marker's removal, and that bug's test the marked site's start. No automated test runs a5ad806 itself.
