# 4.5: another thread disabled the strict warnings

**Found by** an independent tester (a model) of the known issues.

**How it showed.** A function returned a VOTable with 70000 in a `short` column, while its daemon thread used `warnings.catch_warnings`.
astropy clipped the value to 32767, and the release verified.

**Cause.** astropy reports the change only as a warning, and all threads share the filters that make it an error.

**Fix.** If a process that has the pipeline's code has another thread, a new interpreter reads a table's file, unless it is Parquet.
That includes a command's catalog on a worker that has imported a stage with `in_worker`.
A per-thread `warnings.filters` was rejected, because `simplefilter` changes the module's own list directly.

**Test.** `tests/worker/test_output_files.py`.

**Cost.** One interpreter start, with the reader's imports, for each such file.

**Open regression.** An independent tester (a model) of the fix showed that the reader's start counts against `timeout_s`, and that an async FITS campaign took 38 s instead of 11 s
(one run each). One reader process should be reused (`tests/known_bugs/workers/catalog_subprocess_exceeds_job_limits.py`).
