# "Restore one site" failed with a backup of a5ad806

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** The nodes asked for `cluster upgrade`, which refused and advised to move the directories away.

**Cause.** `DATA/NAME.upgraded` outlives a restore, and the runbook and the message allowed its removal only for a whole cluster.

**Fix.** Both now allow it for a whole site. The tester ran that step on real processes and verified three releases. No automated test covers it.
