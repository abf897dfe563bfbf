# A store exits if its disk fails while it starts (open)

**Found by** an independent tester (a model) of the promises, at c5327d4. With fsync returning EIO, a starting store exits with code 1 and a traceback. A running one goes out of service and resumes. No data is lost, and a restart recovers.

**Cause.** Nothing catches an I/O error of the writes with which a store starts.

**Not attempted.** Time ran out.

**Test.** `tests/known_bugs/test_stores.py`.
