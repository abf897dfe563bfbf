# 5.3: secrets reach a release through reasons

**Found by** an independent tester (a model) of operations. `on_exhausted = "exclude"` published 28 of a token's 30 characters.
A reason that an operator gave under 1ef9322 kept its signed URL in `operations.json`, and the exclusion was credited to the pipeline.

**Cause.** Text was changed before it was redacted, and text from an earlier build was assumed to be redacted.

| Path | Fix |
| --- | --- |
| The registry replaced numbers with `<n>` | The policy's reason quotes a message, never the normalized cause. This also covers failures recorded before the upgrade |
| The worker cut a message at 400 characters, joined its whitespace, or took one line of a multi-line secret | Secret variables are replaced first, also line by line, and the cut keeps no part of a credential |
| The worker that records an exclusion may lack the failed worker's variables | The failed worker replaces them |
| An operator's reason had the value of a secret variable | The client replaces those of its own environment. It cannot know one that only workers have, which stays in `operations.json` |
| The ledger or a completion has a reason from 1ef9322 or earlier | `operations.json` and sealing redact it, and attribution compares redacted text |
| An accepted manifest from such a build has a credential | A manifest cannot change, so the release is refused. A successor records the exclusions again. A query that is no recognized credential does not refuse it |

**Tests.** `tests/worker/test_failure_redaction.py`, `tests/client/test_operator_reasons.py`, `test_policy_reason_is_not_normalized_before_a_worker_redacts_it`,
and the two upgrade tests in `tests/release/test_operations.py`.

**Rejected.** Applying all of `redact_credentials` in the failed worker would cut messages such as `unexpected token: x` in `status`, and
could remove the words by which the registry recognizes a fault of the infrastructure.

**Cost.** One new call between stores, `release.find_credentials`. Publication reads the plan once more, and for a campaign that 1ef9322 or earlier submitted, each manifest with an exclusion.
