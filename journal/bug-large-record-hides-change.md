# A large record hid a changed file

**Found by** an independent tester (a model) of suspected bugs.

**How it showed.** Two jobs probed 101,000 paths each, and read two states of a flat field. The release verified.

**Cause.** Past the limit on facts, and past a site's 10,000 records, a summary kept only software.

**Fix.** Probes are dropped first, and a summary keeps all contents. If those exceed the limit too, the result counts as unobserved.
Past a site's limit, it keeps each file that two of the worker's jobs have read. Keeping all would make every summary distinct, and refuse any large stage with undeclared raw files.

**Cost.** More distinct summaries, so a site now takes 10,000 instead of 1,000. A stage that needs more is refused as unobserved.
Dropped probes are not compared, and past a site's limit neither is a worker's first read of a file.

**Tests.** `test_too_many_facts_keep_the_contents_for_the_release` and `test_summaries_show_a_conflict_of_a_file_that_several_jobs_read`.
