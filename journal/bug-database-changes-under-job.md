# A database changed under a job, whose result counted

**Found by** an independent tester (a model) of workers and observed software.

**How it showed.** A job's two queries saw two zero points. And with `shares_module_state`, a release mixed the rows before and after a correction in WAL mode.

**Causes.** `sqlite3.connect` opens a file with `O_RDWR`, and the tracer took any change of such a file for the job's own. That prevented reuse, but not publication. A hard link waived the check likewise.
An empty write-ahead log was checked only in the report in which it was opened, which was the import's.

| Option for `O_RDWR` | Verdict |
| --- | --- |
| Stop at every `write`, or at every call while such a file is open | Not built: two stops for each page that a query reads |
| Run again once, and then accept | A job that updates a file would apply that twice, and a second correction would pass |
| Discard the attempt, and name `unchecked_inputs` | Chosen. Only a write-only or appending `open` shows that the job writes |

**Fix.** As chosen. Each completion checks the empty logs of all its observations, and the contents of a hard-linked file. An entry of `unchecked_inputs` covers its database's log.
An error while a report was built also gave an opaque record without any check. It now discards the attempt.

**Cost.** A job that updates an existing shared file in place, such as a database of results, must list it. Two such jobs already refused the release.

**Tests.** `test_change_of_a_file_that_the_job_could_write_discards_the_attempt`, `test_new_rows_in_a_database_that_the_import_has_opened_discard_the_attempt`
and `test_job_may_write_only_a_database_that_it_has_created_or_that_is_unchecked`.
