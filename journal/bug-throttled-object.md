# 2.13: one throttled S3 object stopped its site

**Found by** independent testers (models) of storage and of the known limits. The server answered 503 for one object, as MinIO does without a read quorum. An export hung, and so did the site's next campaign.
A worker whose gateway throttled every pack repeated its reads for ever.

**Cause.** A throttled file made the whole request `OVERLOADED`, which callers repeat at the same store. The worker's loop had no bound.

**Fix.** A store repeats only the throttled files, and reads the marker after each round. After six rounds in a row with a readable marker and no progress, the file is unreadable, so it is read elsewhere and repaired.
Under an even overload the marker fails as often as the file, so that has a probability of at most 0.25^6. A worker asks the stores after 30 s, and at once while its previous read ended that way.

**Tests.** `test_file_that_is_always_throttled_is_unreadable_and_fails_no_other` and `test_worker_that_is_always_throttled_reads_through_the_stores`.

**Cost.** One read of the marker for each throttled round. A server that refuses 60 reads of one file in a row, and none of the marker's, causes a needless repair.

**Second round.** An independent tester (a model) throttled an object that a worker had just written. Its confirmation stayed `OVERLOADED`, and the worker never repeated the write.
After 30 s, with a readable marker, the store now answers that it does not see the files. After other errors the worker writes again once the write's deadline of about 2 minutes has passed.
A timeout in the worker was rejected, because it would cancel the call before the failover from a hung store. A long overload can cost one repeated write per batch every 30 s.
Tests: `test_worker_writes_a_file_again_if_its_confirmation_stays_throttled` and `..._keeps_failing`.
