# Any file in a new `~/.cache` prevented reuse

**Found by** an independent tester (a model) of reuse.

**How it showed.** On an account without `~/.cache`, a pipeline imported astropy and matplotlib. After pip wrote a file there, 0 of 24 results were reusable.

**Cause.** The import found the directory absent, which gave the fact that no file is under it.

**Options.** Omitting that fact always would miss a job that reads a file there only if the directory exists.

**Fix.** An attempt that creates `~/.cache` omits the fact. Its later lookups there are facts of their own. All 24 results were reusable in two runs.

**Cost.** A process keeps the fact if another one creates the directory first. A job that creates the directory and reads from it only if it existed before is not noticed.

**Test.** `test_new_cache_file_does_not_prevent_reuse_if_the_job_created_the_cache_directory`.
