# A directory that the import had created hid later reads

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** Jobs cached a converted flat field in the import's directory under `/dev/shm`. A successor reused 7 of 8 stale results.

**Cause.** Whatever the import had written stayed private for the life of its process, although a job's record has only the import's reads and its own.

**Fix.** Those paths become shared when the import ends. Likewise, a job that reads another process's file in its own temporary directory gets an opaque record.

**Cost.** Results that read the import's temporary files are not reused once those are gone.

**Tests.** `test_record_has_a_file_that_an_earlier_job_left_in_the_imports_directory` and `test_file_that_another_process_puts_in_the_jobs_temporary_directory_prevents_reuse`.
