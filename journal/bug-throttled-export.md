# An export never ends while S3 throttles

**Found by** an independent tester (a model) of clients. At 50 requests per second, it read the same 308 objects about 3,500 times in 75 s.

**Cause.** `_access_files` discarded a whole request if one file stayed throttled.

**Fix.** It repeats only the throttled files, until none has succeeded for 10 s. The same export then took 21 s and 652 reads of 380 objects.

**Test.** `test_request_repeats_only_its_throttled_reads`.

**Cost.** A throttled request keeps its results in the store's memory for longer.
