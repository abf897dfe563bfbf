# An upgrade hid a changed external input

**Found by** an independent tester (a model) on operations. It has no row number.

**Symptom.** A flat field with `{site}` in its path was replaced during the upgrade from the second release. Three paths each had two digests, and the release verified.

**Cause.** Rows are compared by a key, the hash of the file's paths at all sites. Earlier rows have none, and got the hash of their own path, which never equals it.
Two inputs or pipeline versions that list different copies of one site's file had the same gap.

**Fix.** An earlier row's key is derived from the plan and the pipeline. If paths differ by site, each row also has a second key, of its site and path.

The path alone as a second key was rejected. It misses a site that ran jobs only before the upgrade, and refuses a campaign in which one path names different files at two sites.
At first the second key also reduced the number of files that `status` follows, which an existing test detected. The monitor now omits it once its index is full.

**Tests.** `tests/simulation/test_file_conflicts.py` checks publication and both kinds of verification.

**Cost.** A store loads the plan if it finds such earlier rows. An earlier release whose sites had different copies of a file now fails `verify`.
