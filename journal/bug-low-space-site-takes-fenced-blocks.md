# A site below its space reserve took all of a fenced site's blocks

**Found by** an independent tester (a model) of [the reserve](bug-stores-fill-up.md), which introduced it.

**Symptom.** With `reassign = "on_demand"`, a silent site lost all its blocks and done jobs within seconds, to the site that had no space for them.

**Cause.** Between two shards that site reported no runnable job, and so took a quarter of the blocks in every review.

**Fix.** Reports say that a site awaits space. It then takes only the inputs of its own shards, and does not count as idle for a site that has no workers yet.

**Test.** `test_site_that_awaits_space_takes_only_the_inputs_of_its_shards`.

**Cost.** One more field in site reports.
