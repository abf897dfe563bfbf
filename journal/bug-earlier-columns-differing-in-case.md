# A complete campaign with the columns `b` and `B` could not be published after the upgrade

An independent tester (a model) of inputs found it with a campaign of b6e99315. `release publish` refused it permanently.

**Cause.** The [check of letter case](bug-column-letter-case.md) was part of `unify_schemas`, so publication also applied it to an earlier build's leaves.

**Fix.** Gathering and publication call the check themselves. Publication omits it for a table whose stage has results of a pipeline version from an earlier build, its own or reused. The seals tell this: to go by a successor's origins would also exempt tables that were computed again.

**Cost.** DuckDB and Spark still confuse the two columns of such a table. Jobs that run after the upgrade may not return both.

**Tests.** `test_earlier_columns_that_differ_in_case_are_published` and `test_new_columns_that_differ_in_case_are_refused`.
