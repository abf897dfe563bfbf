# A wrongly remembered exclusion kept a failing job from its confirmation

Found by simulation seed 5731064, in a build that forced the [slow pace](leader-pace.md) on every site. It passed without that, but the cause does not depend on the pace.

**How it showed.** One job that always fails stayed `CONFIRMING` for 80 s, until the liveness check ended the run. `status` said only that the campaign made no progress.

**Cause.** A confirmation counts once a probe, a job that has succeeded before, succeeds again on that machine. The only block with probes had three jobs, of which the ledger counted one as excluded.
The leader believes as many exclusions by probes as that count, and kept the first: a job that had excluded itself only once. The job that was really excluded stayed a candidate.
The two candidates took turns, so the probe after each confirmation was always the bad one, and each failure was refunded as the machine's fault.
My first guess was a delayed poll that had lost `excluded_probe_ids`. A trace showed that each arrived.

**Fix.** The leader keeps the latest exclusions instead of the first. A job that is really excluded does so at every probe, and so displaces a wrong one. It costs nothing.
Choosing probes at random would also break the cycle, but would go on wasting probes. It was not built.

**Test.** `test_probes_skip_only_as_many_excluded_jobs_as_an_accepted_block_has` expected the first exclusion to stay. It now checks both steps, with the same bound.
