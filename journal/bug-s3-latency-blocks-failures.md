# S3 latency blocks failure reports

**Found by** an independent tester (a model) of clients. At 200 ms, a worker never reported a burst of failures.

**Cause**, from reading. Up to 64 logs are one write, and `has_files` checks them in sequence, beyond the timeout.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/storage/s3_latency_blocks_failure_reports.py`.
