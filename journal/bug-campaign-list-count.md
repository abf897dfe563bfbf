# 5.9: `campaign list` showed 0 accepted jobs after a cancellation

Found by three independent testers (models), of histories, operations and successors.

**Cause.** A cancellation revokes every block. `status` then used the counts that the ledger saves, and `campaign list` did not.

**Fix.** Both use one function. No cost.

**Test.** `tests/ledger/test_view.py`.
