# `max_unaccepted_jobs` delayed a successor's new schema by 10 minutes

**Found by** simulation seed 120050 at 24a80d8, which missed its liveness timeout of 180 s. Later commits changed its schedule, and it passed.

**Cause.** Not the destroyed site of that seed, which was the first guess. A sealed shard with a new schema waits until no site has an unmatched shard (R17.5). Its unaccepted jobs
put its site above `max_unaccepted_jobs`, so the site started none of the images that its unmatched shards read. Only `INHERITANCE_TIMEOUT_S` ended the cycle:
with a liveness timeout of 800 s, the seed passed at that commit.

**Fix.** The limit does not apply while a successor has no schema and the site has a sealed shard that needs one. With that change alone, the seed passes at 24a80d8.

**Test.** `test_max_unaccepted_jobs_does_not_delay_a_new_schema`, which has no fault and timed out before.

**Cost.** Such a site can exceed the limit for up to 10 minutes, as a cut-off site does. The reserve of free space still applies.

**Regression.** The first fix also lifted the limit while a schema was only on its way to the ledger, which let further blocks open.
`test_jobs_that_are_not_reused_stop_at_max_unaccepted_jobs` showed it. The limit is now lifted only while the leader withholds the schema.
