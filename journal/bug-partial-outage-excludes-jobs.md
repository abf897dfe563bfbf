# 3.9: the policy excluded good jobs after a short outage

Reproduced by an independent tester (a model) of the known limits.

**Symptom.** Three of 48 images read an SQLite file on a volume that was absent at every site. They were excluded after 3 s, or after 14 s if their reads hung.

**Cause.** Other jobs' successes were taken as proof that no outage was in progress, but they do not use what only some jobs need. The two confirmations followed each other at once.
SQLite replaces the system's message, and a read of a socket or a FUSE mount sleeps interruptibly, so neither was recognized as a fault of the infrastructure.

**Fix.** The second confirmation starts `exclude_after_s` after the first: 60 s by default, and up to 30 times that while the site has other jobs, when the wait leaves no slot idle.
Two more kinds of failure never count, however long they last: a timeout of a process that is not computing, and the connection errors of SQLite, SQL clients, DNS and HTTP.

**What remains.** An outage that outlasts the wait, affects only some jobs on all machines, and has an unknown message gives exactly the observations of a bad job. No policy that ever excludes can tell them apart.
`exclude_after_s` states the longest such outage. Two outages can also coincide with the two confirmations. A successor runs these jobs again.

**Tests.** `test_only_a_failure_that_outlasts_exclude_after_s_is_proven`, `test_timeout_counts_against_a_job_only_while_it_computes` and `test_a_partial_outage_within_exclude_after_s_excludes_nothing`.
Earlier tests of attribution set `exclude_after_s = 0`, which is the previous behaviour, and the random seeds use 2 s.

**Wrong guess.** The timeout's note was first on the message's second line, where a long log would displace it.

**Cost.** One field of the policy, which running campaigns get too. The end of each stage can take a minute longer. A job that deadlocks by its own fault now needs an operator.
