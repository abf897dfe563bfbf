# A probe with a lost input blocks a campaign (open)

**Found by** simulation seed 510099. It was not tried on real processes.

**Symptom.** With `keep_intermediates` and `on_exhausted = "exclude"`, a site's stores were wiped, and a patch job later failed permanently there. It was not excluded:
`status` said `blocked`, because `the machines that must confirm the failure also fail jobs that have succeeded`. The site's only worker was healthy. No result was lost.

**Cause.** The [probe](machine-health.md) ran a job of an accepted shard again. `ProbeSelector.can_rerun` assumes that `keep_intermediates` keeps that shard's inputs, but one had been lost with the stores and not restored.
The worker gave the probe back as unreadable, which counted as the machine's fault.

**No attempt.** Time ran out. A fix should stop selecting a block whose probe had an unreadable input, and still detect a machine without routes to the stores.
Meanwhile the message names the remedy, `jobs exclude`.

**Test.** `tests/known_bugs/test_probes.py`.
