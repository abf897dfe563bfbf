# 1.3, second find: a release was committed after exit code 3

Found by an independent tester (a model) of this round's fixes to commands.

**Symptom.** `release publish --wait --timeout 2` printed "release refused" while the leader was still checking slow stores. The leader then published.

**Cause.** The command forgot its requests without a reply. A timeout was reported as a refusal, and so was a refused retry after a lost connection, also without `--wait`.

**Fix.** The client counts its unanswered publication requests. After any, a refusal has exit code 1 and says that the release may still be published,
unless the campaign is cancelled or superseded. A status query first finds the leader, so that a dead registry node does not change an ordinary refusal's code.

**Tests.** `test_timeout_during_a_publication_has_exit_code_1` and `test_refusal_has_exit_code_3_only_if_no_earlier_request_can_publish`.

**Rejected.** Cancelling the leader's handler when the caller leaves: its proposal may already be in the ledger's log.

**Cost.** One status query for each publication request. A `--timeout` that expires during a request has exit code 1 instead of 3.
