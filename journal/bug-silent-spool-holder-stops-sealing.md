# One silent spool holder stopped sealing (2.9)

**Found by** an independent tester (a model), on the core.

**Symptom.** A block with hundreds of spooled reports could not be sealed while one registry machine was off.

**Cause.** Every read tried the holders in the entry's order, and waited 2 s for the silent one. The store's call expired first, and kept no progress.

**Fix.** A spool tries a peer that was unreachable last, until that peer answers a poll. Restores share the same code.

**Test.** `test_reads_wait_for_a_silent_holder_only_once`.

**Cost.** None.
