# A worker of an earlier release polls for ever (H21, part of 5.19, open)

**Found by** the list of known bugs. An auditor (a model) saw that it was documented but never fixed: workers of 1ef9322 and 8131c54 still polled after 60 s, and `status` listed no problem.

**Cause.** The wire formats differ, so a node closes the connection at its first frame. The released worker treats that as a network fault, and its code cannot change.

**Not attempted.** A store could report such connections to its leader, so that `status` names the worker. Time ran out. No result is affected; the pilot's allocation is wasted.

**Test.** `tests/known_bugs/known/h21_old_worker_polls_forever.py`.
