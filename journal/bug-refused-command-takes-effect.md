# 1.3: a refused command took effect

Found by an independent tester (a model) of client histories.

**Symptom.** `campaign prune` exited with code 2 because the campaign was open. Its first request, which the network had delayed, arrived after the publication and deleted accepted images.

**Cause.** The ledger deduplicated only applied actions. It judged each copy of a refused request again. Both the command and the site's leader retry, so either can create copies.

**Fix.** Actions and submissions have a random `request_id`, and the ledger repeats its first decision for each copy. It keeps the latest 10,000 decisions, in its snapshots too.

The search for other effects behind exit code 2 found three:

| Case | Now |
| --- | --- |
| A submission commits, the campaign is cancelled, and the retry is refused | The retry gets the first decision |
| `jobs exclude` or `jobs retry` commits one batch of 256 blocks, and the next is refused | The client counts its changes. After any, `open_operator` replaces exit code 2 with 1, for every command |
| A refused `submit --supersede` cannot undo its pause, or ends another operator's (5.8) | Exit code 1 in the first case. The ledger refuses the undo after any later pause or resume |

**Tests.** `tests/simulation/test_command_outcomes.py`, and `test_first_decision_on_a_request_survives_a_snapshot`.

**Rejected.** Exit code 1 after any attempt with an unknown outcome. It is truthful, but the images would still be deleted.

**Limits.** A copy that is delayed past 10,000 later requests is judged again. A refused publication (exit code 3) never reaches the ledger, so a delayed copy
can still publish the same campaign once it passes every check. A refused supersession leaves its pause and the undo in the audit log.
`cluster init` may create missing files before it refuses a corrupt key.

**Cost.** Three fields in entries and one in snapshots, in cluster version 4. About 20 bytes for each remembered request, plus a refusal's text.
