# A probe with a lost input blocked a campaign

**Found by** simulation seed 510099. It was not tried on real processes.

**Symptom.** With `keep_intermediates` and `on_exhausted = "exclude"`, a site's stores were wiped, and a patch job later failed permanently there. It was not excluded:
`status` said `blocked`, because `the machines that must confirm the failure also fail jobs that have succeeded`. The site's only worker was healthy. No result was lost.

**Cause.** The [probe](machine-health.md) ran a job of an accepted shard again. No repair restores INPUT packs whose readers are all accepted, so the leader confirmed
the block that the worker had reported as unreadable. The next probe failed likewise, and each counted as the machine's fault.

**Fix.** The repair of a reported block now fetches those packs from another site. If that fails and the site's stores prove the loss, probes skip the block's readers.
A probe with an unreadable input counts only if the stores had confirmed that input, so a machine without routes is still detected.

**Rejected.** Skipping the readers alone leaves the seed blocked, if no other shard of the site can be rerun. Skipping them on a worker's word would let one machine without routes remove every probe.

**Cost.** A probe can cause the transfer of its shard's inputs. If no site can supply the inputs of any accepted shard, the job still needs an operator, as with
`keep_intermediates = false`, and `status` gives that reason. A skipped shard stays skipped for the leader's term.

**Tests.** `tests/simulation/test_probes.py` and `tests/registry/test_attribution.py`.
