# An export never ends while S3 throttles

**Found by** an independent tester (a model) of clients. At 50 requests per second, it read the same 308 objects about 3,500 times in 75 s.

**Cause**, from reading. `_access_files` discards a whole request if one file stays throttled. It should repeat only that file.

**Open.** No fix was attempted, because worse bugs came first.

**Test.** `tests/known_bugs/storage/throttled_s3_export_never_ends.py`.
