# A hedged call did not ask the new leader (no row)

**Found** while fixing 2.1, which changed the simulation's schedule: `test_status_answers_within_a_second_while_the_leader_is_silent` failed.
At 8131c54 it fails for 17 of 40 seeds too, and had passed only with its own.

**Symptom.** The election took 0.6 s, and `status` took 2 s.

**Cause.** A hedged call skipped the client's current target, assuming that its main attempt was asking that node. A concurrent call could change the target meanwhile.

**Fix.** Each hedged call has its own target. All 40 seeds pass. A first attempt covered only changes by other hedges, and missed those by failed calls.

**Test.** `tests/net/test_hedged_calls.py`.

**Cost.** None.
