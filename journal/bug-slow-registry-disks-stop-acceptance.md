# Slow registry disks stopped a site's acceptance, as a lost ledger quorum

**Found by** an independent tester (a model) of the core.

**Symptom.** One site's registry took about 1 s for each fsync, while the others committed checkpoints. It had none of its 56 to 70 done jobs accepted in 40 s,
refused `pause`, and reported "no ledger quorum".

**Cause.** A site was fresh only if its copy had every decision of a read within the last 2 s. The copy goes through the site's own log, so it lags by up to two commits.
The next read also waited for the copy, so one age stood for both the quorum and the lag.

**Fix.** Reads no longer wait for the copy, and there are two limits. The latest read must be as recent as before, so a cut-off site is stale as soon as it was. The copy may be older by
three times the slowest of the last four commits of a delta, up to 15 s, and waits for the copy are that much longer. Judging by the read alone would call a site current
while it is still fetching its first delta.

**Cost.** At such a site, a `status` that is not stale may lack other sites' decisions of the last 17 s. The site's own commands still wait for its copy. `status` does not name the slow disks.

**Test.** `tests/simulation/test_slow_registry_disks.py`.
