# `status --watch` followed its campaign's successor

**Found by** an independent tester (a model) of operations, at 9b0c7c3. 8131c54 has it too.

**Symptom.** During another operator's `submit --supersede`, the command went on to the successor and exited with code 0.

**Cause.** Each round asked for the latest campaign, as `release publish --wait` had (5.1). No other command's loop does.

**Fix.** It keeps the first campaign that it sees. The fix has no cost.

**Test.** `tests/cli/test_status.py`.
