# The test of concurrent S3 writers failed when it ran first

**Found by** a model that fixed site storage. It failed now and then under pytest-xdist, and in 6 of 6 runs alone, with status 500 for a write.

**Cause.** It was the first test to write to a new SeaweedFS bucket. Concurrent writes probably race the allocation of its volumes. The first guess, a read that races an overwrite, was wrong.

**Fix.** The fixture writes one object before it reports the server as ready. The test is unchanged.
