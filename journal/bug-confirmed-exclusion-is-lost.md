# 3.2: the release lacked a confirmed exclusion

Found by two independent testers (models), of successors and of client histories.

**Symptom.** `jobs exclude` counted jobs as excluded, and the release had their outputs.

**Cause.** An exclusion raced with results, and the command inferred that it had won if the leader knew of no lease. A match for reuse has no lease, and a new leader knows none.
Nor does a leader know those of a worker that it presumes lost.

**Fix.** The site's state machine refuses a completion that would give a result to a job that its copy of the ledger excludes. A job is therefore confirmed exactly if
its owner has the exclusion and no result. A refused match is repeated. Entries from before version 4 keep their meaning.

The search found two more cases. A leader without a scheduler described done jobs as waiting. A job that the pipeline or the policy had excluded counted as
"already excluded" and was left out of the request, so it ran again in a later epoch or a successor; it is now in the request.

**Tests.** `tests/registry/test_exclusions.py`, the exclusion tests of `tests/simulation/test_command_outcomes.py`, and an invariant on every simulated completion.

**Rejected.** Reporting jobs as unconfirmed during a failover or a match, which leaves the lost worker. Accepting a part of a completion, because sealing picks winners from the entries alone.

**Cost.** Other jobs in the refused completion run again. There is one more `CompletionStatus`.
