# Scattered `readable_at` idled sites (2.22)

**Found by** history seed 7, whose workload was then changed to avoid it ([promises](promises.md)).

**Symptom.** A site stayed idle for over 70 s while another ran 12,000 jobs, although it could read 86% of the exposures.

**Cause.** A donor offers only whole shards whose interior the recipient can read, so one restricted image keeps a shard at its site.

**Fix.** A shard is rebalanced if the recipient can read at least half of its interior. The other images run at the donor, as borders do.

**Test.** `tests/simulation/test_scattered_readability.py`.

**Cost.** Those images' outputs cross a link, which the choice of the region counts. A fence, a drain and a stall still move only whole shards.
