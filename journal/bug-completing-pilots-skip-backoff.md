# Failed pilots were replaced without backoff (open)

**Found by** an independent tester (a model) of the promises, at c5327d4, on a real Slurm with an Epilog of 20 s. 8131c54 has it too.

**Cause.** A `COMPLETING` pilot is not live, so it is replaced, but only `FAILED` starts the backoff. It starts at the first poll that sees that state.

**Not attempted.** Time ran out. Such a pilot could keep its slot until its outcome is known, with a timeout for a node that never completes.

**Test.** `tests/known_bugs/test_pilots.py`.
