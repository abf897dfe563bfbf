# Scattered `readable_at` idles sites (2.22, open)

**Found by** history seed 7, whose workload was then changed to avoid it ([promises](promises.md)).

**Symptom.** A site stayed idle for over 70 s while another ran 12,000 jobs, although it could read 86% of the exposures.

**Cause.** A donor offers only whole shards whose interior the recipient can read, so one restricted image keeps a shard at its site.

**Test.** `test_idle_sites_get_jobs_if_readable_at_is_scattered` is an expected failure. No result is lost or wrong.
