# `cluster upgrade` issued no reader certificate on a separate CA machine

**Found by** an independent tester (a model) of the operator's tools.

**Cause.** The command issued certificates only on a machine that the cluster file names.

**Fix.** Any other machine with a CA key issues the missing ones too, and prints their paths. It then tries to commit the cluster version as before, so it exits with code 1 while the cluster is stopped. It has no cost.

**Test.** `test_upgrade_issues_a_missing_certificate_on_a_machine_without_nodes` in `tests/cli/test_cluster.py`.
