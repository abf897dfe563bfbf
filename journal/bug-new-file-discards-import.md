# A new file beside a module discarded a concurrent import

**Found by** a CI run, in which a test's job ran twice.

**How it showed.** The attempt was discarded because the pipeline's directory "was changed". Another slot's import creates a file there.

**Cause.** The tracer noted any change of a directory between two `getdents` calls at once, before it knew the listing's aspect.
Python's importer lists each directory of `sys.path`, but uses only the entries of its modules. The cause was found by reading, and the test injects that race.

**Fix.** The tracer lists the directory again and decides when the aspect is known. A plain listing still discards the attempt.
A search for `.pth` files or distributions does so only if those entries differ. The importer reports the entries that it used.

**Cost.** One more listing for each concurrent change. Such a search misses an entry that is removed and restored within one listing.

**Test.** `test_entry_created_during_a_listing_discards_only_a_job_that_uses_it`.
