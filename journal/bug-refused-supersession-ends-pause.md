# 5.8: a refused supersession ended another operator's pause

Found by an independent tester (a model) of successors.

**Symptom.** An operator paused the campaign while `submit --supersede` waited for acceptance. The submission was refused, and resumed the campaign.

**Cause.** The command chose its undo from the state at its start, and sent it unconditionally.

**Fix.** The undo has `aborts_supersession`, so the ledger refuses it unless the supersession's pause is still the latest. The command reads the earlier state from the audit log after its own pause has committed.

**Test.** `test_refused_supersession_keeps_a_concurrent_pause`.

**Cost.** One field of `CommitAction`, and one more read of the campaign's records.
