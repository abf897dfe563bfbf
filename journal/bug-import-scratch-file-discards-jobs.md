# Updating the import's scratch file discarded every attempt

**Found by** an independent tester (a model) of reuse.

**How it showed.** The import created a SQLite database with `mkdtemp(dir="/dev/shm")`, and each job updated it. 0 of 5 jobs were done after 30 s.

**Cause.** Jobs may update the files that their import wrote. For a directory directly in a temporary directory, only the directory itself was remembered.

**Fix.** Every file below such a directory counts, if the directory has a random name. One with a fixed name may belong to other processes too.

**Cost.** The records are opaque. All 5 jobs are accepted, but jobs that read different contents still conflict, because an earlier job's rows could affect a result.
The release then needs `unchecked_inputs` or `--allow-mixed-software`. A directory in `TMPDIR` needs neither.

**Test.** `test_job_that_updates_a_file_in_the_imports_directory_is_accepted`.
