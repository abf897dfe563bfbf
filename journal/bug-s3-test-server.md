# The test of concurrent S3 writers failed when it ran first

**Found by** a model that fixed site storage. It failed now and then under pytest-xdist, and in 6 of 6 runs alone, with status 500 for a write.

**Cause.** SeaweedFS's log shows that it closed its own gRPC connection while writers contended for the object's lock. Two guesses were wrong:
a read that races an overwrite, and the allocation of a new bucket's volumes. After a first write in the fixture, 2 of 3 runs still failed.

**Fix.** S3 permits status 500 for any request, and the stores' callers repeat such a write. The test now does too, and also checks that the failed write exposed nothing partial.
