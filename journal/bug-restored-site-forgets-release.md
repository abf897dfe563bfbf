# A restored site and a lagging site forgot a release

**Found by** an independent tester (a model) of operations, as a lead. One site was drained and off while the other two published. One of those was restored from a backup, and started
with the drained one before the third. Both lacked the release. With [R12.9](bug-diverged-logs.md) the third site's registry nodes exited and no file was deleted, but `status` only called that site silent.

**Cause.** All nodes of a rebooted site count together (R12), and a restored site looks the same. Losing all of a site's recent writes exceeds the fault budget, and the runbook had no procedure for it.

**Fix.** The runbook's procedure removes `ledger/initialized` on each restored node. The site is then blank, and counts only after the other two have elected a leader.
If that step is omitted, `status` at all three sites names the diverged nodes (`diverged_log`), and the runbook says how to return to their ledger.

**Tests.** `tests/raft/test_divergence.py` and `tests/simulation/test_divergence.py`. The omitted step is `tests/known_bugs/test_restores.py`.

**Cost.** A restored site needs both other sites once. A `status` that reaches no node of its site also polls the other sites.

**Rejected.** Waiting for the third site after every reboot would stop a cluster that lost power while one site is destroyed, which the fault model covers.
A surviving runtime file proves a rollback, but a reboot removes it, and it would need a fourth Raft status so that all three sites can still be restored together.
Inode numbers and change times miss a snapshot's rollback, and change with a move to another disk.

**Why the unmarked case stays open.** Take two runs. In one, all sites lose power at the time of the backup, and one is destroyed. In the other, that site commits with the second, which is then restored and rebooted.
The two sites that start have the same files and get the same messages in both runs. The fault model requires them to elect a leader in the first, so they also do in the second. Only the operator knows which run it is, and the marking states that.

**Limit.** Only running peers remember a diverged node. After they all restart, it is reported as silent until it starts again.
