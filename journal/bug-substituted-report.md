# 5.17: `jobs logs` may print another job's report

Listed as W11, from the manual.

**Cause.** A site's replicated state keeps 128 reports for each cause, so that millions of failures cannot grow it without bound. The command substituted another job's report for a dropped one.

**Fix.** The registry answers with the cause alone, and the client only names the site, so an earlier build's substitute is not shown either.
It also does so if other selected jobs have reports, which used to hide the gap.

**Cost.** A program that read a substitute from `--json` gets no attempt, and the key `sites_with_dropped_reports`.

**Open.** A dropped report cannot be retrieved; `jobs retry` gives a new one. Files are addressed by digest, so even a pointer takes about 50 bytes of replicated state for each failed job.
An index of reports in the stores would be a new feature.

**Tests.** `tests/simulation/test_triage.py` and `tests/registry/test_failures.py`; `tests/known_bugs/test_operations.py` for the open part.

**Failed attempt.** Without the limit, the first job's report is found. But 10,000 failures with 1 kB tracebacks then take 11 MB of replicated state instead of 0.12 MB,
and each description of the site's problems takes 82 ms of the leader's CPU time instead of 1.6 ms. Both grow with the failures, of which one missing mount can cause millions.
A higher limit would only move the gap. Time ran out before the index could be built.
