# S3 latency blocks failure reports

**Found by** an independent tester (a model) of clients. At 200 ms, a worker never reported a burst of failures.

**Cause.** Up to 64 logs are one write, and `has_files` checked them in sequence, beyond a witness's timeout of 10 s.

**Fix.** A store looks them up concurrently, two in each thread.

**Test.** `test_large_write_is_confirmed_although_each_read_is_slow`.

**Cost.** A confirmation that fails no longer stops at the first missing file.
